package dev.fdrepair.repair.inference.statistics;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The costs of correct values and of errors, for each column. Thread-safe. */
public final class ErrorModel {
  private static final List<ErrorType> TYPES = List.of(ErrorType.values());

  /** Correct rows that are added to the table's own, so that errors are rare in a tiny table. */
  private static final double PRIOR_ROW_COUNT = 1000;

  /** The weight of a column's own error count against the mean count of all columns. */
  private static final double COLUMN_WEIGHT = 0.5;

  /** The number of plausible edits at one position of a value. */
  private static final double EDITS_PER_POSITION = 12;

  private static final double EXTRA_EDIT_COST = 4;

  private final List<Supplier<ValueModel>> valueModels = new ArrayList<>();
  private final double[][] rateCosts;

  private ErrorModel(ValueSample sample, long rowCount, long[][] errorCounts) {
    double[] meanCounts = new double[TYPES.size()];
    long dirtyColumnCount =
        Arrays.stream(errorCounts).filter(counts -> Longs.max(counts) > 0).count();
    Arrays.setAll(
        meanCounts,
        type ->
            (Arrays.stream(errorCounts).mapToLong(counts -> counts[type]).sum() + 1.0)
                / (dirtyColumnCount + 1));
    rateCosts = new double[errorCounts.length][TYPES.size()];
    for (int column = 0; column < errorCounts.length; column++) {
      ValueSample.ColumnCounts counts = sample.getCounts(column);
      valueModels.add(Suppliers.memoize(() -> new ValueModel(counts, rowCount)));
      for (int type = 0; type < TYPES.size(); type++) {
        double count =
            COLUMN_WEIGHT * errorCounts[column][type] + (1 - COLUMN_WEIGHT) * meanCounts[type];
        rateCosts[column][type] = StrictMath.log((rowCount + PRIOR_ROW_COUNT) / count);
      }
    }
  }

  /** Estimates the error rates from the dissenting cells, in one round. */
  public static ErrorModel estimateModel(Dissent dissent, ValueSample values, Exchange exchange) {
    // A cell that dissents under several rules counts once, with its most specific type.
    var typeByCell = new Long2IntOpenHashMap();
    for (Dissent.Cell cell : dissent.getCells()) {
      if (cell.isProbableError()) {
        ErrorType type = ErrorType.classifyError(cell.value(), cell.getTopValue());
        typeByCell.mergeInt(
            Dissent.packCell(cell.row(), cell.rule().dependent()), TYPES.indexOf(type), Math::min);
      }
    }
    var counts = new CountMatrix(values.getColumnCount(), TYPES.size());
    Long2IntMaps.fastForEach(
        typeByCell, entry -> counts.addCount((int) entry.getLongKey(), entry.getIntValue(), 1));
    return new ErrorModel(
        values, values.getRowSample().getTableRowCount(), counts.sumOverWorkers(exchange));
  }

  public ValueModel getValueModel(int column) {
    return valueModels.get(column).get();
  }

  /** Returns the cost of a substitution in {@code column}, without the cost of its value. */
  public double getSubstitutionCost(int column) {
    return getRateCost(column, ErrorType.SUBSTITUTION);
  }

  /**
   * Returns the cost of the omission or the typo that turns {@code correct} into {@code wrong}, or
   * infinity if neither does.
   */
  public double getCorruptionCost(int column, @Nullable Value wrong, @Nullable Value correct) {
    if (wrong == null) {
      return getRateCost(column, ErrorType.OMISSION);
    }
    int editCount = correct == null ? 0 : ErrorType.countTypoEdits(wrong, correct);
    if (correct == null || editCount == 0) {
      return Double.POSITIVE_INFINITY;
    }
    int length = Math.max(wrong.getLength(), correct.getLength());
    return getRateCost(column, ErrorType.TYPO)
        + StrictMath.log(length * EDITS_PER_POSITION)
        + EXTRA_EDIT_COST * StrictMath.log(editCount);
  }

  private double getRateCost(int column, ErrorType type) {
    return rateCosts[column][TYPES.indexOf(type)];
  }
}
