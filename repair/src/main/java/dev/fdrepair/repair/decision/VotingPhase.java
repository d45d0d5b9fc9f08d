package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.decision.model.Parameter;
import java.util.Optional;

/** The votes. Their measure is the number of cells that no vote has rewritten. */
final class VotingPhase implements IterationPhase {
  private final EngineContext context;
  private final Iterations iterations;
  private GroupKeySet groupsToLoad;
  private IterationProgress progress = IterationProgress.INITIAL;
  private int stalledCount;

  /** The first count selects all rows of {@code groupsToLoad}. */
  VotingPhase(EngineContext context, Iterations iterations, GroupKeySet groupsToLoad) {
    this.context = context;
    this.iterations = iterations;
    this.groupsToLoad = groupsToLoad;
  }

  @Override
  public Violations findViolations() {
    Violations violations = iterations.findViolations(groupsToLoad);
    groupsToLoad.close();
    return violations;
  }

  @Override
  public IterationProgress getProgress() {
    return progress;
  }

  @Override
  public Optional<IterationPhase> runIteration(
      VotingIteration iteration, VotingIteration.Status status, Violations violations) {
    stalledCount = status.progress().reducesMeasure() ? 0 : stalledCount + 1;
    if (!continuesVoting(iteration.getIndex(), status.progress())) {
      return FallbackPhase.startPhase(context, iterations, iteration, status, violations);
    }
    int previousVersion = context.getTable().getChangeLog().getVersion();
    long previousCellCount = context.rewrites().getCellCount();
    VotingIteration.Result result = iterations.holdVote(iteration, status, true);
    groupsToLoad = result.groupsToLoad;
    progress =
        new IterationProgress(
            context.getTable().getChangeLog().getVersion() > previousVersion
                || !groupsToLoad.getKeys().isEmpty()
                || result.hasDeferredRow,
            context.rewrites().getCellCount() > previousCellCount);
    return Optional.of(this);
  }

  /** The limit stops a value that advances through a large class by one group in each vote. */
  private boolean continuesVoting(int index, IterationProgress sharedProgress) {
    return sharedProgress.isActive()
        && (stalledCount < MAX_STALLED_ITERATION_COUNT
            || index <= VotingIteration.DEFERRING_ITERATION_COUNT)
        && index
            < context.parameters().get(Parameter.MAX_ITERATIONS)
                * (context.rules().getMaxChainLength() + 1);
  }
}
