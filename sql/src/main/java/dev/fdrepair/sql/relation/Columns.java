package dev.fdrepair.sql.relation;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The typed columns of a table or a view. Immutable. */
public final class Columns {
  private final Schema schema;
  private final List<Field> fields;
  private final ColumnMatcher matcher;

  private Columns(Schema schema, List<Field> fields) {
    this.schema = schema;
    this.fields = List.copyOf(fields);
    this.matcher = new ColumnMatcher(schema.columnNames());
  }

  public static Columns ofTable(Schema schema) {
    return new Columns(schema, Lists.transform(schema.columnNames(), Field::ofText));
  }

  /** A view has no key. Its first column stands in for the one that a schema requires. */
  public static Columns ofView(List<Field> fields) {
    return new Columns(
        new Schema(Lists.transform(fields, Field::name), List.of(0), List.of(0)), fields);
  }

  public Schema getSchema() {
    return schema;
  }

  public List<Field> getFields() {
    return fields;
  }

  public List<String> getNames(List<Integer> columns) {
    return Lists.transform(columns, schema::getColumnName);
  }

  /**
   * Returns the column with exactly this name, or else the only one that differs in letter case.
   */
  public int resolveColumn(String name) {
    List<Integer> matches = matcher.findMatches(name);
    if (matches.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" does not exist; the nearest name is \"%s\"",
          name,
          matcher.findNearestName(name));
    }
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN,
          "column \"%s\" is ambiguous; quote one of %s",
          name,
          getNames(matches));
    }
    return matches.getFirst();
  }

  /** Resolves the column list of a write or a COPY. An empty list stands for every column. */
  public List<Integer> resolveDistinctColumns(List<String> names) {
    Set<Integer> columns = new LinkedHashSet<>();
    for (String name : names.isEmpty() ? schema.columnNames() : names) {
      if (!columns.add(resolveColumn(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
      }
    }
    return List.copyOf(columns);
  }

  /** Returns the key of a row that has {@code cells} in {@code columns}, and NULL elsewhere. */
  public Key extractKey(List<Integer> columns, List<@Nullable Value> cells) {
    List<Value> key = new ArrayList<>();
    for (int column : schema.keyColumns()) {
      int index = columns.indexOf(column);
      Value cell = index < 0 ? null : cells.get(index);
      if (cell == null) {
        throw new SqlException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in the primary key column \"%s\"",
            schema.getColumnName(column));
      }
      key.add(cell);
    }
    return new Key(key);
  }

  /** Returns the shards' evaluation of {@code filter}, for rows that have every column. */
  public Predicate<List<@Nullable Value>> compileFilter(Filter filter) {
    return RowFilter.compile(filter.toMessage(schema), schema)::matchesRow;
  }

  /** Filters and projects {@code rows}, which have every column. */
  public Iterator<List<@Nullable Value>> scanRows(
      Iterator<List<@Nullable Value>> rows, List<Integer> columns, Filter filter) {
    return Iterators.transform(
        Iterators.filter(rows, compileFilter(filter)::test),
        row -> Lists.<Integer, @Nullable Value>transform(columns, row::get));
  }
}
