package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStore;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's records of one {@link IndexSpec}, as runs that are each sorted by partition. The
 * records of split keys are in an additional last partition. The sources that a {@link
 * PartialAggregator} has counted under one tuple appear as one <em>counted source</em>, whose index
 * follows those of the real sources. Many threads may add, and then many may read.
 */
final class ScanOutput {
  private final IndexSpec spec;
  private final SpillableStore store;
  private final int partitionBits;
  private final List<Run> runs = new ArrayList<>();
  private final LongArrayList countedKeyHashes = new LongArrayList();
  private final LongArrayList countedFingerprints = new LongArrayList();
  private final LongArrayList countedAggregates = new LongArrayList();
  private final IntArrayList lastCountedSources = new IntArrayList();
  private int @Nullable [] previousSources;
  private @Nullable StoredArray links;
  private long recordCount;
  private long checksum;

  /** The starts can spill too, because their total size grows with the square of the rows. */
  private record Run(int thread, StoredArray records, StoredArray partitionStarts) {}

  ScanOutput(
      IndexSpec spec, SpillableStore store, int partitionBits, int @Nullable [] previousSources) {
    this.previousSources = previousSources;
    this.spec = spec;
    this.store = store;
    this.partitionBits = partitionBits;
  }

  IndexSpec getSpec() {
    return spec;
  }

  int getPartitionBits() {
    return partitionBits;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the {@linkplain TupleHasher#computeChecksum checksum} of all scanned tuples. */
  long getChecksum() {
    return checksum;
  }

  /** Returns the array that links each counted source to the previous one of its slot, if any. */
  int @Nullable [] getPreviousSources() {
    return previousSources;
  }

  /** Moves the links between the counted sources to {@code indexStore}. */
  void storeLinks(CountContext context, SpillableStore indexStore) {
    if (previousSources != null) {
      links = indexStore.storeInts(previousSources, previousSources.length);
      context.slabs().releaseBytes((long) Integer.BYTES * previousSources.length);
      previousSources = null;
    }
  }

  /** Follows {@link #finishScan} and {@link #storeLinks}. */
  CountedSources createCountedSources(CountContext context) {
    return new CountedSources(
        context, spec, countedFingerprints.elements(), lastCountedSources.elements(), links);
  }

  /** Sets each of {@code values} to the measure of the real or counted source at the same index. */
  void gatherMeasures(int measure, int[] sources, int count, long[] values) {
    int realCount = spec.sources().getCount();
    SpillableLongList realValues = spec.sourceMeasures()[measure];
    Representatives representatives = spec.representatives();
    byte[] smallValues =
        representatives != null && measure == AggregateFormat.ROW_COUNT
            ? representatives.getSmallRowCounts()
            : ByteArrays.EMPTY_ARRAY;
    for (int i = 0; i < count; i++) {
      int source = sources[i];
      if (source < smallValues.length && smallValues[source] > 0) {
        values[i] = smallValues[source];
      } else if (source < realCount) {
        values[i] = realValues == null ? 1 : realValues.get(source);
      } else {
        values[i] =
            countedAggregates.getLong(
                (source - realCount) * spec.aggregateFormat().getWidth() + measure);
      }
    }
  }

  /** Adds the first {@code count} records. It overwrites {@code keyHashes} and {@code buffer}. */
  void addRecords(
      int thread, long[] keyHashes, long[] fingerprints, int[] sources, int count, long[] buffer) {
    int[] starts = new int[(1 << partitionBits) + 2];
    assignPartitions(keyHashes, count);
    if (!spec.statistics().splitKeys().isEmpty()) {
      assignSplitPartition(keyHashes, count);
    }
    findPartitionEnds(keyHashes, count, starts);
    for (int i = count - 1; i >= 0; i--) {
      int index = RecordSorter.RECORD_LENGTH * --starts[(int) keyHashes[i]];
      buffer[index] = (keyHashes[i] & RecordSorter.KEY_MASK) | sources[i];
      buffer[index + 1] = fingerprints[i];
    }
    var run =
        new Run(
            thread,
            store.storeLongs(buffer, RecordSorter.RECORD_LENGTH * count),
            store.storeInts(starts, starts.length));
    synchronized (this) {
      runs.add(run);
      recordCount += count;
    }
  }

  synchronized void addChecksum(long partialChecksum) {
    checksum += partialChecksum;
  }

  synchronized void addCountedTuple(
      long keyHash, long fingerprint, long[] aggregate, int lastSource) {
    lastCountedSources.add(lastSource);
    countedKeyHashes.add(keyHash);
    countedFingerprints.add(fingerprint);
    countedAggregates.addElements(countedAggregates.size(), aggregate);
  }

  /** Adds the records of the counted sources, after all threads have finished. */
  void finishScan() {
    runs.sort(Comparator.comparingInt(Run::thread));
    int count = countedKeyHashes.size();
    int firstSource = spec.sources().getCount();
    addRecords(
        /* thread= */ 0,
        countedKeyHashes.elements(),
        countedFingerprints.elements(),
        IntStream.range(firstSource, Math.addExact(firstSource, count)).toArray(),
        count,
        new long[RecordSorter.RECORD_LENGTH * count]);
    countedKeyHashes.clear();
    Stream.of(countedKeyHashes, countedFingerprints, countedAggregates)
        .forEach(LongArrayList::trim);
    lastCountedSources.trim();
  }

  /**
   * Copies the records of one partition of {@code layout}, which may be coarser, to {@code sorter}.
   */
  void loadPartition(IndexLayout layout, int partition, RecordSorter sorter) {
    int shift = partitionBits - layout.partitionBits();
    int first = partition << shift;
    int end = Math.min((partition + 1) << shift, (1 << partitionBits) + 1);
    int count = 0;
    for (Run run : runs) {
      count += run.partitionStarts.getInt(end) - run.partitionStarts.getInt(first);
    }
    long[] records = sorter.resetRecords(count);
    int length = 0;
    for (Run run : runs) {
      int start = RecordSorter.RECORD_LENGTH * run.partitionStarts.getInt(first);
      int runLength = RecordSorter.RECORD_LENGTH * run.partitionStarts.getInt(end) - start;
      run.records.copyLongs(start, runLength, records, length);
      length += runLength;
    }
  }

  /** Replaces the low half of each key hash by its partition. */
  private void assignPartitions(long[] keyHashes, int count) {
    for (int i = 0; i < count; i++) {
      keyHashes[i] =
          (keyHashes[i] & RecordSorter.KEY_MASK)
              | IndexLayout.getPartition(keyHashes[i], partitionBits);
    }
  }

  private void assignSplitPartition(long[] keyHashes, int count) {
    for (int i = 0; i < count; i++) {
      if (spec.statistics().isSplit(keyHashes[i])) {
        keyHashes[i] = (keyHashes[i] & RecordSorter.KEY_MASK) | (1L << partitionBits);
      }
    }
  }

  private static void findPartitionEnds(long[] keyHashes, int count, int[] ends) {
    for (int i = 0; i < count; i++) {
      ends[(int) keyHashes[i]]++;
    }
    for (int partition = 1; partition < ends.length; partition++) {
      ends[partition] += ends[partition - 1];
    }
  }
}
