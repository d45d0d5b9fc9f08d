package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;

/** The row hashes that a segment would store. They count the hashes that are read. */
record ComputedRowHashes(long getSeed, BitSet getColumns, long[] sums, AtomicInteger readCount)
    implements RowHashes {
  /** Sums all columns but the first, so that a scan has to add and to subtract columns. */
  static HeapRowBatch addRowHashes(
      HeapRowBatch batch, int columnCount, long seed, AtomicInteger readCount) {
    var columns = new BitSet();
    columns.set(1, columnCount);
    long[] sums = new long[batch.getRowCount()];
    for (int column = 1; column < columnCount; column++) {
      var hasher = new CellHasher(seed, column);
      for (int row = 0; row < sums.length; row++) {
        Value cell = batch.getColumn(column).getValue(row);
        sums[row] += cell == null ? 0 : hasher.hashCell(cell.getBytes(), 0, cell.getLength());
      }
    }
    return batch.withRowHashes(new ComputedRowHashes(seed, columns, sums, readCount));
  }

  @Override
  public void gatherHashes(int[] rows, int start, int rowCount, long[] hashes) {
    readCount.addAndGet(rowCount);
    for (int i = 0; i < rowCount; i++) {
      hashes[i] = sums[rows[start + i]];
    }
  }
}
