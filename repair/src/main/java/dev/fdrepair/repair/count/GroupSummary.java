package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exact counts of one group over all workers. An absent group has a {@code rowCount} of 0.
 *
 * @param weight the sum of the rows' trust weights
 * @param columns one summary for each of the grouping's value columns, in that order
 */
public record GroupSummary(long rowCount, long weight, List<ColumnSummary> columns) {
  public GroupSummary {
    columns = List.copyOf(columns);
  }

  /** Returns the summary of the value column with schema index {@code column}. */
  public ColumnSummary getColumn(int column) {
    for (ColumnSummary summary : columns) {
      if (summary.column() == column) {
        return summary;
      }
    }
    throw new IllegalArgumentException("column " + column + " is not a value column of this group");
  }

  /** Whether {@code column} is violated and {@code value} is not its undisputed value. */
  public boolean isDissenting(int column, @Nullable Value value) {
    ColumnSummary summary = getColumn(column);
    return summary.isViolated() && !summary.isUndisputed(value, weight);
  }
}
