package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import java.util.Comparator;

/**
 * The rows of one group that hold one non-NULL value.
 *
 * @param weight the sum of those rows' trust weights
 */
public record ValueAggregate(Value value, long rowCount, long weight) {
  /** Descending weight, then ascending value bytes. */
  public static final Comparator<ValueAggregate> RANK_ORDER =
      (left, right) ->
          left.weight == right.weight
              ? left.value.compareTo(right.value)
              : Long.compare(right.weight, left.weight);
}
