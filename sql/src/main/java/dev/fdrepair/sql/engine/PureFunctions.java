package dev.fdrepair.sql.engine;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import dev.fdrepair.sql.type.ArrayText;
import dev.fdrepair.sql.type.DateTimeText;
import dev.fdrepair.sql.type.Identifiers;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions that depend on no session, and in which DuckDB differs from PostgreSQL. */
public final class PureFunctions {
  private static final int MIN_QUOTIENT_DIGITS = 16;
  private static final int GROUP_DIGITS = 4;

  private static final ImmutableSet<String> NAMES =
      ImmutableSet.of(
          "*",
          "/",
          "round",
          "trunc",
          "format_value",
          "raise",
          "repeat",
          "replace",
          "lpad",
          "rpad",
          "array_to_string",
          "check_growth",
          "like_escape",
          "date_pattern",
          "regexp_group",
          "regexp_replacement",
          "zone_name",
          "quote_literal",
          "initcap",
          "quote_ident");

  /** A node of release 0.3.0 lacks these. */
  private static final ImmutableSet<String> PARSER_NAMES =
      ImmutableSet.of(
          "format_instant",
          "parse_value",
          "try_parse_value",
          "try_parse_numeric",
          "compare_number",
          "variance_of_sums",
          "variance_of_list",
          "regexp_pattern");

  private PureFunctions() {}

  /** Whether {@code sql} calls a function that only nodes of cluster version 9 are sure to have. */
  public static boolean needsEngineParsers(String sql) {
    return PARSER_NAMES.stream()
        .anyMatch(name -> sql.contains(CallFunction.NAME + "(" + EngineSql.quoteText(name)));
  }

  /** Whether {@link #callFunction} implements {@code name}. The session implements all others. */
  public static boolean isPure(String name) {
    return NAMES.contains(name) || PARSER_NAMES.contains(name);
  }

  public static @Nullable String callFunction(String name, List<String> arguments) {
    String first = arguments.getFirst();
    return switch (name) {
      case "*" -> formatDecimal(new BigDecimal(first).multiply(new BigDecimal(arguments.get(1))));
      case "/" ->
          formatDecimal(divideDecimals(new BigDecimal(first), new BigDecimal(arguments.get(1))));
      case "round", "trunc" ->
          formatDecimal(
              new BigDecimal(first)
                  .setScale(
                      Math.clamp(
                          Long.parseLong(arguments.get(1)),
                          -Byte.MAX_VALUE,
                          EngineSql.NUMERIC_SCALE),
                      name.equals("round") ? RoundingMode.HALF_UP : RoundingMode.DOWN));
      case "format_value" ->
          formatValue(first, SqlType.valueOf(arguments.get(1)), Integer.parseInt(arguments.get(2)));
      case "format_instant" ->
          EngineSql.toEngineFormat(
              DateTimeText.formatInstant(
                  Instant.EPOCH.plus(Long.parseLong(first), ChronoUnit.MICROS),
                  ZoneId.of(arguments.get(1))),
              SqlType.TIMESTAMPTZ);
      case "parse_value" ->
          CellValues.parseValue(
              first, SqlType.valueOf(arguments.get(1)), ZoneId.of(arguments.get(2)));
      case "try_parse_value" ->
          CellValues.tryParseValue(
              first, SqlType.valueOf(arguments.get(1)), ZoneId.of(arguments.get(2)));
      case "try_parse_numeric" ->
          CellValues.tryParseNumeric(first, RoundingMode.valueOf(arguments.get(1)));
      case "compare_number" -> CellValues.compareNumber(first, arguments.get(1));
      case "variance_of_sums", "variance_of_list" -> {
        BigDecimal result =
            name.equals("variance_of_sums")
                ? Variance.computeFromSums(first, arguments.get(1))
                : Variance.computeFromList(first, arguments.get(1));
        yield result == null ? null : formatDecimal(result);
      }
      case "regexp_pattern" -> RegexpText.translatePattern(first);
      // The engine's own error() is volatile, and so is refused in a window's ORDER BY.
      case "raise" -> throw new SqlException(SqlState.valueOf(first), "%s", arguments.get(1));
      case "repeat" -> GrowingText.repeat(first, Integer.parseInt(arguments.get(1)));
      case "replace" -> GrowingText.replace(first, arguments.get(1), arguments.get(2));
      case "lpad", "rpad" ->
          GrowingText.pad(
              first,
              Integer.parseInt(arguments.get(1)),
              arguments.size() > 2 ? arguments.get(2) : " ",
              name.equals("lpad"));
      case "array_to_string" -> GrowingText.joinElements(first, arguments.get(1));
      case "check_growth" -> {
        GrowingText.checkLength(first, first.length() * Long.parseLong(arguments.get(1)));
        yield first;
      }
      case "like_escape" -> replaceEscapes(first, arguments.get(1));
      case "date_pattern" -> DatePattern.translatePattern(first);
      case "regexp_group" -> RegexpText.hasCapturingGroup(first) ? "1" : "0";
      case "regexp_replacement" -> RegexpText.translateReplacement(first);
      case "zone_name" -> EngineSql.formatZoneName(DateTimeText.parseZoneOperand(first));
      case "quote_literal" ->
          (first.contains("\\") ? "E" : "") + EngineSql.quoteText(first.replace("\\", "\\\\"));
      case "initcap" -> capitalizeWords(first);
      case "quote_ident" -> Identifiers.quoteName(first);
      default -> throw new IllegalArgumentException("unknown function " + name);
    };
  }

