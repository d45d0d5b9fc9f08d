package dev.fdrepair.sql.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
import dev.fdrepair.sql.plan.SubqueryResults;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.session.ChangeSet;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.PrefetchedRows;
import dev.fdrepair.sql.session.RowChange;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * INSERT.
 *
 * @param columnNames empty for the table's first columns
 */
public record InsertStatement(
    WriteTarget target, List<String> columnNames, QueryTree source, @Nullable OnConflict onConflict)
    implements WriteStatement {
  /**
   * ON CONFLICT.
   *
   * @param keyNames the conflict target, or empty if there is none
   * @param assignments null for DO NOTHING
   */
  public record OnConflict(
      List<String> keyNames, @Nullable Assignments assignments, Expression where) {}

  /** A row that the statement proposes. {@code cells} has its listed non-key columns. */
  private record NewRow(Key key, Map<Integer, @Nullable Value> cells) {
    RowChange toChange(RowChange.Kind kind) {
      return new RowChange(kind, key, cells, null);
    }

    Map<String, @Nullable Value> toNamedCells(Schema schema) {
      List<@Nullable Value> row =
          requireNonNull(toChange(RowChange.Kind.PUT).applyTo(schema, null));
      Map<String, @Nullable Value> cellsByName = new LinkedHashMap<>();
      for (int column = 0; column < row.size(); column++) {
        cellsByName.put(schema.getColumnName(column), row.get(column));
      }
      return cellsByName;
    }
  }

  @Override
  public String getCommand() {
    return "INSERT 0";
  }

  @Override
  public List<Field> describeResult(Session session, Planner planner) {
    OpenTable table = session.openTable(target.name());
    var _ = table.columns().resolveDistinctColumns(columnNames);
    QueryTree.Values values = findPlainValues();
    if (values != null) {
      values
          .rows()
          .forEach(row -> {
            var _ = planner.evaluateCells(row);
          });
    } else {
      var _ = planner.planQuery(source);
    }
    describeConflict(session, table, planner);
    return List.of();
  }

  @Override
  public int writeRows(
      Session session, List<Datum> arguments, OpenTable table, @Nullable ReturnedRows returning) {
    checkConflictTarget(table.columns());
    if (onConflict != null && findPlainValues() == null) {
      retainCut(
          session,
          arguments,
          describer -> {
            var _ = describeResult(session, describer);
          });
    }
    List<NewRow> rows;
    List<Integer> sourceColumns = List.of();
    RowChanger updater = findUpdater(session, table);
    try (Planner planner = session.createPlanner(arguments)) {
      rows = evaluateRows(session, planner, table.columns());
      if (updater != null) {
        Relation targetRows = session.openWriteTarget(table);
        planner.checkNoSplit(targetRows);
        sourceColumns = planner.listReferencedColumns(targetRows);
      }
    }
    var subqueries = new SubqueryResults();
    Supplier<Planner> rowPlanners =
        rows.size() > 1
            ? () -> session.createPlanner(arguments).shareSubqueries(subqueries)
            : () -> session.createPlanner(arguments);
    var changes = new ChangeSet(table);
    for (NewRow row : rows) {
      List<RowChange> alternatives =
          returning == null && sourceColumns.isEmpty()
              ? createChanges(row, updater, rowPlanners)
              : List.of();
      if (alternatives.isEmpty()) {
        return writeAfterReads(
            session, arguments, rowPlanners, table, rows, sourceColumns, returning);
      }
      alternatives.forEach(changes::addChange);
    }
    return session.changeRows(changes);
  }

  /** Returns the source if it is VALUES without WITH, ORDER BY or LIMIT. */
  private QueryTree.@Nullable Values findPlainValues() {
    return source.body() instanceof QueryTree.Values values && source.equals(QueryTree.of(values))
        ? values
        : null;
  }

  /** Binds the read of the rows that may conflict. */
  private void describeConflict(Session session, OpenTable table, Planner describer) {
    RowChanger updater = findUpdater(session, table);
    if (updater != null) {
      Map<String, @Nullable Value> excludedRow = new HashMap<>();
      table.columns().getSchema().columnNames().forEach(name -> excludedRow.put(name, null));
      var _ = updater.planChange(describer, requireNonNull(onConflict).where(), excludedRow);
    } else if (onConflict != null) {
      var _ =
          describer.planProjection(
              session.openWriteTarget(table), target.alias(), List.of(), Expression.TRUE, Map.of());
    }
  }

  /**
   * Gives the statement one cut if {@code binder} binds several reads, which have separate
   * planners.
   */
  private static void retainCut(Session session, List<Datum> arguments, Consumer<Planner> binder) {
    Planner describer = session.createDescriber(arguments);
    binder.accept(describer);
    if (describer.listReads().size() > 1) {
      session.retainCut();
    }
  }

  private @Nullable RowChanger findUpdater(Session session, OpenTable table) {
    return onConflict == null || onConflict.assignments() == null
        ? null
        : new RowChanger(
            session, table, target.alias(), RowChange.Kind.UPDATE, onConflict.assignments());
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

  private List<NewRow> evaluateRows(Session session, Planner planner, Columns columns) {
    List<List<@Nullable Value>> values = new ArrayList<>();
    QueryTree.Values list = findPlainValues();
    if (list != null) {
      list.rows().forEach(row -> values.add(planner.evaluateCells(row)));
    } else {
      values.addAll(
          session
              .getMemory()
              .collectRows(
                  planner
                      .planQuery(source)
                      .castToText()
                      .readRows()
                      .limitRows(ChangeSet.MAX_CHANGE_COUNT + 1L)));
    }
    ChangeSet.checkChangeCount(values.size());
    List<Integer> targetColumns = columns.resolveDistinctColumns(columnNames);
    if (columnNames.isEmpty() && !values.isEmpty()) {
      targetColumns =
          targetColumns.subList(0, Math.min(targetColumns.size(), values.getFirst().size()));
    }
    List<NewRow> rows = new ArrayList<>();
    Set<Key> keys = new HashSet<>();
    for (List<@Nullable Value> cells : values) {
      rows.add(createRow(columns, targetColumns, cells));
      if (onConflict != null
          && onConflict.assignments() != null
          && !keys.add(rows.getLast().key())) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE cannot affect the row %s a second time",
            rows.getLast().key());
      }
    }
    return rows;
  }

  private static NewRow createRow(
      Columns columns, List<Integer> targetColumns, List<@Nullable Value> cells) {
    if (cells.size() != targetColumns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "INSERT has %d expressions for %d target columns",
          cells.size(),
          targetColumns.size());
    }
    Map<Integer, @Nullable Value> cellsByColumn = new LinkedHashMap<>();
    for (int index = 0; index < cells.size(); index++) {
      cellsByColumn.put(targetColumns.get(index), cells.get(index));
    }
    columns.getSchema().keyColumns().forEach(cellsByColumn::remove);
    return new NewRow(columns.extractKey(targetColumns, cells), cellsByColumn);
  }

  /** Returns changes of which at most one applies, or none if the row must be read first. */
  private List<RowChange> createChanges(
      NewRow row, @Nullable RowChanger updater, Supplier<Planner> rowPlanners) {
    if (updater == null) {
      return List.of(
          row.toChange(
              onConflict == null ? RowChange.Kind.INSERT : RowChange.Kind.INSERT_IF_ABSENT));
    }
    Columns columns = updater.table().columns();
    Expression where = requireNonNull(onConflict).where();
    try (Planner planner = rowPlanners.get()) {
      QueryPlan plan = updater.planChange(planner, where, row.toNamedCells(columns.getSchema()));
      Optional<List<@Nullable Value>> values = plan.findConstants();
      Optional<Selection> selection = plan.findSelection();
      if (values.isEmpty() || selection.isEmpty()) {
        return List.of();
      }
      Map<Integer, @Nullable Value> cells =
          updater.assignments().assignCells(columns, row.key(), values.get());
      Filter condition = where.equals(Expression.TRUE) ? null : selection.get().filter();
      return condition == null && cells.equals(row.cells())
          ? List.of(row.toChange(RowChange.Kind.PUT))
          : List.of(
              new RowChange(RowChange.Kind.UPDATE, row.key(), cells, condition),
              row.toChange(RowChange.Kind.INSERT_IF_ABSENT));
    }
  }

  /** {@code sourceColumns} are those of {@code table} that the source of {@code rows} has read. */
  private int writeAfterReads(
      Session session,
      List<Datum> arguments,
      Supplier<Planner> rowPlanners,
      OpenTable table,
      List<NewRow> rows,
      List<Integer> sourceColumns,
      @Nullable ReturnedRows returning) {
    Schema schema = table.columns().getSchema();
    RowChanger updater = findUpdater(session, table);
    List<Key> keys = Lists.transform(rows, NewRow::key);
    Relation storedRows = null;
    Set<Key> existingKeys;
    if (updater == null) {
      existingKeys = session.findExistingKeys(table, keys);
    } else {
      retainCut(session, arguments, describer -> describeConflict(session, table, describer));
      PrefetchedRows prefetched = session.prefetchWriteTarget(table, keys);
      storedRows = prefetched.relation();
      existingKeys = prefetched.existingKeys();
    }
    // A subquery of a later row must not see the changes of the earlier ones.
    List<RowChange> changes = new ArrayList<>();
    Set<Key> insertedKeys = new HashSet<>();
    for (NewRow row : rows) {
      if (existingKeys.add(row.key())) {
        RowChange insertion = row.toChange(RowChange.Kind.INSERT);
        changes.add(insertion);
        insertedKeys.add(row.key());
        if (returning != null) {
          returning.rows().add(requireNonNull(insertion.applyTo(schema, null)));
        }
      } else if (onConflict == null) {
        throw session.createDuplicateKeyError(table, row.toChange(RowChange.Kind.INSERT));
      } else if (updater == null) {
        if (!insertedKeys.contains(row.key())) {
          session.addSkippedChange(table, row.toChange(RowChange.Kind.INSERT_IF_ABSENT));
        }
      } else {
        try (Planner planner = rowPlanners.get()) {
          QueryPlan plan =
              updater.planChange(
                  planner,
                  requireNonNull(storedRows),
                  restrictToKey(onConflict.where(), schema, row.key()),
                  row.toNamedCells(schema));
          changes.addAll(updater.computeChanges(plan, sourceColumns, returning));
        }
      }
    }
    changes.forEach(change -> session.addCheckedChange(table, change));
    return changes.size();
  }

  private static Expression restrictToKey(Expression condition, Schema schema, Key key) {
    List<Expression> conjuncts = Lists.newArrayList(condition);
    for (int index = 0; index < key.values().size(); index++) {
      conjuncts.add(
          Expression.call(
              "=",
              new Expression.Name(List.of(), schema.getKeyNames().get(index)),
              Expression.ofString(key.values().get(index).toString())));
    }
    return new Expression.Call("and", conjuncts);
  }
}
