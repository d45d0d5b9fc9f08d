package dev.fdrepair.sql.statement;

import dev.fdrepair.core.Value;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
import dev.fdrepair.sql.relation.MemoryRelation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.ResultCheck;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write with RETURNING. Its rows are computed and checked before it commits, so their errors undo
 * it.
 */
public record ReturningStatement(WriteStatement write, List<QueryTree.Item> items)
    implements Query {
  @Override
  public List<Field> describeResult(Session session, Planner planner) {
    var _ = write.describeResult(session, planner);
    return planItems(planner, session.openTable(write.target().name()), List.of()).getFields();
  }

  @Override
  public Result.Rows execute(Session session, List<Datum> arguments) {
    return execute(session, arguments, ResultCheck.NONE);
  }

  @Override
  public Result.Rows execute(Session session, List<Datum> arguments, ResultCheck check) {
    return session.runAtomically(() -> {
      OpenTable table = write.openTable(session);
      List<List<@Nullable Value>> rows = new ArrayList<>();
      try (Planner planner = session.createPlanner(arguments)) {
        QueryPlan plan = planItems(planner, table, rows);
        var _ =
            write.writeRows(
                session, arguments, table, new ReturnedRows(plan.listReferencedColumns(), rows));
        List<List<@Nullable Value>> results = session.getMemory().collectRows(plan.readRows());
        check.checkRows(plan.getFields(), results);
        return new Result.Rows(write.getCommand(), plan.getFields(), RowStream.of(results));
      }
    });
  }

  private QueryPlan planItems(Planner planner, OpenTable table, List<List<@Nullable Value>> rows) {
    return planner.planProjection(
        new MemoryRelation(table.columns(), () -> rows),
        write.target().alias(),
        items,
        Expression.TRUE,
        Map.of());
  }
}
