package dev.fdrepair.formats.io;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Appends rows to one file, on one thread at a time. */
public interface RowWriter extends AutoCloseable {
  void writeRow(List<@Nullable Value> cells);

  default void writeBatch(CellBatch batch) {
    batch.forEachRow(this::writeRow);
  }

  @Override
  void close();

  /** Returns a writer that passes each row through {@code mapper}. */
  default RowWriter mapRows(UnaryOperator<List<@Nullable Value>> mapper) {
    RowWriter target = this;
    return new RowWriter() {
      @Override
      public void writeRow(List<@Nullable Value> cells) {
        target.writeRow(mapper.apply(cells));
      }

      @Override
      public void close() {
        target.close();
      }
    };
  }
}
