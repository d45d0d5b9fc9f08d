package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import org.jspecify.annotations.Nullable;

/**
 * An error copies or garbles an existing value, whereas a real change often brings one that the
 * table has never had.
 */
public record NewValueTerm(ErrorModel errors) implements CostTerm {
  /** Scales the evidence that another entity holds the edited value. */
  private static final double SHARED_VALUE_FACTOR = 1.8;

  /**
   * The cost of a load bringing a real change to only some of an entity's rows, beyond that of an
   * error.
   */
  private static final double LOADED_CHANGE_COST = 0.5;

  /** The most evidence for a real change that a loaded value gives which no other entity has. */
  public static final double MAX_NOVEL_VALUE_EVIDENCE = 4;

  /** The evidence for an edit that its value gives if no other entity has it. */
  private static final double MAX_NOVEL_EDIT_EVIDENCE = 1.5;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    double sharingEvidence = 0;
    double noveltyEvidence = 0;
    double editNovelty = 0;
    boolean followsLoad = false;
    for (CellRepair repair : hypothesis.repairs()) {
      if (repair.overrulesEdit()) {
        editNovelty =
            Math.max(
                editNovelty,
                isVariant(repair.column(), repair.oldValue(), null)
                    ? 0
                    : -repair.support().sharingEvidence());
        sharingEvidence =
            Math.max(sharingEvidence, SHARED_VALUE_FACTOR * repair.support().sharingEvidence());
      }
      if (repair.followsLoad()) {
        followsLoad = true;
        noveltyEvidence -=
            isVariant(repair.column(), repair.newValue(), repair.oldValue())
                ? 0
                : repair.getNewSupport().sharingEvidence();
      }
    }
    return (followsLoad ? LOADED_CHANGE_COST : 0)
        + (sharingEvidence > 0 ? -sharingEvidence : Math.min(editNovelty, MAX_NOVEL_EDIT_EVIDENCE))
        - Math.min(noveltyEvidence, MAX_NOVEL_VALUE_EVIDENCE);
  }

  /** Whether {@code newValue} is missing, malformed or similar to {@code oldValue}. */
  private boolean isVariant(int column, @Nullable Value newValue, @Nullable Value oldValue) {
    ValueModel values = errors.getValueModel(column);
    return newValue == null
        || values.getAnomalyCost(newValue, true) > 0
        || (oldValue != null && values.getSimilarityCost(oldValue, newValue) > 0);
  }
}
