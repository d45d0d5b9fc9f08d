package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import java.util.List;

/**
 * A row's cheapest way to give up all the values that it has lost.
 *
 * @param secondBest the repairs of the next cheapest way; empty if there is none
 * @param gap the cost by which that is more expensive
 * @param probability the probability of {@code repairs} among all such ways
 * @param exceptionGap the cost of the repairs less that of an exception to the rules
 * @param affectedGroups the groups that the repaired row violates
 */
record RepairPlan(
    List<CellRepair> repairs,
    List<CellRepair> secondBest,
    double gap,
    double probability,
    double exceptionGap,
    List<Group> affectedGroups) {
  /** Returns the conflict from which the repairs follow. */
  Conflict getCause() {
    return repairs.getFirst().conflict();
  }
}
