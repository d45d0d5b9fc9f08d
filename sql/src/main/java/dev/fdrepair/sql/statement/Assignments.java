package dev.fdrepair.sql.statement;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The SET clause of an UPDATE or of ON CONFLICT DO UPDATE: one value for each column name. */
public record Assignments(List<String> columnNames, List<Expression> values) {
  static final Assignments NONE = new Assignments(List.of(), List.of());

  List<QueryTree.Item> toItems() {
    return values.stream().map(value -> new QueryTree.Item(value, "")).toList();
  }

  /**
   * Returns the new non-key cells of the row with {@code key}, given the first of {@code cells}.
   */
  Map<Integer, @Nullable Value> assignCells(Columns columns, Key key, List<@Nullable Value> cells) {
    List<Integer> targetColumns = resolveColumns(columns);
    Map<Integer, @Nullable Value> cellsByColumn = new LinkedHashMap<>();
    for (int index = 0; index < targetColumns.size(); index++) {
      int keyIndex = columns.getSchema().keyColumns().indexOf(targetColumns.get(index));
      if (keyIndex < 0) {
        cellsByColumn.put(targetColumns.get(index), cells.get(index));
      } else if (!key.values().get(keyIndex).equals(cells.get(index))) {
        throw SqlException.ofUnsupported(
            "changing a primary key", "insert a new row and delete the old one");
      }
    }
    return cellsByColumn;
  }

  List<Integer> resolveColumns(Columns columns) {
    return columnNames.isEmpty() ? List.of() : columns.resolveDistinctColumns(columnNames);
  }
}
