package dev.fdrepair.sql.plan;

/** Counts the parts of a query whose second evaluation can have another result. */
final class Repeatability {
  private int volatileCount;
  private int orderDependentCount;

  int getVolatileCount() {
    return volatileCount;
  }

  int getOrderDependentCount() {
    return orderDependentCount;
  }

  /** Notes a call of random(). */
  void recordVolatilePart() {
    volatileCount++;
  }

  /** Notes a part such as LIMIT, whose result can depend on the order in which rows arrive. */
  void recordOrderDependentPart() {
    orderDependentCount++;
  }
}
