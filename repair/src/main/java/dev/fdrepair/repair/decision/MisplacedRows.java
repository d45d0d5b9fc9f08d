package dev.fdrepair.repair.decision;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a load has given another entity's key, while their dependents still are those
 * of their own. The time or weight of such a row says nothing about that entity, so under {@code
 * prefer latest} or {@code trust} the row neither gives nor takes a value there, and its key is not
 * selected. Thread-safe once {@link #setChangeCounts} has returned.
 */
final class MisplacedRows {
  private static final int MAX_HOUSEHOLD_ROW_COUNT = 24;

  /** A key with this much less entropy than its entities' key has over four of them. */
  private static final double MIN_AREA_ENTROPY_GAP = 1.5;

  private final RuleIndex rules;
  private final ErrorModel errors;

  /** The key columns whose changes mostly come with the dependents of the new key. */
  private final BitSet maintainedKeys = new BitSet();

  MisplacedRows(RuleIndex rules, ErrorModel errors) {
    this.errors = errors;
    this.rules = rules;
  }

  /** Returns two counters for each column, or none if no directive needs them. */
  long[] createChangeCounts() {
    boolean isNeeded = false;
    for (int column = 0; column < rules.getColumnCount(); column++) {
      isNeeded |= isLatestKey(column);
    }
    return new long[isNeeded ? 2 * rules.getColumnCount() : 0];
  }

  /** Counts the keys of {@code row} that a directive selects, as consistent or contradicted. */
  void countChanges(ViolatingRow row, long[] changeCounts) {
    var counted = new BitSet();
    for (Violation violation : row.getViolations()) {
      int column = violation.getColumn();
      if (isLatestKey(column)
          && !counted.get(column)
          && isLoaded(row.getTimeline().getHistory(column))
          && rules.isPreferredValue(violation.getGroup(), column, row.getValue(column))
          && !isOnlyValue(violation.getGroup(), column, row.getValue(column))) {
        counted.set(column);
        boolean isContradicted =
            Iterables.any(row.getViolations(), other -> findForeignKey(row, other) == column);
        if (isContradicted || hasNewDependent(row.getTimeline(), column)) {
          changeCounts[2 * column + (isContradicted ? 1 : 0)]++;
        }
      }
    }
  }

  private boolean hasNewDependent(RowTimeline timeline, int key) {
    return Arrays.stream(rules.getDeterminantsWithInput(key))
        .flatMap(determinant -> Arrays.stream(rules.getDependents(determinant)))
        .anyMatch(column -> timeline.getHistory(column).isNew());
  }

  /** Takes the sums of {@link #countChanges} over all rows of the first vote. */
  void setChangeCounts(long[] changeCounts) {
    for (int column = 0; 2 * column < changeCounts.length; column++) {
      maintainedKeys.set(
          column, changeCounts[2 * column] >= Math.max(1, changeCounts[2 * column + 1]));
    }
  }

  /**
   * Returns the key column that has misplaced {@code row} in {@code violation}, or {@link
   * RuleIndex#NONE}. A feed may also change a department and leave its manager to the pass, so a
   * dependent without a directive refutes only a key whose dependents the feeds maintain.
   */
  int findWrongKey(ViolatingRow row, Violation violation) {
    boolean isLatest = rules.prefersLatest(violation.getColumn());
    boolean isDirected = isLatest || isDecidedByTrust(row, violation);
    boolean isCloseVote = !isDirected && isOnlyContradiction(row, violation);
    boolean hasWrittenDependent =
        rules.prefersLatest(rules.getKeyColumns(violation.getGroup().getDeterminant())[0])
            && row.getTimeline().findPreviousValue(violation.getColumn()) != null;
    if (!isDirected && !isCloseVote && !hasWrittenDependent && maintainedKeys.isEmpty()) {
      return RuleIndex.NONE;
    }
    if (isDirected && row.isUnrelatedTo(violation.getGroup())) {
      return rules.getKeyColumns(violation.getGroup().getDeterminant())[0];
    }
    int column = findForeignKey(row, violation);
    return column != RuleIndex.NONE
            && (isDirected
                || maintainedKeys.get(column)
                || hasWrittenDependent
                || (isCloseVote && row.getTimeline().findPreviousValue(column) != null))
            && (row.getTimeline().getHistory(column).changes().isEmpty()
                || hasOtherAcceptedValue(violation, row.getValue(violation.getColumn())))
        ? column
        : RuleIndex.NONE;
  }

  /**
   * Whether a reloaded row alone contradicts a group of few entities, and in only one of several
   * columns, as with a neighbor's phone. The costs restore a key that more columns contradict.
   */
  private boolean isOnlyContradiction(ViolatingRow row, Violation violation) {
    Group group = violation.getGroup();
    int column = violation.getColumn();
    return row.getTimeline().hasNewChange()
        && isHousehold(group)
        && rules.getDependents(group.getDeterminant()).length > 1
        && !row.getTimeline().getHistory(column).isNew()
        && group.countRows(column, row.getValue(column)) == 1
        && Iterables.all(
            row.getViolations(),
            other ->
                other == violation
                    || other.getGroup() != group
                    || findUnrelatedValue(
                            rules, group, other.getColumn(), row.getValue(other.getColumn()))
                        == null);
  }

  private boolean isHousehold(Group group) {
    return rules.getParent(group.getDeterminant()) != RuleIndex.NONE
        && group.getRowCount() <= MAX_HOUSEHOLD_ROW_COUNT;
  }

  /** Whether a group of few entities has a trusted row, whose weight alone can decide its vote. */
  private boolean isDecidedByTrust(ViolatingRow row, Violation violation) {
    return rules.hasTrustWeights()
        && isHousehold(violation.getGroup())
        && (row.isTrusted()
            || Iterables.any(violation.getSides(), side -> side.support().getTrust() > 1));
  }

  /**
   * Whether another dependent shows that the row's key is right, so that its cell in {@code
   * violation} is the error. That dependent agrees with the group, and was written with the key or
   * says more, as a city does beside a state. A move confirms its zip in the same way.
   */
  boolean isKeyConfirmed(ViolatingRow row, Violation violation) {
    Group group = violation.getGroup();
    double entropy = errors.getValueModel(violation.getColumn()).getEntropy();
    for (int column : rules.getDependents(group.getDeterminant())) {
      Value value = row.getValue(column);
      if (column != violation.getColumn()
          && value != null
          && group.countRows(column, value)
              > group.countRows(violation.getColumn(), row.getValue(violation.getColumn()))
          && (row.getTimeline().findPreviousValue(column) != null
              || errors.getValueModel(column).getEntropy() > entropy)) {
        return true;
      }
    }
    return isPartOfMove(row, violation);
  }

  /**
   * Whether the row has left its cell in {@code violation}, but has replaced the key together with
   * a more specific column that has the same determinants, as a street is beside a zip.
   */
  boolean isPartOfMove(ViolatingRow row, Violation violation) {
    int[] keyColumns = rules.getKeyColumns(violation.getGroup().getDeterminant());
    int key = keyColumns[0];
    if (keyColumns.length > 1
        || !row.getTimeline().getHistory(key).isNew()
        || !(row.getTimeline().hasNewChange() || rules.prefersLatest(key) || row.isTrusted())
        || row.getTimeline().findPreviousValue(violation.getColumn()) != null) {
      return false;
    }
    for (int determinant : rules.getDeterminantsOf(key)) {
      for (int column : rules.getDependents(determinant)) {
        // The comparisons of values come last, because nearly every row fails an earlier test.
        if (row.getTimeline().getHistory(column).isNew()
            && Arrays.equals(rules.getDeterminantsOf(key), rules.getDeterminantsOf(column))
            && !SharedValues.mayBeExclusive(errors.getValueModel(key), errors.getValueModel(column))
            && hasUnrelatedChange(row, determinant, key)
            && hasUnrelatedChange(row, determinant, column)
            && mayLocateKey(row, column)
            && hasManyEntities(key, determinant)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A wrong phone would give one household the address of another, so no change confirms it. */
  private boolean hasManyEntities(int key, int entity) {
    return errors.getValueModel(rules.getKeyColumns(entity)[0]).getEntropy()
            - errors.getValueModel(key).getEntropy()
        >= MIN_AREA_ENTROPY_GAP;
  }

  /**
   * A text of words and a number, such as a street, can explain a new zip. A name, an email or a
   * phone is more specific too, but cannot, and neither can a new unit or house number.
   */
  private boolean mayLocateKey(ViolatingRow row, int column) {
    Value value = row.getValue(column);
    Value previous = row.getTimeline().findPreviousValue(column);
    return value != null
        && errors.getValueModel(column).getDomain().isFreeText()
        && Bytes.contains(value.getBytes(), (byte) ' ')
        && CharMatcher.inRange('0', '9').matchesAnyOf(value.toString())
        && (previous == null || !ValueSimilarity.isRevision(value, previous));
  }

  /** An inserted row changes the values of its entity if a directive selects its own. */
  private boolean hasUnrelatedChange(ViolatingRow row, int determinant, int column) {
    Value value = row.getValue(column);
    Value previous = row.getTimeline().findPreviousValue(column);
    Group entity = row.findKnownGroup(determinant);
    if (value == null || row.getTimeline().findRewrite(column) != null) {
      return false;
    }
    return previous != null
        ? !NullMarkers.isMissingValue(rules.getTable(), column, value)
            && RecordChanges.areUnrelated(value, previous)
        : entity != null
            && row.getTimeline().getHistory(column).isNew()
            && (rules.prefersLatest(column) || row.isTrusted())
            && value.equals(entity.getPluralityValue(column))
            && findUnrelatedValue(rules, entity, column, value) != null;
  }

  /** Whether a directive may select a key that the row's cell in {@code violation} contradicts. */
  boolean mayContradictSelectedKey(ViolatingRow row, Violation violation) {
    for (int key : rules.getKeyColumns(violation.getGroup().getDeterminant())) {
      if ((rules.prefersLatest(key) || (row.isTrusted() && rules.getDeterminantsOf(key).length > 0))
          && isLoaded(row.getTimeline().getHistory(key))) {
        int column = violation.getColumn();
        return findUnrelatedValue(rules, violation.getGroup(), column, row.getValue(column))
            != null;
      }
    }
    return false;
  }

  /** Returns the loaded key column without which the row would not be in {@code violation}. */
  private int findForeignKey(ViolatingRow row, Violation violation) {
    RowTimeline timeline = row.getTimeline();
    Group group = violation.getGroup();
    int column = violation.getColumn();
    for (int key : rules.getKeyColumns(group.getDeterminant())) {
      CellHistory history = timeline.getHistory(key);
      if (isLoaded(history)
          && timeline.findRewrite(key) == null
          && timeline.findRewrite(column) == null
          && !violation.getRule().isApproximate()
          && (history.changes().isEmpty()
              ? hasOtherUpstreamKey(row, key, violation)
              : !timeline.getHistory(column).isNew()
                  || hasOtherUpstreamKey(row, key, violation)
                  || (rules.prefersLatest(column)
                      && group.countRows(column, row.getValue(column)) == 1))
          && findUnrelatedValue(rules, group, column, row.getValue(column)) != null
          && !hasKeyInOtherRows(row, key, violation)) {
        return key;
      }
    }
    return RuleIndex.NONE;
  }

  /** Whether rows of the row's entity have its new key, but not its value in {@code violation}. */
  private static boolean hasKeyInOtherRows(ViolatingRow row, int key, Violation violation) {
    int column = violation.getColumn();
    long ownRowCount = Math.max(1, violation.getGroup().countRows(column, row.getValue(column)));
    return Iterables.any(
        row.getViolations(),
        upstream ->
            upstream.getColumn() == key
                && upstream.getGroup().countRows(key, row.getValue(key)) > ownRowCount);
  }

  /**
   * Whether the row's entity has a value of {@code key} that the row has not had, in at least as
   * many rows, and only that entity's rows have the row's value in {@code violation}.
   */
  private boolean hasOtherUpstreamKey(ViolatingRow row, int key, Violation violation) {
    int column = violation.getColumn();
    for (Violation upstream : row.getViolations()) {
      if (upstream.getColumn() != key) {
        continue;
      }
      Group entity = upstream.getGroup();
      long ownRowCount = entity.countRows(key, row.getValue(key));
      ValueAggregate other = findOtherValue(rules, entity, key, row.getValue(key));
      if (other != null
          && other.rowCount() >= ownRowCount
          && !other.value().equals(row.getTimeline().findPreviousValue(key))
          && violation.getGroup().countRows(column, row.getValue(column)) <= ownRowCount
          && !(Ints.contains(rules.getDependents(entity.getDeterminant()), column)
              && entity.countRows(column, row.getValue(column)) <= ownRowCount)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the last pass left the group with another value than {@code value}. */
  private static boolean hasOtherAcceptedValue(Violation violation, @Nullable Value value) {
    Violation.Side own = violation.findSide(value);
    return (own == null || own.support().states().acceptedCount() == 0)
        && Iterables.any(
            violation.getSides(), side -> !side.equals(own) && mayBeAccepted(side.support()));
  }

  private static boolean mayBeAccepted(Support support) {
    return support.states().acceptedCount() > 0 || support.readRowCount() == 0;
  }

  /** Returns the most frequent other real value, unless {@code value} is missing or its variant. */
  static @Nullable Value findUnrelatedValue(
      RuleIndex rules, Group group, int column, @Nullable Value value) {
    ValueAggregate other = findOtherValue(rules, group, column, value);
    return value != null
            && other != null
            && !NullMarkers.isMissingValue(rules.getTable(), column, value)
            && RecordChanges.areUnrelated(value, other.value())
        ? other.value()
        : null;
  }

  private boolean isOnlyValue(Group group, int column, @Nullable Value value) {
    return findOtherValue(rules, group, column, value) == null;
  }

  private static @Nullable ValueAggregate findOtherValue(
      RuleIndex rules, Group group, int column, @Nullable Value value) {
    return Iterables.find(
        group.getSummary().getColumn(column).topValues(),
        aggregate ->
            !aggregate.value().equals(value)
                && NullMarkers.isRealValue(rules.getTable(), column, aggregate.value()),
        null);
  }

  private boolean isLatestKey(int column) {
    return rules.prefersLatest(column) && rules.getDeterminantsWithInput(column).length > 0;
  }

  static boolean isLoaded(CellHistory history) {
    return history.isNew()
        && (history.getOrigin() == CellOrigin.LOAD || history.getOrigin() == CellOrigin.INSERT);
  }
}
