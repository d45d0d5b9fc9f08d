package dev.fdrepair.sql.plan;

import com.google.common.collect.ImmutableSet;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.type.SqlType;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The terms that turn text into values. The engine's casts accept too much, such as 12/11/26 for
 * the year 12, so they get only the usual spelling of a type. Java's parser of that type gets the
 * rest.
 */
final class TextConversions {
  /** Text as a boolean, and NULL if it is none. */
  static final Operator TRY_BOOLEAN =
      createOperator("try_parse_value", SqlType.BOOLEAN, "UTC", true);

  /** Text as a UUID, and NULL if it is none. */
  static final Operator TRY_UUID = createOperator("try_parse_value", SqlType.UUID, "UTC", true);

  /** The sign of the difference between a text and a constant that no numeric can hold. */
  static final Operator COMPARE_NUMBER =
      Operator.of("CAST(fdrepair_call('compare_number', $0, $1) AS INTEGER)");

  /** Text as a number, and NULL if it is none. */
  static final ImmutableSet<Operator> TRY_NUMERICS =
      Stream.of(RoundingMode.FLOOR, RoundingMode.CEILING, RoundingMode.UNNECESSARY)
          .map(mode -> createNumericOperator(mode, true))
          .collect(ImmutableSet.toImmutableSet());

  private static final int MAX_REPEATED_WEIGHT = 8;
  private static final String PLAIN_NUMBER = "-?\\d{1,20}(\\.\\d{1,18})?";
  private static final String PLAIN_TIME = "([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(\\.\\d{1,6})?";
  private static final String PLAIN_OFFSET = "(Z|[-+](0\\d|1[0-4])(:[0-5]\\d)?)";
  private static final String IS_PLAIN_DATE =
      "$0 GLOB '[1-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]'";

  private TextConversions() {}

  /** Whether {@link #parseText} supports {@code type}. */
  static boolean hasParser(SqlType type) {
    return switch (type) {
      case BOOLEAN, NUMERIC, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, TIME, INTERVAL, UUID ->
          true;
      default -> false;
    };
  }

  /** Returns the cast of {@code text}, which fails unless that is a value of {@code type}. */
  static Term parseText(Term text, SqlType type, ZoneId zone) {
    return createOperator("parse_value", type, getZoneName(type, zone), isRepeatable(text))
        .apply(type, text);
  }

  /** Returns the value of {@code text} in a comparison, which is NULL if it has none. */
  static Term tryParseText(Term text, SqlType type, ZoneId zone) {
    return createOperator("try_parse_value", type, getZoneName(type, zone), isRepeatable(text))
        .apply(type, text);
  }

  /** Returns the numeric that takes the place of {@code text} in {@code text operator x}. */
  static Term tryParseNumeric(Term text, String operator) {
    RoundingMode mode =
        switch (operator) {
          case "<", ">=" -> RoundingMode.FLOOR;
          case ">", "<=" -> RoundingMode.CEILING;
          default -> RoundingMode.UNNECESSARY;
        };
    return createNumericOperator(mode, isRepeatable(text)).apply(SqlType.NUMERIC, text);
  }

  /** The test of the spelling evaluates the text again, so that must be cheap and stable. */
  private static boolean isRepeatable(Term text) {
    return text.weight() <= MAX_REPEATED_WEIGHT
        && !text.contains(
            part -> part instanceof Term.Subquery || part.hasKind(Operator.Kind.VOLATILE));
  }

  private static String getZoneName(SqlType type, ZoneId zone) {
    return type == SqlType.TIMESTAMPTZ ? zone.getId() : "UTC";
  }

  private static Operator createNumericOperator(RoundingMode mode, boolean hasFastPath) {
    return wrapCall("try_parse_numeric", List.of(mode.name()), SqlType.NUMERIC, hasFastPath);
  }

  private static Operator createOperator(
      String function, SqlType type, String zoneName, boolean hasFastPath) {
    return wrapCall(function, List.of(type.name(), zoneName), type, hasFastPath);
  }

  private static Operator wrapCall(
      String function, List<String> options, SqlType type, boolean hasFastPath) {
    String call =
        EngineSql.formatCast(
            EngineSql.formatCall(
                function,
                Stream.concat(Stream.of("$0"), options.stream().map(EngineSql::quoteText))
                    .toList()),
            type);
    return Operator.of(
        hasFastPath
            ? "coalesce(%sCASE WHEN %s THEN TRY_%s END, %s)"
                .formatted(
                    type == SqlType.NUMERIC ? EngineSql.formatPlainNumeric("$0") + ", " : "",
                    formatSpellingTest(type),
                    EngineSql.formatCast("$0", type),
                    call)
            : call);
  }

  /** Returns a condition under which the engine's cast agrees with Java's parser, or fails. */
  private static String formatSpellingTest(SqlType type) {
    return switch (type) {
      case BOOLEAN ->
          "$0 IN ('t', 'f', 'true', 'false', 'True', 'False', 'TRUE', 'FALSE', '1', '0')";
      case UUID -> formatMatch("[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}");
      case NUMERIC -> formatMatch(PLAIN_NUMBER);
      case REAL, DOUBLE ->
          "CASE WHEN %s IS NULL THEN %s ELSE true END"
              .formatted(EngineSql.formatPlainNumeric("$0"), formatMatch(PLAIN_NUMBER));
      case INTERVAL -> "NOT contains($0, ':')";
      case TIME -> formatMatch(PLAIN_TIME);
      // The two databases of time zones can differ before 1970.
      case TIMESTAMPTZ ->
          formatMatch(
              "(19[7-9]\\d|2\\d{3})-\\d\\d-\\d\\d([ T]%s%s?)?".formatted(PLAIN_TIME, PLAIN_OFFSET));
      default ->
          "CASE WHEN %s THEN true ELSE %s END"
              .formatted(
                  IS_PLAIN_DATE,
                  formatMatch(
                      "[1-9]\\d{3}-\\d\\d-\\d\\d[ T]%s%s?".formatted(PLAIN_TIME, PLAIN_OFFSET)));
    };
  }

  private static String formatMatch(String pattern) {
    return "regexp_full_match($0, '" + pattern + "')";
  }
}
