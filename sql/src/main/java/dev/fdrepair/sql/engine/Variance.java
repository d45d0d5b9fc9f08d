package dev.fdrepair.sql.engine;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exact variance and standard deviation of numerics. Their squares exceed the engine's
 * integers, so it sums the products of four limbs of each number.
 */
public final class Variance {
  /** The power of ten of each limb. */
  private static final List<Integer> EXPONENTS = List.of(10, 0, -9, -18);

  private static final MathContext ROOT_PRECISION = new MathContext(60);

  private Variance() {}

  /**
   * Returns the SQL of each limb of {@code number}, followed by its products with the later ones.
   */
  public static List<String> listSummands(String number, boolean isInteger) {
    String whole = "CAST(" + (isInteger ? number : "trunc(" + number + ")") + " AS HUGEINT)";
    String fraction =
        "CAST((%s - trunc(%s)) * 1000000000000000000 AS HUGEINT)".formatted(number, number);
    List<String> limbs =
        List.of(
            "(" + whole + " // 10000000000)",
            "(" + whole + " % 10000000000)",
            isInteger ? "0" : "(" + fraction + " // 1000000000)",
            isInteger ? "0" : "(" + fraction + " % 1000000000)");
    List<String> summands = new ArrayList<>();
    for (int first = 0; first < limbs.size(); first++) {
      summands.add(limbs.get(first));
      for (int second = first; second < limbs.size(); second++) {
        summands.add(
            limbs.get(second).equals("0") ? "0" : limbs.get(first) + " * " + limbs.get(second));
      }
    }
    return summands;
  }

  /** {@code sums} has the count and then the sums of {@link #listSummands}, joined by commas. */
  static @Nullable BigDecimal computeFromSums(String function, String sums) {
    Iterator<BigDecimal> fields = parseNumbers(sums);
    long count = fields.next().longValueExact();
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal squareSum = BigDecimal.ZERO;
    for (int first = 0; count > 0 && first < EXPONENTS.size(); first++) {
      sum = sum.add(fields.next().scaleByPowerOfTen(EXPONENTS.get(first)));
      for (int second = first; second < EXPONENTS.size(); second++) {
        BigDecimal product =
            fields.next().scaleByPowerOfTen(EXPONENTS.get(first) + EXPONENTS.get(second));
        squareSum = squareSum.add(first == second ? product : product.add(product));
      }
    }
    return computeResult(function, count, sum, squareSum);
  }

  /** {@code numbers} are joined by commas. */
  static @Nullable BigDecimal computeFromList(String function, String numbers) {
    long count = 0;
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal squareSum = BigDecimal.ZERO;
    for (Iterator<BigDecimal> fields = parseNumbers(numbers); fields.hasNext(); count++) {
      BigDecimal number = fields.next();
      sum = sum.add(number);
      squareSum = squareSum.add(number.pow(2));
    }
    return computeResult(function, count, sum, squareSum);
  }

  private static Iterator<BigDecimal> parseNumbers(String text) {
    return Splitter.on(',').splitToStream(text).map(BigDecimal::new).iterator();
  }

  private static @Nullable BigDecimal computeResult(
      String function, long count, BigDecimal sum, BigDecimal squareSum) {
    long degreesOfFreedom = function.endsWith("_pop") ? count : count - 1;
    if (degreesOfFreedom <= 0) {
      return null;
    }
    BigDecimal numerator = squareSum.multiply(BigDecimal.valueOf(count)).subtract(sum.pow(2));
    BigDecimal denominator =
        BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(degreesOfFreedom));
    BigDecimal variance = PureFunctions.divideDecimals(numerator, denominator);
    return function.startsWith("stddev")
        ? numerator
            .divide(denominator, ROOT_PRECISION)
            .sqrt(ROOT_PRECISION)
            .setScale(variance.scale(), RoundingMode.HALF_UP)
        : variance;
  }
}
