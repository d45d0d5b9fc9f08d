package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Schedules one batch of the {@link UnambiguousRepairPhase} on one worker: the tasks that start its
 * searches, and then their lookups. The pass task owns an instance.
 */
final class MinorityRowTasks {
  private static final int ROWS_PER_TASK = 256;

  private final EngineContext context;
  private final int start;
  private final int end;
  private final MinorityRowBatch batch;

  /** By task, its searches that wait for their first lookups. */
  private final List<List<RowEvaluation>> waitingByTask;

  /** The tasks that have run before {@link #runTasks}. */
  private int finishedTaskCount;

  /** Takes the positions {@code [start, end)} of {@code cells}. */
  MinorityRowTasks(
      EngineContext context, DecisionModel model, MinorityCells cells, int start, int end) {
    this.context = context;
    this.start = start;
    this.end = end;
    batch = new MinorityRowBatch(context, model, cells, start, end);
    waitingByTask =
        new ArrayList<>(Collections.nCopies(Math.ceilDiv(end - start, ROWS_PER_TASK), List.of()));
  }

  /** Runs the collective {@code step}, and tasks while that waits for other workers. */
  void runTasksDuringRounds(Runnable step) {
    context.exchange().runWithIdleWork(step, this::tryRunNextTask);
  }

  private boolean tryRunNextTask() {
    if (finishedTaskCount
        >= Math.min(
            waitingByTask.size(), context.parameters().get(Parameter.MAX_IDLE_TASK_COUNT))) {
      return false;
    }
    context.exchange().throwIfCancelled();
    runTask(finishedTaskCount++);
    return true;
  }

  /**
   * Returns the outcomes of this worker's rows. Collective.
   *
   * @param maxRowCount an upper bound of all workers' rows
   */
  MinorityRowBatch runTasks(long maxRowCount) {
    var searches = new SearchRunner(context, maxRowCount);
    searches.serveLookups();
    context.timer().startPhase("tasks");
    context
        .scheduler()
        .runInParallel(
            waitingByTask.size() - finishedTaskCount, index -> runTask(finishedTaskCount + index));
    context.timer().startPhase("unambiguous");
    List<RowEvaluation> waiting = Lists.newArrayList(Iterables.concat(waitingByTask));
    waitingByTask.clear();
    searches.completeSearches(waiting, batch::finishSearch);
    return batch;
  }

  private void runTask(int task) {
    context.scheduler().yieldTask();
    int first = start + task * ROWS_PER_TASK;
    int limit = Math.min(end, first + ROWS_PER_TASK);
    context.exchange().getTrace().addCount(RoundTrace.Counter.ROWS, limit - first);
    waitingByTask.set(task, batch.startSearches(first, limit));
  }
}
