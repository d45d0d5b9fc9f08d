package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.table.Recency;

/** Few edits are mistakes, and it is normal for the other rows not to have followed an edit yet. */
record HistoryTerm(InferenceParameters parameters) implements CostTerm {
  @Override
  public double computeCost(Claim claim) {
    int staleCount = 0;
    int movedCount = 0;
    boolean hasRewrittenCell = false;
    double cost = 0;
    for (CellRepair repair : claim.repairs()) {
      staleCount += repair.isStale() ? 1 : 0;
      movedCount += repair.isStale() && repair.time() == Recency.NONE ? 1 : 0;
      hasRewrittenCell |=
          !repair.isStale() && !repair.overrulesEdit() && repair.support().isRewritten();
      if (repair.overrulesEdit()) {
        cost +=
            parameters.get(
                cost == 0 ? Parameter.MISTAKEN_EDIT_COST : Parameter.FURTHER_MISTAKEN_EDIT_COST);
      }
    }
    // An edit of the wrong row is one mistake, however many cells it has.
    return Math.min(cost, parameters.get(Parameter.WRONG_ROW_EDIT_COST))
        + (staleCount > 0 ? parameters.get(Parameter.STALE_VALUE_COST) : 0)
        + Math.max(0, movedCount - parameters.get(Parameter.EXPECTED_STALE_CELL_COUNT))
            * parameters.get(Parameter.FURTHER_STALE_CELL_COST)
        + (hasRewrittenCell ? parameters.get(Parameter.REVISION_COST) : 0)
        + (claim.isOwn() ? computeUnchangedCellCost(claim) : 0);
  }

  /**
   * Charges a repair that starts at a cell that the last pass accepted, although a later write
   * caused the conflict.
   */
  private double computeUnchangedCellCost(Claim claim) {
    CellRepair first = claim.repairs().getFirst();
    RowTimeline timeline = claim.candidate().getRow().getTimeline();
    if (first.isStale() || timeline.getHistory(first.column()).isNew()) {
      return 0;
    }
    if (first.reason() != RewriteReason.VOTE) {
      return parameters.get(Parameter.UNCHANGED_KEY_COST);
    }
    return timeline.wasConsistent(first.conflict().group().getDeterminant(), first.column())
        ? 0
        : parameters.get(Parameter.UNCHANGED_CELL_COST);
  }
}
