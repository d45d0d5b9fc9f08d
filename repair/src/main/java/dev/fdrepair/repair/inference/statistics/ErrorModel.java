package dev.fdrepair.repair.inference.statistics;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.collective.ReductionBatch;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The costs of the correct values of each column, and of errors. Thread-safe. */
public final class ErrorModel {
  private static final List<ErrorType> TYPES = List.of(ErrorType.values());

  /** Correct rows that are added to the table's own, so that errors are rare in a tiny table. */
  private static final double PRIOR_ROW_COUNT = 1000;

  /** The number of plausible edits at one position of a value. */
  private static final double EDITS_PER_POSITION = 12;

  /** A typo of n edits costs this multiple of ln n more than one of a single edit. */
  private static final double EXTRA_EDIT_COST = 4;

  private final List<ValueModel> valueModels;

  /** The cost of an error in a given cell, by error type. */
  private final double[] rateCosts;

  private ErrorModel(List<ValueModel> valueModels, long rowCount, long[][] errorCounts) {
    this.valueModels = valueModels;
    long dirtyColumnCount =
        Arrays.stream(errorCounts).filter(counts -> Longs.max(counts) > 0).count();
    double cellCount = (rowCount + PRIOR_ROW_COUNT) * (dirtyColumnCount + 1);
    rateCosts = new double[TYPES.size()];
    Arrays.setAll(
        rateCosts,
        type ->
            StrictMath.log(
                cellCount
                    / (Arrays.stream(errorCounts).mapToLong(counts -> counts[type]).sum() + 1)));
  }

  /** Estimates the error rates from the dissenting cells. */
  public static Supplier<ErrorModel> estimateModel(
      Dissent dissent, ValueSample values, ReductionBatch batch) {
    var counts = new CountMatrix(values.getColumnCount(), TYPES.size());
    int[] latestRowsByColumn = new int[values.getColumnCount()];
    Arrays.fill(latestRowsByColumn, -1);
    for (int entry = 0; entry < dissent.getEntryCount(); entry++) {
      ErrorType type = dissent.getErrorType(entry);
      int column = dissent.getRule(entry).dependent();
      // A cell that dissents under several rules counts once, with its most specific type.
      if (type != null && latestRowsByColumn[column] != dissent.getRow(entry)) {
        latestRowsByColumn[column] = dissent.getRow(entry);
        counts.addCount(column, TYPES.indexOf(type), 1);
      }
    }
    Supplier<long[][]> totals = counts.sumOverWorkers(batch);
    return () ->
        new ErrorModel(values.getModels(), values.getRowSample().getTableRowCount(), totals.get());
  }

  public ValueModel getValueModel(int column) {
    return valueModels.get(column);
  }

  /** Returns the cost of a substitution, without the cost of its value. */
  public double getSubstitutionCost() {
    return getRateCost(ErrorType.SUBSTITUTION);
  }

  /**
   * Returns the cost of the omission or the typo that turns {@code correct} into {@code wrong}, or
   * infinity if neither does.
   */
  public double getCorruptionCost(@Nullable Value wrong, @Nullable Value correct) {
    if (wrong == null) {
      return getRateCost(ErrorType.OMISSION);
    }
    int editCount = correct == null ? 0 : ErrorType.countTypoEdits(wrong, correct);
    if (correct == null || editCount == 0) {
      return Double.POSITIVE_INFINITY;
    }
    int length = Math.max(wrong.getLength(), correct.getLength());
    return getRateCost(ErrorType.TYPO)
        + StrictMath.log(length * EDITS_PER_POSITION)
        + EXTRA_EDIT_COST * StrictMath.log(editCount);
  }

  private double getRateCost(ErrorType type) {
    return rateCosts[TYPES.indexOf(type)];
  }
}
