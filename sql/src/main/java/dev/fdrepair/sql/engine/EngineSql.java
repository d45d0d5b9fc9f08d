package dev.fdrepair.sql.engine;

import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextDecoding;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The words of DuckDB's dialect. A user's text enters it only through {@link #quoteText}. */
public final class EngineSql {
  /** The fraction digits of every numeric value in the engine. */
  public static final int NUMERIC_SCALE = 18;

  private EngineSql() {}

  public static String quoteText(String text) {
    if (text.indexOf(0) >= 0) {
      throw TextDecoding.createEncodingError();
    }
    return "'" + text.replace("'", "''") + "'";
  }

  /** Turns PostgreSQL's text of a value into the engine's, which has the era after the date. */
  public static String toEngineFormat(String text, SqlType type) {
    return type.getCategory() == SqlType.Category.DATE && text.endsWith(" BC")
        ? text.replaceFirst("(\\S+)(.*) BC", "$1 (BC)$2")
        : text;
  }

  /** The inverse of {@link #toEngineFormat}, for a date or a timestamp. */
  static String moveEraToEnd(String text) {
    return text.contains(" (BC)") ? text.replace(" (BC)", "") + " BC" : text;
  }

  /** Returns the table whose columns {@code c0, c1, ...} are the text of an input. */
  public static String formatScan(int inputIndex) {
    return ScanFunction.NAME + "(" + inputIndex + ")";
  }

  /** Returns the call of one of the query's {@link TextFunctions}. */
  public static String formatCall(String name, List<String> arguments) {
    return arguments.stream()
        .map(argument -> ", CAST(" + argument + " AS VARCHAR)")
        .collect(Collectors.joining("", CallFunction.NAME + "(" + quoteText(name), ")"));
  }

  /**
   * Returns a condition that is true, or fails unless {@code byteCount} for each row fits in
   * memory.
   */
  public static String formatReservation(String byteCount) {
    return ReserveFunction.NAME + "(" + byteCount + ")";
  }

  public static String formatCast(String operand, SqlType type) {
    return "CAST(" + operand + " AS " + formatType(type) + ")";
  }

  public static String formatType(SqlType type) {
    return switch (type.getCategory()) {
      case STRING -> "VARCHAR";
      case NUMBER ->
          type == SqlType.NUMERIC ? "DECIMAL(38, " + NUMERIC_SCALE + ")" : type.getCatalogName();
      case OBJECT_ID -> "BIGINT";
      case BOOLEAN, DATE, TIME, INTERVAL -> type.getCatalogName();
      case RECORD -> "STRUCT(x BIGINT, n INTEGER)";
      case ARRAY -> formatType(type.getElementType()) + "[]";
    };
  }

  static String formatZoneName(ZoneId zone) {
    return zone.normalized() instanceof ZoneOffset offset
        ? "GMT" + (offset.getTotalSeconds() == 0 ? "" : offset.getId())
        : zone.getId();
  }

  /**
   * Returns the SQL that yields {@code text}, and reserves memory for the values computed from it.
   */
  public static String formatReservedText(String text) {
    return formatCall(CallFunction.RESERVE_TEXT, List.of(text));
  }

  /**
   * Returns the SQL that yields {@code text} as a numeric if it is short and has no exponent, and
   * otherwise NULL.
   */
  public static String formatPlainNumeric(String text) {
    return PlainNumericFunction.NAME + "(" + text + ")";
  }

  /** Estimates the number of expressions by the parentheses and commas outside of literals. */
  static int countExpressions(String sql) {
    int count = 0;
    boolean isInLiteral = false;
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      isInLiteral ^= character == '\'';
      count += !isInLiteral && (character == '(' || character == ',') ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns a subquery that yields {@code texts} as values of {@code type}, from a single literal.
   * Returns nothing if they contain every possible separator.
   */
  public static Optional<String> formatValueList(List<String> texts, SqlType type) {
    return IntStream.range(1, ' ')
        .filter(separator -> texts.stream().noneMatch(text -> text.indexOf(separator) >= 0))
        .mapToObj(separator ->
            "SELECT %s FROM unnest(string_split(%s, chr(%d))) list(v)"
                .formatted(
                    formatCast("v", type),
                    quoteText(String.join(Character.toString(separator), texts)),
                    separator))
        .findFirst();
  }
}
