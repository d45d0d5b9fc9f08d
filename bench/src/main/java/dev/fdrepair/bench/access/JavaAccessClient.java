package dev.fdrepair.bench.access;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Accesses the table through the Java client. */
record JavaAccessClient(Table table) implements AccessClient {
  @Override
  public List<String> readRow(String id) {
    return decodeRow(table.get(Key.of(id)).orElseThrow());
  }

  @Override
  public boolean updateNote(String id, String note) {
    return table.write(Mutation.update(Key.of(id)).set("note", note));
  }

  @Override
  public void scanRows(Consumer<List<String>> consumer) {
    try (RowCursor rows = table.scan(Scan.ALL)) {
      rows.forEach(row -> consumer.accept(decodeRow(row)));
    }
  }

  private static List<String> decodeRow(Row row) {
    return new ArrayList<>(Lists.transform(row.values(), String::valueOf));
  }
}
