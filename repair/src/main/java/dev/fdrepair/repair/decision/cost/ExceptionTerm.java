package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import java.util.List;

/**
 * The cost of the claim that both sides of a conflict are right, because the rule has exceptions.
 */
record ExceptionTerm(RuleIndex rules, ErrorModel errors) {
  /** The most that an exception to an exact rule costs, beyond one wrong cell. */
  private static final double MAX_EXACT_RULE_COST = 8;

  /** What it costs under an approximate rule. */
  private static final double APPROXIMATE_RULE_COST = -1;

  /** The evidence for an exception to an approximate rule if all other rows have further values. */
  private static final double MAX_SHARING_EVIDENCE = 9;

  /** The cost of the same exception in each further group. */
  private static final double FURTHER_GROUP_COST = 3;

  /** An exception is less probable by this multiple of ln (majority rows / minority rows). */
  private static final double ROW_RATIO_FACTOR = 0.8;

  /** Returns the cost for all {@code conflicts}, of which those of one group are adjacent. */
  double computeCost(List<Conflict> conflicts) {
    double cost = conflicts.isEmpty() ? 0 : computeCost(conflicts.getFirst());
    for (int index = 1; index < conflicts.size(); index++) {
      cost +=
          conflicts.get(index).group() == conflicts.get(index - 1).group() ? 0 : FURTHER_GROUP_COST;
    }
    return cost;
  }

  double computeCost(Conflict conflict) {
    double errorCost = errors.getErrorCost(conflict.column(), 0);
    long ownRowCount = conflict.own().support().rowCount();
    long conflictingRowCount = conflict.conflicting().support().rowCount();
    double rowRatio = (double) Math.max(1, conflictingRowCount) / Math.max(1, ownRowCount);
    double cost = errorCost + ROW_RATIO_FACTOR * Math.abs(StrictMath.log(rowRatio));
    if (!rules.getRule(conflict).isApproximate()) {
      // The more rows contradict a rule, the more probably it has exceptions.
      return cost + Math.min(errorCost, MAX_EXACT_RULE_COST);
    }
    long groupRowCount = conflict.group().countCells(conflict.column());
    double otherRowShare =
        groupRowCount == 0 ? 0 : 1 - (double) (ownRowCount + conflictingRowCount) / groupRowCount;
    return cost + APPROXIMATE_RULE_COST - MAX_SHARING_EVIDENCE * otherRowShare;
  }
}
