package dev.fdrepair.repair.count;

/**
 * This worker's selected rows of one group. The key, the summary and the rows may be decoded on
 * each call, so that a large result consists of few objects. Any thread may read it.
 */
public interface GroupRows {
  Determinant determinant();

  GroupKey key();

  GroupSummary summary();

  /**
   * Returns working table row indexes, ascending and never empty. The caller must not change them.
   */
  int[] rows();
}
