package dev.fdrepair.repair.decision.cost;

/**
 * One kind of evidence. The same term prices a row's own errors and those of its rivals, so both
 * sides of a dispute see the same gap. Implementations are thread-safe.
 */
interface CostTerm {
  double computeCost(Claim claim);
}
