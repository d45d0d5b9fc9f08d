package dev.fdrepair.repair.decision;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.table.DecisionList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs the {@link IterationPhase}s until every exact rule holds. The pass task owns an instance,
 * and every method is collective.
 */
final class Iterations {
  private final EngineContext context;
  private final Supplier<DecisionModel> model;
  private final ProtectedDetachLimit detachLimit;
  private final SharedKeyLimit sharedKeyLimit;
  private DecisionList withheldDecisions;
  private Optional<IterationPhase> next = Optional.empty();
  private int iterationIndex;

  /** The first count completes {@code model}. */
  Iterations(
      EngineContext context,
      Supplier<DecisionModel> model,
      ProtectedDetachLimit detachLimit,
      SharedKeyLimit sharedKeyLimit) {
    this.context = context;
    this.model = model;
    this.detachLimit = detachLimit;
    this.sharedKeyLimit = sharedKeyLimit;
    withheldDecisions = new DecisionList(context.getTable());
  }

  /**
   * Returns a withheld decision for each conflict that remains under an approximate rule.
   *
   * @param groupsToLoad the groups all of whose rows the first vote reads
   */
  List<Decision> runPhases(GroupKeySet groupsToLoad) {
    var references = ReferenceViolations.scanSnapshot(context);
    next = Optional.of(new VotingPhase(context, this, groupsToLoad));
    while (next.isPresent()) {
      Violations violations = countViolations();
      if (iterationIndex > 0 && isSmall(violations)) {
        return context
            .scheduler()
            .callInForeground("late-iterations", () -> runLateIterations(references, violations));
      }
      runIteration(references, violations);
    }
    return withheldDecisions;
  }

  /** Such an iteration computes for a few milliseconds in each of about ten rounds. */
  private boolean isSmall(Violations violations) {
    return !violations.isTableConsistent()
        && violations.selectedRowCount()
            <= context.parameters().get(Parameter.MAX_FOREGROUND_ROW_COUNT)
                * context.exchange().getWorkerCount();
  }

  private List<Decision> runLateIterations(ReferenceViolations references, Violations violations) {
    runIteration(references, violations);
    while (next.isPresent()) {
      runIteration(references, countViolations());
    }
    return withheldDecisions;
  }

  private Violations countViolations() {
    context.timer().startPhase("count" + iterationIndex);
    return next.orElseThrow().findViolations();
  }

  private void runIteration(ReferenceViolations references, Violations violations) {
    context.timer().startPhase("support" + iterationIndex);
    if (violations.isTableConsistent()
        && context.getTable().getRuleSet().referenceValues().isEmpty()) {
      finishWithoutConflicts();
      return;
    }
    IterationPhase phase = next.orElseThrow();
    SelectedRows rows =
        SelectedRows.indexRows(context, references.addViolations(violations.localGroups()));
    try (var iteration =
        new VotingIteration(
            context, model.get(), iterationIndex++, rows, violations.selectedRowCount())) {
      VotingIteration.Status status = iteration.shareStatus(phase.getProgress());
      if (status.hasViolation()) {
        next = phase.runIteration(iteration, status, violations);
      } else {
        finishWithoutConflicts();
      }
    }
  }

  private void finishWithoutConflicts() {
    next = Optional.empty();
    withheldDecisions.releaseMemory();
    withheldDecisions = new DecisionList(context.getTable());
  }

  /** Selects the minority rows of all violating groups, and all rows of {@code groupsToLoad}. */
  Violations findViolations(GroupKeySet groupsToLoad) {
    List<Integer> dependents =
        context.getTable().getRuleSet().rules().stream().map(Rule::dependent).distinct().toList();
    return context
        .counter()
        .findViolations(dependents, RowSelection.MINORITY, groupsToLoad.getKeys());
  }

  /**
   * Runs {@link VotingIteration#decideViolations}, whose withheld decisions replace the last ones.
   */
  VotingIteration.Result holdVote(
      VotingIteration iteration, VotingIteration.Status status, boolean appliesRepairs) {
    withheldDecisions.releaseMemory();
    VotingIteration.Result result =
        iteration.decideViolations(status, detachLimit, sharedKeyLimit, appliesRepairs);
    withheldDecisions = result.withheldDecisions;
    return result;
  }

  /** Makes the withheld decisions those of the final table, which {@code iteration} has read. */
  void listApproximateConflicts(VotingIteration iteration, VotingIteration.Status status) {
    // A vote that changed nothing has listed them.
    if (status.progress().isActive()) {
      holdVote(iteration, status, false).groupsToLoad.close();
    }
  }
}
