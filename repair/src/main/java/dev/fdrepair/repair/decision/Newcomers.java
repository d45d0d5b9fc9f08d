package dev.fdrepair.repair.decision;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that were inserted for an entity that is new to a small group, and that contradict
 * it in several columns. That is a new customer with a wrong phone, or a relative who reports a
 * move. A key that {@code prefer latest} does not name may be an id instead, as in a new order with
 * a new address, and is not tested. Thread-safe.
 */
record Newcomers(RuleIndex rules, ErrorModel errors) {
  /** In a group of more entities, such as a department, a new one often reports a change first. */
  private static final int MAX_HOUSEHOLD_ENTITY_COUNT = 6;

  /** Returns the test that tells the two apart, if {@code row} needs one. */
  @Nullable RelatedEntities findTest(ViolatingRow row) {
    Group previous = null;
    for (Violation violation : row.getViolations()) {
      Group group = violation.getGroup();
      if (!isInsertedKey(row, group) || !contradictsOtherEntities(row, violation)) {
        continue;
      }
      if (group == previous) {
        return createTest(row, violation);
      }
      previous = group;
    }
    return null;
  }

  private @Nullable RelatedEntities createTest(ViolatingRow row, Violation violation) {
    Group group = violation.getGroup();
    // A surname is in most rows of a household, and the first name of one member is not.
    long otherRowCount =
        group.getRowCount()
            - group.countRows(violation.getColumn(), row.getValue(violation.getColumn()));
    int column = rules.getKeyColumns(group.getDeterminant())[0];
    int parent = rules.getParent(group.getDeterminant());
    Value key = row.getValue(rules.getKeyColumns(parent)[0]);
    return key == null
            || !Ints.contains(rules.getDependents(parent), column)
            || hasAgreeingDependent(group)
        ? null
        : RelatedEntities.createTest(
                rules,
                errors,
                parent,
                key,
                column,
                row::getValue,
                RelatedEntities.MIN_SHARED_INFORMATION,
                () -> row.setUnrelatedGroup(group))
            .withMinRowCount(otherRowCount / 2 + 1);
  }

  private boolean hasAgreeingDependent(Group group) {
    return Arrays.stream(rules.getDependents(group.getDeterminant()))
        .filter(column -> !group.getSummary().isViolated(column))
        .filter(column ->
            NullMarkers.isRealValue(rules.getTable(), column, group.getPluralityValue(column)))
        .anyMatch(column ->
            errors.getValueModel(column).getFrequencyCost(group.getPluralityValue(column))
                >= RelatedEntities.MIN_SHARED_INFORMATION);
  }

  private boolean isInsertedKey(ViolatingRow row, Group group) {
    int[] keyColumns = rules.getKeyColumns(group.getDeterminant());
    if (keyColumns.length > 1 || !rules.prefersLatest(keyColumns[0])) {
      return false;
    }
    CellHistory history = row.getTimeline().getHistory(keyColumns[0]);
    return MisplacedRows.isLoaded(history)
        && history.changes().isEmpty()
        && row.getTimeline().findRewrite(keyColumns[0]) == null;
  }

  /** Without a history, any member of a household may have an older address. */
  private boolean contradictsOtherEntities(ViolatingRow row, Violation violation) {
    int column = violation.getColumn();
    Value accepted =
        MisplacedRows.findUnrelatedValue(rules, violation.getGroup(), column, row.getValue(column));
    Violation.Side own = violation.findSide(row.getValue(column));
    Violation.Side other = accepted == null ? null : violation.findSide(accepted);
    return own != null
        && other != null
        && !violation.getRule().isApproximate()
        && (other.support().states().acceptedCount() > 0
            || (own.support().rowCount() == 1
                && rules.isPreferredValue(violation.getGroup(), column, own.value())))
        && Long.bitCount(own.support().entityMask()) == 1
        && Long.bitCount(other.support().entityMask()) <= MAX_HOUSEHOLD_ENTITY_COUNT
        && (own.support().entityMask() & other.support().entityMask()) == 0;
  }
}
