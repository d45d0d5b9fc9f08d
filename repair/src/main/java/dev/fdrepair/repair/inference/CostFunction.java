package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.inference.statistics.ErrorModel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the cost of one hypothesis: the negative log probability of the row and its groups if
 * the hypothesis is true, up to a term that all hypotheses about the row share.
 *
 * <p>The cost is that of the row's own errors (the edits), plus that of the other rows' errors (the
 * remaining conflicts), plus the prior cost of every value that no independent row confirms.
 */
final class CostFunction {
  /** The cost of claiming that the correct key is one that no other row identifies. */
  private static final double UNKNOWN_KEY_COST = 5;

  /** The cost of claiming a block under a determinant whose keys are wrong more often. */
  private static final double RARE_BLOCK_COST = 1.5;

  /** Scales the cost of adopting a value that only a part of the group's other rows hold. */
  private static final double DISPERSION_FACTOR = 1.5;

  /**
   * A hypothesis with its cost.
   *
   * @param conflicts the strongest remaining conflict of each column
   * @param isConsistent whether the edited row agrees with all its groups as they are now
   */
  record Evaluation(
      Hypothesis hypothesis, double cost, List<Conflict> conflicts, boolean isConsistent) {}

  private final RowEvidence evidence;
  private final ErrorModel errors;
  private final Baseline baseline;
  private final Hypothesis hypothesis;
  private final ErrorSet ownErrors;
  private final ErrorSet otherErrors;

  /** The formerly conflicting values of a row that has left its group. */
  private final CorrelatedValues detachedValues = new CorrelatedValues();

  private final List<Conflict> conflicts = new ArrayList<>();
  private double independentCost;
  private double dispersion;
  private boolean contradictsAgreeingRows;

  private CostFunction(RowEvidence evidence, Baseline baseline, Hypothesis hypothesis) {
    this.evidence = evidence;
    this.errors = evidence.getModel().errors();
    this.baseline = baseline;
    this.hypothesis = hypothesis;
    ownErrors = new ErrorSet(errors.getSubstitutionCost());
    otherErrors = new ErrorSet(errors.getSubstitutionCost());
  }

  static Evaluation evaluateHypothesis(
      RowEvidence evidence, Baseline baseline, Hypothesis hypothesis) {
    return new CostFunction(evidence, baseline, hypothesis).evaluateColumns();
  }

  private Evaluation evaluateColumns() {
    BitSet columns = hypothesis.getAffectedColumns();
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      chargeColumn(column);
    }
    double cost =
        independentCost
            + ownErrors.computeCost()
            + otherErrors.computeCost()
            + detachedValues.computeCost()
            + DISPERSION_FACTOR * dispersion
            + (claimsRareBlock() ? RARE_BLOCK_COST : 0);
    return new Evaluation(
        hypothesis, cost, conflicts, conflicts.isEmpty() && !contradictsAgreeingRows);
  }

  /** Whether the row adopts several cells of one group whose determinant rarely has blocks. */
  private boolean claimsRareBlock() {

    for (List<Conflict> groupConflicts : evidence.getConflictsByGroup()) {
      int determinant = groupConflicts.getFirst().getDeterminant();
      if (groupConflicts.size() > 1
          && !hypothesis.isMoved(determinant)
          && !evidence.getModel().blocks().areFrequent(determinant)
          && Iterables.all(
              groupConflicts, conflict -> hypothesis.findEdit(conflict.column()) != null)) {
        return true;
      }
    }
    return false;
  }

  private void chargeColumn(int column) {
    CellSupport before = baseline.getSupport(column);
    CellSupport after = CellSupport.assessCell(evidence, hypothesis, column);
    Edit edit = hypothesis.findEdit(column);
    if (before.isUnconstrained()) {
      // The shared term includes this prior, because a hypothesis that skips the column pays it.
      independentCost -= getPriorCost(column, evidence.getValue(column));
    }
    if (edit != null) {
      chargeOwnError(edit, before, after.oldValueWeight());
      contradictsAgreeingRows |= after.contradictsAgreeingRows();
    }
    Value value = hypothesis.getValue(column);
    if (after.conflict() != null) {
      chargeOtherError(after.conflict(), before);
    } else if (edit != null && edit.detachesRow()) {
      independentCost += UNKNOWN_KEY_COST;
    } else if (!after.isConfirmed() && edit == null && before.conflict() != null) {
      detachedValues.addValue(evidence.getValueCost(column, value).frequencyCost());
      independentCost += evidence.getValueCost(column, value).anomalyCost();
    } else if (!after.isConfirmed()) {
      independentCost += getPriorCost(column, value);
    }
  }

  private void chargeOwnError(Edit edit, CellSupport before, long weight) {
    int column = edit.column();
    Value oldValue = evidence.getValue(column);
    double valueCost = getWrongValueCost(column, oldValue);
    double corruptionCost = errors.getCorruptionCost(oldValue, edit.value());
    if (before.isUnconstrained()) {
      // No other row shows that the value belongs to a block, so it gets no discount.
      independentCost += valueCost;
      corruptionCost -= valueCost;
    }
    // A value that the row's old groups confirm was copied together with their key, and is free.
    ownErrors.addCell(before.conflict() == null ? 0 : valueCost, corruptionCost, weight);

    if (!edit.changesKey()) {
      dispersion = Math.max(dispersion, computeDispersion(edit.conflict()));
    }
  }

  /** The group's value changes from the competing value to this row's, and so does its prior. */
  private void chargeOtherError(Conflict conflict, CellSupport before) {
    int column = conflict.column();
    Value value = hypothesis.getValue(column);
    double frequencyCost =
        before.isUnconstrained() ? 0 : evidence.getValueCost(column, value).frequencyCost();
    double wrongValueCost = getWrongValueCost(column, conflict.value());
    double corruptionCost = errors.getCorruptionCost(conflict.value(), value);
    // The row's own values are the correlated ones, so they take the wrong value's position.
    double offset = wrongValueCost - frequencyCost;
    otherErrors.addCell(frequencyCost, corruptionCost - offset, conflict.weight());

    independentCost +=
        offset + getPriorCost(column, value) - getPriorCost(column, conflict.value());
    dispersion = Math.max(dispersion, computeDispersion(conflict));
    conflicts.add(conflict);
  }

  /** Returns the cost of the competing value's share among the group's other rows. */
  private double computeDispersion(Conflict conflict) {
    Group group = conflict.group();
    long otherWeight =
        group.getSummary().weight() - evidence.getOwnWeight(group, conflict.column());
    return otherWeight <= conflict.weight()
        ? 0
        : StrictMath.log((double) otherWeight / conflict.weight());
  }

  private double getPriorCost(int column, @Nullable Value value) {
    return evidence.getValueCost(column, value).getPriorCost();
  }

  private double getWrongValueCost(int column, @Nullable Value value) {
    return evidence.getValueCost(column, value).getWrongValueCost();
  }
}
