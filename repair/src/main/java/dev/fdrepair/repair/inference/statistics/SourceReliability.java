package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.table.CellBatch;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The error rate of each source of rows. The <em>source column</em> is the column with few values
 * and no upstream rule whose value predicts errors best, such as the feed that a row came from.
 *
 * @param relativeRates each source's errors per row, as a multiple of the whole table's
 * @param errorsPerRow the errors per row of the whole table
 */
public record SourceReliability(
    int column, SortedMap<Value, Double> relativeRates, double errorsPerRow) {
  private static final int MAX_SOURCE_COUNT = 128;
  private static final int MIN_SAMPLED_ROWS_PER_SOURCE = 4;

  /** The smallest significant chi-square statistic, in standard deviations above its mean. */
  private static final double MIN_SIGNIFICANCE = 5;

  /** Sampled rows of average reliability that are added to each source's own. */
  private static final double PRIOR_ROW_COUNT = 2;

  /** A possible source column with its sampled values in ascending order. */
  private record Candidate(int column, List<Value> sources) {
    void countRows(WorkingTable table, int[] rows, CountMatrix counts, int item) {
      Multiset<@Nullable Value> values = HashMultiset.create();
      Collections.addAll(values, CellBatch.readValues(table, rows, column));
      for (int index = 0; index < sources.size(); index++) {
        counts.addCount(item, index, values.count(sources.get(index)));
      }
    }
  }

  /** The errors and the sampled rows of each source of a candidate. */
  private record Histogram(
      Candidate candidate, long[] errorCounts, long[] sampledCounts, long tableRowCount) {
    /** Tests whether the errors are distributed over the sources like the rows. */
    double computeSignificance() {
      double sampleSize = (double) LongStream.of(sampledCounts).sum();
      double ratio = (LongStream.of(errorCounts).sum() + 1) / sampleSize;
      double samplingVariance = ratio * Math.max(0, 1 - sampleSize / tableRowCount);
      int sourceCount = candidate.sources().size();
      double chiSquare = 0;
      for (int index = 0; index < sourceCount; index++) {
        double expected = ratio * sampledCounts[index];
        double difference = errorCounts[index] - expected;
        chiSquare +=
            difference
                * difference
                / (Math.max(expected, (double) errorCounts[index]) * (1 + samplingVariance));
      }
      return (chiSquare - sourceCount) / Math.sqrt(2.0 * sourceCount);
    }

    SourceReliability toReliability() {
      double errorCount = (double) LongStream.of(errorCounts).sum();
      double sampledRowsPerError = LongStream.of(sampledCounts).sum() / errorCount;
      SortedMap<Value, Double> rates = new TreeMap<>();
      for (int index = 0; index < candidate.sources().size(); index++) {
        double rate =
            (errorCounts[index] * sampledRowsPerError + PRIOR_ROW_COUNT)
                / (sampledCounts[index] + PRIOR_ROW_COUNT);
        rates.put(candidate.sources().get(index), rate);
      }
      return new SourceReliability(candidate.column(), rates, errorCount / tableRowCount);
    }
  }

  /**
   * Finds the source column. The result is empty if no column predicts errors significantly.
   *
   * @param errorRows this worker's rows, each once for each of its errors
   */
  public static Supplier<Optional<SourceReliability>> findSources(
      WorkingTable table, int[] errorRows, ValueSample sample, ReductionBatch batch) {
    List<Candidate> candidates = listCandidates(table.getRuleSet(), sample);
    RowSample rows = sample.getRowSample();
    var counts = new CountMatrix(2 * candidates.size(), MAX_SOURCE_COUNT);
    for (int index = 0; index < candidates.size(); index++) {
      candidates.get(index).countRows(table, errorRows, counts, 2 * index);
      candidates
          .get(index)
          .countRows(table, rows.getRows(RowSample.MAX_SIZE), counts, 2 * index + 1);
    }
    Supplier<long[][]> totals = counts.sumOverWorkers(batch);
    return () -> selectColumn(candidates, totals.get(), rows.getTableRowCount());
  }

  private static Optional<SourceReliability> selectColumn(
      List<Candidate> candidates, long[][] totals, long tableRowCount) {
    return IntStream.range(0, candidates.size())
        .mapToObj(index ->
            new Histogram(
                candidates.get(index), totals[2 * index], totals[2 * index + 1], tableRowCount))
        .max(Comparator.comparingDouble(Histogram::computeSignificance))
        .filter(histogram -> histogram.computeSignificance() > MIN_SIGNIFICANCE)
        .map(Histogram::toReliability);
  }

  /** Returns the error rate of {@code source} as a multiple of the table's; 1 if it is unknown. */
  public double getRelativeRate(@Nullable Value source) {
    return source == null ? 1 : relativeRates.getOrDefault(source, 1.0);
  }

  private static List<Candidate> listCandidates(RuleSet ruleSet, ValueSample sample) {
    var dependents = new BitSet();
    ruleSet.rules().forEach(rule -> dependents.set(rule.dependent()));
    List<Candidate> candidates = new ArrayList<>();
    for (int column = 0; column < sample.getColumnCount(); column++) {
      ValueModel values = sample.getModels().get(column);
      int maxSourceCount =
          Math.min(MAX_SOURCE_COUNT, values.getSampledCellCount() / MIN_SAMPLED_ROWS_PER_SOURCE);
      int sourceCount = values.getSampledValues().size();
      if (!dependents.get(column) && sourceCount > 1 && sourceCount <= maxSourceCount) {
        candidates.add(new Candidate(column, values.getSampledValues().stream().sorted().toList()));
      }
    }
    return candidates;
  }
}
