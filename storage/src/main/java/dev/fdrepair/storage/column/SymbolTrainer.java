package dev.fdrepair.storage.column;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Hashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int MAX_SAMPLE_BYTES = 2 * SAMPLE_BYTES;
  private static final int MAX_SAMPLED_STRING_BYTES = 512;
  private static final int MIN_OCCURRENCE_COUNT = 3;

  /** A byte without a symbol costs two output bytes, so single bytes are favoured. */
  private static final int SINGLE_BYTE_WEIGHT = 8;

  /** A token is a byte, or this plus the code of a longer symbol. */
  private static final int FIRST_SYMBOL_TOKEN = 1 << Byte.SIZE;

  private static final int TOKEN_COUNT = 2 * FIRST_SYMBOL_TOKEN;
  private static final int NO_TOKEN = -1;

  private final int[] tokenCounts = new int[TOKEN_COUNT];

  /** By the first token times {@link #TOKEN_COUNT} plus the second. The sample bounds a count. */
  private final char[] pairCounts = new char[TOKEN_COUNT * TOKEN_COUNT];

  private final IntList countedPairs = new IntArrayList();
  private SymbolEncoder encoder = new SymbolEncoder(List.of());

  private SymbolTrainer() {}

  static SymbolEncoder trainEncoder(ByteStrings strings) {
    var trainer = new SymbolTrainer();
    for (int generation = 1; generation <= GENERATION_COUNT; generation++) {
      trainer.countSample(strings, generation);
      trainer.encoder = new SymbolEncoder(rankCandidates(trainer.drainCounts()));
    }
    return trainer.encoder;
  }

  private void countSample(ByteStrings strings, int generation) {
    int meanLength =
        Math.clamp(strings.getByteCount() / strings.getCount(), 1, MAX_SAMPLED_STRING_BYTES);
    int sampleCount = Math.min(strings.getCount(), SAMPLE_BYTES / meanLength);
    int sampledBytes = 0;
    for (int i = 0; i < sampleCount && sampledBytes < MAX_SAMPLE_BYTES; i++) {
      long hash = Hashes.mixBits(Hashes.combineHashes(generation, i));
      int index = Hashes.getBucket(hash, strings.getCount());
      int start = strings.getOffset(index);
      int end = Math.min(strings.getOffset(index + 1), start + MAX_SAMPLED_STRING_BYTES);
      countString(strings.getBytes(), start, end, generation < GENERATION_COUNT);
      sampledBytes += end - start;
    }
  }

  private void countString(byte[] bytes, int start, int end, boolean countsPairs) {
    int previousToken = NO_TOKEN;
    int offset = start;
    while (offset < end) {
      int match = encoder.findMatch(bytes, offset, end);
      int length = SymbolEncoder.getMatchLength(match);
      // Without pairs with a first byte, "P1" could not grow to "P12" once all pairs of digits are
      // symbols.
      int token = Byte.toUnsignedInt(bytes[offset]);
      countToken(previousToken, token);
      if (length > 1) {
        token = FIRST_SYMBOL_TOKEN + SymbolEncoder.getMatchCode(match);
        countToken(previousToken, token);
      }
      previousToken = countsPairs ? token : NO_TOKEN;
      offset += length;
    }
  }

  private void countToken(int previousToken, int token) {
    tokenCounts[token]++;
    if (previousToken != NO_TOKEN) {
      int pair = previousToken * TOKEN_COUNT + token;
      if (pairCounts[pair]++ == 0) {
        countedPairs.add(pair);
      }
    }
  }

  /** Resets the counts, and returns those of the symbols and of their repeated concatenations. */
  private Object2IntMap<Symbol> drainCounts() {
    var counts = new Object2IntLinkedOpenHashMap<Symbol>();
    for (int token = 0; token < TOKEN_COUNT; token++) {
      if (tokenCounts[token] > 0) {
        counts.addTo(getSymbol(token), tokenCounts[token]);
      }
    }
    for (int i = 0; i < countedPairs.size(); i++) {
      int pair = countedPairs.getInt(i);
      if (pairCounts[pair] >= MIN_OCCURRENCE_COUNT) {
        Symbol first = getSymbol(pair / TOKEN_COUNT);
        if (first.length() < Symbol.MAX_LENGTH) {
          counts.addTo(first.appendSymbol(getSymbol(pair % TOKEN_COUNT)), pairCounts[pair]);
        }
      }
      pairCounts[pair] = 0;
    }
    Arrays.fill(tokenCounts, 0);
    countedPairs.clear();
    return counts;
  }

  private Symbol getSymbol(int token) {
    return token < FIRST_SYMBOL_TOKEN
        ? new Symbol(token, 1)
        : encoder.getSymbols().get(token - FIRST_SYMBOL_TOKEN);
  }

  private static List<Symbol> rankCandidates(Object2IntMap<Symbol> counts) {
    record Candidate(Symbol symbol, int gain) {}
    List<Candidate> candidates = new ArrayList<>();
    for (var entry : counts.object2IntEntrySet()) {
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
