package dev.fdrepair.sql.plan;

import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Binds a subquery of an expression. If it is uncorrelated and the enclosing query reads a table,
 * it runs at once, so that the shards can evaluate the expression with its values.
 */
final class SubqueryBinder {
  private static final int MAX_INLINED_VALUES = 20_000;
  private static final int MAX_INLINED_CHARACTERS = 1 << 20;

  private final Planner planner;
  private final QueryTree query;
  private final Block block;
  private final boolean isCorrelated;
  private final boolean isVolatile;
  private final boolean runsFirst;

  SubqueryBinder(Planner planner, Scope scope, QueryTree query) {
    Scope boundary = scope.createChild();
    planner.recordRepeatedPlan();
    this.planner = planner;
    this.query = query;
    int volatileCount = scope.getRepeatability().getVolatileCount();
    this.block = new QueryBinder(planner).bindTypedQuery(query, boundary);
    this.isVolatile = scope.getRepeatability().getVolatileCount() > volatileCount;
    this.isCorrelated = boundary.isCorrelated();
    this.runsFirst =
        !isCorrelated
            && !planner.isDescribing()
            && (scope.readsTable() || planner.getSharedResults() != null);
  }

  Term bindValue(Expression.Subquery.Kind kind) {
    if (kind == Expression.Subquery.Kind.EXISTS) {
      return runsFirst
          ? new Term.Constant(Datum.ofBoolean(!fetchValues(0).isEmpty()))
          : Operator.of("EXISTS ($0)").apply(SqlType.BOOLEAN, toTerm(block));
    }
    Term output = getOnlyOutput();
    if (kind == Expression.Subquery.Kind.ARRAY || !runsFirst || !hasLiteral(output.type())) {
      Block encoded = TextOutputs.encodeBlock(block);
      return TextOutputs.decodeResult(
          encoded.outputs().getFirst(), wrapSubquery(kind, toTerm(encoded)));
    }
    List<Term> values = fetchValues(1);
    if (values.size() > 1) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return values.isEmpty() ? new Term.Constant(null, output.type()) : values.getFirst();
  }

  private Term wrapSubquery(Expression.Subquery.Kind kind, Term subquery) {
    SqlType type = subquery.type();
    if (kind == Expression.Subquery.Kind.ARRAY) {
      return Operator.of("ARRAY($0)").apply(type.getArrayType(), subquery);
    }
    if (!isCorrelated) {
      return Operator.UNCORRELATED_VALUE.apply(type, subquery);
    }
    // A condition would evaluate the subquery also for rows that the other conditions remove.
    return Operator.of(type.isString() ? EngineSql.formatReservedText("($0)") : "($0)")
        .apply(type, subquery);
  }

  /** {@code operator} is one of {@link Comparisons#OPERATORS}. */
  Term bindQuantified(String operator, boolean isAll, Term left) {
    var comparisons = new Comparisons(planner.getCasts());
    Term output = getOnlyOutput();
    // The engine evaluates the subject of a list once for each member.
    boolean isStable = !left.isVolatile();
    if (runsFirst && isStable && hasLiteral(output.type()) && operator.equals(isAll ? "<>" : "=")) {
      List<Term> values = fetchValues(MAX_INLINED_VALUES);
      if (values.size() <= MAX_INLINED_VALUES
          && values.stream().mapToLong(value -> ((Term.Constant) value).datum().getLength()).sum()
              <= MAX_INLINED_CHARACTERS) {
        Term membership = comparisons.bindMembership(left, values);
        return isAll ? Comparisons.negate(membership) : membership;
      }
    }
    FromClause rows = new FromBinder(planner).wrapBlock(block, new QueryTree.Alias("", List.of()));
    List<Term> operands =
        comparisons.unifyOperands(operator, left, rows.columns().getFirst().term());
    return Operator.of("($0 %s %s ($1))".formatted(operator, isAll ? "ALL" : "ANY"))
        .apply(
            SqlType.BOOLEAN,
            operands.getFirst(),
            toTerm(Block.ofProjection(rows, List.of(), List.of(operands.getLast()))));
  }

  private static boolean hasLiteral(SqlType type) {
    return !type.isNamedObjectId() && !type.isArray() && type != SqlType.RECORD;
  }

  /** Returns the first column of at most one more than {@code maxCount} rows. */
  private List<Term> fetchValues(int maxCount) {
    SubqueryResults results = planner.getSharedResults();
    return results == null
        ? readValues(maxCount)
        : results.getValues(query, () -> readValues(maxCount));
  }

  private List<Term> readValues(int maxCount) {
    SqlType type = block.outputs().getFirst().type();
    List<Term> values = new ArrayList<>();
    try (RowStream rows =
        planner.execute(block.withRange(Math.min(block.limit(), maxCount + 1L), block.offset()))) {
      rows.iterator()
          .forEachRemaining(row ->
              values.add(
                  planner.createConstant(
                      new Datum(Objects.toString(row.getFirst(), null), type), -1)));
    }
    return values;
  }

  private Term getOnlyOutput() {
    if (block.outputs().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return block.outputs().getFirst();
  }

  private Term toTerm(Block rows) {
    if (isVolatile && !isCorrelated && planner.getSharedResults() != null) {
      throw SqlException.ofUnsupported(
          "this uncorrelated subquery with random() in the DO UPDATE of several rows",
          "compute its value in the rows of the INSERT, and use excluded");
    }
    Term output = rows.outputs().getFirst();
    return new Term.Subquery(planner.translate(rows), output.type(), output.scale(), isCorrelated);
  }
}
