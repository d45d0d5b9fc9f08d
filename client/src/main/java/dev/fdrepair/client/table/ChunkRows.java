package dev.fdrepair.client.table;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the first columns of a chunk one row at a time, so that a row's cells are still in the
 * processor's cache when the consumer reads them. Not thread-safe.
 */
final class ChunkRows extends AbstractIterator<Row> {
  private final List<String> columnNames;
  private final ColumnReader[] columns;
  private final int rowCount;
  private int nextRow;

  ChunkRows(RowChunk chunk, List<String> columnNames) {
    this.columnNames = columnNames;
    rowCount = chunk.getRowCount();
    columns = new ColumnReader[columnNames.size()];
    Arrays.setAll(columns, column -> new ColumnReader(chunk.getColumns(column)));
  }

  @Override
  protected @Nullable Row computeNext() {
    if (nextRow == rowCount) {
      return endOfData();
    }
    @Nullable Value[] cells = new Value[columns.length];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = columns[column].readCell(nextRow);
    }
    nextRow++;
    return new Row(columnNames, Arrays.<@Nullable Value>asList(cells));
  }

  private static final class ColumnReader {
    private final CellReader reader;
    private final byte[] cellIndexes;
    private final List<@Nullable Value> indexedCells;

    ColumnReader(ColumnChunk chunk) {
      reader = new CellReader(chunk.getCells());
      cellIndexes = chunk.getCellIndexes().toByteArray();
      indexedCells = reader.readCells(cellIndexes.length == 0 ? 0 : chunk.getCellCount());
    }

    @Nullable Value readCell(int row) {
      return cellIndexes.length == 0
          ? reader.readCell()
          : indexedCells.get(Byte.toUnsignedInt(cellIndexes[row]));
    }
  }
}
