package dev.fdrepair.client.table;

import com.google.common.base.Suppliers;
import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Some rows of a scan, by column. Immutable. */
public final class CellBatch {
  private final RowChunk chunk;
  private final List<String> columnNames;
  private final Supplier<List<ColumnCells>> columns;

  /** Takes the first columns of {@code chunk}. */
  public CellBatch(RowChunk chunk, List<String> columnNames) {
    this.chunk = chunk;
    this.columnNames = columnNames;
    columns =
        Suppliers.memoize(() ->
            chunk.getColumnsList().stream()
                .limit(columnNames.size())
                .map(ColumnCells::new)
                .toList());
  }

  public int getRowCount() {
    return chunk.getRowCount();
  }

  public List<ColumnCells> getColumns() {
    return columns.get();
  }

  public int getColumnCount() {
    return columnNames.size();
  }

  /** Returns an upper bound on the total length of the cells. */
  public long estimateCellBytes() {
    long byteCount = 0;
    for (ColumnChunk column : chunk.getColumnsList().subList(0, getColumnCount())) {
      byteCount +=
          column.getCellIndexes().isEmpty()
              ? column.getCells().size()
              : new ColumnCells(column).estimateCellBytes();
    }
    return byteCount;
  }

  /** Appends a cell list that starts with each row's cell of {@code column}. */
  void writeCellList(int column, CellWriter output) {
    ColumnChunk stored = chunk.getColumns(column);
    if (stored.getCellIndexes().isEmpty()) {
      output.writeCellList(stored.getCells());
      return;
    }
    var cells = new ColumnCells(stored);
    for (int row = 0; row < getRowCount(); row++) {
      int entry = cells.getEntry(row);
      if (cells.getLength(entry) == ColumnCells.NULL_LENGTH) {
        output.writeCell(null);
      } else {
        output.writeBytes(cells.getBytes(), cells.getOffset(entry), cells.getLength(entry));
      }
    }
  }

  public void forEachRow(Consumer<List<@Nullable Value>> consumer) {
    new ChunkRows(chunk, columnNames).forEachRemaining(row -> consumer.accept(row.values()));
  }
}
