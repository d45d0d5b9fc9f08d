package dev.fdrepair.storage.load;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.MathContext;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the sampled rows whose cell in one key column can equal a stored cell. Immutable. */
final class SampledKeyColumn {
  private final List<FoldedCell> cells;
  private final Map<String, BitSet> samplesByForm = new HashMap<>();
  private final LongSet characterHashes = new LongOpenHashSet();
  private final Set<MathContext> roundings = new HashSet<>();
  private final boolean hasDate;
  private final boolean hasTextDate;
  private final boolean hasFixedFractionLength;

  SampledKeyColumn(List<String> texts) {
    cells = texts.stream().map(FoldedCell::new).toList();
    for (int sample = 0; sample < cells.size(); sample++) {
      FoldedCell cell = cells.get(sample);
      for (String form : cell.getForms()) {
        samplesByForm.computeIfAbsent(form, _ -> new BitSet()).set(sample);
      }
      characterHashes.add(cell.hashSignificantCharacters());
      cell.findRounding().ifPresent(roundings::add);
    }
    hasFixedFractionLength =
        cells.stream().mapToInt(FoldedCell::getFractionLength).distinct().count() == 1;
    hasDate = cells.stream().anyMatch(FoldedCell::canBeDate);
    hasTextDate = cells.stream().anyMatch(cell -> cell.canBeDate() && !cell.isNumber());
  }

  FoldedCell getCell(int sample) {
    return cells.get(sample);
  }

  /**
   * A writer that pads fractions pads all of them, so 7.10 beside 8.1 is a line number, not 7.1.
   */
  boolean canEqual(int sample, FoldedCell stored) {
    FoldedCell cell = cells.get(sample);
    return cell.canEqual(stored) && (hasFixedFractionLength || !cell.extendsFraction(stored));
  }

  /** Returns false, without an allocation, for most cells that have no candidate. */
  boolean mayHaveCandidates(byte[] bytes, int offset, int length) {
    boolean isInteger = true;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] < 0) {
        return true;
      }
      isInteger &= bytes[index] >= '0' && bytes[index] <= '9';
    }
    return !roundings.isEmpty()
        || (isInteger ? hasTextDate : hasDate)
        || characterHashes.contains(FoldedCell.hashSignificantCharacters(bytes, offset, length));
  }

  /** Returns a superset of the samples whose cell {@link FoldedCell#canEqual} {@code stored}. */
  BitSet findCandidates(FoldedCell stored) {
    var samples = new BitSet();
    Stream.concat(
            stored.getForms().stream(),
            roundings.stream().flatMap(rounding -> stored.findRoundedForm(rounding).stream()))
        .flatMap(form -> Stream.ofNullable(samplesByForm.get(form)))
        .forEach(samples::or);
    return samples;
  }
}
