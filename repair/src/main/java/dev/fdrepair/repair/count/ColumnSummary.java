package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The exact value counts of one column in one group. Cells with an exception are in none of them.
 *
 * @param rowCount the number of counted cells, which have the total trust {@code weight}
 * @param distinctCount the number of distinct non-NULL values
 * @param topValues the first {@link #TOP_VALUE_COUNT} non-NULL values in {@link
 *     ValueAggregate#RANK_ORDER}
 * @param preferred null unless a {@code prefer} directive selects a value
 */
public record ColumnSummary(
    int column,
    long rowCount,
    long weight,
    long nullRowCount,
    long nullWeight,
    long distinctCount,
    List<ValueAggregate> topValues,
    @Nullable PreferredValue preferred) {
  public static final int TOP_VALUE_COUNT = 3;

  /** NULL wins a vote only with at least this multiple of the weight of all non-NULL values. */
  public static final int NULL_MAJORITY_FACTOR = 4;

  /** The edits between two passes do not explain a group with more distinct values. */
  private static final int MAX_EDITED_VALUE_COUNT = 32;

  /** A plurality is clear with more than this multiple of the next value's weight. */
  private static final int CLEAR_PLURALITY_RATIO = 3;

  /** Fewer rows are as probably the largest of several entities that share a key. */
  private static final int MIN_CLEAR_PLURALITY_ROW_COUNT = 8;

  public ColumnSummary {
    topValues = List.copyOf(topValues);
  }

  /** Returns the summary of {@code rowCount} cells, possibly none, that all hold {@code value}. */
  static ColumnSummary ofUniform(int column, @Nullable Value value, long rowCount, long weight) {
    return value == null
        ? new ColumnSummary(column, rowCount, weight, rowCount, weight, 0, List.of(), null)
        : new ColumnSummary(
            column,
            rowCount,
            weight,
            0,
            0,
            1,
            List.of(new ValueAggregate(value, rowCount, weight)),
            null);
  }

  /** Whether the cells are not all identical. NULL beside a value is a violation. */
  public boolean isViolated() {
    return distinctCount + Long.signum(nullRowCount) > 1;
  }

  /** Whether {@code value} outweighs every alternative, NULL included, and also wins the vote. */
  public boolean isMajorityValue(@Nullable Value value) {
    if (preferred != null && !Objects.equals(preferred.value(), value)) {
      return false;
    }
    if (value == null) {
      return nullWeight >= NULL_MAJORITY_FACTOR * (weight - nullWeight);
    }
    if (topValues.isEmpty() || !topValues.getFirst().value().equals(value)) {
      return false;
    }
    long runnerUpWeight = topValues.size() > 1 ? topValues.get(1).weight() : 0;
    return topValues.getFirst().weight() > Math.max(runnerUpWeight, nullWeight);
  }

  /** Returns the top values and NULL with their row counts, in descending order of count. */
  public List<ValueCount> listValueCounts() {
    List<ValueCount> counts = new ArrayList<>(topValues.size() + 1);
    topValues.forEach(
        aggregate -> counts.add(new ValueCount(aggregate.value(), aggregate.rowCount())));
    if (nullRowCount > 0) {
      counts.add(new ValueCount(null, nullRowCount));
    }
    counts.sort(Comparator.comparingLong(value -> -value.count()));
    return counts;
  }

  /**
   * Whether several values compete for the group: there are more than two, and none is preferred,
   * has most votes, or is far ahead of the next.
   */
  public boolean isContested() {
    return distinctCount > 2 && !hasDominantValue(0.5) && !hasClearPlurality();
  }

  /** Whether one non-NULL value has many rows, and is far ahead of the next. */
  public boolean hasClearPlurality() {
    return !topValues.isEmpty()
        && topValues.getFirst().rowCount() >= MIN_CLEAR_PLURALITY_ROW_COUNT
        && (topValues.size() == 1
            || topValues.getFirst().weight() > CLEAR_PLURALITY_RATIO * topValues.get(1).weight());
  }

  /** Whether a directive prefers a value, or one has over {@code share} of the non-NULL weight. */
  public boolean hasDominantValue(double share) {
    return (preferred != null
            && (Recency.toEditTime(preferred.recency()) == 0
                || distinctCount <= MAX_EDITED_VALUE_COUNT))
        || (!topValues.isEmpty() && topValues.getFirst().weight() > share * (weight - nullWeight));
  }
}
