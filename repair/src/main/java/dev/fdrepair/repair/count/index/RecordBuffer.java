package dev.fdrepair.repair.count.index;

/**
 * Collects the records of one block and {@link ScanOutput} after another into runs. It belongs to
 * one thread.
 */
final class RecordBuffer {
  private final int thread;
  private final long[] keyHashes;
  private final long[] fingerprints;
  private final int[] sources;
  private final long[] partitionedRecords;
  private int size;

  RecordBuffer(int thread, int capacity) {
    this.thread = thread;
    keyHashes = new long[capacity];
    fingerprints = new long[capacity];
    sources = new int[capacity];
    partitionedRecords = new long[RecordSorter.RECORD_LENGTH * capacity];
  }

  /** Adds the rows of the hasher's current chunk that have the first {@code count} indexes. */
  void addRecords(RowHasher hasher, int[] indexes, int count) {
    long[] chunkKeyHashes = hasher.getKeyHashes();
    long[] chunkFingerprints = hasher.getFingerprints();
    int[] blockSources = hasher.getBlock().getSources();
    int chunkStart = hasher.getChunkStart();
    int start = size;
    for (int i = 0; i < count; i++) {
      int index = indexes[i];
      keyHashes[start + i] = chunkKeyHashes[index];
      fingerprints[start + i] = chunkFingerprints[index];
      sources[start + i] = blockSources[chunkStart + index];
    }
    size += count;
  }

  void flushRun(ScanOutput output) {
    if (size > 0) {
      output.addRecords(thread, keyHashes, fingerprints, sources, size, partitionedRecords);
      size = 0;
    }
  }
}
