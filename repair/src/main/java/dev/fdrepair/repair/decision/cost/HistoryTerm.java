package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;

/** Few edits are mistakes, and it is normal for the other rows not to have followed an edit yet. */
record HistoryTerm(InferenceParameters parameters) implements CostTerm {
  @Override
  public double computeCost(Claim claim) {
    boolean hasStaleCell = false;
    boolean hasRewrittenCell = false;
    double cost = 0;
    for (CellRepair repair : claim.repairs()) {
      hasStaleCell |= repair.isStale();
      hasRewrittenCell |=
          !repair.isStale() && !repair.overrulesEdit() && repair.support().isRewritten();
      if (repair.overrulesEdit()) {
        cost +=
            parameters.get(
                cost == 0 ? Parameter.MISTAKEN_EDIT_COST : Parameter.FURTHER_MISTAKEN_EDIT_COST);
      }
    }
    return cost
        + (hasStaleCell ? parameters.get(Parameter.STALE_VALUE_COST) : 0)
        + (hasRewrittenCell ? parameters.get(Parameter.REVISION_COST) : 0);
  }
}
