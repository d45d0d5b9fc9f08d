package dev.fdrepair.sql.engine;

import dev.fdrepair.client.filter.CellNumbers;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.DateTimeText;
import dev.fdrepair.sql.type.Spellings;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Parses text for the engine, whose own casts guess. Each result is in a form that those casts read
 * exactly.
 */
final class CellValues {
  private static final BigDecimal MAX_NUMERIC =
      new BigDecimal("9".repeat(38)).movePointLeft(EngineSql.NUMERIC_SCALE);
  private static final BigDecimal MIN_POSITIVE_NUMERIC =
      BigDecimal.ONE.movePointLeft(EngineSql.NUMERIC_SCALE);

  private CellValues() {}

  /** Parses the operand of a cast like a constant. */
  static String parseValue(String text, SqlType type, ZoneId zone) {
    return EngineSql.toEngineFormat(TextFormat.normalizeText(text, type, zone), type);
  }

  /** Parses the operand of a comparison, and returns null if it is no value of {@code type}. */
  static @Nullable String tryParseValue(String text, SqlType type, ZoneId zone) {
    if (type.isNumber()) {
      return parseNumber(text)
          .map(number ->
              type == SqlType.REAL
                  ? Float.toString(number.floatValue())
                  : Double.toString(number.doubleValue()))
          .orElse(null);
    }
    boolean isDate = type.getCategory() == SqlType.Category.DATE;
    if (isDate && !DateTimeText.hasTimestampSyntax(text)) {
      return null;
    }
    try {
      String value = parseValue(text, type, zone);
      return isDate || Spellings.listSpellings(value, type).contains(text) ? value : null;
    } catch (SqlException _) {
      return null;
    }
  }

  /**
   * Returns a numeric that compares with other numerics like the exact number in {@code text},
   * which may have more digits than the engine keeps.
   *
   * @param mode FLOOR for {@code text < x}, CEILING for {@code text > x}, and UNNECESSARY for
   *     {@code text = x}, in which the greatest numeric stands for every inexact number
   */
  static @Nullable String tryParseNumeric(String text, RoundingMode mode) {
    return parseNumber(text).map(number -> roundNumber(number, mode).toPlainString()).orElse(null);
  }

  /** Returns the sign of the exact difference, or null if {@code text} is no number. */
  static @Nullable String compareNumber(String text, String bound) {
    return parseNumber(text)
        .map(number -> Integer.toString(number.compareTo(new BigDecimal(bound))))
        .orElse(null);
  }

  private static Optional<BigDecimal> parseNumber(String text) {
    return CellNumbers.parseNumber(Value.of(text));
  }

  private static BigDecimal roundNumber(BigDecimal number, RoundingMode mode) {
    // These bounds also keep an exponent such as 999999999 away from setScale.
    BigDecimal magnitude = number.abs().min(MAX_NUMERIC).max(MIN_POSITIVE_NUMERIC.movePointLeft(1));
    BigDecimal rounded =
        magnitude
            .multiply(BigDecimal.valueOf(number.signum()))
            .setScale(
                EngineSql.NUMERIC_SCALE,
                mode == RoundingMode.UNNECESSARY ? RoundingMode.FLOOR : mode);
    return mode == RoundingMode.UNNECESSARY && rounded.compareTo(number) != 0
        ? MAX_NUMERIC
        : rounded;
  }
}
