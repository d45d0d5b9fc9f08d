package dev.fdrepair.repair.check;

import com.google.common.math.LongMath;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The groups on which a rule is judged, estimated from a uniform sample of the rows. A sampled row
 * counts as the reciprocal of its group's size (the Horvitz-Thompson estimator).
 *
 * <p>Groups of one row are left out, and so are those far smaller than the usual group. Mistyped
 * keys form such groups, which mix the rows of several real ones. Their number grows with the table
 * even if that of the real keys does not.
 *
 * @param minGroupSize the least row count of a group that is judged
 * @param groupCounts the number of judged groups, by bucket
 * @param rowCounts the number of their rows, by bucket
 */
record Coverage(long minGroupSize, List<Double> groupCounts, List<Double> rowCounts) {
  private static final int SAMPLE_SIZE = 4096;

  /** The usual group is that of the row at this quantile, by the size of the rows' groups. */
  private static final double USUAL_SIZE_QUANTILE = 0.25;

  private static final int LOG2_MAX_SIZE_RATIO = 4;

  /** Bucket {@code b} of a histogram has the groups of at least {@code 2^b} rows. */
  private static final int BUCKET_COUNT = 40;

  /** Sums are in fixed point, so that they do not depend on the order of the workers. */
  private static final long FIXED_POINT_ONE = 1L << 44;

  /** Returns the coverage of each of {@code ruleIndexes}, in a lookup and a round. Collective. */
  static Map<Integer, Coverage> estimateByRule(
      WorkingTable table, GroupCounter counter, Exchange exchange, Set<Integer> ruleIndexes) {
    List<Determinant> determinants =
        counter.getDeterminants().stream()
            .filter(determinant ->
                determinant.rules().stream().map(Rule::index).anyMatch(ruleIndexes::contains))
            .toList();
    long[] histograms = exchange.sumLongs(buildHistograms(table, counter, determinants));
    double rowsPerSample = Math.max(1, (double) counter.getTableRowCount() / SAMPLE_SIZE);
    Map<Integer, Coverage> coverages = new HashMap<>();
    for (int i = 0; i < determinants.size(); i++) {
      int start = 2 * BUCKET_COUNT * i;
      Coverage coverage =
          fromHistogram(
              Arrays.copyOfRange(histograms, start, start + BUCKET_COUNT),
              Arrays.copyOfRange(histograms, start + BUCKET_COUNT, start + 2 * BUCKET_COUNT),
              rowsPerSample);
      determinants.get(i).rules().forEach(rule -> coverages.put(rule.index(), coverage));
    }
    coverages.keySet().retainAll(ruleIndexes);
    return coverages;
  }

  /** Returns the number of judged groups of at least {@code minRowCount} rows, a power of two. */
  double countGroups(int minRowCount) {
    return sumBuckets(groupCounts, minRowCount);
  }

  /** Returns the number of rows in the groups that {@link #countGroups} counts. */
  double countRows(int minRowCount) {
    return sumBuckets(rowCounts, minRowCount);
  }

  private static double sumBuckets(List<Double> counts, int minRowCount) {
    return counts.stream()
        .skip(LongMath.log2(minRowCount, RoundingMode.UNNECESSARY))
        .mapToDouble(Double::doubleValue)
        .sum();
  }

  /** Returns, for each determinant, the sampled rows by bucket and then their reciprocal sums. */
  private static long[] buildHistograms(
      WorkingTable table, GroupCounter counter, List<Determinant> determinants) {
    int[] rows = TableSample.selectRows(table, counter.getTableRowCount(), SAMPLE_SIZE);
    List<GroupKey> keys = new ArrayList<>();
    var histogramStarts = new IntArrayList();
    for (int i = 0; i < determinants.size(); i++) {
      Grouping grouping = determinants.get(i).grouping().withValueColumns(List.of());
      for (int row : rows) {
        var key = table.getKey(row, grouping.getKeyColumns(), grouping.getConditions());
        if (key != null) {
          keys.add(new GroupKey(grouping, key));
          histogramStarts.add(2 * BUCKET_COUNT * i);
        }
      }
    }
    List<GroupSummary> summaries = counter.lookUpGroups(keys);
    long[] histograms = new long[2 * BUCKET_COUNT * determinants.size()];
    for (int i = 0; i < keys.size(); i++) {
      // The size is 0 if an exception exempts the only row with this key.
      long size = Math.max(1, summaries.get(i).rowCount());
      int bucket = Math.min(BUCKET_COUNT - 1, LongMath.log2(size, RoundingMode.FLOOR));
      histograms[histogramStarts.getInt(i) + bucket]++;
      histograms[histogramStarts.getInt(i) + BUCKET_COUNT + bucket] += FIXED_POINT_ONE / size;
    }
    return histograms;
  }

  private static Coverage fromHistogram(
      long[] rowCounts, long[] reciprocalSums, double rowsPerSample) {
    double quantileRank = USUAL_SIZE_QUANTILE * Arrays.stream(rowCounts).sum();
    int usualBucket = 0;
    for (long rank = rowCounts[0]; rank < quantileRank; rank += rowCounts[usualBucket]) {
      usualBucket++;
    }
    int firstBucket = Math.max(1, usualBucket - LOG2_MAX_SIZE_RATIO);
    return new Coverage(
        1L << firstBucket,
        scaleBuckets(reciprocalSums, firstBucket, rowsPerSample / FIXED_POINT_ONE),
        scaleBuckets(rowCounts, firstBucket, rowsPerSample));
  }

  private static List<Double> scaleBuckets(long[] histogram, int firstBucket, double factor) {
    return IntStream.range(0, BUCKET_COUNT)
        .mapToObj(bucket -> bucket < firstBucket ? 0 : factor * histogram[bucket])
        .toList();
  }
}
