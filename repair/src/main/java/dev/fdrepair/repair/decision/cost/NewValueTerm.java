package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import org.jspecify.annotations.Nullable;

/**
 * An error copies or garbles an existing value, whereas a real change often brings one that the
 * table has never had.
 */
record NewValueTerm(InferenceParameters parameters, ErrorModel errors) implements CostTerm {
  @Override
  public double computeCost(Claim claim) {
    double sharingEvidence = 0;
    double noveltyEvidence = 0;
    double editNovelty = 0;
    boolean followsLoad = false;
    for (CellRepair repair : claim.repairs()) {
      if (repair.overrulesEdit()) {
        editNovelty =
            Math.max(
                editNovelty,
                isVariant(repair.column(), repair.oldValue(), null)
                    ? 0
                    : -repair.support().sharingEvidence());
        sharingEvidence =
            Math.max(
                sharingEvidence,
                parameters.get(Parameter.SHARED_VALUE_FACTOR) * repair.support().sharingEvidence());
      }
      if (repair.followsLoad()) {
        followsLoad = true;
        noveltyEvidence -=
            isVariant(repair.column(), repair.newValue(), repair.oldValue())
                ? 0
                : repair.getNewSupport().sharingEvidence();
      }
    }
    return (followsLoad ? parameters.get(Parameter.LOADED_CHANGE_COST) : 0)
        + (sharingEvidence > 0
            ? -sharingEvidence
            : Math.min(editNovelty, parameters.get(Parameter.MAX_NOVEL_EDIT_EVIDENCE)))
        - Math.min(noveltyEvidence, parameters.get(Parameter.MAX_NOVEL_VALUE_EVIDENCE));
  }

  /** Whether {@code newValue} is missing, malformed or similar to {@code oldValue}. */
  private boolean isVariant(int column, @Nullable Value newValue, @Nullable Value oldValue) {
    ValueModel values = errors.getValueModel(column);
    return newValue == null
        || values.getAnomalyCost(newValue, true) > 0
        || (oldValue != null && values.getSimilarityCost(oldValue, newValue) > 0);
  }
}
