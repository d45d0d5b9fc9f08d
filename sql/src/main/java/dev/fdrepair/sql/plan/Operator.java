package dev.fdrepair.sql.plan;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A function in the engine's dialect.
 *
 * @param template has {@code $0, $1, ...} for the operands, and {@code $*} for those that follow
 *     the last numbered one, joined by {@code separator}. It never contains a user's text.
 * @param mergeTemplate combines the shards' results of a {@link Kind#MERGEABLE_AGGREGATE}
 */
record Operator(
    String template, String separator, Kind kind, String mergeTemplate, ScaleRule scaleRule) {
  static final Operator AND = new Operator("($*)", " AND ", Kind.SCALAR, "");
  static final Operator OR = new Operator("($*)", " OR ", Kind.SCALAR, "");
  static final Operator NOT = of("(NOT $0)");
  static final Operator IS_NULL = of("($0 IS NULL)");
  static final Operator IN = of("($0 IN ($*))");
  static final Operator LESS = of("($0 < $1)");
  static final Operator COUNT_ROWS = ofAggregate("count(*)", "coalesce(sum($0), 0)");

  /**
   * The value of a subquery that is the same for all rows. The comment distinguishes it from
   * parentheses.
   */
  static final Operator UNCORRELATED_VALUE = of("($0 /* uncorrelated */)");

  /** A scan replaces this. Anywhere else it is an error. */
  static final Operator IN_SPLIT =
      of(
          "CAST(fdrepair_call('raise', 'FEATURE_NOT_SUPPORTED', 'fdrepair.in_split must be a term of the WHERE of one table: ' || $0) AS BOOLEAN)",
          Kind.SESSION);

  /** These two limits bound the generated text, and the recursion of the engine. */
  private static final int MAX_WEIGHT = 400_000;

  private static final int MAX_DEPTH = 120;
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\d+|\\*)");

  enum Kind {
    /** Depends only on its operands and the time zone, so any node can evaluate it. */
    SCALAR,
    /** Depends on the session. */
    SESSION,
    VOLATILE,
    /** A window function, or one that returns several rows. */
    MULTI_ROW,
    AGGREGATE,
    MERGEABLE_AGGREGATE,
    /** Ignores duplicates, so the shards send its operands as further group keys. */
    DISTINCT_AGGREGATE;

    boolean isAggregate() {
      return this == AGGREGATE || this == MERGEABLE_AGGREGATE || this == DISTINCT_AGGREGATE;
    }
  }

  Operator(String template, String separator, Kind kind, String mergeTemplate) {
    this(template, separator, kind, mergeTemplate, ScaleRule.NONE);
  }

  static Operator of(String template) {
    return of(template, Kind.SCALAR);
  }

  static Operator of(String template, Kind kind) {
    return new Operator(template, ", ", kind, "");
  }

  static Operator ofAggregate(String template, String mergeTemplate) {
    return new Operator(template, ", ", Kind.MERGEABLE_AGGREGATE, mergeTemplate);
  }

  /** The operands are the condition and the value of each branch, and then the value of ELSE. */
  static Operator ofCase(int branchCount) {
    var template = new StringBuilder("CASE");
    for (int index = 0; index < 2 * branchCount; index += 2) {
      template.append(" WHEN $%d THEN $%d".formatted(index, index + 1));
    }
    return of(branchCount == 0 ? "$0" : template + " ELSE $" + 2 * branchCount + " END")
        .withScaleRule(ScaleRule.ofAllOperands(ScaleRule.Kind.CASE));
  }

  Operator withScaleRule(ScaleRule rule) {
    return new Operator(template, separator, kind, mergeTemplate, rule);
  }

  /** Returns {@code $first, ...} for {@code count} operands. */
  static List<String> listPlaceholders(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(index -> "$" + index).toList();
  }

  Term.Call apply(SqlType type, Term... operands) {
    return apply(type, List.of(operands));
  }

  Term.Call apply(SqlType type, List<Term> operands) {
    long weight = 1;
    int depth = 0;
    for (Term operand : operands) {
      weight += operand.weight();
      depth = Math.max(depth, operand.depth() + 1);
    }
    RowLimits.checkLimit("the size of an expanded expression", weight, MAX_WEIGHT);
    RowLimits.checkLimit("the nesting depth of an expanded expression", depth, MAX_DEPTH);
    Scale scale =
        type == SqlType.NUMERIC || type == SqlType.NUMERIC_ARRAY
            ? scaleRule.computeScale(operands)
            : Scale.ZERO;
    return new Term.Call(this, operands, type, scale, weight, depth);
  }

  boolean repeatsOperand(int index) {
    String number = Integer.toString(index);
    return PLACEHOLDER
            .matcher(template)
            .results()
            .filter(match -> match.group(1).equals(number))
            .count()
        > 1;
  }

  String formatCall(List<String> operandView) {
    List<String> operands = List.copyOf(operandView);
    var sql = new StringBuilder();
    Matcher placeholder = PLACEHOLDER.matcher(template);
    int nextIndex = 0;
    while (placeholder.find()) {
      placeholder.appendReplacement(sql, "");
      if (placeholder.group(1).equals("*")) {
        sql.append(String.join(separator, operands.subList(nextIndex, operands.size())));
      } else {
        nextIndex = Integer.parseInt(placeholder.group(1)) + 1;
        sql.append(operands.get(nextIndex - 1));
      }
      Planner.checkSqlLength(sql.length());
    }
    return placeholder.appendTail(sql).toString();
  }
}