  /**
   * Turns DuckDB's text of a value into PostgreSQL's.
   *
   * @param scale the least number of fraction digits of a numeric value
   */
  public static String formatValue(String text, SqlType type, int scale) {
    return switch (type) {
      case BOOLEAN, REAL, DOUBLE -> TextFormat.normalizeText(text, type, ZoneOffset.UTC);
      case NUMERIC -> {
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        yield number.setScale(Math.max(scale, number.scale())).toPlainString();
      }
      case DATE, TIMESTAMP, TIMESTAMPTZ -> EngineSql.moveEraToEnd(text);
      case INTERVAL -> formatInterval(text);
      case INT2VECTOR, OIDVECTOR -> String.join(" ", ArrayText.parseElements(text));
      default ->
          type.isArray()
              ? ArrayText.mapElements(
                  text, element -> formatValue(element, type.getElementType(), scale))
              : text;
    };
  }

  /**
   * In PostgreSQL, only 1 has a singular unit, and a positive field after a negative one a sign.
   */
  private static String formatInterval(String text) {
    return text.replace("month", "mon")
        .replaceAll("-1 (year|mon|day)\\b", "$0s")
        .replaceAll("(-\\d+ [a-z]+ )(?=\\d)", "$1+");
  }

  private static String capitalizeWords(String text) {
    var result = new StringBuilder();
    boolean isInWord = false;
    for (int character : text.codePoints().toArray()) {
      result.appendCodePoint(
          isInWord ? Character.toLowerCase(character) : Character.toUpperCase(character));
      isInWord = Character.isLetterOrDigit(character);
    }
    return result.toString();
  }

  private static String formatDecimal(BigDecimal number) {
    return number.setScale(EngineSql.NUMERIC_SCALE, RoundingMode.HALF_UP).toPlainString();
  }

  /** Like PostgreSQL, keeps at least 16 significant digits, in whole groups of four. */
  static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw SqlException.ofDivisionByZero();
    }
    int weight =
        getWeight(dividend)
            - getWeight(divisor)
            - (getFirstGroup(dividend) <= getFirstGroup(divisor) ? 1 : 0);
    int scale =
        Ints.max(
            0,
            MIN_QUOTIENT_DIGITS - GROUP_DIGITS * weight,
            dividend.stripTrailingZeros().scale(),
            divisor.stripTrailingZeros().scale());
    return dividend.divide(divisor, Math.min(scale, EngineSql.NUMERIC_SCALE), RoundingMode.HALF_UP);
  }

  private static int getWeight(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, GROUP_DIGITS);
  }

  private static int getFirstGroup(BigDecimal number) {
    return number.abs().movePointLeft(GROUP_DIGITS * getWeight(number)).intValue();
  }

  /** Returns the LIKE pattern that has a backslash in place of {@code escape}. */
  private static String replaceEscapes(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "ESCAPE must have at most one character");
    }
    var result = new StringBuilder();
    boolean isEscaped = false;
    for (int character : pattern.codePoints().toArray()) {
      boolean isEscape = !isEscaped && !escape.isEmpty() && character == escape.codePointAt(0);
      if (isEscape || (character == '\\' && !isEscaped)) {
        result.append('\\');
      }
      if (!isEscape) {
        result.appendCodePoint(character);
      }
      isEscaped = isEscape;
    }
    return result.toString();
  }
}
