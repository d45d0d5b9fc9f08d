package dev.fdrepair.sql.plan;

import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Derives PostgreSQL's text of a numeric whose scale differs between rows. The engine's one decimal
 * type cannot tell 7.1 from 7.10, but cells compare as bytes.
 */
final class NumericText {
  private static final Operator COUNT_FRACTION_DIGITS =
      Operator.of("CAST(length(regexp_extract($0, '\\.(\\d+)\\s*$', 1)) AS INTEGER)");

  /** The engine prints all fraction digits of its type. */
  private static final Operator TRIM_ZEROS =
      Operator.of(
          """
          list_transform([struct_pack(t := CAST($0 AS VARCHAR), s := $1)], lambda v: rtrim(v.t[1:greatest(\
          strlen(rtrim(v.t, '0')), strlen(v.t) - %d + v.s)], '.'))[1]\
          """
              .formatted(EngineSql.NUMERIC_SCALE));

  private NumericText() {}

  /** Returns the text, or the text array, of the numeric or numeric array {@code term}. */
  static Term getText(Term term) {
    return findText(term)
        .orElseThrow(() ->
            SqlException.ofUnsupported(
                "storing or casting to text this numeric, whose number of fraction digits differs between rows,",
                "apply round(x, 2) or a cast such as ::numeric(10, 2) first"));
  }

  /** Like {@link #getText}, but returns nothing if the digits are unknown. */
  static Optional<Term> findText(Term term) {
    SqlType textType = term.type().isArray() ? SqlType.TEXT_ARRAY : SqlType.TEXT;
    if (term instanceof Term.Constant constant) {
      String text = constant.text();
      return Optional.of(
          new Term.Constant(
              text == null ? null : TextFormat.normalizeText(text, term.type(), ZoneOffset.UTC),
              textType));
    }
    if (term instanceof Term.Call call) {
      if (getRuleKind(call) == ScaleRule.Kind.EXACT_TEXT) {
        return Optional.of(call.operands().getFirst());
      }
      if (call.operator().scaleRule().isSelection()) {
        return mapNumerics(call, NumericText::findText)
            .map(texts -> changeResultType(call.operator(), SqlType.TEXT).apply(textType, texts));
      }
    }
    if (term.type().isArray()) {
      Term element = Operator.of("e").apply(SqlType.NUMERIC);
      return findFixedScale(term)
          .map(scale ->
              Operator.of(
                      "list_transform($0, lambda e: " + formatNumber(element, scale).toSql() + ")")
                  .apply(textType, term));
    }
    return findScale(term).map(scale -> formatNumber(term, scale));
  }

  /** The inverse of {@link #getText}. */
  static Term parseExactText(Term text) {
    SqlType type = text.type().isArray() ? SqlType.NUMERIC_ARRAY : SqlType.NUMERIC;
    return Operator.of(EngineSql.formatCast("$0", type))
        .withScaleRule(ScaleRule.ofAllOperands(ScaleRule.Kind.EXACT_TEXT))
        .apply(type, text)
        .withScale(Scale.ZERO.toVariable());
  }

  /** Returns the term of the scale of {@code term}, which is arbitrary where that is NULL. */
  static Optional<Term> findScale(Term term) {
    // The scale is computed apart from the value, so it must not draw another random number.
    return deriveScale(term).filter(scale -> !scale.isVolatile()).or(() -> findFixedScale(term));
  }

