package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's batches under one range of row indexes. Deleted rows keep their index. It is
 * immutable, so any thread may read it.
 */
public final class Snapshot {
  private final RowBatch[] batches;
  private final int[] firstRows;
  private final int liveRowCount;

  Snapshot(List<? extends RowBatch> batchList) {
    batches = batchList.toArray(RowBatch[]::new);
    firstRows = new int[batches.length + 1];
    int deletedRowCount = 0;
    for (int i = 0; i < batches.length; i++) {
      firstRows[i + 1] = Math.addExact(firstRows[i], batches[i].getRowCount());
      deletedRowCount += batches[i].getDeletedRows().cardinality();
    }
    liveRowCount = firstRows[batches.length] - deletedRowCount;
  }

  public int getBatchCount() {
    return batches.length;
  }

  public RowBatch getBatch(int batchIndex) {
    return batches[batchIndex];
  }

  /** Returns the row index of a batch's first row; for the batch count, {@link #getRowLimit}. */
  public int getFirstRow(int batchIndex) {
    return firstRows[batchIndex];
  }

  /** Returns the exclusive upper bound of the row indexes. */
  public int getRowLimit() {
    return firstRows[batches.length];
  }

  public int getLiveRowCount() {
    return liveRowCount;
  }

  /** Returns the index of the batch that contains {@code row}. */
  public int findBatchIndex(int row) {
    return Ranges.findRange(firstRows, row);
  }

  public boolean isLive(int row) {
    int batchIndex = findBatchIndex(row);
    return !batches[batchIndex].getDeletedRows().get(row - firstRows[batchIndex]);
  }

  public @Nullable Value getValue(int row, int column) {
    int batchIndex = findBatchIndex(row);
    return batches[batchIndex].getColumn(column).getValue(row - firstRows[batchIndex]);
  }

  public RowHistory getHistory(int row) {
    int batchIndex = findBatchIndex(row);
    return batches[batchIndex].getHistory(row - firstRows[batchIndex]);
  }

  /** See {@link RowBatch#getEditTimeMillis}. */
  public long getEditTimeMillis(int row, int column) {
    int batchIndex = findBatchIndex(row);
    return batches[batchIndex].getEditTimeMillis(row - firstRows[batchIndex], column);
  }
}
