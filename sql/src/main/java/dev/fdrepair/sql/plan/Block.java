package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One bound SELECT.
 *
 * @param conjuncts what remains of WHERE beside the scans' filters
 * @param grouping null unless the block aggregates
 * @param distinctKeys the terms of DISTINCT ON
 * @param limit {@link #NO_LIMIT} if there is none
 */
record Block(
    FromClause from,
    List<Term> conjuncts,
    @Nullable Grouping grouping,
    List<String> names,
    List<Term> outputs,
    boolean isDistinct,
    List<Term> distinctKeys,
    List<SortKey> order,
    long limit,
    long offset) {
  static final long NO_LIMIT = Long.MAX_VALUE;

  /** The engine refuses a greater LIMIT or OFFSET, which no result reaches. */
  private static final long MAX_ROW_COUNT = 1L << 60;

  record Grouping(List<Term> keys, Term having) {}

  record SortKey(Term term, boolean isDescending, boolean isNullFirst) {
    static String formatDirection(boolean isDescending, boolean isNullFirst) {
      return (isDescending ? " DESC" : "") + (isNullFirst ? " NULLS FIRST" : " NULLS LAST");
    }
  }

  static Block ofProjection(FromClause from, List<Term> conjuncts, List<Term> outputs) {
    return new Block(
        from,
        conjuncts,
        null,
        Collections.nCopies(outputs.size(), ""),
        outputs,
        false,
        List.of(),
        List.of(),
        NO_LIMIT,
        0);
  }

  Block withInput(FromClause newFrom, List<Term> newConjuncts, @Nullable Grouping newGrouping) {
    return new Block(
        newFrom,
        newConjuncts,
        newGrouping,
        names,
        outputs,
        isDistinct,
        distinctKeys,
        order,
        limit,
        offset);
  }

  Block withOutputs(List<Term> newOutputs) {
    return new Block(
        from,
        conjuncts,
        grouping,
        names,
        newOutputs,
        isDistinct,
        distinctKeys,
        order,
        limit,
        offset);
  }

  Block withDistinctKeys(List<Term> keys) {
    return new Block(from, conjuncts, grouping, names, outputs, false, keys, order, limit, offset);
  }

  Block withNames(List<String> newNames) {
    return new Block(
        from,
        conjuncts,
        grouping,
        newNames,
        outputs,
        isDistinct,
        distinctKeys,
        order,
        limit,
        offset);
  }

  Block withoutOrder() {
    return new Block(
        from,
        conjuncts,
        grouping,
        names,
        outputs,
        isDistinct,
        distinctKeys,
        List.of(),
        limit,
        offset);
  }

  Block withRange(long newLimit, long newOffset) {
    return new Block(
        from,
        conjuncts,
        grouping,
        names,
        outputs,
        isDistinct,
        distinctKeys,
        order,
        newLimit,
        newOffset);
  }

  /** Returns the terms that are evaluated after the grouping. */
  Stream<Term> streamResultTerms() {
    return Streams.concat(
        outputs.stream(),
        distinctKeys.stream(),
        order.stream().map(SortKey::term),
        grouping == null ? Stream.empty() : Stream.of(grouping.having()));
  }

  Block mapResultTerms(UnaryOperator<Term> function) {
    return new Block(
        from,
        conjuncts,
        grouping == null ? null : new Grouping(grouping.keys(), function.apply(grouping.having())),
        names,
        outputs.stream().map(function).toList(),
        isDistinct,
        distinctKeys.stream().map(function).toList(),
        order.stream()
            .map(key ->
                new SortKey(function.apply(key.term()), key.isDescending(), key.isNullFirst()))
            .toList(),
        limit,
        offset);
  }

  /** Whether each row of FROM that passes WHERE yields one row, without waiting for the others. */
  boolean isProjection() {
    return grouping == null
        && !isDistinct
        && distinctKeys.isEmpty()
        && order.isEmpty()
        && outputs.stream()
            .noneMatch(output -> output.contains(term -> term.hasKind(Operator.Kind.MULTI_ROW)));
  }

  /** Whether {@code output} is random, and its row is sorted, grouped or removed by that value. */
  boolean isRandomKey(Term output) {
    return output.isVolatile()
        && (isDistinct
            || distinctKeys.contains(output)
            || order.stream().anyMatch(key -> key.term().equals(output))
            || (grouping != null && output.contains(grouping.keys()::contains)));
  }

  boolean hasRange() {
    return limit != NO_LIMIT || offset > 0;
  }

  /** Returns the number of rows from which the result is taken. */
  long getRangeEnd() {
    return LongMath.saturatedAdd(limit, offset);
  }

  String toSql() {
    var sql = new StringBuilder(isDistinct ? "SELECT DISTINCT " : "SELECT ");
    if (!distinctKeys.isEmpty()) {
      sql.append("DISTINCT ON (").append(joinTerms(distinctKeys, ", ")).append(") ");
    }
    for (int index = 0; index < outputs.size(); index++) {
      sql.append(index == 0 ? "" : ", ")
          .append(outputs.get(index).toSql())
          .append(" AS c")
          .append(index);
      Planner.checkSqlLength(sql.length());
    }
    if (!from.sources().isEmpty()) {
      sql.append(" FROM ").append(from.sql().get());
    }
    List<String> conditions =
        TextVolume.guardConditions(
            from.sources(),
            conjuncts,
            Stream.concat(
                    streamResultTerms(),
                    grouping == null ? Stream.empty() : grouping.keys().stream())
                .distinct());
    if (!conditions.isEmpty()) {
      sql.append(" WHERE ").append(Operator.AND.formatCall(conditions));
    }
    if (grouping != null) {
      sql.append(" GROUP BY ")
          .append(grouping.keys().isEmpty() ? "()" : joinTerms(grouping.keys(), ", "));
      sql.append(" HAVING ").append(grouping.having().toSql());
      TextVolume.guardResults(streamResultTerms(), Term::isAggregate)
          .ifPresent(guard -> sql.append(" AND ").append(guard));
    }
    TextVolume.guardResults(streamResultTerms(), Term::isWindow)
        .ifPresent(guard -> sql.append(" QUALIFY ").append(guard));
    if (!order.isEmpty()) {
      sql.append(" ORDER BY ")
          .append(Operator.of("$*").formatCall(Lists.transform(order, this::formatSortKey)));
    }
    if (limit != NO_LIMIT) {
      sql.append(" LIMIT ").append(Math.min(limit, MAX_ROW_COUNT));
    }
    if (offset > 0) {
      sql.append(" OFFSET ").append(Math.min(offset, MAX_ROW_COUNT));
    }
    Planner.checkSqlLength(sql.length());
    return sql.toString();
  }

  private String formatSortKey(SortKey key) {
    int index = outputs.indexOf(key.term());
    return (index < 0 ? key.term().toSql() : Integer.toString(index + 1))
        + SortKey.formatDirection(key.isDescending(), key.isNullFirst());
  }

  private static String joinTerms(List<Term> terms, String separator) {
    return new Operator("$*", separator, Operator.Kind.SCALAR, "")
        .formatCall(Lists.transform(terms, Term::toSql));
  }
}
