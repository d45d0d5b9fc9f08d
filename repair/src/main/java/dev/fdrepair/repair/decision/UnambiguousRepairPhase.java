package dev.fdrepair.repair.decision;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.decision.statistics.ErrorCounts;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import java.util.function.Supplier;

/**
 * Repairs the rows that lose to unread majorities by a decisive margin, which are most dirty rows.
 * It uses the engine's search and cost function, but no vote, so a row's objects live only for as
 * long as it waits for lookups.
 */
record UnambiguousRepairPhase(EngineContext context, DecisionModel model, MinorityCells cells) {
  /**
   * What the phase has learned on this worker.
   *
   * @param errorCounts the errors that its rewrites correct
   * @param groupsToLoad the groups whose majority a row has challenged
   */
  record Result(ErrorCounts errorCounts, GroupKeySet groupsToLoad) {
    void addOutcome(MinorityRowBatch.Outcome outcome) {
      outcome.groupsToLoad().forEach(groupsToLoad::addKey);
      errorCounts.incrementCounters(outcome.errorCounters());
    }
  }

  /**
   * Makes the rewrites. Collective.
   *
   * @param selectedRowCount that of the first count, on all workers
   */
  Result repairRows(long selectedRowCount) {
    try (MemoryAccount memory = context.memory().openChild();
        var pending = new PendingRewrites(context);
        var retractions = new RetractionCheck(context, model.costs().getErrorModel())) {
      BatchPlan plan =
          BatchPlan.planBatches(
              context,
              cells.getFirstEntry(cells.getRowCount()),
              cells::getRowOfEntry,
              cells::getGroup);
      Supplier<long[]> batchCount =
          context.counter().getNextReductions().addMaximums(plan.getBatchCount());
      var result = new Result(new ErrorCounts(), new GroupKeySet(context));
      // The lookups of the first batch bring the number of batches.
      for (int batch = 0; batch == 0 || batch < batchCount.get()[0]; batch++) {
        memory.resizeTo(plan.getByteCount(batch));
        var tasks =
            new MinorityRowTasks(
                context,
                model,
                cells,
                findStartPosition(plan, batch),
                findStartPosition(plan, batch + 1),
                selectedRowCount);
        if (batch == 0 && retractions.hasLargeLoad()) {
          context.timer().startPhase("retractions");
          tasks.runTasksDuringRounds(() -> retractions.checkAllMajorities(cells));
        }
        tasks
            .runTasks()
            .forEachOutcome(outcome -> {
              result.addOutcome(outcome);
              byte[] rewrites = outcome.rewrites();
              if (rewrites != null) {
                retractions.addRow(
                    rewrites, outcome.uncheckedMajorities(), pending, result.groupsToLoad);
              }
            });
      }
      memory.resizeTo(0);
      context.timer().startPhase("retractions");
      retractions.releaseRewrites(pending, result.groupsToLoad);
      pending.applyRewrites();
      return result;
    }
  }

  private int findStartPosition(BatchPlan plan, int batch) {
    return batch < plan.getBatchCount()
        ? cells.findPosition(cells.getRowOfEntry(plan.getStart(batch)))
        : cells.getRowCount();
  }
}
