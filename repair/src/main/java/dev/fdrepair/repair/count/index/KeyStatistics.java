package dev.fdrepair.repair.count.index;

import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Estimates for one grouping on the whole table, which are equal on all workers.
 *
 * @param splitKeys the high halves of the key hashes that have too many variants for one worker
 */
record KeyStatistics(long keyCount, IntSet splitKeys) {
  boolean isSplit(long keyHash) {
    return splitKeys.contains((int) (keyHash >>> Integer.SIZE));
  }
}
