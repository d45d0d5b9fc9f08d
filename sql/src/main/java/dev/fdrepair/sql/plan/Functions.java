package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.engine.PureFunctions;
import dev.fdrepair.sql.type.DefinitionFile;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions and operators of {@code functions.txt}, and the choice among their overloads. */
final class Functions {
  private static final Pattern DEFINITION =
      Pattern.compile(
          "(?:for (?<types>\\S+): )?(?<names>.+?) \\((?<parameters>[^)]*)\\) (?<result>\\S+) = (?<body>.+)");

  private static final String ANY = "any";
  private static final String ANY_ARRAY = "anyarray";
  private static final String ANY_ELEMENT = "anyelement";
  private static final int UNKNOWN_COST = 2;
  private static final int WIDENING_COST = 4;
  private static final ImmutableListMultimap<String, Overload> OVERLOADS = readOverloads();

  /** A null parameter type stands for the corresponding name, which is a pseudo-type. */
  private record Overload(
      List<String> parameterNames,
      List<@Nullable SqlType> parameterTypes,
      String result,
      String body) {}

  private static final Set<String> INTEGRAL_FIELDS =
      Set.of("year", "quarter", "month", "week", "day", "dow", "isodow", "doy", "hour", "minute");

  /** The second argument of these is a regular expression, if their body has one. */
  private static final Set<String> REGEXP_FUNCTIONS =
      Set.of("~", "~*", "!~", "!~*", "substring", "regexp_replace");

  private Functions() {}

