package dev.fdrepair.client.table;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cells that a read returned for one row. Java's {@code null} represents NULL.
 *
 * @param values one element per element of {@code columnNames}
 */
public record Row(List<String> columnNames, List<@Nullable Value> values) {
  /** Returns the text of a cell, or throws UNKNOWN_COLUMN if the read did not select the column. */
  public @Nullable String getText(String columnName) {
    int index = columnNames.indexOf(columnName);
    if (index < 0) {
      throw new FdRepairException(
          ErrorCode.UNKNOWN_COLUMN,
          "unknown column \"%s\"; the row has the columns %s".formatted(columnName, columnNames));
    }
    return getText(index);
  }

  /** Returns the text of the cell of the selected column number {@code index}, counted from 0. */
  public @Nullable String getText(int index) {
    Value value = values.get(index);
    return value == null ? null : value.toString();
  }

  /** Returns the cells by column name, in column order. */
  public Map<String, @Nullable String> toMap() {
    Map<String, @Nullable String> cells = new LinkedHashMap<>();
    for (int i = 0; i < columnNames.size(); i++) {
      cells.put(columnNames.get(i), getText(i));
    }
    return cells;
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
