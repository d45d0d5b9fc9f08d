package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.count.Violations;
import java.util.Optional;

/**
 * The steps of the {@link DetachFallback}. Their measure is the number of {@link
 * dev.fdrepair.repair.classes.CellState}s that the cells have yet to reach.
 */
final class FallbackPhase implements IterationPhase {
  private final EngineContext context;
  private final Iterations iterations;
  private final DetachFallback fallback;
  private GroupKeySet groupsToLoad;
  private IterationProgress progress = IterationProgress.INITIAL;
  private int stalledCount;

  private FallbackPhase(EngineContext context, Iterations iterations, DecisionModel model) {
    this.context = context;
    this.iterations = iterations;
    fallback = new DetachFallback(context, new DetachCut(context.rules(), model.losses()));
    groupsToLoad = new GroupKeySet(context);
  }

  /** Takes over the iteration in which the votes have ended, like {@link #runIteration}. */
  static Optional<IterationPhase> startPhase(
      EngineContext context,
      Iterations iterations,
      VotingIteration iteration,
      VotingIteration.Status status,
      Violations violations) {
    if (!status.hasExactViolation()) {
      iterations.listApproximateConflicts(iteration, status);
      return Optional.empty();
    }
    var phase = new FallbackPhase(context, iterations, iteration.getModel());
    // Otherwise the next iteration merges the classes before any row is detached.
    if (!phase.fallback.hasRigidViolation(violations.groupCountsByRule())) {
      phase.detachRows(iteration, status);
    }
    return Optional.of(phase);
  }

  @Override
  public Violations findViolations() {
    Violations violations = iterations.findViolations(groupsToLoad);
    int countedVersion = getVersion();
    if (fallback.mergeRigidClasses(violations.groupCountsByRule())) {
      violations = iterations.findViolations(groupsToLoad);
      progress = getVersion() > countedVersion ? IterationProgress.INITIAL : progress;
    }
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
    if (!status.hasExactViolation()) {
      iterations.listApproximateConflicts(iteration, status);
      return Optional.empty();
    }
    stalledCount = status.progress().reducesMeasure() ? 0 : stalledCount + 1;
    if (stalledCount >= MAX_STALLED_ITERATION_COUNT) {
      throw fallback.createConflictError();
    }
    detachRows(iteration, status);
    return Optional.of(this);
  }

  private void detachRows(VotingIteration iteration, VotingIteration.Status status) {
    int previousVersion = getVersion();
    groupsToLoad = iteration.applyFallback(status, fallback).groupsToLoad;
    progress = new IterationProgress(true, getVersion() > previousVersion);
  }

  private int getVersion() {
    return context.getTable().getChangeLog().getVersion();
  }
}
