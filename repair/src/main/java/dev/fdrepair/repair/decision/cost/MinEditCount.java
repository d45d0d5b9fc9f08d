package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.repair.decision.model.Support;

/**
 * Enforces the invariant that evidence grows with the number of affected entities: the more
 * entities confirm a value, the more independent edits it takes to overturn it.
 */
final class MinEditCount {
  /** The cost of edits overturning n entities grows by this multiple of the square root of n. */
  private static final double ENTITY_REWRITE_COST = 2.5;

  /** This many entities do not count toward {@link #ENTITY_REWRITE_COST}. */
  private static final int FREE_ENTITY_COUNT = 64;

  /** This many edits to the same value may be one person's, who repeats one mistake. */
  private static final int CORRELATED_EDIT_COUNT = 2;

  /** The cost of each further independent edit to the same value being a mistake too. */
  private static final double INDEPENDENT_EDIT_COST = 6;

  /** A mask with more bits does not tell 200 elements from any greater number. */
  private static final int MAX_COUNTABLE_BIT_COUNT = 57;

  /** The typical number of elements that is just too large for a mask to count. */
  private static final double SATURATING_ELEMENT_COUNT = 256;

  private MinEditCount() {}

  /** Returns the cost of edits overturning the value of {@code entityCount} entities. */
  static double computeOverturningCost(double entityCount) {
    return ENTITY_REWRITE_COST * Math.max(0, Math.sqrt(entityCount) - Math.sqrt(FREE_ENTITY_COUNT));
  }

  /** Returns the cost of disregarding all edits of {@code support}, given that one is. */
  static double computeOverrulingCost(Support support) {
    return INDEPENDENT_EDIT_COST
        * Math.max(
            0,
            countElements(support.editMask(), (double) support.editCount())
                - CORRELATED_EDIT_COUNT);
  }

  /**
   * Estimates by linear counting how many distinct elements, at most {@code maxCount}, set the bits
   * of {@code mask}. For a nearly full mask, it returns the geometric mean of the plausible range.
   */
  static double countElements(long mask, double maxCount) {
    int bitCount = Long.bitCount(mask);
    if (bitCount <= 1) {
      return 1;
    }
    return Math.min(
        maxCount,
        bitCount > MAX_COUNTABLE_BIT_COUNT
            ? Math.sqrt(SATURATING_ELEMENT_COUNT * maxCount)
            : -Long.SIZE * StrictMath.log(1 - (double) bitCount / Long.SIZE));
  }
}
