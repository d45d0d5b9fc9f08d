package dev.fdrepair.repair.verify;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import java.util.BitSet;

/**
 * Encodes selected rows of a batch in ascending order, without an allocation per row. One thread at
 * a time uses it.
 */
final class TupleEncoder {
  /**
   * A large block keeps one column's code tables in the cache for many cells. A power of two would
   * map the cells of one row to the same cache set.
   */
  private static final int MAX_BLOCK_ROW_COUNT = 1_000;

  private static final int MAX_BLOCK_CELL_COUNT = 1 << 19;

  /** Short cells therefore rarely lock the account. */
  private static final long RESERVATION_STEP_BYTES = 256 << 10;

  private final MemoryAccount memory;
  private final BitSet selectedRows;
  private final ColumnEncoder[] encoders;
  private final int[] blockRows;
  private int blockRowCount;
  private int blockIndex = -1;
  private int nextBlockStartRow;
  private long unreservedBytes;

  TupleEncoder(
      RowBatch batch, TupleLayout layout, BitSet selectedRows, MemoryAccount senderMemory) {
    memory = senderMemory.openChild();
    this.selectedRows = selectedRows;
    int rowCount = selectedRows.cardinality();
    int maxRowCount =
        Math.clamp(MAX_BLOCK_CELL_COUNT / layout.columns().size(), 1, MAX_BLOCK_ROW_COUNT);
    blockRows = new int[Math.min(maxRowCount, rowCount)];
    encoders = new ColumnEncoder[layout.columns().size()];
    for (int i = 0; i < encoders.length; i++) {
      ColumnVector column = batch.getColumn(layout.columns().get(i));
      encoders[i] = new ColumnEncoder(column, layout.codecs().get(i), rowCount, blockRows.length);
      reserveGrowth(encoders[i].estimateHeapBytes());
    }
  }

  /** Advances to the next selected row, and returns false if there is none. */
  boolean advanceRow() {
    if (++blockIndex >= blockRowCount) {
      loadNextBlock();
    }
    return blockRowCount > 0;
  }

  int getRow() {
    return blockRows[blockIndex];
  }

  /** Appends the cells {@code [startCell, endCell)} of the current row. */
  void writeCells(int startCell, int endCell, ByteOutput tuple) {
    for (int cell = startCell; cell < endCell; cell++) {
      encoders[cell].copyCell(blockIndex, tuple);
    }
  }

  /** Blocks grow gradually, because a block that one column ends early wastes the others' work. */
  private void loadNextBlock() {
    int maxRowCount = Math.min(blockRows.length, 2 * blockRowCount + 1);
    blockIndex = 0;
    blockRowCount = 0;
    for (int row = selectedRows.nextSetBit(nextBlockStartRow);
        row >= 0 && blockRowCount < maxRowCount;
        row = selectedRows.nextSetBit(row + 1)) {
      blockRows[blockRowCount++] = row;
    }
    if (blockRowCount > 0) {
      for (ColumnEncoder encoder : encoders) {
        long oldBytes = encoder.estimateHeapBytes();
        blockRowCount = encoder.loadBlock(blockRows, blockRowCount);
        reserveGrowth(encoder.estimateHeapBytes() - oldBytes);
      }
      nextBlockStartRow = blockRows[blockRowCount - 1] + 1;
    } else {
      memory.close();
    }
  }

  private void reserveGrowth(long byteCount) {
    unreservedBytes += byteCount;
    if (unreservedBytes >= RESERVATION_STEP_BYTES) {
      memory.reserveBytes(unreservedBytes);
      unreservedBytes = 0;
    }
  }
}
