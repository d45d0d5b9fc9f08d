package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import java.util.List;

/**
 * Identifies one group.
 *
 * @param values one value for each of the grouping's key columns
 */
public record GroupKey(Grouping grouping, List<Value> values) {
  public GroupKey {
    values = List.copyOf(values);
  }
}
