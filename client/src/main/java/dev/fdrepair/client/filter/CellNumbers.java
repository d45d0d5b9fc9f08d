package dev.fdrepair.client.filter;

import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * The parser of every comparison of a cell with a number, on a shard or in the SQL engine. Replicas
 * evaluate the conditions of writes with it, so a change needs a cluster version.
 */
public final class CellNumbers {
  /** A longer cell is not a number, which bounds the cost of parsing it. */
  private static final int MAX_NUMBER_BYTES = 128;

  private CellNumbers() {}

  public static Optional<BigDecimal> parseNumber(Value value) {
    try {
      return value.getLength() > MAX_NUMBER_BYTES
          ? Optional.empty()
          : Optional.of(new BigDecimal(value.toString()));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }
}
