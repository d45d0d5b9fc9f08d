package dev.fdrepair.sql.relation;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stored rows, which a consumer can also read as encoded messages. Not thread-safe. */
public final class BatchedRows implements Iterator<List<@Nullable Value>> {
  private final Supplier<@Nullable CellBatch> batchReader;
  private @Nullable CellBatch batch;
  private final EncodedBatch encodedBatch;
  private boolean isEncoded;
  private int row;
  private boolean hasEnded;

  /** {@code batchReader} returns null at the end. */
  public BatchedRows(Supplier<@Nullable CellBatch> batchReader, MemoryAccount memory) {
    this.encodedBatch = new EncodedBatch(memory);
    this.batchReader = batchReader;
  }

  @Override
  public boolean hasNext() {
    while (!hasEnded && (batch == null || row == batch.getRowCount())) {
      batch = batchReader.get();
      isEncoded = false;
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

  /** Returns the batch that has the next row. All calls must have equivalent arguments. */
  public EncodedBatch encodeBatch(byte messageType, PlainRowEncoder encoder) {
    CellBatch current = getBatch();
    if (!isEncoded) {
      encodedBatch.encodeBatch(current, messageType, encoder);
      isEncoded = true;
    }
    return encodedBatch;
  }

  private CellBatch getBatch() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return requireNonNull(batch);
  }

  /** Returns the index of the next row in its batch. */
  public int getRow() {
    return row;
  }

  /** Skips rows of the current batch. */
  public void skipRows(int rowCount) {
    row += rowCount;
  }
}
