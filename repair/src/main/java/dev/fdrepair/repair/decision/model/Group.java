package dev.fdrepair.repair.decision.model;

import com.google.common.base.CharMatcher;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.ValueDomain;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A group that a row is in, or that a candidate repair would put it in. Its counts are unknown
 * until the engine has looked it up. Instances are compared by identity.
 */
public final class Group {
  /** The share of a marker's rows that must agree if only its frequency makes it a category. */
  private static final double MIN_UNIFORM_SHARE = 0.95;

  private final int determinant;
  private final GroupKey key;
  private @Nullable GroupSummary summary;
  private int majorityWorker = GroupRows.NO_WORKER;

  /** A cache, in which a race only repeats the test. */
  private @Nullable Integer absentKeyColumn;

  /**
   * Creates a group of {@code determinant}, which is {@link RuleIndex#NONE} for a reverse lookup.
   */
  public Group(int determinant, GroupKey key, @Nullable GroupSummary summary) {
    this.determinant = determinant;
    this.key = key;
    this.summary = summary;
  }

  public int getDeterminant() {
    return determinant;
  }

  public GroupKey getKey() {
    return key;
  }

  /**
   * A marker is a real key if it is a frequent category, such as the plan Unknown, or has the form
   * of its column's codes, such as 00000, and many rows agree on all its dependents. In a column of
   * few values, such as the unit of an address, it is always a real part of a composite key.
   */
  private boolean isConfirmedKey(ValueDomain domain, Value value) {
    if (key.values().size() > 1 && (domain.isCategory(value) || domain.hasFewValues())) {
      return true;
    }
    boolean isUsual =
        domain.isCategory(value)
            || (domain.isFixedWidthCode(value)
                && CharMatcher.inRange('0', '9').matchesAllOf(value.toString()));
    return getRowCount() > 0
        && (isUsual || domain.hasFrequentValues())
        && getSummary().columns().stream()
            .allMatch(counts ->
                counts.topValues().isEmpty()
                    || (counts.hasClearPlurality() && (isUsual || isNearlyUniform(counts))));
  }

  private static boolean isNearlyUniform(ColumnSummary counts) {
    return counts.topValues().getFirst().rowCount() >= MIN_UNIFORM_SHARE * counts.rowCount();
  }

  /**
   * Returns a column whose cell in the key {@linkplain NullMarkers#isAbsent identifies nothing}, or
   * {@link RuleIndex#NONE}. The group must be known.
   */
  public int findAbsentKeyColumn(RuleIndex rules) {
    Integer result = absentKeyColumn;
    if (result == null) {
      result = RuleIndex.NONE;
      int[] columns = rules.getKeyColumns(determinant);
      for (int index = 0; index < columns.length; index++) {
        Value value = key.values().get(index);
        if (NullMarkers.isAbsent(rules.getTable(), columns[index], value)
            && !isConfirmedKey(rules.getTable().getDomain(columns[index]), value)) {
          result = columns[index];
        }
      }
      absentKeyColumn = result;
    }
    return result;
  }

  /**
   * Returns a positive number if the dependents on which all rows agree spell out more of {@code
   * value} than of {@code other}, as an email does a name or the reverse, and a negative one if
   * less. The group must be known.
   */
  public int compareSpellings(RuleIndex rules, Value value, Value other) {
    int order = 0;
    for (int column : rules.getDependents(determinant)) {
      Value text = getSummary().isViolated(column) ? null : getPluralityValue(column);
      if (text != null) {
        order += ValueSimilarity.matchWord(text, value) + ValueSimilarity.matchWord(value, text);
        order -= ValueSimilarity.matchWord(text, other) + ValueSimilarity.matchWord(other, text);
      }
    }
    return order;
  }

  /** Returns {@link GroupRows#majorityWorker} of a selected group. */
  public int getMajorityWorker() {
    return majorityWorker;
  }

  public void setMajorityWorker(int worker) {
    majorityWorker = worker;
  }

  public boolean isKnown() {
    return summary != null;
  }

  public GroupSummary getSummary() {
    return Objects.requireNonNull(summary);
  }

  public void setSummary(GroupSummary summary) {
    this.summary = summary;
  }

  /** Returns the number of rows, or 0 if the group is unknown. */
  public long getRowCount() {
    return summary == null ? 0 : summary.rowCount();
  }

  /** Like {@link #getRowCount}, but omits the rows whose cell in {@code column} is excepted. */
  public long countCells(int column) {
    return getRowCount() == 0 ? 0 : getSummary().getColumn(column).rowCount();
  }

  /** Returns the number of rows with {@code value}, or 0 if it is not among the top values. */
  public long countRows(int column, @Nullable Value value) {
    if (getRowCount() == 0) {
      return 0;
    }
    ColumnSummary counts = getSummary().getColumn(column);
    if (value == null) {
      return counts.nullRowCount();
    }
    ValueAggregate aggregate = findAggregate(counts, value);
    return aggregate == null ? 0 : aggregate.rowCount();
  }

  /** Returns what the counts alone say about {@code value}. */
  public Support getCountedSupport(int column, @Nullable Value value) {
    ColumnSummary counts = getSummary().getColumn(column);
    PreferredValue preferred = counts.preferred();
    long time =
        preferred != null && Objects.equals(preferred.value(), value)
            ? preferred.recency()
            : Recency.NONE;
    if (value == null) {
      return Support.ofUnreadRows(counts.nullRowCount(), counts.nullWeight(), time);
    }
    ValueAggregate aggregate = findAggregate(counts, value);
    return aggregate == null
        ? Support.ofUnreadRows(0, 0, time)
        : Support.ofUnreadRows(aggregate.rowCount(), aggregate.weight(), time);
  }

  /**
   * Returns the value, or NULL, that a {@code prefer} directive or else the greatest weight
   * selects.
   */
  public @Nullable Value getPluralityValue(int column) {
    ColumnSummary counts = getSummary().getColumn(column);
    if (counts.preferred() != null) {
      return counts.preferred().value();
    }
    return counts.topValues().isEmpty()
            || counts.nullWeight() > counts.topValues().getFirst().weight()
        ? null
        : counts.topValues().getFirst().value();
  }

  private static @Nullable ValueAggregate findAggregate(ColumnSummary counts, Value value) {
    for (int i = 0; i < counts.topValues().size(); i++) {
      if (counts.topValues().get(i).value().equals(value)) {
        return counts.topValues().get(i);
      }
    }
    return null;
  }
}
