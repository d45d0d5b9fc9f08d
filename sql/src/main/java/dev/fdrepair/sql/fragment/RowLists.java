package dev.fdrepair.sql.fragment;

import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.fragment.proto.RowList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes the rows in a fragment's messages. */
public final class RowLists {
  private RowLists() {}

  /** Takes rows until they have {@code maxBytes}, or {@code rows} ends. */
  public static RowList encodeRows(Iterator<List<@Nullable Value>> rows, int maxBytes) {
    RowList.Builder list = RowList.newBuilder();
    var cells = new CellWriter();
    while (cells.getByteCount() < maxBytes && rows.hasNext()) {
      List<@Nullable Value> row = rows.next();
      row.forEach(cells::writeCell);
      list.setColumnCount(row.size()).setRowCount(list.getRowCount() + 1);
    }
    return list.setCells(cells.finish()).build();
  }

  static Iterator<List<@Nullable Value>> decodeRows(RowList list) {
    var cells = new CellReader(list.getCells());
    return IntStream.range(0, list.getRowCount())
        .mapToObj(_ -> cells.readCells(list.getColumnCount()))
        .iterator();
  }
}
