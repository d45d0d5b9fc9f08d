package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.function.Supplier;

/** A fixed number of counters for each of several items, summed over the workers. */
final class CountMatrix {
  private static final Reduction<long[]> SUMS =
      new Reduction<>(
          new RecordCodec<>(CountMatrix::writeCounts, CountMatrix::readCounts),
          CountMatrix::sumCounts);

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
  Supplier<long[][]> sumOverWorkers(ReductionBatch batch) {
    Supplier<long[]> sums = batch.addRecord(SUMS, counts);
    return () -> splitByItem(sums.get());
  }

  private long[][] splitByItem(long[] sums) {
    long[][] sumsByItem = new long[sums.length / counterCount][];
    Arrays.setAll(
        sumsByItem,
        item -> Arrays.copyOfRange(sums, item * counterCount, (item + 1) * counterCount));
    return sumsByItem;
  }

  private static long[] sumCounts(long[] left, long[] right) {
    long[] sums = new long[left.length];
    Arrays.setAll(sums, index -> left[index] + right[index]);
    return sums;
  }

  private static void writeCounts(long[] counts, MessageWriter writer) {
    writer.writeVarint(counts.length);
    for (long count : counts) {
      writer.writeVarint(count);
    }
  }

  private static long[] readCounts(MessageReader reader) {
    long[] counts = new long[reader.readElementCount()];
    Arrays.setAll(counts, _ -> reader.readVarint());
    return counts;
  }
}
