package dev.fdrepair.sql.statement;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.List;
import java.util.Optional;

/** SELECT, VALUES or TABLE. */
public record SelectStatement(QueryTree query) implements Query {
  /** Selects {@code columns} of every row. An empty list selects every column. */
  public static SelectStatement ofRelation(RelationName source, List<String> columns) {
    List<Expression> outputs =
        columns.isEmpty()
            ? List.of(new Expression.Wildcard(List.of()))
            : Lists.transform(columns, column -> new Expression.Name(List.of(), column));
    return new SelectStatement(
        QueryTree.ofSelect(
            outputs.stream().map(output -> new QueryTree.Item(output, null)).toList(),
            new QueryTree.TableReference(
                source.schema(), source.name(), new QueryTree.Alias(source.name(), List.of())),
            Expression.TRUE));
  }

  @Override
  public List<Field> describeResult(Session session, Planner planner) {
    return planner.planQuery(query).getFields();
  }

  @Override
  public Result.Rows execute(Session session, List<Datum> arguments) {
    Planner planner = session.createPlanner(arguments);
    try {
      QueryPlan plan = planner.planQuery(query);
      return new Result.Rows(
          "SELECT", plan.getFields(), plan.readRows().withCloseAction(planner::close));
    } catch (RuntimeException failure) {
      planner.close();
      throw failure;
    }
  }

  @Override
  public Optional<Statement> retainPlan(Session session, List<Datum> arguments) {
    return PointSelect.tryCreate(this, session, arguments);
  }
}
