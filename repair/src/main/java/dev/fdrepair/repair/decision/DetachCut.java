package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.decision.cost.HarmModel;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Bounds a detach. A detached NULL violates each upstream group in which the cell is the dependent.
 * Either the whole group becomes NULL in that column, or the detached rows leave that group too,
 * whichever destroys less.
 */
record DetachCut(RuleIndex rules, HarmModel harms) {
  /** Whether the NULL of {@code detachedRowCount} rows should spread to the rest of their group. */
  boolean spreadsNull(Group group, int column, long detachedRowCount) {
    int input = chooseInput(group.getDeterminant());
    long valueCount = group.getRowCount() - group.countRows(column, null);
    return input == RuleIndex.NONE
        || harms.getWeight(column) * valueCount <= computeCutWeight(input) * detachedRowCount;
  }

  /**
   * Returns the input to clear in order to leave a group, or {@link RuleIndex#NONE} if the rule is
   * rigid.
   */
  int chooseInput(int determinant) {
    return rules.listDetachableInputs(determinant).stream()
        .min(Comparator.comparingDouble(this::computeCutWeight))
        .orElse(RuleIndex.NONE);
  }

  /**
   * A NULL in a key disconnects the row from every column downstream, so a cut prefers the end of a
   * chain.
   */
  private double computeCutWeight(int column) {
    return harms.getWeight(column)
        * (1 + rules.getDeterminantsOf(column).length)
        * IntStream.range(0, rules.getColumnCount())
            .filter(other -> rules.hasPath(column, other))
            .count();
  }
}
