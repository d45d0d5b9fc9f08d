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

  /** For a row that inference could not explain, a chain of votes is no better than a detach. */
  private static final Cutoff CUTOFF_AFTER_COMPLETE_INFERENCE = new Cutoff(1, 300);

  private static final Cutoff CUTOFF_AFTER_PARTIAL_INFERENCE = new Cutoff(3, 10_000);

  /**
   * After {@code minIterations}, voting ends once the snapshot had {@code groupRatio} violating
   * groups for each one that is left. In billions of rows, the few slowest rows would otherwise
   * cost more rounds than all the others.
   */
  private record Cutoff(int minIterations, int groupRatio) {}

  private final int minIterations;
  private final int maxIterations;
  private final long negligibleGroupCount;
  private int iterationCount;
  private int stalledIterationCount;
  private long[] previousGroupCounts = {};

  /** Creates the budget of a pass whose snapshot had {@code initialGroupCount} violating groups. */
  VotingBudget(int dependentCount, long initialGroupCount, boolean isInferenceComplete) {
    Cutoff cutoff =
        isInferenceComplete ? CUTOFF_AFTER_COMPLETE_INFERENCE : CUTOFF_AFTER_PARTIAL_INFERENCE;
    minIterations = cutoff.minIterations();
    maxIterations = dependentCount + EXTRA_ITERATIONS;
    negligibleGroupCount = initialGroupCount / cutoff.groupRatio();
  }

  /** Returns whether to vote on the violations with these counts. */
  boolean tryStartIteration(long[] groupCountsByRule) {
    boolean stalled = Arrays.equals(previousGroupCounts, groupCountsByRule);
    stalledIterationCount = stalled ? stalledIterationCount + 1 : 0;
    previousGroupCounts = groupCountsByRule;
    boolean fewGroupsRemain = Arrays.stream(groupCountsByRule).sum() <= negligibleGroupCount;
    return iterationCount++ < (fewGroupsRemain ? minIterations : maxIterations)
        && stalledIterationCount < MAX_STALLED_ITERATIONS;
  }
}
