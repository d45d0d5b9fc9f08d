package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;

/** Some ascending sources of one batch, which one thread hashes together. It is reused. */
final class RowBlock {
  /** With more than one row in this many, reading a range of codes is faster than gathering. */
  private static final int MAX_DENSE_ROW_DISTANCE = 2;

  private final Snapshot snapshot;
  private final Sources sources;
  private final int[] blockSources;
  private final int[] batchRows;
  private int[] rangeCodes = IntArrays.EMPTY_ARRAY;
  private int batchIndex;
  private int size;
  private int rangeSize;
  private int version;

  RowBlock(Snapshot snapshot, Sources sources, int capacity) {
    this.snapshot = snapshot;
    this.sources = sources;
    blockSources = new int[capacity];
    batchRows = new int[capacity];
  }

  /**
   * Selects one block of {@code range} after another, and calls {@code visitor} for each.
   *
   * @param skippedRows rows of the batch that no block includes
   */
  void visitBlocks(Sources.Range range, BitSet skippedRows, Runnable visitor) {
    batchIndex = range.batchIndex();
    int batchRowCount = getBatch().getRowCount();
    rangeSize =
        (int)
            ((long) (range.end() - range.start())
                * (batchRowCount - skippedRows.cardinality())
                / batchRowCount);
    for (int source = range.start(); source < range.end(); ) {
      source = selectSources(source, range.end(), skippedRows);
      version++;
      if (size > 0) {
        visitor.run();
      }
    }
  }

  int getCapacity() {
    return batchRows.length;
  }

  int getSize() {
    return size;
  }

  /** Returns the approximate number of sources in all blocks of the current range. */
  int getRangeSize() {
    return rangeSize;
  }

  /** Returns a number that differs for each block. */
  int getVersion() {
    return version;
  }

  int getBatchIndex() {
    return batchIndex;
  }

  RowBatch getBatch() {
    return snapshot.getBatch(batchIndex);
  }

  int[] getSources() {
    return blockSources;
  }

  int[] getBatchRows() {
    return batchRows;
  }

  /** Returns the snapshot row at {@code index} in this block. */
  int getRow(int index) {
    return snapshot.getFirstRow(batchIndex) + batchRows[index];
  }

  /** Writes the codes of the block's rows to the start of {@code codes}. */
  void readCodes(ColumnVector column, int[] codes) {
    int firstRow = batchRows[0];
    int rowCount = batchRows[size - 1] - firstRow + 1;
    if (rowCount == size) {
      column.readCodes(firstRow, size, codes);
    } else if (rowCount > MAX_DENSE_ROW_DISTANCE * size) {
      column.gatherCodes(batchRows, size, codes);
    } else {
      rangeCodes = IntArrays.grow(rangeCodes, rowCount, 0);
      column.readCodes(firstRow, rowCount, rangeCodes);
      for (int i = 0; i < size; i++) {
        codes[i] = rangeCodes[batchRows[i] - firstRow];
      }
    }
  }

  /** Returns the first source after the block. */
  private int selectSources(int start, int end, BitSet skippedRows) {
    int firstRow = snapshot.getFirstRow(batchIndex);
    int count = 0;
    int source = start;
    for (; source < end && count < batchRows.length; source++) {
      int row = sources.getRow(source) - firstRow;
      blockSources[count] = source;
      batchRows[count] = row;
      count += skippedRows.get(row) ? 0 : 1;
    }
    size = count;
    return source;
  }
}
