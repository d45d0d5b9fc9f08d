package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;

/** Hashes the cells of one column of one batch, for one thread. NULL hashes to 0. */
sealed interface ColumnHasher {
  /** Hashing a whole dictionary costs about as much as hashing half as many scattered entries. */
  int MAX_ENTRIES_PER_CELL = 2;

  /** Returns the cheaper hasher for a scan of {@code cellCount} cells. */
  static ColumnHasher create(ColumnVector column, long seed, int cellCount) {
    if (column.getDictionarySize() > (long) MAX_ENTRIES_PER_CELL * cellCount) {
      return new ByCell(column, seed, new long[Math.min(cellCount, RowBlock.MAX_ROW_COUNT)]);
    }
    long[] hashesByCode = new long[column.getDictionarySize()];
    column.hashDictionary(seed, hashesByCode);
    return new ByDictionary(column, hashesByCode);
  }

  /** Adds the hash of the cell in the block's i-th row to {@code sums[i]}. */
  void addHashes(RowBlock block, long[] sums);

  /** Reads the hashes of a dictionary that has been hashed as a whole. */
  record ByDictionary(ColumnVector column, long[] hashesByCode) implements ColumnHasher {
    @Override
    public void addHashes(RowBlock block, long[] sums) {
      int[] codes = block.readCodes(column);
      int rowCount = block.getRowCount();
      for (int i = 0; i < rowCount; i++) {
        sums[i] += hashesByCode[codes[i]];
      }
    }

    /** Stores the hash of the cell in the block's i-th row at {@code firstIndex + i}. */
    void copyHashes(RowBlock block, long[] hashes, int firstIndex) {
      int[] codes = block.readCodes(column);
      int rowCount = block.getRowCount();
      for (int i = 0; i < rowCount; i++) {
        hashes[firstIndex + i] = hashesByCode[codes[i]];
      }
    }
  }

  /** Hashes each cell's dictionary entry. */
  record ByCell(ColumnVector column, long seed, long[] buffer) implements ColumnHasher {
    @Override
    public void addHashes(RowBlock block, long[] sums) {
      int rowCount = block.getRowCount();
      column.hashCodes(seed, block.readCodes(column), rowCount, buffer);
      for (int i = 0; i < rowCount; i++) {
        sums[i] += buffer[i];
      }
    }
  }

  /** Reads the hashes of the cells of one range, which have been computed before. */
  record BySource(RowRange range, long[] hashes, int firstIndex) implements ColumnHasher {
    @Override
    public void addHashes(RowBlock block, long[] sums) {
      int offset = firstIndex + block.getFirstSource() - range.start();
      int rowCount = block.getRowCount();
      for (int i = 0; i < rowCount; i++) {
        sums[i] += hashes[offset + i];
      }
    }
  }
}