  private static Optional<Term> deriveScale(Term term) {
    if (!(term instanceof Term.Call call)) {
      return Optional.empty();
    }
    List<Term> operands = call.operands();
    return switch (getRuleKind(call)) {
      case NONE -> Optional.empty();
      case PARSED_TEXT, EXACT_TEXT -> Optional.of(countFractionDigits(operands.getFirst()));
      case SELECTION -> findText(call).map(NumericText::countFractionDigits);
      case CASE ->
          mapNumerics(call, NumericText::findScale)
              .map(scales -> call.operator().apply(SqlType.INTEGER, scales));
      case COALESCE ->
          selectScale(
              call,
              index ->
                  Comparisons.negate(Operator.IS_NULL.apply(SqlType.BOOLEAN, operands.get(index))));
      case EXTREMUM ->
          selectScale(
              call,
              index -> Operator.of("($0 = $1)").apply(SqlType.BOOLEAN, call, operands.get(index)));
      case MAXIMUM -> combineScales(call, Operator.of("greatest($*)"));
      case PRODUCT -> combineScales(call, new Operator("($*)", " + ", Operator.Kind.SCALAR, ""));
      case ROUNDING ->
          Optional.of(Operator.of("greatest($0, 0)").apply(SqlType.INTEGER, operands.getLast()));
      case SUM -> findScale(operands.getFirst()).map(scale -> aggregateScale(call, scale));
    };
  }

  private static Optional<Term> findFixedScale(Term term) {
    return term.scale().isVariable()
        ? Optional.empty()
        : Optional.of(
            new Term.Constant(Integer.toString(term.scale().digitCount()), SqlType.INTEGER));
  }

  private static Term countFractionDigits(Term text) {
    return COUNT_FRACTION_DIGITS.apply(SqlType.INTEGER, text);
  }

  /** Returns the scale of the first operand for whose index {@code condition} holds. */
  private static Optional<Term> selectScale(Term.Call call, IntFunction<Term> condition) {
    return mapNumerics(call, NumericText::findScale)
        .map(scales -> {
          List<Term> operands = new ArrayList<>();
          for (int index = 0; index < scales.size() - 1; index++) {
            operands.add(condition.apply(index));
            operands.add(scales.get(index));
          }
          operands.add(scales.getLast());
          return Operator.ofCase(scales.size() - 1).apply(SqlType.INTEGER, operands);
        });
  }

  /** The other operands are integers, whose scale is 0. */
  private static Optional<Term> combineScales(Term.Call call, Operator operator) {
    return mapNumerics(call, NumericText::findScale)
        .map(scales ->
            operator.apply(
                SqlType.INTEGER,
                IntStream.range(0, scales.size())
                    .filter(index -> call.operands().get(index).isNumeric())
                    .mapToObj(scales::get)
                    .toList()));
  }

  /** Keeps the FILTER and the window of {@code sum}. */
  private static Term aggregateScale(Term.Call sum, Term rowScale) {
    List<Term> operands = new ArrayList<>(sum.operands());
    operands.set(
        0,
        Operator.of("CASE WHEN $0 IS NOT NULL THEN $1 END")
            .apply(SqlType.INTEGER, operands.getFirst(), rowScale));
    String template = changeResultType(sum.operator(), SqlType.INTEGER).template();
    return new Operator(template.replace("sum(", "max("), ", ", sum.operator().kind(), "max($0)")
        .apply(SqlType.INTEGER, operands);
  }

  /** Returns the operands, with {@code function} applied to those that determine the scale. */
  private static Optional<List<Term>> mapNumerics(
      Term.Call call, Function<Term, Optional<Term>> function) {
    List<Term> operands = new ArrayList<>(call.operands());
    for (int index = 0; index < operands.size(); index++) {
      if (call.operator().scaleRule().usesOperand(call.operands(), index)) {
        Optional<Term> result = function.apply(operands.get(index));
        if (result.isEmpty()) {
          return Optional.empty();
        }
        operands.set(index, result.get());
      }
    }
    return Optional.of(operands);
  }

  private static Operator changeResultType(Operator operator, SqlType type) {
    return Operator.of(
        operator
            .template()
            .replace(EngineSql.formatType(SqlType.NUMERIC), EngineSql.formatType(type)),
        operator.kind());
  }

  /** Returns the text of {@code value}, with at least {@code scale} fraction digits. */
  static Term formatNumber(Term value, Term scale) {
    return TRIM_ZEROS.apply(SqlType.TEXT, value, scale);
  }

  private static ScaleRule.Kind getRuleKind(Term.Call call) {
    return call.operator().scaleRule().kind();
  }
}
