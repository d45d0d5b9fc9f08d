package dev.fdrepair.repair.classes;

import java.util.Arrays;

/**
 * Decides when {@link GuardedRepair} stops voting and only detaches. Its inputs are totals over the
 * whole table, so all workers decide alike and the node count has no influence.
 */
final class VotingBudget {
  /** The iterations beyond one for each column that a rewrite can propagate through. */
  private static final int EXTRA_ITERATIONS = 6;

  /** Voting ends after this many iterations that leave every rule's violation count unchanged. */
  private static final int MAX_STALLED_ITERATIONS = 4;

  /**
   * After {@link #MIN_ITERATIONS}, voting also ends once the snapshot had this many violating
   * groups for each one that is left. In billions of rows, the few slowest rows would otherwise
   * cost more rounds than all the others.
   */
  private static final int INITIAL_GROUPS_PER_REMAINING_GROUP = 10_000;

  private static final int MIN_ITERATIONS = 3;

  private final int maxIterations;
  private final long initialGroupCount;
  private int iterationCount;
  private int stalledIterationCount;
  private long[] previousGroupCounts = {};

  /** Creates the budget of a pass whose snapshot had {@code initialGroupCount} violating groups. */
  VotingBudget(int dependentCount, long initialGroupCount) {
    maxIterations = dependentCount + EXTRA_ITERATIONS;
    this.initialGroupCount = initialGroupCount;
  }

  /** Returns whether to vote on the violations with these counts. */
  boolean tryStartIteration(long[] groupCountsByRule) {
    boolean stalled = Arrays.equals(previousGroupCounts, groupCountsByRule);
    stalledIterationCount = stalled ? stalledIterationCount + 1 : 0;
    previousGroupCounts = groupCountsByRule;
    boolean fewGroupsRemain =
        Arrays.stream(groupCountsByRule).sum() * INITIAL_GROUPS_PER_REMAINING_GROUP
            <= initialGroupCount;
    return iterationCount++ < (fewGroupsRemain ? MIN_ITERATIONS : maxIterations)
        && stalledIterationCount < MAX_STALLED_ITERATIONS;
  }
}
