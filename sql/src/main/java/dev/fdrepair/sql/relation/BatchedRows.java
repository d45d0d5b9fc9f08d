package dev.fdrepair.sql.relation;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stored rows, which a consumer can also read by column. Not thread-safe. */
public final class BatchedRows implements Iterator<List<@Nullable Value>> {
  private final Supplier<@Nullable CellBatch> batchReader;
  private @Nullable CellBatch batch;
  private int row;
  private boolean hasEnded;

  /** {@code batchReader} returns null at the end. */
  public BatchedRows(Supplier<@Nullable CellBatch> batchReader) {
    this.batchReader = batchReader;
  }

  @Override
  public boolean hasNext() {
    while (!hasEnded && (batch == null || row == batch.getRowCount())) {
      batch = batchReader.get();
      row = 0;
      hasEnded = batch == null;
    }
    return !hasEnded;
  }

  @Override
  public List<@Nullable Value> next() {
    List<ColumnCells> columns = getBatch().getColumns();
    List<@Nullable Value> cells = new ArrayList<>(columns.size());
    for (ColumnCells column : columns) {
      cells.add(column.copyValue(column.getEntry(row)));
    }
    row++;
    return cells;
  }

  /** Returns the batch that has the next row. */
  public CellBatch getBatch() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return requireNonNull(batch);
  }

  /** Returns the index of the next row in {@link #getBatch}. */
  public int getRow() {
    return row;
  }

  /** Skips rows of the current batch. */
  public void skipRows(int rowCount) {
    row += rowCount;
  }
}
