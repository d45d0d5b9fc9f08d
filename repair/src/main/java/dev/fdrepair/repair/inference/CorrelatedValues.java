package dev.fdrepair.repair.inference;

/**
 * The joint cost of values that come from one other row. The rarest of them nearly identifies that
 * row, so the remaining ones add little.
 */
final class CorrelatedValues {
  /** Costs beyond the largest count in full up to about this sum, and logarithmically above it. */
  private static final double SATURATION_COST = 1.5;

  private double maxCost;
  private double costSum;

  void addValue(double cost) {
    maxCost = Math.max(maxCost, cost);
    costSum += cost;
  }

  double computeCost() {
    return maxCost + SATURATION_COST * StrictMath.log1p((costSum - maxCost) / SATURATION_COST);
  }
}
