/**
 * The cost of a candidate repair: the negative log probability of the errors that it claims,
 * relative to a table in which every cell is right. A new signal is one new {@link
 * dev.fdrepair.repair.decision.cost.CostTerm} in the list of the {@link
 * dev.fdrepair.repair.decision.cost.CostFunction}.
 */
package dev.fdrepair.repair.decision.cost;
