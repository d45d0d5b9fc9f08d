package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;

/** Binds each reference to an item of WITH as a subquery in FROM. */
record CommonTableBinder(Planner planner, QueryTree.CommonTable table, Scope definingScope)
    implements Scope.CommonTable {
  @Override
  public FromClause bindReference(QueryTree.Alias alias, Scope referringScope, boolean isOnlyItem) {
    Scope boundary = definingScope.createChild();
    var names =
        new QueryTree.Alias(
            alias.name(),
            alias.columnNames().isEmpty() ? table.alias().columnNames() : alias.columnNames());
    FromClause from =
        table.isRecursive()
                && table.query().body() instanceof QueryTree.SetOperation union
                && union.operator().startsWith("union")
            ? bindRecursion(union, names, boundary)
            : new FromBinder(planner)
                .bindBlock(
                    new QueryBinder(planner).bindTypedQuery(table.query(), boundary),
                    names,
                    isOnlyItem);
    if (boundary.isCorrelated()) {
      referringScope.markCorrelated();
    }
    return from;
  }

  private FromClause bindRecursion(
      QueryTree.SetOperation union, QueryTree.Alias names, Scope scope) {
    if (!table.query().equals(QueryTree.of(union))) {
      throw SqlException.ofUnsupported("WITH, ORDER BY or LIMIT in a recursive query");
    }
    planner.recordRepeatedPlan();
    var queries = new QueryBinder(planner);
    var items = new FromBinder(planner);
    Block first = queries.bindTypedQuery(union.left(), scope);
    String name = planner.createSource().getAlias();
    scope.addCommonTable(
        table.alias().name(),
        (alias, referringScope, _) -> {
          referringScope.markCorrelated();
          return items.wrapSql(
              name,
              new QueryTree.Alias(alias.name(), table.alias().columnNames()),
              first.names(),
              first.outputs());
        });
    Block step = queries.bindQuery(union.right(), scope);
    List<SqlType> types = Lists.transform(first.outputs(), Term::type);
    String sql =
        "(WITH RECURSIVE %s AS ((%s) %s (%s)) SELECT * FROM %s)"
            .formatted(
                name,
                planner.translate(first),
                union.operator(),
                planner.translate(queries.castOutputs(step, types)),
                name);
    return items.wrapSql(sql, names, first.names(), first.outputs());
  }
}
