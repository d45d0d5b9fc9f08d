package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.table.Recency;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two entities stay two. One wrong key is more probable than several unrelated, well-formed wrong
 * values, so a row that takes a group's values pays for each further one that it loses. It pays
 * nothing if it shares as many identifiers with the group as it loses.
 */
record EntityTerm(RuleIndex rules, ErrorModel errors, KeyAgreement agreement) implements CostTerm {
  /** The cost of each identifier after the first. */
  private static final double IDENTIFIER_COST = 3;

  /** A category that contradicts the group counts as this share of an identifier. */
  private static final double CATEGORY_WEIGHT = 0.5;

  /** So much agreement with the group shows that another entity's values were copied over it. */
  private static final double MIN_COPY_INFORMATION = 2;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    List<CellRepair> repairs = hypothesis.repairs();
    double cost = 0;
    // A block is the values of one violated group, followed by their consequences.
    for (int start = 0, end; hypothesis.isOwn() && start < repairs.size() - 1; start = end) {
      CellRepair first = repairs.get(start);
      end = start + 1;
      while (end < repairs.size() && continuesBlock(first, repairs.get(end))) {
        end++;
      }
      if (end - start > 1 && replacesEntity(rules, first)) {
        cost += computeBlockCost(hypothesis.candidate(), start, end);
      }
    }
    return cost;
  }

  private static boolean continuesBlock(CellRepair first, CellRepair repair) {
    return repair.reason() == RewriteReason.VOTE
        && (repair.conflict().group() == first.conflict().group()
            || repair.conflict().violation() == null);
  }

  /**
   * A change of the dependents by an edit or a load is that of one entity; {@link HistoryTerm}
   * judges it.
   */
  static boolean replacesEntity(RuleIndex rules, CellRepair first) {
    return first.reason() == RewriteReason.VOTE
        && first.conflict().violation() != null
        && !first.conflict().getViolation().hasReference()
        && first.time() == Recency.NONE
        && !first.overrulesEdit()
        && !first.followsLoad()
        && first.support().loadedRowCount() == 0;
  }

  private double computeBlockCost(Candidate candidate, int start, int end) {
    CellRepair first = candidate.getRepairs().get(start);
    Group group = first.conflict().group();
    double lostCount = 0;
    for (int index = start; index < end; index++) {
      lostCount +=
          weighLostValue(candidate, group.getDeterminant(), candidate.getRepairs().get(index));
    }
    if (lostCount <= 1) {
      return 0;
    }
    double sameEntityProbability =
        Math.min(1, agreement.countAgreeingIdentifiers(candidate, group) / lostCount)
            * agreement.estimateIndependence(candidate, group);
    if (sameEntityProbability < 1 && hasCopiedKey(candidate, group)) {
      double information =
          agreement.measureInformation(
              candidate.getRow(), candidate, group, candidate.getMaxCorrelatedRowCount());
      sameEntityProbability =
          Math.clamp(information / MIN_COPY_INFORMATION, sameEntityProbability, 1);
    }
    // In a noisy column, a further wrong cell costs no more than an independent error.
    double identifierCost =
        Math.clamp(
            errors.getErrorCost(first.column(), 0) - ErrorRateTerm.BLOCK_ERROR_COST,
            0,
            IDENTIFIER_COST);
    return (1 - sameEntityProbability) * (lostCount - 1) * identifierCost;
  }

  /** Whether the row gives up a key that determines that of {@code group}, and that others have. */
  private boolean hasCopiedKey(Candidate candidate, Group group) {
    int groupKey = rules.getKeyColumns(group.getDeterminant())[0];
    for (Candidate.Move move : candidate.getMoves()) {
      int[] keyColumns = rules.getKeyColumns(move.determinant());
      if (keyColumns.length == 1
          && rules.hasPath(keyColumns[0], groupKey)
          && mayBeCopied(candidate, move.source())) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many identifiers the old value counts as, unless another error explains it. */
  private double weighLostValue(Candidate candidate, int determinant, CellRepair repair) {
    Value oldValue = repair.oldValue();
    Value newValue = repair.newValue();
    if (oldValue == null || newValue == null || repair.support().isDegraded()) {
      return 0;
    }
    ValueModel values = errors.getValueModel(repair.column());
    double weight =
        agreement.getIdentifierWeight(determinant, repair.column())
            * Math.min(1, values.getEntropy() / LossFunction.MIN_IDENTIFIER_ENTROPY);
    if (repair.conflict().violation() == null) {
      // A record that other rows have too was copied with its key, which is one error.
      Group source = weight == 0 ? null : candidate.findSource(repair.conflict().group());
      return source == null
              || mayBeCopied(candidate, source)
              || values.getSimilarityCost(oldValue, newValue) > 0
          ? 0
          : weight;
    }
    return rules.isImplied(determinant, repair.column())
            || values.getSimilarityCost(oldValue, newValue) > 0
            || values.getAnomalyCost(oldValue) > 0
        ? 0
        : Math.max(CATEGORY_WEIGHT, weight);
  }

  /** The search prunes by this term, so it must not overestimate before a lookup. */
  private static boolean mayBeCopied(Candidate candidate, @Nullable Group source) {
    return source != null
        && (!source.isKnown() || source.getRowCount() > candidate.getMaxCorrelatedRowCount());
  }
}
