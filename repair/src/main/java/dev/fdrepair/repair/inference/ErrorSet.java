package dev.fdrepair.repair.inference;

/**
 * The joint cost of the wrong cells of one row, or of rows that repeat each other.
 *
 * <p>Errors are correlated. Several substitutions in a row are usually one <em>block</em> that was
 * copied from another row, a row with one error is likely to have another, and the same error in
 * several rows has one cause. So the cost grows sublinearly in the cells and in the rows.
 */
final class ErrorSet {
  /** The cost by which an error is cheaper in a row that already has one. */
  private static final double SAME_ROW_DISCOUNT = 2;

  // A block of k cells costs BLOCK_LOG_COST * ln k + BLOCK_CELL_COST * (k - 1) more than one cell.
  private static final double BLOCK_LOG_COST = 2.5;
  private static final double BLOCK_CELL_COST = 0.2;

  // An error in n > 1 rows costs REPEAT_COST + REPEAT_LOG_COST * ln (n - 1) + REPEAT_ROW_COST * n.
  private static final double REPEAT_COST = 2.5;
  private static final double REPEAT_LOG_COST = 1.5;
  private static final double REPEAT_ROW_COST = 0.1;
  private static final int MAX_LINEAR_WEIGHT = 200;

  /** The factor by which the repetition of a block costs more than that of one cell. */
  private static final double BLOCK_REPEAT_FACTOR = 1.5;

  private final Block allCells = new Block();
  private final Block substitutedCells = new Block();
  private final double substitutionCost;
  private double corruptionCost;

  ErrorSet(double substitutionCost) {
    this.substitutionCost = substitutionCost;
  }

  /**
   * Adds a wrong cell that rows of {@code weight} hold.
   *
   * @param valueCost the cost of the substituted value
   * @param typoOrOmissionCost the cost of the cell as an error of its own; may be infinite
   */
  void addCell(double valueCost, double typoOrOmissionCost, long weight) {
    allCells.addCell(valueCost, weight);
    if (typoOrOmissionCost < substitutionCost + valueCost) {
      corruptionCost += typoOrOmissionCost + computeRepeatCost(weight) - SAME_ROW_DISCOUNT;
    } else {
      substitutedCells.addCell(valueCost, weight);
    }
  }

  double computeCost() {
    if (allCells.cellCount == 0) {
      return 0;
    }
    double remainderCost =
        substitutedCells.cellCount == 0 ? SAME_ROW_DISCOUNT : substitutedCells.computeCost();
    return Math.min(allCells.computeCost(), corruptionCost + remainderCost);
  }

  private static double computeRepeatCost(long weight) {
    return weight <= 1
        ? 0
        : REPEAT_COST
            + REPEAT_LOG_COST * StrictMath.log(weight - 1.0)
            + REPEAT_ROW_COST * Math.min(weight, MAX_LINEAR_WEIGHT);
  }

  private final class Block {
    private final CorrelatedValues values = new CorrelatedValues();
    private int cellCount;

    private long maxWeight;

    void addCell(double valueCost, long weight) {
      cellCount++;

      values.addValue(valueCost);
      maxWeight = Math.max(maxWeight, weight);
    }

    double computeCost() {
      double cost = substitutionCost + values.computeCost();
      if (cellCount == 1) {
        return cost + computeRepeatCost(maxWeight);
      }
      return cost
          + BLOCK_REPEAT_FACTOR * computeRepeatCost(maxWeight)
          + BLOCK_LOG_COST * StrictMath.log(cellCount)
          + BLOCK_CELL_COST * (cellCount - 1);
    }
  }
}