  /**
   * Evaluates a function of Java at once if its arguments are constant, except in a description.
   */
  static Term bindCall(String name, List<Term> arguments, Planner planner) {
    Overload overload =
        OVERLOADS.get(name).stream()
            .filter(candidate -> computeCost(candidate, arguments) >= 0)
            .min(Comparator.comparingInt(candidate -> computeCost(candidate, arguments)))
            .orElseThrow(() -> createUndefinedError(name, arguments));
    List<Term> operands = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      SqlType type = overload.parameterTypes().get(index);
      Term argument = arguments.get(index);
      operands.add(
          type == null || (type == SqlType.TEXT && argument.type().isString())
              ? planner.getCasts().resolveUnknown(argument)
              : planner.getCasts().cast(argument, type));
    }
    if (overload.body().contains("regexp_") && REGEXP_FUNCTIONS.contains(name)) {
      operands.set(1, translatePattern(operands.get(1)));
    }
    DateRanges.guardOperands(name, operands);
    SqlType type =
        switch (overload.result()) {
          case ANY_ELEMENT -> operands.getFirst().type().getElementType();
          case ANY_ARRAY -> operands.getFirst().type();
          default -> SqlType.findByName(overload.result()).orElseThrow();
        };
    if (name.equals("extract")
        && operands.getFirst() instanceof Term.Constant field
        && INTEGRAL_FIELDS.contains(Ascii.toLowerCase(String.valueOf(field.text())))) {
      // The general form converts a double to a decimal of 128 bits, which is slow.
      return planner
          .getCasts()
          .cast(applyBody(name, "date_part($0, $1)", SqlType.BIGINT, operands, planner), type);
    }
    Term result = applyBody(name, overload.body(), type, operands, planner);
    return result instanceof Term.Call call && call.isNumeric() ? assignScale(name, call) : result;
  }

  private static Term assignScale(String name, Term.Call call) {
    return switch (name) {
      case "+", "-", "%", "mod", "abs" -> call.withScaleRule(ScaleRule.Kind.MAXIMUM);
      case "*" -> call.withScaleRule(ScaleRule.Kind.PRODUCT);
      case "/" -> call.withScale(Scale.ofFixed(call.scale().digitCount()));
      case "unnest" -> call.withScaleRule(ScaleRule.Kind.SELECTION);
      case "round", "trunc" -> {
        if (call.operands().size() == 1) {
          yield call.withScale(Scale.ZERO);
        }
        if (call.operands().getLast() instanceof Term.Constant digits) {
          yield call.withScale(
              Scale.ofFixed(Integer.parseInt(requireNonNullElse(digits.text(), "0"))));
        }
        yield call.withScaleRule(ScaleRule.Kind.ROUNDING).withScale(Scale.ZERO.toVariable());
      }
      default -> call.withScale(Scale.ZERO);
    };
  }

  /** Returns the SQL of the list of all values that the function {@code call} yields, in order. */
  static String formatResultList(Term call) {
    call.operands().forEach(operand -> QueryBinder.checkRowLevel(operand, "a function in FROM"));
    String sql = call.toSql();
    if (!call.hasKind(Operator.Kind.MULTI_ROW) || call.isWindow()) {
      QueryBinder.checkRowLevel(call, "a function in FROM");
      return "[" + sql + "]";
    }
    // The body unnest(list) is the operand of a cast.
    return sql.substring("CAST(unnest".length(), sql.lastIndexOf(" AS "));
  }

  static SqlException createUndefinedError(String name, List<Term> arguments) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "the function or operator %s(%s) does not exist%s",
        name,
        String.join(", ", Lists.transform(arguments, argument -> argument.type().getSqlName())),
        arguments.stream().anyMatch(argument -> argument.type() == SqlType.TEXT)
            ? "; every column is text, so add a cast such as ::numeric"
            : "");
  }

  private static Term translatePattern(Term pattern) {
    if (pattern instanceof Term.Constant constant) {
      String text = constant.text();
      return text == null
          ? pattern
          : new Term.Constant(
              PureFunctions.callFunction("regexp_pattern", List.of(text)), SqlType.TEXT);
    }
    return Casts.callJava("regexp_pattern", Operator.Kind.SCALAR, SqlType.TEXT, pattern);
  }

  private static Term applyBody(
      String name, String body, SqlType type, List<Term> operands, Planner planner) {
    if (body.equals("java") || body.equals("session")) {
      boolean isSessionFunction = body.equals("session");
      if (!planner.isDescribing()
          && type != SqlType.NUMERIC
          && operands.stream().allMatch(Term.Constant.class::isInstance)) {
        List<@Nullable String> texts =
            operands.stream()
                .<@Nullable String>map(operand -> ((Term.Constant) operand).text())
                .toList();
        return new Term.Constant(
            texts.contains(null)
                ? null
                : planner.callFunction(name, texts.stream().map(Objects::requireNonNull).toList()),
            type);
      }
      if (type.isArray() && !planner.isDescribing()) {
        throw SqlException.ofUnsupported(name + " with an argument that is not constant");
      }
      return Casts.callJava(
          name,
          isSessionFunction ? Operator.Kind.SESSION : Operator.Kind.SCALAR,
          type,
          operands.stream()
              .map(operand ->
                  operand.type().isArray()
                      ? planner.getCasts().cast(operand, SqlType.TEXT)
                      : operand)
              .toArray(Term[]::new));
    }
    if (body.startsWith("constant ")) {
      String text = body.substring("constant ".length());
      return new Term.Constant(text.equals("NULL") ? null : text, type);
    }
    Operator.Kind kind =
        body.startsWith("unnest(")
            ? Operator.Kind.MULTI_ROW
            : body.contains("random()") ? Operator.Kind.VOLATILE : Operator.Kind.SCALAR;
    return Operator.of(EngineSql.formatCast(body, type), kind).apply(type, operands);
  }

  /** Returns how far the arguments are from the parameters, or -1 if they do not convert. */
  private static int computeCost(Overload overload, List<Term> arguments) {
    if (overload.parameterNames().size() != arguments.size()) {
      return -1;
    }
    int cost = 0;
    for (int index = 0; index < arguments.size(); index++) {
      SqlType from = arguments.get(index).type();
      SqlType to = overload.parameterTypes().get(index);
      if (to == null
          ? !overload.parameterNames().get(index).equals(ANY) && !from.isArray()
          : !Casts.isImplicit(from, to)) {
        return -1;
      }
      if (from == SqlType.UNKNOWN) {
        cost +=
            to == SqlType.TEXT || arguments.stream().anyMatch(other -> other.type() == to)
                ? 0
                : UNKNOWN_COST;
      } else if (to != null && to != from && !from.isString()) {
        cost += WIDENING_COST;
      }
    }
    return cost;
  }

  private static ImmutableListMultimap<String, Overload> readOverloads() {
    ImmutableListMultimap.Builder<String, Overload> overloads = ImmutableListMultimap.builder();
    for (String definition : DefinitionFile.readDefinitions(Functions.class, "functions.txt")) {
      Matcher parts = DEFINITION.matcher(definition);
      Verify.verify(parts.matches(), "malformed definition %s", definition);
      for (String type : Splitter.on(',').split(requireNonNullElse(parts.group("types"), ""))) {
        List<String> parameters =
            Splitter.on(", ")
                .omitEmptyStrings()
                .splitToList(parts.group("parameters").replace("T", type));
        List<@Nullable SqlType> types = new ArrayList<>();
        parameters.forEach(parameter ->
            types.add(
                parameter.startsWith(ANY) ? null : SqlType.findByName(parameter).orElseThrow()));
        for (String name : Splitter.on(' ').split(parts.group("names"))) {
          overloads.put(
              name,
              new Overload(
                  parameters,
                  types,
                  parts.group("result").replace("T", type),
                  parts.group("body").replace("$name", name)));
        }
      }
    }
    return overloads.build();
  }
}
