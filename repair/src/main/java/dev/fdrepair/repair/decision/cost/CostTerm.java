package dev.fdrepair.repair.decision.cost;

/**
 * One kind of evidence. The same term computes the cost of a row's own errors and those of its
 * conflicting rows, so both sides of a violation see the same gap. Implementations are thread-safe.
 */
interface CostTerm {
  double computeCost(ErrorHypothesis hypothesis);
}
