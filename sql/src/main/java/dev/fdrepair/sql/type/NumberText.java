package dev.fdrepair.sql.type;

import dev.fdrepair.client.table.wire.RowLimits;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/** The text that PostgreSQL stores when a number is assigned to a text column. */
public final class NumberText {
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int MAX_PLAIN_FLOAT_EXPONENT = 5;
  private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;
  private static final int MAX_NUMERIC_DIGITS = 1_000;
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private NumberText() {}

  public static String formatFloat(float number) {
    return formatShortestDecimal(
        number,
        Float.toString(number),
        Math.nextDown(Math.abs(number)),
        Math.ulp(number),
        MAX_PLAIN_FLOAT_EXPONENT);
  }

  public static String formatDouble(double number) {
    return formatShortestDecimal(
        number,
        Double.toString(number),
        Math.nextDown(Math.abs(number)),
        Math.ulp(number),
        MAX_PLAIN_DOUBLE_EXPONENT);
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

  private static String formatShortestDecimal(
      double number, String text, double predecessor, double ulp, int maxPlainExponent) {
    if (!Double.isFinite(number) || number == 0) {
      return text.replace(".0", "");
    }
    BigDecimal decimal =
        findShortestDecimal(
            Math.abs(number),
            predecessor,
            ulp,
            new BigDecimal(text).stripTrailingZeros().precision());
    if (number < 0) {
      decimal = decimal.negate();
    }
    int exponent = decimal.precision() - decimal.scale() - 1;
    return exponent >= MIN_PLAIN_EXPONENT && exponent <= maxPlainExponent
        ? decimal.toPlainString()
        : String.format(
            Locale.ROOT,
            "%se%+03d",
            decimal.scaleByPowerOfTen(-exponent).toPlainString(),
            exponent);
  }

  /**
   * Returns the shortest decimal that is strictly nearer to {@code magnitude} than to its
   * neighbours. The JDK's text, of {@code jdkPrecision} digits, may be a midpoint, or have two
   * digits where one suffices.
   */
  private static BigDecimal findShortestDecimal(
      double magnitude, double predecessor, double ulp, int jdkPrecision) {
    var exact = new BigDecimal(magnitude);
    BigDecimal lowerBound = exact.add(new BigDecimal(predecessor)).multiply(HALF);
    BigDecimal upperBound = exact.add(new BigDecimal(ulp).multiply(HALF));
    for (int precision = Math.max(1, jdkPrecision - 1); ; precision++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(precision, mode));
        if (candidate.compareTo(lowerBound) > 0 && candidate.compareTo(upperBound) < 0) {
          return candidate.stripTrailingZeros();
        }
      }
    }
  }
}
