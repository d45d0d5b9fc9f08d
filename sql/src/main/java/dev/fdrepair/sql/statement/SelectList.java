package dev.fdrepair.sql.statement;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A resolved select list: which columns to read, and how a row of them becomes a result row. With
 * {@code count(*)}, the only row that is read holds the count.
 */
final class SelectList {
  private final List<Field> fields = new ArrayList<>();
  private final List<CellSource> cellSources = new ArrayList<>();
  private final Map<Integer, Integer> sourceIndexesByColumn = new LinkedHashMap<>();
  private boolean hasRowCount;

  private interface CellSource {
    @Nullable Value getCell(List<@Nullable Value> sourceRow);
  }

  void addColumn(Field field, int column) {
    int sourceIndex =
        sourceIndexesByColumn.computeIfAbsent(column, _ -> sourceIndexesByColumn.size());
    addField(field, sourceRow -> sourceRow.get(sourceIndex));
  }

  void addRowCount(String name) {
    addField(new Field(name, SqlType.BIGINT), List::getFirst);
    hasRowCount = true;
  }

  void addConstant(String name, Datum datum) {
    String text = datum.text();
    if (text != null && datum.isNumber() && Longs.tryParse(text) == null) {
      throw SqlException.ofUnsupported("selecting a number that is not a bigint");
    }
    Value value = Value.ofNullable(text);
    addField(new Field(name, datum.isNumber() ? SqlType.BIGINT : SqlType.TEXT), _ -> value);
  }

  void checkAggregation() {
    if (hasRowCount && !sourceIndexesByColumn.isEmpty()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "a column cannot be selected together with count(*)");
    }
  }

  List<Field> getFields() {
    return fields;
  }

  boolean hasRowCount() {
    return hasRowCount;
  }

  /** A read needs at least one column, even if only constants are selected. */
  List<Integer> getSourceColumns() {
    return sourceIndexesByColumn.isEmpty()
        ? List.of(0)
        : List.copyOf(sourceIndexesByColumn.keySet());
  }

  RowStream projectRows(RowStream sourceRows) {
    return sourceIndexesByColumn.size() == fields.size()
        ? sourceRows
        : sourceRows.mapRows(this::projectRow);
  }

  private List<@Nullable Value> projectRow(List<@Nullable Value> sourceRow) {
    return Lists.<CellSource, @Nullable Value>transform(
        cellSources, source -> source.getCell(sourceRow));
  }

  private void addField(Field field, CellSource source) {
    RowLimits.checkLimit("the number of selected columns", fields.size() + 1L, Short.MAX_VALUE);
    fields.add(field);
    cellSources.add(source);
  }
}
