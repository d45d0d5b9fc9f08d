package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some rows of a scan, by column. Immutable. */
public final class CellBatch {
  private final RowChunk chunk;
  private final List<String> columnNames;
  private final List<ColumnCells> columns;

  /** Takes the first columns of {@code chunk}. */
  public CellBatch(RowChunk chunk, List<String> columnNames) {
    this.chunk = chunk;
    this.columnNames = columnNames;
    columns =
        chunk.getColumnsList().stream().limit(columnNames.size()).map(ColumnCells::new).toList();
  }

  public int getRowCount() {
    return chunk.getRowCount();
  }

  public List<ColumnCells> getColumns() {
    return columns;
  }

  public void forEachRow(Consumer<List<@Nullable Value>> consumer) {
    new ChunkRows(chunk, columnNames).forEachRemaining(row -> consumer.accept(row.values()));
  }
}
