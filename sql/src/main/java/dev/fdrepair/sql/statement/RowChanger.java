package dev.fdrepair.sql.statement;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.session.ChangeSet;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.RowChange;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Updates or deletes the rows that a condition selects.
 *
 * @param assignments {@link Assignments#NONE} for DELETE
 */
record RowChanger(
    Session session, OpenTable table, String alias, RowChange.Kind kind, Assignments assignments) {
  /** {@code excludedRow} is empty outside ON CONFLICT. */
  QueryPlan planChange(
      Planner planner, Expression where, Map<String, @Nullable Value> excludedRow) {
    return planChange(planner, session.openWriteTarget(table), where, excludedRow);
  }

  /** {@code target} has the rows of the table. */
  QueryPlan planChange(
      Planner planner,
      Relation target,
      Expression where,
      Map<String, @Nullable Value> excludedRow) {
    var _ = assignments.resolveColumns(table.columns());
    return planner
        .planProjection(target, alias, assignments.toItems(), where, excludedRow)
        .castToText();
  }

  /** Returns the change that the shard of {@code key} can evaluate without a prior read. */
  RowChange createChange(Key key, List<@Nullable Value> values, Selection selection) {

    return new RowChange(
        kind,
        key,
        assignments.assignCells(table.columns(), key, values),
        selection.isKeyOnly() ? null : selection.filter().bindCells(nameKeyCells(key)));
  }

  /**
   * Adds the result of {@link #computeChanges} to the transaction, and returns the number of rows.
   */
  int changeSelectedRows(QueryPlan plan, @Nullable ReturnedRows returning) {
    List<RowChange> changes = computeChanges(plan, List.of(), returning);
    changes.forEach(change -> session.addCheckedChange(table, change));
    return changes.size();
  }

  /**
   * Reads the rows of {@code plan}, and returns a change of each. It applies only if the cells that
   * the plan, {@code otherColumns} and {@code returning} name are then unchanged.
   */
  List<RowChange> computeChanges(
      QueryPlan plan, List<Integer> otherColumns, @Nullable ReturnedRows returning) {
    plan.checkNoOlderRows();
    Schema schema = table.columns().getSchema();
    Set<Integer> columnSet = new LinkedHashSet<>(schema.keyColumns());
    columnSet.addAll(plan.listReferencedColumns());
    columnSet.addAll(otherColumns);
    columnSet.addAll(returning == null ? List.of() : returning.columns());
    List<Integer> columns = List.copyOf(columnSet);
    int valueCount = assignments.values().size();
    List<List<@Nullable Value>> rows =
        session
            .getMemory()
            .collectRows(plan.appendColumns(columns, ChangeSet.MAX_CHANGE_COUNT + 1L).readRows());
    ChangeSet.checkChangeCount(rows.size());
    List<RowChange> changes = new ArrayList<>();
    for (List<@Nullable Value> row : rows) {
      List<@Nullable Value> oldCells = row.subList(valueCount, row.size());
      Key key = table.columns().extractKey(columns, oldCells);
      List<@Nullable Value> oldRow =
          Arrays.<@Nullable Value>asList(new Value[schema.getColumnCount()]);
      List<Filter> conditions = new ArrayList<>();
      for (int index = 0; index < columns.size(); index++) {
        Value cell = oldCells.get(index);
        oldRow.set(columns.get(index), cell);
        String name = schema.getColumnName(columns.get(index));
        if (index >= key.values().size()) {
          conditions.add(
              cell == null ? Filter.isNull(name) : Filter.equalTo(name, cell.toString()));
        }
      }
      var change =
          new RowChange(
              kind,
              key,
              assignments.assignCells(table.columns(), key, row),
              conditions.isEmpty() ? null : Filter.allOf(conditions));
      changes.add(change);
      if (returning != null) {
        returning.rows().add(requireNonNullElse(change.applyTo(schema, oldRow), oldRow));
      }
    }

    return changes;
  }

  private Map<String, Value> nameKeyCells(Key key) {
    List<String> names = table.columns().getSchema().getKeyNames();
    return Maps.toMap(names, name -> key.values().get(names.indexOf(name)));
  }
}
