package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RuleSet.Trust;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a count: {@code SELECT valueColumns WHERE conditions GROUP BY keyColumns}, with rows
 * weighted by {@code trusts}. A row with NULL or an ignored value in a key column is in no group.
 *
 * <p>This is an immutable value. It is not a record because every {@link GroupKey} hashes it.
 */
public final class Grouping {
  private final List<Integer> keyColumns;
  private final List<ColumnPredicate> conditions;
  private final List<Integer> valueColumns;
  private final List<Trust> trusts;
  private final boolean isReverse;
  private final int hashCode;

  public Grouping(
      List<Integer> keyColumns,
      List<ColumnPredicate> conditions,
      List<Integer> valueColumns,
      List<Trust> trusts) {
    this(keyColumns, conditions, valueColumns, trusts, false);
  }

  private Grouping(
      List<Integer> keyColumns,
      List<ColumnPredicate> conditions,
      List<Integer> valueColumns,
      List<Trust> trusts,
      boolean isReverse) {
    this.isReverse = isReverse;
    this.keyColumns = List.copyOf(keyColumns);
    this.conditions = List.copyOf(conditions);
    this.valueColumns = List.copyOf(valueColumns);
    this.trusts = List.copyOf(trusts);
    this.hashCode = Objects.hash(keyColumns, conditions, valueColumns, trusts, isReverse);
  }

  /**
   * Returns the grouping of a <em>reverse lookup</em>, which finds the values of a determinant's
   * column {@code valueColumn} from its dependents and other columns, the {@code keyColumns}. As
   * under that determinant, a row is in no group if its cell in {@code valueColumn} is NULL,
   * ignored or excepted. Rows have no weights, and no value is preferred.
   */
  public static Grouping createReverse(
      List<Integer> keyColumns, List<ColumnPredicate> conditions, int valueColumn) {
    return new Grouping(keyColumns, conditions, List.of(valueColumn), List.of(), true);
  }

  /** Returns the grouping that counts the rows with each value of {@code column}. */
  public static Grouping createSizeOnly(int column, RuleSet ruleSet) {
    return new Grouping(List.of(column), List.of(), List.of(), ruleSet.trusts());
  }

  /** Whether this is a result of {@link #createReverse}. */
  public boolean isReverse() {
    return isReverse;
  }

  public List<Integer> getKeyColumns() {
    return keyColumns;
  }

  public List<ColumnPredicate> getConditions() {
    return conditions;
  }

  public List<Integer> getValueColumns() {
    return valueColumns;
  }

  public List<Trust> getTrusts() {
    return trusts;
  }

  /** Returns a new set of the key, condition and value columns. */
  public BitSet listColumns() {
    var columns = new BitSet();
    keyColumns.forEach(columns::set);
    conditions.forEach(condition -> columns.set(condition.column()));
    valueColumns.forEach(columns::set);
    return columns;
  }

  /** Returns the conditions, and for each key column that it is neither NULL nor ignored. */
  public List<ColumnPredicate> listFilters(RuleSet ruleSet) {
    List<ColumnPredicate> filters = new ArrayList<>(conditions);
    for (int column : keyColumns) {
      List<Value> ignoredValues =
          ruleSet.ignoredValues().stream()
              .filter(ignored -> ignored.column() == column)
              .map(Condition::value)
              .toList();
      filters.add(new ColumnPredicate(column, ColumnPredicate.Operator.NOT_IN, ignoredValues));
    }
    return filters;
  }

  /** Returns the same groups with other value columns. With none, only group sizes are counted. */
  public Grouping withValueColumns(List<Integer> columns) {
    checkState(
        !isReverse, "the groups of the reverse grouping %s depend on its value column", this);
    return new Grouping(keyColumns, conditions, columns, trusts);
  }

  /** Whether {@code other} has the same groups and weights, and no further value column. */
  public boolean subsumes(Grouping other) {
    return keyColumns.equals(other.keyColumns)
        && conditions.equals(other.conditions)
        && trusts.equals(other.trusts)
        && isReverse == other.isReverse
        && valueColumns.containsAll(other.valueColumns);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Grouping grouping
            && hashCode == grouping.hashCode
            && keyColumns.equals(grouping.keyColumns)
            && conditions.equals(grouping.conditions)
            && valueColumns.equals(grouping.valueColumns)
            && isReverse == grouping.isReverse
            && trusts.equals(grouping.trusts));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return keyColumns + " -> " + valueColumns;
  }
}
