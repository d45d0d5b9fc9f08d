package dev.fdrepair.repair.recency;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.collective.Reduction;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The least and the greatest of one worker's numbers, and their most decimal places. */
final class DecimalRange {
  private static final Reduction<List<BigDecimal>> EXTREMES =
      new Reduction<>(DecimalRanks.LIST_CODEC, DecimalRange::combineExtremes);

  private @Nullable BigDecimal min;
  private @Nullable BigDecimal max;
  private int maxScale;

  void addNumber(BigDecimal number) {
    min = min == null ? number : min.min(number);
    max = max == null ? number : max.max(number);
    if (number.scale() > maxScale) {
      maxScale = Math.max(maxScale, number.stripTrailingZeros().scale());
    }
  }

  /**
   * Returns a strictly increasing linear function from the numbers of all workers to the integers
   * from 1 to {@code maxResult}, if there is one. Collective.
   */
  Optional<ToLongFunction<BigDecimal>> createLinearOrder(Exchange exchange, long maxResult) {
    List<BigDecimal> extremes =
        EXTREMES.reduceAll(exchange, min == null || max == null ? List.of() : List.of(min, max));
    int scale = (int) exchange.reduceLongs(new long[] {maxScale}, Math::max)[0];
    if (extremes.isEmpty()) {
      return Optional.of(_ -> 1);
    }
    BigDecimal origin = extremes.getFirst();
    BigDecimal span = extremes.getLast().subtract(origin).movePointRight(scale);
    return span.compareTo(BigDecimal.valueOf(maxResult)) < 0
        ? Optional.of(number -> 1 + number.subtract(origin).movePointRight(scale).longValue())
        : Optional.empty();
  }

  private static List<BigDecimal> combineExtremes(List<BigDecimal> left, List<BigDecimal> right) {
    List<BigDecimal> all = Stream.concat(left.stream(), right.stream()).toList();
    return all.isEmpty() ? all : List.of(Collections.min(all), Collections.max(all));
  }
}
