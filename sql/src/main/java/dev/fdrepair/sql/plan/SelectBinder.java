package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT that follow its FROM, and pushes its WHERE into the scans. */
final class SelectBinder {
  private final Planner planner;
  private final FromClause from;
  private final Scope scope;
  private final ExpressionBinder expressions;
  private final List<String> names = new ArrayList<>();
  private final List<Term> outputs = new ArrayList<>();

  /** A key with the same text as such an output is that output, and draws no other number. */
  private final Map<Expression, Term> randomOutputs = new HashMap<>(0);

  SelectBinder(Planner planner, FromClause from, Scope outerScope) {
    this.planner = planner;
    this.from = from;
    this.scope = new Scope(outerScope, from.columns());
    this.expressions = new ExpressionBinder(planner, scope);
  }

  Block bindSelect(QueryTree.Select select, List<Expression.SortKey> sortKeys) {
    select.items().forEach(this::bindItem);
    List<Term> conjuncts = new ArrayList<>(from.conjuncts());
    for (Term conjunct :
        Comparisons.splitConjuncts(expressions.bindFilter(select.where(), "WHERE"))) {
      ScanSource scan = from.findOnlyScan();
      if ((scan == null || planner.isDescribing() || !scan.pushSplit(conjunct))
          && !from.pushCondition(conjunct)) {
        QueryBinder.checkRowLevel(conjunct, "WHERE");
        conjuncts.add(conjunct);
      }
    }
    List<Block.SortKey> order = new ArrayList<>();
    for (Expression.SortKey key : sortKeys) {
      Term term = bindKey(key.expression(), true);
      if (select.isDistinct() && !outputs.contains(term)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      order.add(new Block.SortKey(term, key.isDescending(), key.isNullFirst()));
    }
    List<Term> distinctKeys =
        Lists.newArrayList(Lists.transform(select.distinctKeys(), key -> bindKey(key, true)));
    var block =
        new Block(
            from,
            conjuncts,
            null,
            names,
            outputs,
            select.isDistinct(),
            distinctKeys,
            order,
            Block.NO_LIMIT,
            0);
    boolean isGrouped =
        !select.groupKeys().isEmpty()
            || select.having() != null
            || block
                .streamResultTerms()
                .anyMatch(term -> term instanceof Term.Call && term.contains(Term::isAggregate));
    return isGrouped ? bindGrouping(block, select) : block;
  }

  private void bindItem(QueryTree.Item item) {
    if (item.expression() instanceof Expression.Wildcard(List<String> qualifier)) {
      for (Scope.Entry column : scope.expandWildcard(qualifier)) {
        addColumn(column);
      }
    } else if (item.alias() == null && item.expression() instanceof Expression.Name name) {
      Scope.Entry column = scope.resolveColumn(name);
      addColumn(column);
    } else {
      Term term = expressions.bind(item.expression());
      if (term.isVolatile()) {
        randomOutputs.putIfAbsent(item.expression(), term);
      }
      addOutput(
          item.alias() != null ? item.alias() : OutputNames.deriveName(item.expression()), term);
    }
  }

  private void addColumn(Scope.Entry column) {
    Term term = column.useTerm();
    planner.getExpansion().addTerm(term, planner.getExpansion().getWeight(), false);
    addOutput(column.name(), term);
  }

  private void addOutput(String name, Term term) {
    RowLimits.checkLimit("the number of selected columns", outputs.size() + 1L, Short.MAX_VALUE);
    names.add(name);
    outputs.add(term);
  }

  /** Binds a key of ORDER BY or GROUP BY, which may be the number or the name of an output. */
  private Term bindKey(Expression key, boolean prefersOutput) {
    if (key instanceof Expression.Literal(Datum datum) && datum.type() == SqlType.INTEGER) {
      int number = Integer.parseInt(requireNonNull(datum.text()));
      if (number < 1 || number > outputs.size()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE, "position %d is not in select list", number);
      }
      return outputs.get(number - 1);
    }
    if (key instanceof Expression.Name name && name.qualifier().isEmpty()) {
      List<Scope.Entry> entries =
          IntStream.range(0, outputs.size())
              .mapToObj(index -> new Scope.Entry(null, names.get(index), outputs.get(index), false))
              .distinct()
              .toList();
      Scope.Entry output = findOutput(name, new Scope(null, entries), prefersOutput);
      if (output != null) {
        return output.term();
      }
    }
    Term output = randomOutputs.isEmpty() ? null : randomOutputs.get(key);
    return output != null ? output : expressions.bind(key);
  }

  /** An exact name precedes one in another letter case, wherever that is. */
  private Scope.@Nullable Entry findOutput(
      Expression.Name name, Scope outputScope, boolean prefersOutput) {
    Scope.Entry output = prefersOutput ? outputScope.findExactColumn(name) : null;
    if (output != null || scope.findExactColumn(name) != null) {
      return output;
    }
    return prefersOutput
            || outputScope.findExactColumn(name) != null
            || scope.findOwnColumn(name) == null
        ? outputScope.findOwnColumn(name)
        : null;
  }

  private Block bindGrouping(Block block, QueryTree.Select select) {
    List<Term> keys = new ArrayList<>();
    for (Expression key : select.groupKeys()) {
      keys.add(bindKey(key, false));
      QueryBinder.checkRowLevel(keys.getLast(), "GROUP BY");
    }
    Term having =
        select.having() == null
            ? Term.Constant.TRUE
            : expressions.bindCondition(select.having(), "HAVING");
    Block grouped =
        TextOutputs.aggregateKeyDigits(
            block.withInput(from, block.conjuncts(), new Block.Grouping(keys, having)));
    grouped.streamResultTerms().forEach(term -> checkGrouped(term, keys));
    return keys.isEmpty() && scope.isCorrelated()
        ? new AggregateSeparator(planner, grouped).separateIfNeeded()
        : grouped;
  }

  /** Adds the columns that a grouped primary key determines to {@code keys}, and refuses others. */
  private void checkGrouped(Term term, List<Term> keys) {
    if (term.isAggregate() || keys.contains(term)) {
      return;
    }
    if (term instanceof Term.Column column && from.sources().contains(column.source())) {
      if (!(column.source() instanceof ScanSource scan
          && scan.getRelation().isTable()
          && keys.containsAll(Lists.transform(scan.getSchema().keyColumns(), scan::getColumn)))) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
            from.columns().stream()
                .filter(entry -> entry.term().contains(column::equals))
                .map(Scope.Entry::name)
                .findFirst()
                .orElse("?"));
      }
      keys.add(column);
    }
    term.operands().forEach(operand -> checkGrouped(operand, keys));
  }
}
