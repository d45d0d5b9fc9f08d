package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Hashes;

/**
 * The key hashes of one round. They are divided into {@link #PARTITION_COUNT} partitions per
 * worker, which the worker compares in parallel and in small hash tables.
 */
record KeyRange(int index, int rangeCount, int workerCount) {
  static final int PARTITION_COUNT = 32;

  boolean containsHash(long keyHash) {
    return Hashes.getBucket(keyHash << Integer.SIZE, rangeCount) == index;
  }

  int getChunkCount() {
    return workerCount * PARTITION_COUNT;
  }

  /** Returns {@code owner * PARTITION_COUNT + partition}. */
  int getChunkIndex(long keyHash) {
    return Hashes.getBucket(keyHash, getChunkCount());
  }
}
