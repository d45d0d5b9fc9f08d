package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.table.ScatteredCells;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The <em>source column</em> and its values: the column with few values and no upstream rule whose
 * value predicts errors best, such as the feed that a row came from. Immutable.
 *
 * @param column {@link RuleIndex#NONE} if no column predicts errors
 * @param values the most frequent sampled values, in ascending order
 * @param rowShares the share of the table's rows that has each of them
 */
public record Sources(
    int column, List<Value> values, List<Double> rowShares, Object2LongMap<Value> masksByValue) {
  private static final Sources NONE = new Sources(RuleIndex.NONE, List.of(), List.of());
  private static final int MAX_DISTINCT_COUNT = 128;
  private static final int MIN_SAMPLED_ROWS_PER_SOURCE = 4;

  /**
   * The shares of the sources come from a sample that is so many times larger than that of the
   * values.
   */
  private static final int SAMPLE_SIZE_FACTOR = 4;

  /** The smallest significant chi-square statistic, in standard deviations above its mean. */
  private static final double MIN_SIGNIFICANCE = 5;

  private Sources(int column, List<Value> values, List<Double> rowShares) {
    this(column, values, rowShares, new Object2LongOpenHashMap<>());
    values.forEach(value -> masksByValue.put(value, 1L << masksByValue.size()));
  }

  /** Returns the possible source columns, without row shares. */
  static List<Sources> listCandidates(RuleIndex rules, TableSample sample) {
    return IntStream.range(0, rules.getColumnCount())
        .filter(column -> rules.getDeterminantsOf(column).length == 0)
        .mapToObj(column -> createCandidate(column, sample.countValues(column)))
        .filter(candidate -> candidate.values.size() > 1)
        .toList();
  }

  /** Returns this worker's part of the sampled rows by source, for each of {@code candidates}. */
  static ErrorCounts sampleRows(List<Sources> candidates, WorkingTable table, TableSample sample) {
    var counts = new ErrorCounts();
    int[] rows =
        candidates.isEmpty()
            ? new int[0]
            : TableSample.selectRows(
                table, sample.getTableRowCount(), SAMPLE_SIZE_FACTOR * sample.getSize());
    for (Sources candidate : candidates) {
      for (Value value : ScatteredCells.readValues(table, rows, candidate.column)) {
        counts.addSampledRow(
            candidate.column, Long.numberOfTrailingZeros(candidate.getMask(value)));
      }
    }
    return counts;
  }

  /** Counts the minority {@code columns} of a row that has {@code source} in this column. */
  void addMinorityRow(RuleIndex rules, @Nullable Value source, BitSet columns, ErrorCounts counts) {
    long mask = getMask(source);
    int cellCount = 0;
    for (int other = columns.nextSetBit(0); other >= 0; other = columns.nextSetBit(other + 1)) {
      counts.addErrorFromSource(other, column, mask);
      // A key is equal on both sides of the violations over its dependents, so it is not their
      // source.
      cellCount += rules.hasPath(column, other) ? 0 : 1;
    }
    counts.addMinorityCells(column, Long.numberOfTrailingZeros(mask), cellCount);
  }

  /** Chooses the source column by the {@code counts} of all workers. */
  static Sources chooseSources(List<Sources> candidates, ErrorCounts counts, TableSample sample) {
    return candidates.stream()
        .map(candidate -> candidate.withRowShares(counts))
        .filter(candidate -> candidate.computeSignificance(counts, sample) > MIN_SIGNIFICANCE)
        .max(Comparator.comparingDouble(candidate -> candidate.computeSignificance(counts, sample)))
        .orElse(NONE);
  }

  /** Returns the bit of the source of {@code row}, or 0 if it is unknown. */
  public long findMask(RowCells row) {
    return column == RuleIndex.NONE ? 0 : getMask(row.getValue(column));
  }

  /** Returns the mask of each row of {@code sample}; none if there is no source column. */
  long[] listSampledMasks(TableSample sample) {
    return column == RuleIndex.NONE
        ? new long[0]
        : sample.listCells(column).stream().mapToLong(cell -> getMask(cell.value())).toArray();
  }

  private long getMask(@Nullable Value source) {
    return source == null ? 0 : masksByValue.getLong(source);
  }

  private static Sources createCandidate(int column, SampledValues sampled) {
    if (sampled.getSize()
        > Math.min(MAX_DISTINCT_COUNT, sampled.getCellCount() / MIN_SAMPLED_ROWS_PER_SOURCE)) {
      return NONE;
    }
    return new Sources(
        column,
        sampled.listValues().stream()
            .sorted(
                Comparator.<Value>comparingInt(value -> -sampled.countCells(value))
                    .thenComparing(Comparator.naturalOrder()))
            .limit(Long.SIZE)
            .sorted()
            .toList(),
        List.of());
  }

  private Sources withRowShares(ErrorCounts counts) {
    double sampleSize = countSampledRows(counts);
    return new Sources(
        column,
        values,
        IntStream.range(0, values.size())
            .mapToObj(index -> Math.max(1, counts.countSampledRows(column, index)) / sampleSize)
            .toList());
  }

  private double countSampledRows(ErrorCounts counts) {
    return 1.0
        + IntStream.rangeClosed(0, Long.SIZE)
            .mapToLong(index -> counts.countSampledRows(column, index))
            .sum();
  }

  /** Tests whether the minority cells are distributed over the sources like all rows. */
  private double computeSignificance(ErrorCounts counts, TableSample sample) {
    double errorCount =
        1.0
            + IntStream.rangeClosed(0, Long.SIZE)
                .mapToLong(index -> counts.countMinorityCells(column, index))
                .sum();
    double sampleSize = countSampledRows(counts);
    double samplingVariance =
        errorCount / sampleSize * Math.max(0, 1 - sampleSize / sample.getTableRowCount());
    double chiSquare = 0;
    for (int index = 0; index < values.size(); index++) {
      double expected = errorCount * rowShares.get(index);
      double observed = (double) counts.countMinorityCells(column, index);
      chiSquare +=
          (observed - expected)
              * (observed - expected)
              / (Math.max(expected, observed)
                  * (Math.max(
                          1,
                          counts.getSquaredCellCount(column) / errorCount
                              - errorCount / sample.getTableRowCount())
                      + samplingVariance));
    }
    return (chiSquare - values.size()) / Math.sqrt(2.0 * values.size());
  }
}
