package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.BitWriter;
import dev.fdrepair.repair.spill.PackedArray;
import dev.fdrepair.repair.spill.SpillableStore;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** The arrays that one thread reuses for one partition after another. */
final class PartitionBuffers {
  final RecordSorter sorter = new RecordSorter();
  final BitWriter writer = new BitWriter();
  final LongArrayList representativeFields = new LongArrayList();

  private final List<long[]> inputMeasures = new ArrayList<>();
  private final List<long[]> runMeasures = new ArrayList<>();
  private long[] longs = LongArrays.EMPTY_ARRAY;
  private long[] packedWords = LongArrays.EMPTY_ARRAY;
  private int[] ints = IntArrays.EMPTY_ARRAY;

  /** Returns an array of any content, which is valid until the next call. */
  long[] getLongs(int minLength) {
    longs = LongArrays.grow(longs, minLength, 0);
    return longs;
  }

  /** Returns an array of any content, which is valid until the next call. */
  int[] getInts(int minLength) {
    ints = IntArrays.grow(ints, minLength, 0);
    return ints;
  }

  /** Stores the first {@code count} of {@code values}. */
  PackedArray packInts(int[] values, int count, SpillableStore store) {
    packedWords = LongArrays.grow(packedWords, count + 1, 0);
    return PackedArray.storeInts(values, count, packedWords, store);
  }

  /** Stores the first {@code count} of {@code values}. */
  PackedArray packLongs(long[] values, int count, SpillableStore store) {
    packedWords = LongArrays.grow(packedWords, count + 1, 0);
    return PackedArray.storeLongs(values, count, packedWords, store);
  }

  /** Returns the array for one measure of the sorter's records, in their original order. */
  long[] getInputMeasures(int measure) {
    return growArray(inputMeasures, measure);
  }

  /** Returns the result of {@link #aggregateMeasure}. */
  long[] getRunMeasures(int measure) {
    return growArray(runMeasures, measure);
  }

  /** Combines {@code values}, which are in sorted order and are overwritten, over each run. */
  void aggregateMeasure(AggregateFormat format, int measure, long[] values) {
    long[] results = getRunMeasures(measure);
    int[] starts = sorter.getRunStarts();
    if (measure <= format.getWeightMeasure()) {
      accumulateValues(values, sorter.getRecordCount());
      subtractSums(values, starts, sorter.getRunCount(), results);
      return;
    }
    for (int run = 0; run < sorter.getRunCount(); run++) {
      results[run] = 0;
      for (int i = starts[run]; i < starts[run + 1]; i++) {
        results[run] = format.combineMeasures(measure, results[run], values[i]);
      }
    }
  }

  private long[] growArray(List<long[]> arrays, int index) {
    while (arrays.size() <= index) {
      arrays.add(LongArrays.EMPTY_ARRAY);
    }
    arrays.set(index, LongArrays.grow(arrays.get(index), sorter.getRecordCount(), 0));
    return arrays.get(index);
  }

  private static void accumulateValues(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
  }

  private static void subtractSums(long[] prefixSums, int[] starts, int runCount, long[] results) {
    long previousSum = 0;
    for (int run = 0; run < runCount; run++) {
      long sum = prefixSums[starts[run + 1] - 1];
      results[run] = sum - previousSum;
      previousSum = sum;
    }
  }
}
