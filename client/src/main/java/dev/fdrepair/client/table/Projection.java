package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.core.Schema;
import java.util.List;
import java.util.stream.IntStream;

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

  Iterable<Row> decodeChunk(RowChunk chunk) {
    return () -> new ChunkRows(chunk, names);
  }

  Row readRow(CellReader reader) {
    return new Row(names, reader.readCells(columns.size()));
  }
}
