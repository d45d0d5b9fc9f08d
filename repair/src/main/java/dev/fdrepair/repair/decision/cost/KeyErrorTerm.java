package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import java.util.Objects;

/** What it costs to claim that a key is wrong, beyond the cost of one wrong cell. */
record KeyErrorTerm(RuleIndex rules) implements CostTerm {
  /** The cost if no other row has the right key. */
  static final double UNKNOWN_KEY_COST = 3;

  /** The cost if other rows have the right key. */
  private static final double RECOVERED_KEY_COST = 3.5;

  /** A key that n minority values contradict is cheaper to clear by up to this multiple of ln n. */
  private static final double SHARED_KEY_FACTOR = 3;

  private static final int MAX_SHARING_ENTITY_COUNT = 4;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    double cost = 0;
    ViolatingRow row = hypothesis.candidate().getRow();
    for (int index = 0; index < hypothesis.repairs().size(); index++) {
      CellRepair repair = hypothesis.repairs().get(index);
      if (repair.reason() == RewriteReason.VOTE || repair.isStale()) {
        continue;
      }
      cost += repair.isDetach() ? computeDetachCost(repair, row) : computeRecoveryCost(repair, row);
      cost -= repair.share() == 1 ? 0 : StrictMath.log(repair.share());
      cost += isAcceptedProtectedCell(repair.conflict(), row) ? DirectiveTerm.DIRECTIVE_COST : 0;
    }
    return cost;
  }

  /** One key that several entities share explains all of their values at once. */
  private static double computeDetachCost(CellRepair repair, ViolatingRow row) {
    Group group = repair.conflict().group();
    int column = repair.conflict().column();
    if (group.countCells(column) == 0) {
      return UNKNOWN_KEY_COST;
    }
    long minorityValueCount =
        Math.clamp(countMinorityValues(group, column), 1, MAX_SHARING_ENTITY_COUNT);
    for (Violation violation : row.getViolations()) {
      if (violation.getGroup() == group) {
        minorityValueCount =
            Math.clamp(countMinorityValues(group, violation.getColumn()), 1, minorityValueCount);
      }
    }
    if (minorityValueCount == 1) {
      return UNKNOWN_KEY_COST;
    }
    double pluralityShare =
        (double) group.countRows(column, group.getPluralityValue(column))
            / group.countCells(column);
    return UNKNOWN_KEY_COST
        - SHARED_KEY_FACTOR * (1 - pluralityShare) * StrictMath.log((double) minorityValueCount);
  }

  private static long countMinorityValues(Group group, int column) {
    return group.getSummary().getColumn(column).distinctCount() - 1;
  }

  /** Restoring the key that a write has replaced claims nothing but that the write was wrong. */
  private static double computeRecoveryCost(CellRepair repair, ViolatingRow row) {
    Value previousKey = row.getTimeline().findPreviousValue(repair.column());
    return repair.overrulesEdit() || Objects.equals(repair.newValue(), previousKey)
        ? 0
        : RECOVERED_KEY_COST;
  }

  /** Of the rows that disagree on a protected dependent, those that have changed must leave. */
  private boolean isAcceptedProtectedCell(Conflict conflict, ViolatingRow row) {
    int determinant = conflict.group().getDeterminant();
    RowTimeline timeline = row.getTimeline();
    if (rules.isRewritable(conflict.column())
        || conflict.violation() == null
        || !timeline.wasConsistent(determinant, conflict.column())) {
      return false;
    }
    for (int input : rules.getInputs(determinant)) {
      if (timeline.findRewrite(input) != null) {
        return false;
      }
    }
    return true;
  }
}
