package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import java.util.BitSet;
import java.util.Queue;

/**
 * A cursor over blocks of sources of one batch. Several cursors can share a scan by taking their
 * ranges from one queue. It belongs to one thread.
 */
final class RowBlock {
  /** A block is large enough to amortize loading a dictionary's hashes into the CPU cache. */
  private static final int MAX_CAPACITY = 1 << 16;

  private static final int MIN_CAPACITY = 1 << 11;

  /** Keeps the hashes of a block's cells small beside the records of the whole scan. */
  private static final int MIN_BLOCK_COUNT = 16;

  private final RowSet rows;
  private final Queue<RowRange> ranges;
  private final int[] batchRows;
  private final int[] codes;
  private RowRange range = new RowRange(0, 0, 0);
  private int firstSource;
  private int size;

  RowBlock(RowSet rows, Queue<RowRange> ranges) {
    this.rows = rows;
    this.ranges = ranges;
    int capacity = Math.clamp(rows.getSourceCount() / MIN_BLOCK_COUNT, MIN_CAPACITY, MAX_CAPACITY);
    batchRows = new int[Math.min(capacity, rows.getSourceCount())];
    codes = new int[batchRows.length];
  }

  /** Returns false if no source is left. */
  boolean selectNextBlock() {
    firstSource += size;
    if (firstSource == range.end()) {
      RowRange nextRange = ranges.poll();
      if (nextRange == null) {
        return false;
      }
      range = nextRange;
      firstSource = range.start();
    }
    size = Math.min(range.end() - firstSource, codes.length);
    rows.readBatchRows(
        new RowRange(firstSource, firstSource + size, range.batchIndex()), batchRows);
    return true;
  }

  int getCapacity() {
    return codes.length;
  }

  /** Returns all sources of the block's batch. */
  RowRange getRange() {
    return range;
  }

  int getFirstSource() {
    return firstSource;
  }

  int getSize() {
    return size;
  }

  /** Returns the block's codes at the start of an array that the next call overwrites. */
  int[] readCodes(ColumnVector column) {
    if (rows.hasAllRows()) {
      column.readCodes(batchRows[0], size, codes);
    } else {
      column.gatherCodes(batchRows, size, codes);
    }
    return codes;
  }

  void readRowHashes(RowHashes rowHashes, long[] hashes) {
    rowHashes.gatherHashes(batchRows, size, hashes);
  }

  /** Sets the elements of {@code keyHashes} that belong to deleted rows to {@code marker}. */
  void markDeletedRows(RowBatch batch, long[] keyHashes, long marker) {
    if (rows.hasAllRows()) {
      BitSet deletedRows = batch.getDeletedRows();
      int row = deletedRows.nextSetBit(batchRows[0]);
      for (; row >= 0 && row <= batchRows[size - 1]; row = deletedRows.nextSetBit(row + 1)) {
        keyHashes[row - batchRows[0]] = marker;
      }
    }
  }
}
