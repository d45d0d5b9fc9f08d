package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Moves the aggregates of a correlated {@code block} without GROUP BY into a subquery of FROM,
 * because the engine cannot plan another correlated subquery beside them.
 */
record AggregateSeparator(Planner planner, Block block) {
  Block separateIfNeeded() {
    List<Term.Subquery> subqueries =
        block.streamResultTerms().flatMap(AggregateSeparator::streamSubqueries).toList();
    if (subqueries.stream().anyMatch(this::namesSource)) {
      throw SqlException.ofUnsupported(
          "a subquery that names the aggregated rows of a correlated subquery without GROUP BY",
          "compute the aggregates in a subquery of FROM");
    }
    return subqueries.stream().anyMatch(Term.Subquery::isCorrelated) ? separateAggregates() : block;
  }

  /** Omits those in the arguments of aggregates. */
  private static Stream<Term.Subquery> streamSubqueries(Term term) {
    if (term instanceof Term.Subquery subquery) {
      return Stream.of(subquery);
    }
    return term.isAggregate()
        ? Stream.empty()
        : term.operands().stream().flatMap(AggregateSeparator::streamSubqueries);
  }

  private boolean namesSource(Term.Subquery subquery) {
    return subquery.isCorrelated()
        && block.from().sources().stream()
            .anyMatch(source -> subquery.sql().contains(source.getAlias() + ".c"));
  }

  private Block separateAggregates() {
    List<Term> aggregates =
        Stream.concat(
                Stream.of(Operator.COUNT_ROWS.apply(SqlType.BIGINT)),
                block.streamResultTerms().flatMap(term -> Streams.stream(term.listTerms())))
            .filter(Term::isAggregate)
            .distinct()
            .toList();
    Block totals =
        Block.ofProjection(block.from(), block.conjuncts(), aggregates)
            .withInput(
                block.from(), block.conjuncts(), new Block.Grouping(List.of(), Term.Constant.TRUE));
    FromClause from = new FromBinder(planner).wrapBlock(totals, new QueryTree.Alias("", List.of()));
    Term having = replaceAggregates(requireNonNull(block.grouping()).having(), aggregates, from);
    return block
        .withInput(from, Comparisons.splitConjuncts(having), null)
        .mapResultTerms(term -> replaceAggregates(term, aggregates, from));
  }

  private static Term replaceAggregates(Term term, List<Term> aggregates, FromClause totals) {
    if (term.isAggregate()) {
      return totals.columns().get(aggregates.indexOf(term)).term();
    }
    return term instanceof Term.Call call
        ? call.mapOperands(operand -> replaceAggregates(operand, aggregates, totals))
        : term;
  }
}
