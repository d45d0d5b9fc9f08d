package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.exchange.Exchange;
import java.util.Arrays;

/** A fixed number of counters for each of several items, summed over the workers in one round. */
final class CountMatrix {
  private final int counterCount;
  private final long[] counts;

  CountMatrix(int itemCount, int counterCount) {
    this.counterCount = counterCount;
    this.counts = new long[itemCount * counterCount];
  }

  void addCount(int item, int counter, long count) {
    counts[item * counterCount + counter] += count;
  }

  /** Returns the sums, indexed by item and then by counter. */
  long[][] sumOverWorkers(Exchange exchange) {
    long[] sums = exchange.sumLongs(counts);
    long[][] sumsByItem = new long[sums.length / counterCount][];
    Arrays.setAll(
        sumsByItem,
        item -> Arrays.copyOfRange(sums, item * counterCount, (item + 1) * counterCount));
    return sumsByItem;
  }
}
