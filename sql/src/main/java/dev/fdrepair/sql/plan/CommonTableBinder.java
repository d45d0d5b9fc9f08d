package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Binds each reference to an item of WITH as a subquery in FROM, which the shards can evaluate. If
 * two references could get different rows that way, the engine materializes the item instead.
 */
final class CommonTableBinder implements Scope.CommonTable {
  private final Planner planner;
  private final QueryTree.CommonTable table;
  private final Scope definingScope;
  private @Nullable Materialization materialization;

  private record Materialization(String name, String sql, Block block, boolean isCorrelated) {}

  CommonTableBinder(Planner planner, QueryTree.CommonTable table, Scope definingScope) {
    this.planner = planner;
    this.table = table;
    this.definingScope = definingScope;
  }

  /** Returns the item of the engine's WITH that the references bound so far need. */
  Optional<String> formatDefinition() {
    return Optional.ofNullable(materialization)
        .map(item -> "%s AS MATERIALIZED (%s)".formatted(item.name(), item.sql()));
  }

  @Override
  public FromClause bindReference(QueryTree.Alias alias, Scope referringScope, boolean isOnlyItem) {
    var items = new FromBinder(planner);
    if (materialization == null) {
      Scope boundary = definingScope.createChild();
      Repeatability parts = boundary.getRepeatability();
      int volatileCount = parts.getVolatileCount();
      int orderDependentCount = parts.getOrderDependentCount();
      Block block = bindDefinition(boundary);
      // Even a single reference is evaluated for each row of a correlated subquery.
      if (parts.getVolatileCount() == volatileCount
          && (!table.isShared() || parts.getOrderDependentCount() == orderDependentCount)) {
        if (boundary.isCorrelated()) {
          referringScope.markCorrelated();
        }
        return items.bindBlock(block, mergeNames(alias), isOnlyItem);
      }
      Block encoded = TextOutputs.encodeBlock(block);
      materialization =
          new Materialization(
              planner.createSource().getAlias(),
              planner.translate(encoded),
              encoded,
              boundary.isCorrelated());
    }
    referringScope.markCorrelatedBelow(materialization.isCorrelated() ? null : definingScope);
    Block block = materialization.block();
    return items.wrapSql(materialization.name(), mergeNames(alias), block.names(), block.outputs());
  }

  /** The names of a reference's columns replace the first ones of the item. */
  private QueryTree.Alias mergeNames(QueryTree.Alias alias) {
    List<String> names = Lists.newArrayList(alias.columnNames());
    table.alias().columnNames().stream().skip(names.size()).forEach(names::add);
    return new QueryTree.Alias(alias.name(), names);
  }

  private Block bindDefinition(Scope scope) {
    return table.isRecursive()
            && table.query().body() instanceof QueryTree.SetOperation union
            && union.operator().startsWith("union")
        ? bindRecursion(union, scope)
        : new QueryBinder(planner).bindTypedQuery(table.query(), scope);
  }

  private Block bindRecursion(QueryTree.SetOperation union, Scope scope) {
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
          return items.wrapSql(name, mergeNames(alias), first.names(), first.outputs());
        });
    Block step = queries.bindQuery(union.right(), scope);
    List<SqlType> types = Lists.transform(first.outputs(), Term::type);
    checkStepTypes(step.outputs(), types);
    step = queries.castOutputs(step, types);
    // The recursion passes on only the values, so their digits are known only if they never change.
    List<Term> columns =
        Streams.zip(
                first.outputs().stream(),
                step.outputs().stream(),
                (start, next) -> start.withScale(Scale.ofAlternatives(List.of(start, next))))
            .toList();
    return queries.selectAll(
        "(WITH RECURSIVE %s AS ((%s) %s (%s)) SELECT * FROM %s)"
            .formatted(
                name, planner.translate(first), union.operator(), planner.translate(step), name),
        first.withOutputs(columns));
  }

  /** A cast to the first branch's type could round the recursive branch's values. */
  private void checkStepTypes(List<Term> outputs, List<SqlType> types) {
    for (int index = 0; index < Math.min(outputs.size(), types.size()); index++) {
      SqlType stepType = outputs.get(index).type();
      if (!Casts.isImplicit(stepType, types.get(index))) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in its non-recursive term, but type %s overall; cast that term",
            table.alias().name(),
            index + 1,
            types.get(index).getSqlName(),
            stepType.getSqlName());
      }
    }
  }
}
