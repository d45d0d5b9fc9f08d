package dev.fdrepair.storage.directory;

import dev.fdrepair.storage.segment.SegmentLimits;

/**
 * The thresholds that bound a store's memory.
 *
 * @param loadSegments the size of the segments of a bulk load
 * @param otherSegments the size of the segments of merges and patches, several of which can be
 *     built at the same time as a pass runs
 * @param compactionRowCount the number of overlay rows that starts a compaction; a scan has to
 *     merge that many rows before it starts
 * @param compactionHeapBytes the size of the memtables that starts a compaction
 */
public record StorageLimits(
    SegmentLimits loadSegments,
    SegmentLimits otherSegments,
    int compactionRowCount,
    long compactionHeapBytes) {
  private static final int BACKLOG_FACTOR = 10;
  private static final long MAX_HEAP_BYTES = Math.min(Runtime.getRuntime().maxMemory(), 4L << 30);

  public static final StorageLimits DEFAULT =
      new StorageLimits(
          new SegmentLimits(1 << 19, MAX_HEAP_BYTES / 8),
          new SegmentLimits(1 << 17, MAX_HEAP_BYTES / 50),
          1 << 13,
          MAX_HEAP_BYTES / 500);

  /** Returns the size of a table's memtables at which writes are refused. */
  public long getBacklogBytes() {
    return BACKLOG_FACTOR * compactionHeapBytes;
  }
}
