package dev.fdrepair.sql.statement;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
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
    var _ = assignments.resolveColumns(table.columns());
    return planner
        .planProjection(session.openReader(table), alias, assignments.toItems(), where, excludedRow)
        .castToText();
  }

  /** Returns the change that the shard of {@code key} can evaluate without a prior read. */
  RowChange createChange(Key key, List<@Nullable Value> values, Selection selection) {

    return new RowChange(
        kind,
        key,
        assignments.assignCells(table.columns(), key, values),
        selection.isKeyOnly() ? null : selection.filter());
  }

  /**
   * Reads the rows of {@code plan}, and adds a change of each to the transaction. It applies only
   * if the cells that the statement names are then unchanged. Returns the number of rows.
   */
  int changeSelectedRows(QueryPlan plan, @Nullable ReturnedRows returning) {
    Schema schema = table.columns().getSchema();
    Set<Integer> columnSet = new LinkedHashSet<>(schema.keyColumns());
    columnSet.addAll(plan.listReferencedColumns());
    columnSet.addAll(returning == null ? List.of() : returning.columns());
    List<Integer> columns = List.copyOf(columnSet);
    int valueCount = assignments.values().size();
    // The scan must end before the pending writes, which it includes, change.
    List<List<@Nullable Value>> rows =
        session
            .getMemory()
            .collectRows(plan.appendColumns(columns, ChangeSet.MAX_CHANGE_COUNT + 1L).readRows());
    ChangeSet.checkChangeCount(rows.size());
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
      session.addCheckedChange(table, change);
      if (returning != null) {
        returning.rows().add(requireNonNullElse(change.applyTo(schema, oldRow), oldRow));
      }
    }
    if (rows.isEmpty()) {
      session.getTransaction().recordSkippedChange();
    }
    return rows.size();
  }
}
