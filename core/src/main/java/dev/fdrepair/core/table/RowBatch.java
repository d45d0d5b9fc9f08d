package dev.fdrepair.core.table;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, dictionary-coded run of rows that any thread may read. A snapshot is a list of
 * batches in which every primary key has at most one row that is not deleted.
 */
public interface RowBatch {
  /** Returns the number of rows, including the deleted ones. */
  int getRowCount();

  /** Returns the rows that are not part of the snapshot. The caller must not modify the set. */
  BitSet getDeletedRows();

  ColumnVector getColumn(int column);

  /**
   * Returns, ascending, a superset of the live rows whose {@linkplain
   * dev.fdrepair.core.Hashes#PRIMARY_KEY_HASHER primary key hash} is at most the unsigned {@code
   * maxKeyHash}.
   */
  default int[] findRowsByKeyHash(long maxKeyHash) {
    return IntStream.range(0, getRowCount()).toArray();
  }

  /** Returns the hashes that were stored with the rows, or null if there are none. */
  default @Nullable RowHashes getRowHashes() {
    return null;
  }

  /**
   * Returns when a client's row write set this cell, in milliseconds since the epoch, or 0 if a
   * load or a pass set it.
   */
  long getEditTimeMillis(int row, int column);
}
