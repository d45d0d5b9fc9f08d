package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Hashes;

/**
 * The key hashes of one round. They are divided into {@link #PARTITION_COUNT} partitions per
 * worker, which the worker compares in parallel and in small hash tables.
 */
record KeyRange(int index, int rangeCount, int workerCount) {
  static final int PARTITION_COUNT = 32;

  boolean containsHash(int keyHash) {
    return Hashes.getBucket((long) keyHash << Integer.SIZE, rangeCount) == index;
  }

  int getChunkCount() {
    return workerCount * PARTITION_COUNT;
  }

  /** Returns {@code owner * PARTITION_COUNT + partition}. */
  int getChunkIndex(int keyHash) {
    return Integer.remainderUnsigned(keyHash, getChunkCount());
  }
}
