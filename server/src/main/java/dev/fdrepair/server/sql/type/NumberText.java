package dev.fdrepair.server.sql.type;

import dev.fdrepair.client.table.wire.RowLimits;
import java.math.BigDecimal;
import java.util.Locale;

/** The text that PostgreSQL stores when a number is assigned to a text column. */
public final class NumberText {
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int MAX_PLAIN_FLOAT_EXPONENT = 5;
  private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;
  private static final int MAX_NUMERIC_DIGITS = 1_000;

  private NumberText() {}

  public static String formatFloat(float number) {
    return formatShortestDecimal(number, Float.toString(number), MAX_PLAIN_FLOAT_EXPONENT);
  }

  public static String formatDouble(double number) {
    return formatShortestDecimal(number, Double.toString(number), MAX_PLAIN_DOUBLE_EXPONENT);
  }

  public static String formatNumeric(BigDecimal number) {
    checkDigitCount(Math.abs((long) number.scale()));
    return number.toPlainString();
  }

  /** Bounds the time and the memory of converting a numeric value. */
  public static void checkDigitCount(long digitCount) {
    RowLimits.checkLimit(
        "the number of digits of a numeric parameter", digitCount, MAX_NUMERIC_DIGITS);
  }

  private static String formatShortestDecimal(double number, String text, int maxPlainExponent) {
    if (!Double.isFinite(number) || number == 0) {
      return text.replace(".0", "");
    }
    BigDecimal decimal = new BigDecimal(text).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    return exponent >= MIN_PLAIN_EXPONENT && exponent <= maxPlainExponent
        ? decimal.toPlainString()
        : String.format(
            Locale.ROOT,
            "%se%+03d",
            decimal.scaleByPowerOfTen(-exponent).toPlainString(),
            exponent);
  }
}
