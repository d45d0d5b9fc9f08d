package dev.fdrepair.sql.statement;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The SET clause of an UPDATE or of ON CONFLICT DO UPDATE: one source for each column name. */
public record Assignments(List<String> columnNames, List<Source> sources) {
  /** The right side of an assignment. */
  public sealed interface Source {}

  /** A literal or a parameter. */
  public record Argument(Operand operand) implements Source {}

  /** {@code EXCLUDED.column} */
  public record Excluded(String column) implements Source {}

  /**
   * Returns the new non-key cells of the row with {@code key}, by column.
   *
   * @param excludedRow the cells that the INSERT proposed, by column
   */
  Map<Integer, @Nullable Value> evaluateCells(
      Columns columns, Key key, Map<Integer, @Nullable Value> excludedRow, List<Datum> arguments) {
    List<Integer> targetColumns = columns.resolveDistinctColumns(columnNames);
    Map<Integer, @Nullable Value> cells = new LinkedHashMap<>();
    for (int index = 0; index < targetColumns.size(); index++) {
      Value value =
          switch (sources.get(index)) {
            case Argument(Operand operand) -> Value.ofNullable(operand.evaluate(arguments).text());
            case Excluded(String column) -> excludedRow.get(columns.resolveColumn(column));
          };
      int keyIndex = columns.getSchema().keyColumns().indexOf(targetColumns.get(index));
      if (keyIndex < 0) {
        cells.put(targetColumns.get(index), value);
      } else if (!key.values().get(keyIndex).equals(value)) {
        throw SqlException.ofUnsupported(
            "changing a primary key", "insert a new row and delete the old one");
      }
    }
    return cells;
  }
}
