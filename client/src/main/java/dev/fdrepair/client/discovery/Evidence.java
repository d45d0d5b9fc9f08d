package dev.fdrepair.client.discovery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What pairs of rows from the same groups say about one dependent.
 *
 * @param informativeCount the pairs that agree on another value than the column's most frequent one
 */
record Evidence(int pairCount, int conflictCount, int informativeCount) {
  private static final int MAX_PAIR_COUNT = 4_000;

  /** A candidate that these pairs refute is not measured further. */
  private static final int SCREENING_PAIR_COUNT = 100;

  /** Independent errors seldom give so many rows of one group the same value. */
  private static final int MIN_REPEATED_ROW_COUNT = 3;

  /** Errors in a column with few values repeat them in most groups. */
  private static final double MAX_CONCENTRATED_SHARE = 0.25;

  /**
   * Compares each row with its neighbor in its group, unless {@code isExplained} accepts that pair.
   * Large groups get no more than a few times their share of the pairs.
   */
  static Evidence measureEvidence(
      List<int[][]> groups, int column, int mode, BiPredicate<int[], int[]> isExplained) {
    int maxGroupSize = Math.max(32, 2 * MAX_PAIR_COUNT / Math.max(1, groups.size()));
    int visitCount = 0;
    int pairCount = 0;
    int conflictCount = 0;
    int informativeCount = 0;
    for (int[][] group : groups) {
      for (int index = 1; index < Math.min(group.length, maxGroupSize); index++) {
        int value = group[index][column];
        int other = group[index - 1][column];
        visitCount++;
        if (value != Sample.MISSING
            && other != Sample.MISSING
            && !isExplained.test(group[index], group[index - 1])) {
          pairCount++;
          conflictCount += value == other ? 0 : 1;
          informativeCount += value == other && value != mode ? 1 : 0;
        }
        if (pairCount >= SCREENING_PAIR_COUNT && 2 * conflictCount > pairCount) {
          return new Evidence(pairCount, conflictCount, informativeCount);
        }
      }
      if (visitCount >= 2 * MAX_PAIR_COUNT) {
        break;
      }
    }
    return new Evidence(pairCount, conflictCount, informativeCount);
  }

  /**
   * Returns the share of the groups of four or more rows in which a second value has two rows and a
   * fifth of all. Errors rarely do.
   */
  static double measureMultiValuedShare(List<int[][]> groups, int column) {
    int groupCount = 0;
    int multiValuedCount = 0;
    for (int[][] group : groups) {
      if (group.length >= 4) {
        Multiset<Integer> values = countValues(group, column);
        groupCount++;
        multiValuedCount +=
            values.entrySet().stream()
                        .filter(value -> value.getCount() >= Math.max(2, values.size() / 5.0))
                        .count()
                    > 1
                ? 1
                : 0;
      }
    }
    return (double) multiValuedCount / Math.max(1, groupCount);
  }

  /**
   * Whether most minority rows repeat one value of their group, in groups that have few of all
   * rows. Errors spread over the groups, so these are exceptions to the rule, however rare.
   */
  static boolean hasConcentratedConflicts(List<int[][]> groups, int column) {
    int rowCount = 0;
    int minorityCount = 0;
    int repeatedCount = 0;
    int affectedRowCount = 0;
    for (int[][] group : groups) {
      int[] counts =
          countValues(group, column).entrySet().stream()
              .mapToInt(Multiset.Entry::getCount)
              .sorted()
              .toArray();
      rowCount += group.length;
      if (counts.length > 1) {
        minorityCount += Arrays.stream(counts, 0, counts.length - 1).sum();
        int secondCount = counts[counts.length - 2];
        repeatedCount += secondCount >= MIN_REPEATED_ROW_COUNT ? secondCount : 0;
        affectedRowCount += secondCount >= MIN_REPEATED_ROW_COUNT ? group.length : 0;
      }
    }
    return 2 * repeatedCount > minorityCount
        && affectedRowCount < MAX_CONCENTRATED_SHARE * rowCount;
  }

  private static Multiset<Integer> countValues(int[][] group, int column) {
    Multiset<Integer> values = HashMultiset.create();
    Stream.of(group)
        .mapToInt(row -> row[column])
        .filter(value -> value != Sample.MISSING)
        .forEach(values::add);
    return values;
  }

  /** Without pairs, nothing supports a rule. */
  double getConflictShare() {
    return pairCount == 0 ? 1 : (double) conflictCount / pairCount;
  }

  double getStandardError() {
    return Math.sqrt(conflictCount + 1.0) / Math.max(1, pairCount);
  }
}
