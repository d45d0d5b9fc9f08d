package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.inference.statistics.ValueModel;
import org.jspecify.annotations.Nullable;

/** The two parts of the prior cost of {@code value} in a correct cell of one column. */
record ValueCost(@Nullable Value value, double frequencyCost, double anomalyCost) {
  /** A wrong cell is more often malformed than a correct one, so its anomaly costs at most this. */
  private static final double MAX_WRONG_VALUE_ANOMALY_COST = 2;

  ValueCost(ValueModel model, @Nullable Value value) {
    this(value, model.getFrequencyCost(value), model.getAnomalyCost(value));
  }

  double getPriorCost() {
    return frequencyCost + anomalyCost;
  }

  double getWrongValueCost() {
    return frequencyCost + Math.min(MAX_WRONG_VALUE_ANOMALY_COST, anomalyCost);
  }
}
