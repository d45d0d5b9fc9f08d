package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The value that a {@code prefer} directive selects in one group. The candidates are the values
 * that the group holds now. A value's recency is the greatest among the <em>snapshot</em> cells
 * that hold it in this group, so a rewrite never carries a recency to another value or group.
 *
 * @param recency see {@link dev.fdrepair.repair.table.Recency}
 */
public record PreferredValue(@Nullable Value value, long recency) {
  /** Descending recency, then ascending value bytes with NULL last. */
  public static final Comparator<PreferredValue> RANK_ORDER =
      (left, right) -> {
        if (left.recency != right.recency) {
          return Long.compare(right.recency, left.recency);
        }
        return left.value == null || right.value == null
            ? Boolean.compare(left.value == null, right.value == null)
            : left.value.compareTo(right.value);
      };
}
