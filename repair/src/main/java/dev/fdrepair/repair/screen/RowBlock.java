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
  private final RowSet rows;
  private final Queue<RowRange> ranges;
  private final int[] batchRows;
  private RowRange range = new RowRange(0, 0, 0);
  private int firstSource;
  private int size;

  RowBlock(RowSet rows, Queue<RowRange> ranges, int capacity) {
    this.rows = rows;
    this.ranges = ranges;
    batchRows = new int[Math.min(capacity, rows.getSourceCount())];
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
    size = Math.min(range.end() - firstSource, batchRows.length);
    rows.readBatchRows(
        new RowRange(firstSource, firstSource + size, range.batchIndex()), batchRows);
    return true;
  }

  int getCapacity() {
    return batchRows.length;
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

  /** Writes the codes of the block's rows to the start of {@code codes}. */
  void readCodes(ColumnVector column, int[] codes) {
    if (rows.hasAllRows()) {
      column.readCodes(batchRows[0], size, codes);
    } else {
      column.gatherCodes(batchRows, size, codes);
    }
  }

  /** Sets the fingerprints of a chunk of this block to the stored hashes of its rows. */
  void readRowHashes(RowHashes rowHashes, HashedChunk chunk) {
    rowHashes.gatherHashes(
        batchRows, chunk.firstSource() - firstSource, chunk.size(), chunk.fingerprints());
  }

  /** Excludes the deleted rows from a chunk of this block. */
  void excludeDeletedRows(RowBatch batch, HashedChunk chunk) {
    if (rows.hasAllRows()) {
      BitSet deletedRows = batch.getDeletedRows();
      int firstRow = batchRows[chunk.firstSource() - firstSource];
      int row = deletedRows.nextSetBit(firstRow);
      for (; row >= 0 && row < firstRow + chunk.size(); row = deletedRows.nextSetBit(row + 1)) {
        chunk.keyHashes()[row - firstRow] = HashedChunk.EXCLUDED;
      }
    }
  }
}
