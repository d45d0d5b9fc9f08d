package dev.fdrepair.sql.engine;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.RowStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of an input, column by column. */
public record BatchReader(Iterator<Batch> batches, Runnable closeAction) implements AutoCloseable {
  /** The capacity of DuckDB's vectors. */
  public static final int MAX_BATCH_ROWS = 2_048;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** From 1 to {@link #MAX_BATCH_ROWS} rows, with {@code rowCount} cells per column. */
  public record Batch(int rowCount, List<ColumnCells> columns) {
    public long countCellBytes() {
      return columns.stream().mapToLong(cells -> cells.getBytes().length).sum();
    }
  }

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

  private static Batch readBatch(Iterator<List<@Nullable Value>> input, List<Integer> indexes) {
    List<CellWriter> columns = indexes.stream().map(_ -> new CellWriter()).toList();
    int rowCount = 0;
    for (long byteCount = 0;
        byteCount < MAX_BATCH_BYTES && rowCount < MAX_BATCH_ROWS && input.hasNext();
        rowCount++) {
      List<@Nullable Value> row = input.next();
      for (int column = 0; column < columns.size(); column++) {
        Value cell = row.get(indexes.get(column));
        columns.get(column).writeCell(cell);
        byteCount += Long.BYTES + (cell == null ? 0 : cell.getLength());
      }
    }
    ColumnChunk.Builder chunk = ColumnChunk.newBuilder().setCellCount(rowCount);
    return new Batch(
        rowCount,
        columns.stream()
            .map(cells -> new ColumnCells(chunk.setCells(cells.finish()).build()))
            .toList());
  }
}
