package dev.fdrepair.testkit.scenario;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The expected content of one table. Each value starts with the name of its column, and a row has
 * only its cells that are not NULL.
 */
record TableModel(
    long tableId, List<String> columns, SortedMap<String, Map<String, String>> rowsByKey) {
  static final String KEY_COLUMN = "id";

  static TableModel readTable(Table table) {
    SortedMap<String, Map<String, String>> rowsByKey = new TreeMap<>();
    List<String> columns = new ArrayList<>(table.getSchema().columnNames());
    for (Row row : table.scan(Scan.ALL).toList()) {
      Map<String, String> cells = new TreeMap<>();
      columns.forEach(column ->
          Optional.ofNullable(row.getText(column)).ifPresent(value -> cells.put(column, value)));
      rowsByKey.put(requireNonNull(cells.get(KEY_COLUMN)), cells);
    }
    return new TableModel(table.getDescriptor().getTableId(), columns, rowsByKey);
  }

  TableModel withTableId(long newTableId) {
    SortedMap<String, Map<String, String>> copiedRows = new TreeMap<>();
    rowsByKey.forEach((key, cells) -> copiedRows.put(key, new TreeMap<>(cells)));
    return new TableModel(newTableId, new ArrayList<>(columns), copiedRows);
  }

  void putCell(String key, String column, String value) {
    rowsByKey.computeIfAbsent(key, _ -> new TreeMap<>(Map.of(KEY_COLUMN, key))).put(column, value);
  }
}
