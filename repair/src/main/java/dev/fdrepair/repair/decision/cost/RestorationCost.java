package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.List;

/**
 * A closed form of the {@link CostFunction} for a single row that a load has changed away from
 * clear majorities. It omits the table-wide statistics of the values, which take most of the time
 * and which {@link PriorBound} would bound anyway. Thread-safe.
 */
record RestorationCost(
    RuleIndex rules, ErrorModel errors, ErrorRateTerm errorRates, SupportTerm supportTerm) {
  /** Beyond this gap, further evidence changes a confidence by less than 0.001. */
  private static final double MIN_GAP = 7;

  /**
   * Sets the costs of {@code candidates} if the first is cheaper than each other one by {@link
   * #MIN_GAP}, and returns whether it is.
   */
  boolean trySetCosts(List<Candidate> candidates) {
    Candidate complete = candidates.getFirst();
    for (CellRepair repair : complete.getRepairs()) {
      if (!revertsSingleChange(repair)) {
        return false;
      }
    }
    double[] ownCosts = new double[candidates.size()];
    double[] conflictingRowCosts = new double[candidates.size()];
    ownCosts[0] = computeOwnCost(complete);
    for (int i = 1; i < candidates.size(); i++) {
      ownCosts[i] = computeOwnCost(candidates.get(i));
      double minConflictingRowCost = ownCosts[0] + MIN_GAP - ownCosts[i];
      conflictingRowCosts[i] =
          computeConflictingRowCost(candidates.get(i).getConflicts(), minConflictingRowCost);
      if (conflictingRowCosts[i] < minConflictingRowCost) {
        return false;
      }
    }
    for (int i = 0; i < candidates.size(); i++) {
      candidates.get(i).setOwnCost(ownCosts[i]);
      candidates.get(i).setOtherCosts(conflictingRowCosts[i], 0);
    }
    return true;
  }

  /** Whether no other row has the loaded value, and it replaced no marker and no default. */
  private boolean revertsSingleChange(CellRepair repair) {
    Value value = repair.newValue();
    int column = repair.column();
    return repair.support().weight() <= 1
        && (value == null
            || repair.conflict().violation() == null
            || (!NullMarkers.isMarker(rules.getTable(), column, value)
                && errors.getDefaultValueEvidence(column, value, repair.oldValue(), 1) == 0));
  }

  private double computeOwnCost(Candidate candidate) {
    return errorRates.computeCost(new ErrorHypothesis(candidate, candidate.getRepairs(), true));
  }

  /**
   * Returns the cost of the largest majority of {@code conflicts} being wrong, or negative infinity
   * if it is not clear. Compares the values only if the counts give less than {@code minCost}.
   */
  private double computeConflictingRowCost(List<Conflict> conflicts, double minCost) {
    Conflict strongest = conflicts.getFirst();
    for (Conflict conflict : conflicts) {
      if (conflict.conflicting().support().weight() > strongest.conflicting().support().weight()) {
        strongest = conflict;
      }
    }
    Support own = strongest.own().support();
    Support conflictingRows = strongest.conflicting().support();
    if (conflictingRows.weight() < PriorBound.CLEAR_SUSPECT_MAJORITY_RATIO * own.weight()) {
      return Double.NEGATIVE_INFINITY;
    }
    double errorCost = errors.getErrorCost(strongest.column(), 0);
    double cost =
        errorCost + supportTerm.computeCost(conflictingRows, strongest, own.loadedRowCount() > 0);
    double evidence =
        cost >= minCost || own.loadedRowCount() == 0 ? 0 : computeVariantEvidence(strongest);
    return evidence == 0
        ? cost
        : errorCost + supportTerm.computeCost(conflictingRows, strongest, false) + evidence;
  }

  /** Returns the evidence that the loaded value is an omission or a typo of the accepted one. */
  private double computeVariantEvidence(Conflict conflict) {
    Value loaded = conflict.own().value();
    Value accepted = conflict.conflicting().value();
    ValueModel values = errors.getValueModel(conflict.column());
    if (accepted == null) {
      return 0;
    }
    if (loaded == null) {
      return values.getFrequencyCost(null);
    }
    double similarity = values.getSimilarityCost(loaded, accepted);
    return similarity < ValueSimilarity.MIN_VARIANT_SIMILARITY
            || ValueSimilarity.isRevision(loaded, accepted)
        ? 0
        : Math.min(similarity, ValueTerm.MAX_SIMILARITY);
  }
}
