package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Violation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;

/**
 * Bounds a detach. A detached NULL violates each upstream group in which the cell is the dependent.
 * Either the whole group becomes NULL in that column, or the detached rows leave that group too,
 * whichever destroys less. A NULL that has spread does not spread again, so a detach affects at
 * most the groups of its own row.
 */
record DetachCut(RuleIndex rules, LossFunction losses) {
  /**
   * Decides whether a detached NULL among the sides of {@code violation} spreads. If it does not,
   * the other values hold their vote first, and the rows with NULL give way to the one that
   * remains.
   */
  void prescribeValue(Violation violation) {
    Violation.Side nulls = violation.findSide(null);
    if (nulls == null || !nulls.support().isPinned() || violation.isPrescribed()) {
      return;
    }
    Group group = violation.getGroup();
    int column = violation.getColumn();
    int input = chooseInput(group.getDeterminant());
    long valueCount = group.countCells(column) - group.countRows(column, null);
    boolean spreadsNull =
        !violation.getRule().isApproximate()
            && (input == RuleIndex.NONE
                || (isOnlyViolation(group, column)
                    && prefersSpreading(column, valueCount, input, nulls.support().rowCount())
                    && !Iterables.any(
                        violation.getSides(),
                        side -> side.value() != null && side.support().isPinned())));
    ColumnSummary counts = group.getSummary().getColumn(column);
    Value topValue = counts.topValues().getFirst().value();
    if (spreadsNull) {
      violation.prescribeValue(null);
    } else if (violation.getRule().isApproximate() || counts.distinctCount() > 1) {
      violation.excludeNull();
    } else {
      violation.prescribeValue(violation.isLosingMarker(topValue) ? null : topValue);
    }
  }

  /**
   * Whether {@link #prescribeValue} will make a row leave {@code group} once it has a detached NULL
   * in {@code column}, together with at most {@code maxDetachedCount - 1} other rows.
   */
  boolean forcesDetach(Group group, int column, long maxDetachedCount) {
    long valueCount = group.countCells(column) - maxDetachedCount;
    return valueCount > 0
        && group.countRows(column, null) == 0
        && !prefersSpreading(
            column, valueCount, chooseInput(group.getDeterminant()), maxDetachedCount);
  }

  /**
   * Returns the input to clear in order to leave a group, or {@link RuleIndex#NONE} if the rule is
   * rigid.
   */
  int chooseInput(int determinant) {
    return chooseInput(determinant, _ -> true);
  }

  /** Chooses among the inputs that {@code filter} accepts. */
  int chooseInput(int determinant, IntPredicate filter) {
    return rules.listDetachableInputs(determinant).stream()
        .filter(filter::test)
        .min(Comparator.comparingDouble(losses::getWeight))
        .orElse(RuleIndex.NONE);
  }

  /** If another column is violated too, the detached row may not belong to {@code group}. */
  private boolean isOnlyViolation(Group group, int column) {
    return Arrays.stream(rules.getDependents(group.getDeterminant()))
        .noneMatch(other -> other != column && group.getSummary().isViolated(other));
  }

  private boolean prefersSpreading(int column, long valueCount, int input, long nullCount) {
    return canSpreadNull(column)
        && losses.getWeight(column) * valueCount <= losses.getWeight(input) * nullCount;
  }

  /**
   * A NULL does not spread in a column with several independent determinants, where it would
   * violate their groups in turn. Nor does it take unchanged rows out of the group of a protected
   * dependent.
   */
  private boolean canSpreadNull(int column) {
    int independentCount = 0;
    for (int determinant : rules.getDeterminantsOf(column)) {
      independentCount += rules.isImplied(determinant, column) ? 0 : 1;
    }
    for (int determinant : rules.getDeterminantsWithInput(column)) {
      for (int dependent : rules.getDependents(determinant)) {
        if (!rules.isRewritable(dependent)) {
          return false;
        }
      }
    }
    return independentCount == 1;
  }
}
