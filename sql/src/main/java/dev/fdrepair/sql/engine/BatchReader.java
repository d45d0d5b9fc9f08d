package dev.fdrepair.sql.engine;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.RowStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of an input, column by column. */
public record BatchReader(Iterator<Batch> batches, Runnable closeAction) implements AutoCloseable {
  /** The capacity of DuckDB's vectors. */
  public static final int MAX_BATCH_ROWS = 2_048;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /**
   * From 1 to {@link #MAX_BATCH_ROWS} rows, with an array of {@code rowCount} cells, or nulls, per
   * column.
   */
  public record Batch(int rowCount, List<byte[][]> columns) {}

  /** Returns a reader of the cells with {@code indexes} in each of {@code rows}. */
  public static BatchReader ofRows(RowStream rows, List<Integer> indexes) {
    return new BatchReader(
        new AbstractIterator<>() {
          @Override
          protected @Nullable Batch computeNext() {
            return rows.iterator().hasNext() ? readBatch(rows.iterator(), indexes) : endOfData();
          }
        },
        rows::close);
  }

  /** Returns a reader that passes each batch to {@code observer} first. */
  public BatchReader peekBatches(Consumer<Batch> observer) {
    return new BatchReader(
        Iterators.transform(
            batches,
            batch -> {
              observer.accept(batch);
              return batch;
            }),
        closeAction);
  }

  @Override
  public void close() {
    closeAction.run();
  }

  @SuppressWarnings("NullAway") // The driver takes null for a NULL cell.
  private static Batch readBatch(Iterator<List<@Nullable Value>> input, List<Integer> indexes) {
    List<List<@Nullable Value>> rows = new ArrayList<>();
    for (long byteCount = 0;
        byteCount < MAX_BATCH_BYTES && rows.size() < MAX_BATCH_ROWS && input.hasNext(); ) {
      rows.add(input.next());
      for (Value cell : rows.getLast()) {
        byteCount += Long.BYTES + (cell == null ? 0 : cell.getLength());
      }
    }
    List<byte[][]> columns = new ArrayList<>();
    for (int index : indexes) {
      byte[][] cells = new byte[rows.size()][];
      for (int row = 0; row < cells.length; row++) {
        Value cell = rows.get(row).get(index);
        cells[row] = cell == null ? null : cell.getBytes();
      }
      columns.add(cells);
    }
    return new Batch(rows.size(), columns);
  }
}
