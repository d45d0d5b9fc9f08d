/**
 * The decision engine of policy {@code guarded}. {@code docs/quality.md} describes its model.
 *
 * <p>{@code ClearRepairs} first repairs the rows that need no vote. Then each iteration of {@link
 * dev.fdrepair.repair.decision.DecisionEngine} has these steps:
 *
 * <ol>
 *   <li>{@code DisputeSet} collects the violated columns of the violating groups, and their rows.
 *   <li>{@code SupportAggregator} adds up the witnesses and the history of each disputed value.
 *   <li>{@code RowSearch} prices the repairs that {@code CandidateGenerator} proposes for a row,
 *       and {@code SearchRunner} looks up the groups that they lead into.
 *   <li>{@code VoteAggregator} gives each dispute to the value that is most expensive to give up.
 *   <li>{@code DecisionWriter} applies each losing row's cheapest repair.
 * </ol>
 *
 * <p>{@code DetachFallback} removes any violation that the iterations leave. Rows never travel: the
 * workers exchange one record of bounded size per disputed value.
 */
package dev.fdrepair.repair.decision;
