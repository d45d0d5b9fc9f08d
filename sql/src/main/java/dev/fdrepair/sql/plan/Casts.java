package dev.fdrepair.sql.plan;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts terms between types, and folds the conversions of constants. */
final class Casts {
  private static final int MAX_PRECISION = 38;

  /**
   * Quotes every element, whose text takes the place of $text. {@link PureFunctions#formatValue}
   * removes the needless quotes.
   */
  private static final String ARRAY_TO_TEXT =
      """
      '{' || array_to_string(list_transform($0, lambda e: coalesce('"' || \
      replace(replace($text, '\\', '\\\\'), '"', '\\"') || '"', 'NULL')), ',') || '}'\
      """;

  /** The engine omits the seconds of an offset, which some zones had until 1972. */
  private static final String INSTANT_TO_TEXT =
      """
      CASE WHEN $0 < TIMESTAMPTZ '1973-01-01 00:00:00+00' AND isfinite($0) \
      THEN fdrepair_call('format_instant', CAST(epoch_us($0) AS VARCHAR), current_setting('TimeZone')) \
      ELSE CAST($0 AS VARCHAR) END\
      """;

  private static final Operator MOVE_ERA_TO_END =
      Operator.of("regexp_replace($0, ' \\(BC\\)(.*)', '\\1 BC')");

  /** The engine alone would round 1.5, and accept 0x10. */
  private static final Operator CHECK_INTEGER =
      Operator.of(
          """
          CASE WHEN $0 GLOB '*[!0-9]*' AND NOT regexp_full_match($0, '\\s*[-+]?\\d+\\s*') \
          THEN fdrepair_call('raise', 'INVALID_TEXT_REPRESENTATION', \
          'invalid input syntax for an integer: "' || $0 || '"') ELSE $0 END\
          """);

  private static final Operator TO_NUMERIC =
      Operator.of(EngineSql.formatCast("$0", SqlType.NUMERIC));

  private final PlanContext context;
  private final Map<Integer, SqlType> parameterTypes = new HashMap<>(0);

  Casts(PlanContext context) {
    this.context = context;
  }

  /** Returns the types that untyped parameters have been converted to, by index. */
  Map<Integer, SqlType> getParameterTypes() {
    return parameterTypes;
  }

  ZoneId getTimeZone() {
    return context.getTimeZone();
  }

  static boolean isImplicit(SqlType from, SqlType to) {
    if (from == to || from == SqlType.UNKNOWN) {
      return true;
    }
    if (from.getCategory() != to.getCategory()) {
      return from.isInteger() && to.getCategory() == SqlType.Category.OBJECT_ID;
    }
    return switch (from.getCategory()) {
      case NUMBER, DATE -> from.compareTo(to) < 0;
      case ARRAY -> isImplicit(from.getElementType(), to.getElementType());
      default -> true;
    };
  }

