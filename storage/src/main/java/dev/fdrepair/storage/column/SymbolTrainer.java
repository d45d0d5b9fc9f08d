package dev.fdrepair.storage.column;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Hashes;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the symbols for a list of strings, deterministically. Each generation compresses a sample
 * with the previous generation's symbols, and keeps the symbols and the concatenations of adjacent
 * symbols that cover the most bytes.
 */
final class SymbolTrainer {
  private static final int GENERATION_COUNT = 5;
  private static final int SAMPLE_BYTES = 1 << 14;
  private static final int MAX_SAMPLED_STRING_BYTES = 512;
  private static final int MIN_OCCURRENCE_COUNT = 3;

  /** A byte without a symbol costs two output bytes, so single bytes are favoured. */
  private static final int SINGLE_BYTE_WEIGHT = 8;

  private final SymbolEncoder encoder;
  private final Object2IntOpenHashMap<Symbol> occurrenceCounts = new Object2IntOpenHashMap<>();
  private final boolean countsConcatenations;

  private SymbolTrainer(SymbolEncoder encoder, boolean countsConcatenations) {
    this.encoder = encoder;
    this.countsConcatenations = countsConcatenations;
  }

  static SymbolEncoder trainEncoder(ByteStrings strings) {
    var encoder = new SymbolEncoder(List.of());
    for (int generation = 1; generation <= GENERATION_COUNT; generation++) {
      var trainer = new SymbolTrainer(encoder, generation < GENERATION_COUNT);
      trainer.countSample(strings, generation);
      encoder = new SymbolEncoder(trainer.rankCandidates());
    }
    return encoder;
  }

  private void countSample(ByteStrings strings, int generation) {
    int meanLength =
        Math.clamp(strings.getByteCount() / strings.getCount(), 1, MAX_SAMPLED_STRING_BYTES);
    int sampleCount = Math.min(strings.getCount(), SAMPLE_BYTES / meanLength);
    for (int i = 0; i < sampleCount; i++) {
      long hash = Hashes.mixBits(Hashes.combineHashes(generation, i));
      int index = Hashes.getBucket(hash, strings.getCount());
      int start = strings.getOffset(index);
      int end = Math.min(strings.getOffset(index + 1), start + MAX_SAMPLED_STRING_BYTES);
      countString(strings.getBytes(), start, end);
    }
  }

  private void countString(byte[] bytes, int start, int end) {
    Symbol previous = null;
    int offset = start;
    while (offset < end) {
      int match = encoder.findMatch(bytes, offset, end);
      var firstByte = new Symbol(Byte.toUnsignedLong(bytes[offset]), 1);
      Symbol symbol = firstByte;
      occurrenceCounts.addTo(symbol, 1);
      if (SymbolEncoder.getMatchLength(match) > 1) {
        symbol = encoder.getSymbols().get(SymbolEncoder.getMatchCode(match));
        occurrenceCounts.addTo(symbol, 1);
      }
      if (countsConcatenations && previous != null && previous.length() < Symbol.MAX_LENGTH) {
        occurrenceCounts.addTo(previous.appendSymbol(symbol), 1);
        if (symbol.length() > 1 && previous.length() < Symbol.MAX_LENGTH - 1) {
          // Otherwise "P1" could not grow to "P12" once all pairs of digits are symbols.
          occurrenceCounts.addTo(previous.appendSymbol(firstByte), 1);
        }
      }
      previous = symbol;
      offset += symbol.length();
    }
  }

  private List<Symbol> rankCandidates() {
    record Candidate(Symbol symbol, int gain) {}
    List<Candidate> candidates = new ArrayList<>();
    for (var entry : occurrenceCounts.object2IntEntrySet()) {
      Symbol symbol = entry.getKey();
      if (symbol.length() == 1) {
        candidates.add(new Candidate(symbol, entry.getIntValue() * SINGLE_BYTE_WEIGHT));
      } else if (entry.getIntValue() >= MIN_OCCURRENCE_COUNT) {
        candidates.add(new Candidate(symbol, entry.getIntValue() * symbol.length()));
      }
    }
    candidates.sort(Comparator.comparingInt(Candidate::gain).reversed());
    return Lists.transform(candidates, Candidate::symbol);
  }
}
