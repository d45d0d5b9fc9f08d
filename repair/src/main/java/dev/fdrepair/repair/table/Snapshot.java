package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's batches under one range of row indexes. Deleted rows keep their index. It is
 * immutable, so any thread may read it.
 */
public final class Snapshot {
  /** The cache lines of so many cells stay in the processor's cache between the steps of a read. */
  private static final int MAX_RUN_LENGTH = 256;

  @FunctionalInterface
  private interface RunVisitor {
    /** Receives the rows from the index {@code start} on, as indexes in {@code batch}. */
    void visitRun(RowBatch batch, int[] batchRows, int start);
  }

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
    return batches[batchIndex].getValue(row - firstRows[batchIndex], column);
  }

  /** See {@link RowBatch#getValues}. It is fastest for a few hundred cells of ascending rows. */
  public @Nullable Value[] getValues(int[] rows, int[] columns) {
    var values = new @Nullable Value[rows.length];
    visitRuns(
        rows,
        (batch, batchRows, start) -> {
          int[] runColumns = Arrays.copyOfRange(columns, start, start + batchRows.length);
          System.arraycopy(
              batch.getValues(batchRows, runColumns), 0, values, start, batchRows.length);
        });
    return values;
  }

  /** Like {@link #getValues}, for the histories of {@code rows}. */
  public RowHistory[] getHistories(int[] rows) {
    var histories = new RowHistory[rows.length];
    visitRuns(
        rows,
        (batch, batchRows, start) ->
            System.arraycopy(batch.getHistories(batchRows), 0, histories, start, batchRows.length));
    return histories;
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

  /** Visits each run of {@code rows} that lies in one batch, or its parts if it is long. */
  private void visitRuns(int[] rows, RunVisitor visitor) {
    int end = 0;
    for (int start = 0; start < rows.length; start = end) {
      int batchIndex = findBatchIndex(rows[start]);
      int firstRow = firstRows[batchIndex];
      while (end < rows.length
          && end - start < MAX_RUN_LENGTH
          && rows[end] >= firstRow
          && rows[end] < firstRows[batchIndex + 1]) {
        end++;
      }
      int[] batchRows = new int[end - start];
      for (int i = 0; i < batchRows.length; i++) {
        batchRows[i] = rows[start + i] - firstRow;
      }
      visitor.visitRun(batches[batchIndex], batchRows, start);
    }
  }
}
