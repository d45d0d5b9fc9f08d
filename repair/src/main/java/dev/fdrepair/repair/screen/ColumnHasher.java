package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;

/**
 * Hashes the cells of one column of one batch. It hashes the whole dictionary once if that has
 * fewer entries than there are cells to hash, and otherwise each cell's entry. NULL hashes to 0.
 */
final class ColumnHasher {
  private final ColumnVector column;
  private final long seed;
  private final boolean hasDictionaryHashes;

  /** Indexed by code if {@code hasDictionaryHashes}; otherwise a buffer for one block. */
  private final long[] hashes;

  ColumnHasher(ColumnVector column, long seed, int cellCount) {
    this.column = column;
    this.seed = seed;
    int dictionarySize = column.getDictionarySize();
    hasDictionaryHashes = dictionarySize <= cellCount;
    hashes =
        new long[hasDictionaryHashes ? dictionarySize : Math.min(cellCount, RowBlock.MAX_ROW_SPAN)];
    if (hasDictionaryHashes) {
      column.hashDictionary(seed, hashes);
    }
  }

  /** Adds the hash of the cell in the block's i-th row to {@code sums[i]}. */
  void addHashes(RowBlock block, long[] sums) {
    int[] codes = block.readCodes(column);
    int rowCount = block.getRowCount();
    if (hasDictionaryHashes) {
      for (int i = 0; i < rowCount; i++) {
        sums[i] += hashes[codes[i]];
      }
    } else {
      column.hashCodes(seed, codes, rowCount, hashes);
      for (int i = 0; i < rowCount; i++) {
        sums[i] += hashes[i];
      }
    }
  }
}
