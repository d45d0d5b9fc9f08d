package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.engine.Variance;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** Binds aggregates and window functions. */
final class AggregateBinder {
  private static final Set<String> AGGREGATES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "string_agg",
          "array_agg",
          "stddev",
          "stddev_samp",
          "stddev_pop",
          "variance",
          "var_samp",
          "var_pop",
          "percentile_cont",
          "percentile_disc");

  /** The engine's own function rounds the rank differently, as for 0.07 of 100 rows. */
  private static final String DISCRETE_PERCENTILE =
      """
      list_extract(list_sort(list($0)$filter, '$direction', 'NULLS LAST'), CASE \
      WHEN $1 BETWEEN 0 AND 1 THEN greatest(1, CAST(ceil($1 * count($0)$filter) AS BIGINT)) \
      ELSE CAST(fdrepair_call('raise', 'NUMERIC_VALUE_OUT_OF_RANGE', \
      'percentile value ' || $1 || ' is not between 0 and 1') AS BIGINT) END)\
      """;

  private final ExpressionBinder expressions;
  private final Planner planner;
  private final Casts casts;
  private final Expression.Call call;
  private final Expression.Modifiers modifiers;
  private final List<Term> arguments;

  AggregateBinder(ExpressionBinder expressions, Planner planner, Expression.Call call) {
    this.expressions = expressions;
    this.planner = planner;
    this.casts = planner.getCasts();
    this.call = call;
    this.modifiers = call.modifiers();
    this.arguments = expressions.bindAll(call.arguments());
  }

  static boolean accepts(Expression.Call call) {
    return AGGREGATES.contains(call.name()) || !call.modifiers().equals(Expression.Modifiers.NONE);
  }

  Term bindCall() {
    String name = call.name();
    if (!AGGREGATES.contains(name)) {
      return bindWindowFunction(name);
    }
    if (name.equals("count") && arguments.isEmpty()) {
      return modifiers.equals(Expression.Modifiers.NONE)
          ? Operator.COUNT_ROWS.apply(SqlType.BIGINT)
          : applyCount(Term.Constant.TRUE);
    }
    checkArguments(arguments.size() == (name.equals("string_agg") ? 2 : 1));
    Term value = arguments.getFirst();
    return switch (name) {
      case "count" -> applyCount(casts.resolveUnknown(value));
      case "sum" -> applySum(value);
      case "avg" -> {
        Term sum = applySum(value);
        checkArguments(sum.type().isNumber());
        yield Functions.bindCall(
            "/",
            List.of(
                sum.type() == SqlType.BIGINT ? casts.cast(sum, SqlType.NUMERIC) : sum,
                applyCount(value)),
            planner);
      }
      case "min", "max" -> applyMergeable(name, casts.resolveUnknown(value));
      case "bool_and", "bool_or", "every" ->
          applyMergeable(
              name.equals("every") ? "bool_and" : name,
              casts.coerce(value, SqlType.BOOLEAN, "the argument of " + name));
      case "string_agg" -> bindStringAggregate();
      case "array_agg" ->
          applyFunction(
              name,
              casts.resolveUnknown(value).type().getArrayType(),
              "",
              List.of(casts.resolveUnknown(value)));
      case "percentile_cont", "percentile_disc" -> bindPercentile(name.equals("percentile_cont"));
      default -> {
        checkArguments(value.type().isNumber());
        yield Casts.isImplicit(value.type(), SqlType.NUMERIC)
            ? bindExactVariance(value)
            : applyFunction(name, SqlType.DOUBLE, "", List.of(casts.cast(value, SqlType.DOUBLE)));
      }
    };
  }

  /** PostgreSQL takes a NULL delimiter for an empty one. */
  private Term bindStringAggregate() {
    List<Term> texts =
        arguments.stream()
            .map(term -> casts.coerce(term, SqlType.TEXT, "an argument of string_agg"))
            .toList();
    Term delimiter = Operator.of("coalesce($0, '')").apply(SqlType.TEXT, texts.getLast());
    return applyFunction(
        call.name(),
        SqlType.TEXT,
        "",
        List.of(
            texts.getFirst(),
            texts.getLast() instanceof Term.Constant constant
                ? new Term.Constant(requireNonNullElse(constant.text(), ""), SqlType.TEXT)
                : delimiter));
  }

  /** A double cannot tell large numbers with small differences apart, so Java gets exact sums. */
  private Term bindExactVariance(Term value) {
    Term name = new Term.Constant(call.name(), SqlType.TEXT);
    if (modifiers.isDistinct()) {
      Term texts =
          applyFunction(
              "string_agg",
              SqlType.TEXT,
              "",
              List.of(Casts.toEngineText(value), new Term.Constant(",", SqlType.TEXT)));
      return Casts.callJava("variance_of_list", Operator.Kind.SCALAR, SqlType.NUMERIC, name, texts);
    }
    List<String> sums =
        Variance.listSummands("$0", value.type().isInteger()).stream()
            .map(summand -> "sum(" + summand + ")$clauses")
            .toList();
    List<Term> operands = Lists.newArrayList(value);
    String clauses = bindFilter(operands) + bindWindow(operands);
    Term texts =
        createCall(
            ("concat_ws(',', count($0)$clauses, " + String.join(", ", sums) + ")")
                .replace("$clauses", clauses),
            modifiers.window() == null ? Operator.Kind.AGGREGATE : Operator.Kind.MULTI_ROW,
            "",
            SqlType.TEXT,
            operands);
    return Casts.callJava("variance_of_sums", Operator.Kind.SCALAR, SqlType.NUMERIC, name, texts);
  }

  private Term applyCount(Term value) {
    return applyFunction(
        "count", SqlType.BIGINT, Operator.COUNT_ROWS.mergeTemplate(), List.of(value));
  }

  private Term applySum(Term value) {
    checkArguments(value.type().isNumber());
    SqlType type =
        switch (value.type()) {
          case SMALLINT, INTEGER -> SqlType.BIGINT;
          case BIGINT, NUMERIC -> SqlType.NUMERIC;
          default -> SqlType.DOUBLE;
        };
    return applyFunction("sum", type, "sum($0)", List.of(value));
  }

  private Term applyMergeable(String name, Term value) {
    return applyFunction(name, value.type(), name + "($0)", List.of(value));
  }

  private Term bindPercentile(boolean isContinuous) {
    checkArguments(modifiers.order().size() == 1 && modifiers.window() == null);
    Expression.SortKey key = modifiers.order().getFirst();
    Term value = expressions.bind(key.expression());
    Term sample =
        isContinuous
            ? casts.coerce(value, SqlType.DOUBLE, "the sample of percentile_cont")
            : casts.resolveUnknown(value);
    List<Term> operands =
        Lists.newArrayList(
            sample, casts.coerce(arguments.getFirst(), SqlType.DOUBLE, "a percentile"));
    String template =
        (isContinuous
                ? "percentile_cont($1) WITHIN GROUP (ORDER BY $0 $direction)$filter"
                : DISCRETE_PERCENTILE)
            .replace("$direction", key.isDescending() ? "DESC" : "ASC")
            .replace("$filter", bindFilter(operands));
    return createCall(template, Operator.Kind.AGGREGATE, "", sample.type(), operands);
  }

  private Term bindWindowFunction(String name) {
    if (modifiers.window() == null) {
      throw Functions.createUndefinedError(name, arguments);
    }
    List<Term> values = new ArrayList<>(arguments);
    SqlType type;
    switch (name) {
      case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist" -> {
        checkArguments(values.isEmpty());
        type =
            name.equals("percent_rank") || name.equals("cume_dist")
                ? SqlType.DOUBLE
                : SqlType.BIGINT;
      }
      case "ntile" -> {
        checkArguments(values.size() == 1);
        type = SqlType.INTEGER;
        values.set(0, casts.coerce(values.getFirst(), type, "the argument of ntile"));
      }
      case "lag", "lead", "first_value", "last_value" -> {
        checkArguments(!values.isEmpty() && values.size() <= (name.endsWith("_value") ? 1 : 3));
        type =
            Casts.findCommonType(
                values.size() == 3
                    ? List.of(values.getFirst(), values.getLast())
                    : values.subList(0, 1));
        for (int index = 0; index < values.size(); index++) {
          values.set(
              index,
              casts.coerce(
                  values.get(index), index == 1 ? SqlType.BIGINT : type, "an argument of " + name));
        }
      }
      default -> throw Functions.createUndefinedError(name, arguments);
    }
    return applyFunction(name, type, "", values);
  }

  /** {@code name} is one of this class's constants. An empty {@code mergeTemplate} is none. */
  private Term applyFunction(String name, SqlType type, String mergeTemplate, List<Term> values) {
    List<Term> operands = new ArrayList<>(values);
    // PostgreSQL sorts to find the distinct values, and queries rely on that.
    boolean isSorted =
        name.endsWith("_agg")
            && modifiers.isDistinct()
            && modifiers.order().isEmpty()
            && modifiers.window() == null
            && !(values.getFirst() instanceof Term.Constant);
    String template =
        name
            + (modifiers.isDistinct() ? "(DISTINCT " : "(")
            + String.join(", ", Operator.listPlaceholders(0, values.size()))
            + (isSorted ? " ORDER BY $0 NULLS LAST" : bindOrder(modifiers.order(), operands))
            + ")"
            + bindFilter(operands);
    Operator.Kind kind =
        mergeTemplate.isEmpty() ? Operator.Kind.AGGREGATE : Operator.Kind.MERGEABLE_AGGREGATE;
    Term.Call result =
        modifiers.window() != null
            ? createCall(
                template + bindWindow(operands), Operator.Kind.MULTI_ROW, "", type, operands)
            : createCall(
                template,
                modifiers.isDistinct() ? Operator.Kind.DISTINCT_AGGREGATE : kind,
                mergeTemplate,
                type,
                operands);
    return result
        .operator()
        .withScaleRule(new ScaleRule(selectScaleRule(name), 0, values.size()))
        .apply(type, result.operands());
  }

  private ScaleRule.Kind selectScaleRule(String name) {
    return switch (name) {
      case "sum" -> ScaleRule.Kind.SUM;
      case "array_agg" -> modifiers.isDistinct() ? ScaleRule.Kind.NONE : ScaleRule.Kind.SELECTION;
      case "lag", "lead", "first_value", "last_value" -> ScaleRule.Kind.SELECTION;
      default -> ScaleRule.Kind.NONE;
    };
  }

  private static Term.Call createCall(
      String template,
      Operator.Kind kind,
      String mergeTemplate,
      SqlType type,
      List<Term> operands) {
    if (kind.isAggregate()) {
      operands.forEach(operand -> QueryBinder.checkRowLevel(operand, "an aggregate"));
    }
    return new Operator(EngineSql.formatCast(template, type), ", ", kind, mergeTemplate)
        .apply(type, operands);
  }

  private String bindWindow(List<Term> operands) {
    Expression.Window window = modifiers.window();
    if (window == null) {
      return "";
    }
    String partition =
        String.join(", ", Operator.listPlaceholders(operands.size(), window.partition().size()));
    operands.addAll(expressions.bindAll(window.partition()));
    return " OVER (%s%s %s)"
        .formatted(
            partition.isEmpty() ? "" : "PARTITION BY " + partition,
            bindOrder(window.order(), operands),
            window.frame());
  }

  private String bindFilter(List<Term> operands) {
    if (modifiers.filter() == null) {
      return "";
    }
    operands.add(expressions.bindCondition(modifiers.filter(), "FILTER"));
    return " FILTER (WHERE $" + (operands.size() - 1) + ")";
  }

  private String bindOrder(List<Expression.SortKey> order, List<Term> operands) {
    var clause = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
    for (Expression.SortKey key : order) {
      clause.add(
          "$"
              + operands.size()
              + Block.SortKey.formatDirection(key.isDescending(), key.isNullFirst()));
      operands.add(expressions.bind(key.expression()));
    }
    return clause.toString();
  }

  private void checkArguments(boolean isValid) {
    if (!isValid) {
      throw Functions.createUndefinedError(call.name(), arguments);
    }
  }
}
