package dev.fdrepair.repair.screen;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Sorts the records of one screen input and merges the equal ones into {@link Entries}. It
 * distributes them into partitions that fit in the CPU cache, and replaces each partition by its
 * entries in the same array. It belongs to one thread.
 */
final class EntryBuilder {
  private static final int KEY_REMAINDER_BITS =
      KeySpace.KEY_HASH_BITS - RecordBuffer.PARTITION_BITS;

  /** The bits of a sort key below the key hash: the fingerprint's leading bits, then the index. */
  private static final int TIE_BITS = RadixSort.KEY_BITS - KEY_REMAINDER_BITS;

  private final TallyArray sourceTallies;
  private final long[] records;
  private final int[] firstSources;
  private final TallyArray tallies;
  private final LongArrayList furtherSources = new LongArrayList();
  private int entryCount;

  // The current partition.
  private final long[] fingerprints;
  private final int[] sources;
  private final long[] rowCounts;
  private final long[] sortKeys;
  private final int[] entriesByPosition;
  private final long[] entryRowCounts;
  private final RadixSort radixSort = new RadixSort();

  private EntryBuilder(TallyArray sourceTallies, long[] records, int maxPartitionSize) {
    this.sourceTallies = sourceTallies;
    this.records = records;
    firstSources = new int[records.length / RecordBuffer.RECORD_LENGTH];
    tallies = new TallyArray(sourceTallies.getFormat(), firstSources.length);
    fingerprints = new long[maxPartitionSize];
    sources = new int[maxPartitionSize];
    rowCounts = new long[maxPartitionSize];
    sortKeys = new long[maxPartitionSize];
    entryRowCounts = new long[maxPartitionSize];
    entriesByPosition = new int[maxPartitionSize];
  }

  /** Consumes the {@code buffers} of all threads of a scan. */
  static Entries buildEntries(List<RecordBuffer> buffers, TallyArray sourceTallies) {
    int[] sizes = new int[RecordBuffer.PARTITION_COUNT];
    int[] starts = new int[sizes.length + 1];
    for (int partition = 0; partition < sizes.length; partition++) {
      for (RecordBuffer buffer : buffers) {
        sizes[partition] += buffer.getPartitionSize(partition);
      }
      starts[partition + 1] = starts[partition] + sizes[partition];
    }
    long[] records = new long[Math.multiplyExact(RecordBuffer.RECORD_LENGTH, starts[sizes.length])];
    int[] cursors = starts.clone();
    buffers.forEach(buffer -> buffer.distributeRecords(records, cursors));

    var builder = new EntryBuilder(sourceTallies, records, Ints.max(sizes));
    for (int partition = 0; partition < sizes.length; partition++) {
      builder.addPartition(partition, starts[partition], sizes[partition]);
    }
    var entries =
        new Entries(
            builder.entryCount,
            records,
            builder.tallies,
            builder.firstSources,
            builder.furtherSources);
    buffers.forEach(buffer -> buffer.addCountedSources(entries));
    return entries;
  }

  private void addPartition(int partition, int start, int size) {
    if (size == 0) {
      return;
    }
    loadRecords(start, size);
    sourceTallies.gatherRowCounts(sources, size, rowCounts);
    radixSort.sortKeys(sortKeys, size);
    long firstKeyHash = (long) partition << KEY_REMAINDER_BITS;
    int addedCount = mergeRecords(firstKeyHash, size);
    if (addedCount != countDistinctSortKeys(size)) {
      RadixSort.sortTies(sortKeys, size, fingerprints);
      addedCount = mergeRecords(firstKeyHash, size);
    }
    tallies.setRowCounts(entryCount, addedCount, entryRowCounts);
    entryCount += addedCount;
    if (!tallies.hasOnlyRowCounts()) {
      addWeightsAndRecencies(size);
    }
    if (addedCount < size) {
      addFurtherSources(size);
    }
  }

  private void loadRecords(int start, int size) {
    long fingerprintMask = Bits.getLowMask(TIE_BITS) & ~RadixSort.getIndexMask(size);
    for (int i = 0; i < size; i++) {
      long word = records[RecordBuffer.RECORD_LENGTH * (start + i)];
      long fingerprint = records[RecordBuffer.RECORD_LENGTH * (start + i) + 1];
      fingerprints[i] = fingerprint;
      sources[i] = (int) word & Integer.MAX_VALUE;
      sortKeys[i] =
          (word >>> RecordBuffer.SOURCE_BITS << TIE_BITS)
              | ((fingerprint >>> (Long.SIZE - TIE_BITS)) & fingerprintMask)
              | i;
    }
  }

  private int countDistinctSortKeys(int size) {
    long indexMask = RadixSort.getIndexMask(size);
    long count = 1;
    for (int position = 1; position < size; position++) {
      count += (indexMask - (sortKeys[position] ^ sortKeys[position - 1])) >>> (Long.SIZE - 1);
    }
    return (int) count;
  }

  /** Returns the number of entries. Each record overwrites its entry, which avoids a branch. */
  private int mergeRecords(long firstKeyHash, int size) {
    long indexMask = RadixSort.getIndexMask(size);
    int entry = entryCount - 1;
    long previousKeyHash = HashedChunk.EXCLUDED;
    long previousFingerprint = 0;
    long rowCount = 0;
    for (int position = 0; position < size; position++) {
      int index = (int) (sortKeys[position] & indexMask);
      long keyHash = firstKeyHash | (sortKeys[position] >>> TIE_BITS);
      long fingerprint = fingerprints[index];
      int newEntryCount =
          Bits.countIfNonZero((keyHash ^ previousKeyHash) | (fingerprint ^ previousFingerprint));
      entry += newEntryCount;
      rowCount = (rowCount & (newEntryCount - 1)) + rowCounts[index];
      records[RecordBuffer.RECORD_LENGTH * entry] = keyHash;
      records[RecordBuffer.RECORD_LENGTH * entry + 1] = fingerprint;
      firstSources[entry] = sources[index];
      entryRowCounts[entry - entryCount] = rowCount;
      entriesByPosition[position] = entry;
      previousKeyHash = keyHash;
      previousFingerprint = fingerprint;
    }
    return entry + 1 - entryCount;
  }

  private void addWeightsAndRecencies(int size) {
    long indexMask = RadixSort.getIndexMask(size);
    for (int position = 0; position < size; position++) {
      int source = sources[(int) (sortKeys[position] & indexMask)];
      tallies.addWeightAndRecencies(entriesByPosition[position], sourceTallies, source);
    }
  }

  /** Lists every source but the last of each entry. It overwrites the sort keys. */
  private void addFurtherSources(int size) {
    long indexMask = RadixSort.getIndexMask(size);
    int count = 0;
    for (int position = 0; position < size - 1; position++) {
      int entry = entriesByPosition[position];
      sortKeys[count] = Entries.packSource(entry, sources[(int) (sortKeys[position] & indexMask)]);
      count += 1 - (entriesByPosition[position + 1] - entry);
    }
    furtherSources.addElements(furtherSources.size(), sortKeys, 0, count);
  }
}
