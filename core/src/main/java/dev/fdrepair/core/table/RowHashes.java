package dev.fdrepair.core.table;

import java.util.BitSet;

/**
 * For each row of a batch, the sum of the {@link CellHasher} value hashes of its cells in some
 * columns. The sum over nearly the same columns follows from it by adding and subtracting a few
 * cell hashes. Immutable.
 */
public interface RowHashes {
  /** Returns the seed of the cell hashes. */
  long getSeed();

  /** Returns the summed columns. The caller must not modify the set. */
  BitSet getColumns();

  /** Sets {@code hashes[i]} to the sum of {@code rows[start + i]}, for each i below the count. */
  void gatherHashes(int[] rows, int start, int rowCount, long[] hashes);
}
