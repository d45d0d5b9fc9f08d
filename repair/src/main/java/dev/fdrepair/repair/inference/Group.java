package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.ValueTally;
import dev.fdrepair.repair.inference.statistics.PlaceholderDetector;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.RewriteCause;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One row's view of a group that it is in, or would be in after some edits. */
final class Group {
  static final int MAX_CONTESTED_ROW_COUNT = 64;

  private final Determinant determinant;
  private final GroupKey key;
  private @Nullable GroupSummary summary;

  /** Cached here and not in the summary, which outlives the row's examination. */
  private @Nullable Int2ObjectMap<ColumnSummary> decodedColumns;

  private @Nullable Boolean isPlaceholder;

  Group(GroupRows rows) {
    this(rows.determinant(), rows.key(), rows.summary());
  }

  Group(Determinant determinant, GroupKey key) {
    this(determinant, key, null);
  }

  Group(Determinant determinant, GroupKey key, @Nullable GroupSummary summary) {
    this.summary = summary;
    this.determinant = determinant;
    this.key = key;
  }

  Determinant getDeterminant() {
    return determinant;
  }

  GroupKey getKey() {
    return key;
  }

  List<Integer> getKeyColumns() {
    return key.grouping().getKeyColumns();
  }

  /** Whether the row has received the summary, which the remaining methods require. */
  boolean isKnown() {
    return summary != null;
  }

  void setSummary(GroupSummary summary) {
    this.summary = summary;
  }

  /** Whether the key identifies nothing. */
  boolean isPlaceholder() {
    if (isPlaceholder == null) {
      isPlaceholder = PlaceholderDetector.isPlaceholder(determinant, getSummary());
    }
    return isPlaceholder;
  }

  GroupSummary getSummary() {
    return Objects.requireNonNull(summary);
  }

  void releaseCache() {
    decodedColumns = null;
  }

  ColumnSummary getColumn(int column) {
    if (decodedColumns == null) {
      decodedColumns = new Int2ObjectArrayMap<>();
    }
    ColumnSummary counts = decodedColumns.get(column);
    if (counts == null) {
      counts = getSummary().decodeColumn(column);
      decodedColumns.put(column, counts);
    }
    return counts;
  }

  /** Returns the weight of the rows that hold {@code value}; 0 if it is not a top value. */
  long getWeight(int column, @Nullable Value value) {
    ColumnSummary counts = getColumn(column);
    if (value == null) {
      return counts.nullWeight();
    }
    for (ValueTally tally : counts.topValues()) {
      if (tally.value().equals(value)) {
        return tally.weight();
      }
    }
    return 0;
  }

  boolean isDissenting(int column, @Nullable Value value) {
    return getSummary().isViolated(column)
        && !getColumn(column).isUndisputed(value, getSummary().weight());
  }

  /** Whether evidence may overturn the majority: in a small group that no directive decides. */
  boolean isContestable(int column) {
    GroupSummary counts = getSummary();
    return counts.rowCount() <= MAX_CONTESTED_ROW_COUNT
        && counts.weight() == counts.rowCount()
        && getColumn(column).preferred() == null;
  }

  /** Returns the cause of a rewrite that this group's counts of {@code dependent} justify. */
  RewriteCause createCause(int dependent, @Nullable Value newValue, Decision decision) {

    Rule rule = determinant.getRule(dependent);
    return new RewriteCause(
        ClassIds.forGroup(rule, key.values(), newValue),
        rule.index(),
        decision.getReason(),
        new Explanation(
            decision.getPhrase(),
            List.of(rule.index()),
            getSummary().rowCount(),
            new VoteCounts(getSummary(), dependent)));
  }
}
