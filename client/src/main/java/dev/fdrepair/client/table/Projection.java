package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns that a read selects, by name and by schema index. */
record Projection(List<String> names, List<Integer> columns) {
  /** Resolves {@code names}. An empty list selects every column. */
  static Projection resolve(Schema schema, List<String> names) {
    if (names.isEmpty()) {
      return new Projection(
          schema.columnNames(), IntStream.range(0, schema.getColumnCount()).boxed().toList());
    }
    return new Projection(List.copyOf(names), names.stream().map(schema::getColumnIndex).toList());
  }

  List<Row> decodeChunk(RowChunk chunk) {

    List<Row> rows = new ArrayList<>(chunk.getRowCount());
    for (int i = 0; i < chunk.getRowCount(); i++) {
      rows.add(new Row(names, Arrays.<@Nullable Value>asList(new Value[columns.size()])));
    }
    for (int column = 0; column < columns.size(); column++) {
      ColumnChunk encoded = chunk.getColumns(column);
      List<@Nullable Value> cells =
          CellReader.decodeCells(encoded.getCells(), encoded.getCellCount());
      byte[] cellIndexes = encoded.getCellIndexes().toByteArray();
      for (int row = 0; row < rows.size(); row++) {
        int cellIndex = cellIndexes.length == 0 ? row : Byte.toUnsignedInt(cellIndexes[row]);
        rows.get(row).values().set(column, cells.get(cellIndex));
      }
    }
    return rows;
  }

  Row readRow(CellReader reader) {
    return new Row(names, reader.readCells(columns.size()));
  }
}
