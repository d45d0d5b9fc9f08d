package dev.fdrepair.server.sql.statement;

import com.google.common.primitives.Longs;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.sql.relation.RowStream;
import dev.fdrepair.server.sql.type.Datum;
import dev.fdrepair.server.sql.type.Field;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import dev.fdrepair.server.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A resolved select list: which columns to read, and how a row of them becomes a result row. With
 * {@code count(*)}, the only row that is read holds the count.
 */
final class SelectList {
  private final List<Field> fields = new ArrayList<>();
  private final List<Integer> sourceColumns = new ArrayList<>();
  private final Map<Integer, @Nullable Value> constantsByField = new HashMap<>();
  private boolean hasRowCount;

  void addColumn(Field field, int column) {
    fields.add(field);
    sourceColumns.add(column);
  }

  void addRowCount(String name) {
    fields.add(new Field(name, SqlType.BIGINT));
    hasRowCount = true;
  }

  void addConstant(String name, Datum datum) {
    String text = datum.text();
    if (text != null && datum.isNumber() && Longs.tryParse(text) == null) {
      throw SqlException.ofUnsupported("selecting a number that is not a bigint");
    }
    constantsByField.put(fields.size(), Value.ofNullable(text));
    fields.add(new Field(name, datum.isNumber() ? SqlType.BIGINT : SqlType.TEXT));
  }

  void validate() {
    if (hasRowCount && !sourceColumns.isEmpty()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "a column cannot be selected together with count(*)");
    }
    RowLimits.checkLimit("the number of selected columns", fields.size(), Short.MAX_VALUE);
  }

  List<Field> getFields() {
    return fields;
  }

  boolean hasRowCount() {
    return hasRowCount;
  }

  /** A read needs at least one column, even if only constants are selected. */
  List<Integer> getSourceColumns() {
    return sourceColumns.isEmpty() ? List.of(0) : sourceColumns;
  }

  RowStream projectRows(RowStream sourceRows) {
    return sourceColumns.size() == fields.size()
        ? sourceRows
        : sourceRows.mapRows(this::projectRow);
  }

  private List<@Nullable Value> projectRow(List<@Nullable Value> sourceRow) {
    List<@Nullable Value> row = new ArrayList<>(fields.size());
    int sourceIndex = 0;
    for (int field = 0; field < fields.size(); field++) {
      if (constantsByField.containsKey(field)) {
        row.add(constantsByField.get(field));
      } else {
        row.add(sourceRow.get(hasRowCount ? 0 : sourceIndex++));
      }
    }
    return row;
  }
}