  /** Returns the type to which all of {@code terms} convert implicitly. */
  static SqlType findCommonType(List<Term> terms) {
    SqlType common = SqlType.UNKNOWN;
    for (Term term : terms) {
      SqlType type = term.type();
      if (type == SqlType.UNKNOWN || type == common) {
        continue;
      }
      if (common != SqlType.UNKNOWN && type.isString() && common.isString()) {
        common = SqlType.TEXT;
      } else if (isImplicit(common, type)) {
        common = type == SqlType.REAL && common != SqlType.UNKNOWN ? SqlType.DOUBLE : type;
      } else if (!isImplicit(type, common)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "the types %s and %s cannot be matched; add a cast",
            common.getSqlName(),
            type.getSqlName());
      } else if (common == SqlType.REAL) {
        common = SqlType.DOUBLE;
      }
    }
    return common == SqlType.UNKNOWN ? SqlType.TEXT : common;
  }

  List<Term> unifyTypes(List<Term> terms) {
    SqlType type = findCommonType(terms);
    return terms.stream().map(term -> cast(term, type)).toList();
  }

  /** Makes a term without a type text. */
  Term resolveUnknown(Term term) {
    return term.type() == SqlType.UNKNOWN ? cast(term, SqlType.TEXT) : term;
  }

  /** Converts {@code term} implicitly. {@code role} names it in an error. */
  Term coerce(Term term, SqlType type, String role) {
    if (!isImplicit(term.type(), type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "%s must have the type %s, not %s",
          role,
          type.getSqlName(),
          term.type().getSqlName());
    }
    return cast(term, type);
  }

  Term cast(Term term, SqlType type, List<Integer> modifiers) {
    Term value = cast(term, type);
    if (modifiers.isEmpty()) {
      return value;
    }
    int length = modifiers.getFirst();
    int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
    if (type == SqlType.VARCHAR && modifiers.size() == 1 && length > 0) {
      return Operator.of("left($0, " + length + ")").apply(type, value);
    }
    if (type != SqlType.NUMERIC || modifiers.size() > 2 || length < 1 || scale > length) {
      throw SqlException.ofUnsupported("the type " + type.getSqlName() + modifiers);
    }
    String decimal =
        "CAST($0 AS DECIMAL(%d, %d))"
            .formatted(Math.min(length, MAX_PRECISION), Math.min(scale, EngineSql.NUMERIC_SCALE));
    if (term instanceof Term.Column && term.type().isString()) {
      // That spares a division of 128 bits for a short, plain number.
      String direct =
          "coalesce(CASE WHEN %s IS NOT NULL THEN TRY_%s END, %s)"
              .formatted(EngineSql.formatPlainNumeric("$1"), decimal.replace("$0", "$1"), decimal);
      return Operator.of(EngineSql.formatCast(direct, type))
          .apply(type, value, term)
          .withScale(Scale.ofFixed(scale));
    }
    return Operator.of(EngineSql.formatCast(decimal, type))
        .apply(type, value)
        .withScale(Scale.ofFixed(scale));
  }

  Term cast(Term term, SqlType type) {
    SqlType from = term.type();
    if (from == type) {
      return term;
    }
    if (term instanceof Term.Constant constant) {
      if (constant.parameterIndex() >= 0) {
        parameterTypes.putIfAbsent(constant.parameterIndex(), type);
      }
      Term folded = foldCast(constant, type);
      if (folded != null) {
        return folded;
      }
    }
    if (from.isString() && TextConversions.hasParser(type)) {
      Term value = TextConversions.parseText(term, type, getTimeZone());
      return type == SqlType.NUMERIC && value instanceof Term.Call call
          ? call.withScaleRule(ScaleRule.Kind.PARSED_TEXT)
          : value;
    }
    if (type.isString() && type != SqlType.UUID) {
      return formatAsText(term, type);
    }
    checkConvertible(from, type);
    if (from == SqlType.NUMERIC_ARRAY && type.getElementType().isString()) {
      return Operator.of("$0").apply(type, NumericText.getText(term));
    }
    if (type.isInteger()
        && term instanceof Term.Call call
        && call.operator().equals(TO_NUMERIC)
        && call.operands().getFirst().type().isInteger()) {
      return cast(call.operands().getFirst(), type);
    }
    if (from.isString() && type.isNamedObjectId()) {
      return callJava(
          "parse_object",
          Operator.Kind.SESSION,
          type,
          term,
          new Term.Constant(type.name(), SqlType.TEXT));
    }
    if (from.isArray()
        && from.getElementType().isString()
        && from.getElementType() != type.getElementType()
        && (!type.getElementType().isString() || type == SqlType.UUID_ARRAY)) {
      return parseElements(term, type);
    }
    Term operand = term;
    if (from.isString() && (type.isInteger() || type == SqlType.OID)) {
      operand = CHECK_INTEGER.apply(SqlType.TEXT, term);
    } else if ((from == SqlType.DOUBLE || from == SqlType.REAL) && type == SqlType.NUMERIC) {
      // PostgreSQL keeps only the digits that the type guarantees.
      operand =
          Operator.of(from == SqlType.DOUBLE ? "printf('%.15g', $0)" : "printf('%.6g', $0)")
              .apply(SqlType.TEXT, term);
    }
    return Operator.of(EngineSql.formatCast("$0", type)).apply(type, operand);
  }

  private Term parseElements(Term array, SqlType type) {
    Term element = Operator.of("e").apply(SqlType.TEXT);
    return Operator.of(
            "list_transform($0, lambda e: " + cast(element, type.getElementType()).toSql() + ")")
        .apply(type, array);
  }

  /** Returns the text that {@link PureFunctions#formatValue} turns into PostgreSQL's. */
  static Term toEngineText(Term term) {
    SqlType type = term.type();
    if (type.isNamedObjectId()) {
      return callJava(
          "format_object",
          Operator.Kind.SESSION,
          SqlType.TEXT,
          term,
          new Term.Constant(type.name(), SqlType.TEXT));
    }
    return Operator.of(
            type.isArray()
                ? ARRAY_TO_TEXT.replace("$text", formatEngineText("e", type.getElementType()))
                : formatEngineText("$0", type))
        .apply(SqlType.TEXT, term);
  }

  /** Returns the SQL of the text from which the engine's cast restores {@code operand} exactly. */
  static String formatEngineText(String operand, SqlType type) {
    return type == SqlType.TIMESTAMPTZ
        ? INSTANT_TO_TEXT.replace("$0", operand)
        : EngineSql.formatCast(operand, SqlType.TEXT);
  }

  static Term.Call callJava(String name, Operator.Kind kind, SqlType type, Term... arguments) {
    String call = EngineSql.formatCall(name, Operator.listPlaceholders(0, arguments.length));
    return Operator.of(EngineSql.formatCast(call, type), kind).apply(type, arguments);
  }

  private @Nullable Term foldCast(Term.Constant constant, SqlType type) {
    SqlType from = constant.type();
    String text = constant.text();
    if (text == null) {
      return new Term.Constant(null, type);
    }
    if (type.isString() && !from.isNamedObjectId()) {
      return new Term.Constant(
          TextFormat.normalizeText(
              requireNonNull(constant.datum().toCellText()), type, ZoneOffset.UTC),
          type);
    }
    if (from.isString() && type.isNamedObjectId()) {
      return new Term.Constant(
          context.callSessionFunction("parse_object", List.of(text, type.name())), type);
    }
    boolean isFoldable =
        (from.isArray() && type.isArray())
            ? hasSameText(from.getElementType(), type.getElementType())
            : hasSameText(from, type);
    return isFoldable
        ? new Term.Constant(TextFormat.normalizeText(text, type, context.getTimeZone()), type)
        : null;
  }

  /** Whether parsing a value's text as {@code to} is its cast. */
  private static boolean hasSameText(SqlType from, SqlType to) {
    return (from.isString() && to != SqlType.INTERVAL)
        || (from.isNumber() && (to.isString() || to == SqlType.DOUBLE) && from != SqlType.REAL)
        || (from.isInteger() && to.isNumber())
        || ((from.isInteger() || from.getCategory() == SqlType.Category.OBJECT_ID)
            && to.getCategory() == SqlType.Category.OBJECT_ID);
  }

  private static Term formatAsText(Term term, SqlType type) {
    if (term.scale().isVariable()) {
      Term digits = NumericText.getText(term);
      return digits.type().isArray()
          ? formatAsText(digits, type)
          : Operator.of("$0").apply(type, digits);
    }
    Term text = toEngineText(term);
    return switch (term.type()) {
      case NUMERIC, REAL, DOUBLE, INTERVAL -> formatInJava(text, term, type);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> MOVE_ERA_TO_END.apply(type, text);
      default ->
          term.type().isArray()
              ? formatInJava(text, term, type)
              : Operator.of("$0").apply(type, text);
    };
  }

  private static Term formatInJava(Term text, Term value, SqlType type) {
    return callJava(
        "format_value",
        Operator.Kind.SCALAR,
        type,
        text,
        new Term.Constant(value.type().name(), SqlType.TEXT),
        new Term.Constant(Integer.toString(value.scale().digitCount()), SqlType.INTEGER));
  }

  private static void checkConvertible(SqlType from, SqlType to) {
    boolean isConvertible =
        from.getCategory() == to.getCategory()
            || (from.isString() && !to.isArray() && to != SqlType.RECORD)
            || (from.isInteger()
                && (to == SqlType.BOOLEAN || to.getCategory() == SqlType.Category.OBJECT_ID))
            || (to.isInteger()
                && (from == SqlType.BOOLEAN || from.getCategory() == SqlType.Category.OBJECT_ID))
            || (from == SqlType.TIMESTAMP && to == SqlType.TIME);
    if (!isConvertible) {
      throw new SqlException(
          SqlState.CANNOT_COERCE, "cannot cast type %s to %s", from.getSqlName(), to.getSqlName());
    }
  }
}
