package dev.fdrepair.repair.verify;

/**
 * The partitions {@code [start, end)} of every owner's keys. A partition is the unit of parallelism
 * and of eviction at the owner.
 */
record PartitionRange(int start, int end) {
  static final int PARTITION_COUNT = 128;
  static final PartitionRange ALL = new PartitionRange(0, PARTITION_COUNT);

  int getSize() {
    return end - start;
  }

  boolean containsPartition(int partition) {
    return partition >= start && partition < end;
  }

  /** Returns the following range of at most the same size, which is empty after the last. */
  PartitionRange getNextRange() {
    return new PartitionRange(end, Math.min(PARTITION_COUNT, end + getSize()));
  }
}
