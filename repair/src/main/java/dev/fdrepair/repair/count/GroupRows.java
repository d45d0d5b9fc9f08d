package dev.fdrepair.repair.count;

/**
 * This worker's selected rows of one group. The key, the summary and the rows may be decoded on
 * each call, so that a large result consists of few objects. Any thread may read it.
 */
public interface GroupRows {
  /** The result of {@link #majorityWorker} if no worker has most of the selected rows. */
  int NO_WORKER = -1;

  /**
   * Returns the worker that probably has most of the group's selected rows, or {@link #NO_WORKER}.
   * It is equal on all workers, but depends on the placement.
   */
  default int majorityWorker() {
    return NO_WORKER;
  }

  Determinant determinant();

  GroupKey key();

  GroupSummary summary();

  /** Returns about the bytes of the values in the summary. */
  default long countSummaryBytes() {
    return summary().columns().stream()
        .flatMap(column -> column.topValues().stream())
        .mapToLong(top -> top.value().getLength())
        .sum();
  }

  /** Whether {@link #countSummaryBytes} exceeds {@code byteCount}. */
  default boolean hasLongerSummary(long byteCount) {
    return countSummaryBytes() > byteCount;
  }

  /**
   * Returns working table row indexes, ascending and never empty. The caller must not change them.
   */
  int[] rows();
}
