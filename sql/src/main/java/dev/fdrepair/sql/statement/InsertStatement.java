package dev.fdrepair.sql.statement;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.ChangeSet;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.RowChange;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Settings;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * INSERT ... VALUES.
 *
 * @param columnNames empty for the table's first columns
 */
public record InsertStatement(
    RelationName target,
    List<String> columnNames,
    List<List<Operand>> rows,
    @Nullable OnConflict onConflict)
    implements Statement {
  /**
   * ON CONFLICT.
   *
   * @param keyNames the conflict target, or empty if there is none
   * @param assignments null for DO NOTHING
   */
  public record OnConflict(
      List<String> keyNames, @Nullable Assignments assignments, @Nullable WhereClause where) {}

  @Override
  public Result execute(Session session, List<Datum> arguments) {
    session.checkWriteAccess("INSERT", Role.WRITER);
    OpenTable table = session.openTable(target);
    Columns columns = table.columns();
    checkConflictTarget(columns);
    List<Integer> targetColumns = resolveTargetColumns(columns);
    var changes = new ChangeSet(table);
    Set<Key> keys = new HashSet<>();
    for (List<Operand> row : rows) {
      Map<Integer, @Nullable Value> cells = evaluateRow(row, targetColumns, arguments);
      Key key = columns.extractKey(targetColumns, new ArrayList<>(cells.values()));
      if (onConflict != null && onConflict.assignments() != null && !keys.add(key)) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE cannot affect the row %s a second time",
            key);
      }
      createChanges(columns, key, cells, arguments, session.getTransaction().getSettings())
          .forEach(changes::addChange);
    }
    return new Result.Completion("INSERT 0 " + session.changeRows(changes));
  }

  private List<Integer> resolveTargetColumns(Columns columns) {
    List<Integer> targetColumns = columns.resolveDistinctColumns(columnNames);
    return columnNames.isEmpty()
        ? targetColumns.subList(0, Math.min(targetColumns.size(), rows.getFirst().size()))
        : targetColumns;
  }

  private void checkConflictTarget(Columns columns) {
    List<Integer> keyColumns = columns.getSchema().keyColumns();
    if (onConflict != null
        && !onConflict.keyNames().isEmpty()
        && !Set.copyOf(columns.resolveDistinctColumns(onConflict.keyNames()))
            .equals(Set.copyOf(keyColumns))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "ON CONFLICT must name the primary key %s",
          columns.getNames(keyColumns));
    }
  }

  private static Map<Integer, @Nullable Value> evaluateRow(
      List<Operand> row, List<Integer> targetColumns, List<Datum> arguments) {
    if (row.size() != targetColumns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "INSERT has %d expressions for %d target columns",
          row.size(),
          targetColumns.size());
    }
    Map<Integer, @Nullable Value> cells = new LinkedHashMap<>();
    for (int index = 0; index < row.size(); index++) {
      cells.put(
          targetColumns.get(index), Value.ofNullable(row.get(index).evaluate(arguments).text()));
    }
    return cells;
  }

  /** Returns changes of which at most one applies. */
  private List<RowChange> createChanges(
      Columns columns,
      Key key,
      Map<Integer, @Nullable Value> proposedRow,
      List<Datum> arguments,
      Settings settings) {
    Map<Integer, @Nullable Value> insertedCells = new LinkedHashMap<>(proposedRow);
    columns.getSchema().keyColumns().forEach(insertedCells::remove);
    if (onConflict == null) {
      return List.of(new RowChange(RowChange.Kind.INSERT, key, insertedCells, null));
    }
    var insertion = new RowChange(RowChange.Kind.INSERT_IF_ABSENT, key, insertedCells, null);
    if (onConflict.assignments() == null) {
      return List.of(insertion);
    }
    Map<Integer, @Nullable Value> updatedCells =
        onConflict.assignments().evaluateCells(columns, key, proposedRow, arguments);
    Filter condition =
        onConflict.where() == null
            ? null
            : onConflict.where().toFilter(columns, arguments, settings);
    if (condition == null && updatedCells.equals(insertedCells)) {
      return List.of(new RowChange(RowChange.Kind.PUT, key, insertedCells, null));
    }
    return List.of(new RowChange(RowChange.Kind.UPDATE, key, updatedCells, condition), insertion);
  }
}
