/**
 * The decision engine of policy {@code guarded}. {@code docs/users/quality.md} describes its model,
 * and {@code docs/developers/inference.md} its execution.
 *
 * <p>{@link dev.fdrepair.repair.decision.DecisionEngine} estimates the statistics, and {@code
 * UnambiguousRepairPhase} repairs the rows that need no vote. {@code Iterations} then runs the
 * {@code VotingPhase} and the {@code FallbackPhase}. A {@code VotingIteration} has these steps:
 *
 * <ol>
 *   <li>{@code SelectedRows} loads the rows of the violating groups, one batch at a time.
 *   <li>{@code SupportAggregator} adds up the support and the history of each conflicting value,
 *       and {@code MajoritySamples} samples the large majorities that are in doubt.
 *   <li>{@code RowSearch} computes the costs of the repairs that {@code CandidateGenerator}
 *       proposes for a row, and {@code SearchRunner} looks up the groups that they lead into.
 *   <li>{@code VoteAggregator} gives each violation to the value that is most expensive to give up.
 *   <li>{@code DecisionWriter} turns each losing row's cheapest repair into rewrites.
 * </ol>
 *
 * <p>{@code DetachFallback} removes any violation that the iterations leave. Rows never travel: the
 * workers exchange one record of bounded size per conflicting value.
 */
package dev.fdrepair.repair.decision;
