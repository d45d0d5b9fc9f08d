package dev.fdrepair.repair.decision;

import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.NullMarkers;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.table.Recency;

/** Estimates how probably the values that a repair overwrites were right. Thread-safe. */
record Confidence(RuleIndex rules, InferenceParameters parameters) {
  /**
   * Returns the probability that the row was right, instead of or beside the other rows.
   *
   * @param margin the log odds by which the row lost the closest dispute that {@code best} resolves
   */
  double estimateOldValueProbability(Proposal best, double margin) {
    double odds = 0;
    for (CellRepair repair : best.repairs()) {
      if (repair.reason() == RewriteReason.VOTE
          && repair.newValue() == null
          && !repair.isStale()
          && NullMarkers.isRealValue(rules.getTable(), repair.column(), repair.oldValue())) {
        // Omissions are seldom independent, so a few NULLs say little against a value.
        odds = Math.max(odds, 1.0 / Math.max(1, repair.getNewSupport().rowCount()));
      }
      if (repair.overrulesEdit() && repair.getNewSupport().time() == Recency.NONE) {
        odds = Math.max(odds, parameters.get(Parameter.OVERRULED_EDIT_DOUBT));
      } else if (repair.isStale() && !rules.prefersNewest(repair.column())) {
        odds =
            Math.max(
                odds,
                parameters.get(Parameter.SPREAD_EDIT_DOUBT)
                    / Math.clamp(best.repairs().getFirst().getNewSupport().editCount(), 1, 4));
      }
    }
    double temperature = parameters.get(Parameter.CONFIDENCE_TEMPERATURE);
    odds +=
        margin == Double.POSITIVE_INFINITY
            ? 0
            : StrictMath.exp(-margin / temperature)
                + StrictMath.exp(best.exceptionGap() / temperature);
    return 1 - 1 / (1 + odds);
  }
}
