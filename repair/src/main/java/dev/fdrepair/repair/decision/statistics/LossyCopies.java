package dev.fdrepair.repair.decision.statistics;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.Corruptions;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Recognizes a value that was made from a conflicting one by upper-casing, truncating, padding or
 * otherwise reformatting it. Thread-safe.
 */
public final class LossyCopies {
  /** A shape that is this many times as frequent as another is a correction of that one. */
  private static final double MIN_CORRECTION_SHARE_RATIO = 100;

  /** Decides a tie between equally usual shapes, but no vote of 2:1. */
  private static final double LOST_INFORMATION_EVIDENCE = 1;

  private final TableSample sample;
  private final IntFunction<SourceFormats> formatsFactory;

  LossyCopies(TableSample sample, Sources sources) {
    this.sample = sample;
    Supplier<long[]> sourceMasks = Suppliers.memoize(() -> sources.listSampledMasks(sample));
    formatsFactory =
        column ->
            new SourceFormats(
                sources.values().isEmpty() ? List.of() : sample.listCells(column),
                sourceMasks.get(),
                sources.values().size());
  }

  /**
   * Whether software has made {@code value} from {@code original}. That needs no history and no
   * source, because no error does the reverse.
   */
  public boolean isCorruptedCopy(int column, Value value, Value original) {
    return Corruptions.isCorrupted(
        value, original, code -> sample.getModel(column).isFixedWidthCode(code));
  }

  /**
   * Returns the evidence that {@code value} was made from {@code original} and not the reverse, or
   * 0 unless it has less information and no more usual shape. One more final character is a typo.
   */
  public double getCopyEvidence(int column, Value value, Value original) {
    if (!ValueSimilarity.isLossyCopy(value, original)
        || (value.getLength() + 1 == original.getLength()
            && ValueSimilarity.isPrefix(value, original))) {
      return 0;
    }
    ValueModel values = sample.getModel(column);
    return Math.max(
        0,
        LOST_INFORMATION_EVIDENCE
            + StrictMath.log(values.getShapeShare(original) / values.getShapeShare(value)));
  }

  /**
   * Whether {@code value} is a copy of {@code original}, given that the table had that one first. A
   * copy in a more usual format is a correction instead.
   */
  public boolean isCopyOfOlderValue(int column, Value value, Value original) {
    ValueModel values = sample.getModel(column);
    if (ValueSimilarity.isLossyCopy(value, original)) {
      // Gold is no truncation of Gold Plus if the column has both.
      return !(values.isEstablished(value) && ValueSimilarity.isPrefix(value, original))
          && values.getShapeShare(value)
              <= MIN_CORRECTION_SHARE_RATIO * values.getShapeShare(original);
    }
    return ValueSimilarity.isReformatted(value, original)
        && (values.getShapeShare(value) < values.getShapeShare(original)
            || (values.getShapeShare(value) == values.getShapeShare(original)
                && values.getAnomalyCost(value) >= values.getAnomalyCost(original)));
  }

  /** Returns the mask of the sources whose own format turns {@code original} into {@code value}. */
  public long findReformattingSources(int column, Value value, Value original) {
    SourceFormats columnFormats = sample.getModels().getFormats(column, formatsFactory);
    long sourceMask = columnFormats.findSources(value, original);
    if (sourceMask == 0) {
      return 0;
    }
    // If each value has the format of half of the sources, the one with less information is the
    // copy.
    return ValueSimilarity.isLossyCopy(value, original)
            || (columnFormats.findSources(original, value) == 0
                && ValueSimilarity.isOtherNotation(value, original))
        ? sourceMask
        : 0;
  }
}
