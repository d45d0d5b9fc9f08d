package dev.fdrepair.sql.statement;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.session.ChangeSet;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.RowChange;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * UPDATE or DELETE. If WHERE lists the keys and SET has only constants, the shard evaluates it in
 * one request, and any further condition makes it a compare-and-set.
 *
 * @param assignments null for DELETE
 */
public record ChangeStatement(
    WriteTarget target, @Nullable Assignments assignments, Expression where)
    implements WriteStatement {
  /** Each key's change has a copy of the condition. Beyond this total, the rows are read first. */
  private static final int MAX_REPEATED_CONDITION_BYTES = RowLimits.MAX_WRITE_BYTES / 8;

  @Override
  public String getCommand() {
    return getKind().name();
  }

  @Override
  public List<Field> describeResult(Session session, Planner planner) {
    var _ =
        createChanger(session, session.openTable(target.name()))
            .planChange(planner, where, Map.of());
    return List.of();
  }

  @Override
  public int writeRows(
      Session session, List<Datum> arguments, OpenTable table, @Nullable ReturnedRows returning) {
    RowChanger changer = createChanger(session, table);
    try (Planner planner = session.createPlanner(arguments)) {
      QueryPlan plan = changer.planChange(planner, where, Map.of());
      Optional<Selection> selection = plan.findSelection();
      Optional<List<Key>> keys =
          selection.flatMap(rows -> rows.findKeys(table.columns().getSchema()));
      Optional<List<@Nullable Value>> values = plan.findConstants();
      if (keys.isEmpty() || values.isEmpty() || returning != null) {
        return changer.changeSelectedRows(plan, returning);
      }
      var changes = new ChangeSet(table);
      long conditionBytes = 0;
      for (Key key : keys.get()) {
        RowChange change = changer.createChange(key, values.get(), selection.orElseThrow());
        conditionBytes += change.getConditionBytes(table.columns().getSchema());
        if (keys.get().size() > 1 && conditionBytes > MAX_REPEATED_CONDITION_BYTES) {
          return changer.changeSelectedRows(plan, returning);
        }
        changes.addChange(change);
      }
      return session.changeRows(changes);
    }
  }

  @Override
  public Optional<Statement> retainPlan(Session session, List<Datum> arguments) {
    return PointChange.tryCreate(this, session);
  }

  RowChange.Kind getKind() {
    return assignments == null ? RowChange.Kind.DELETE : RowChange.Kind.UPDATE;
  }

  private RowChanger createChanger(Session session, OpenTable table) {
    return new RowChanger(
        session,
        table,
        target.alias(),
        getKind(),
        requireNonNullElse(assignments, Assignments.NONE));
  }
}
