package dev.fdrepair.repair.decision;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Schedules one batch of the {@link UnambiguousRepairPhase} on one worker: the tasks that start its
 * searches, and then their lookups. The pass task owns an instance.
 *
 * <p>Nearly every long chain of lookups belongs to a row with several minority cells. If lookups
 * take rounds, those rows start first, and the tasks of the others run while they wait.
 */
final class MinorityRowTasks {
  private static final int ROWS_PER_TASK = 256;

  /** A row with more entries is among the first. They take about half of the tasks' time. */
  private static final int MAX_DEFERRED_ENTRY_COUNT = 2;

  private final EngineContext context;
  private final MinorityRowBatch batch;
  private final SearchRunner searches;
  private final List<int[]> positionsByTask = new ArrayList<>();

  /** The number of the tasks that precede all lookups. */
  private final int firstTaskCount;

  /** By task, its searches that wait for their first lookups. */
  private final List<List<RowEvaluation>> waitingByTask;

  /** The tasks below this number have run. */
  private int finishedTaskCount;

  /**
   * Takes the positions {@code [start, end)} of {@code cells}.
   *
   * @param maxRowCount an upper bound of all workers' rows
   */
  MinorityRowTasks(
      EngineContext context,
      DecisionModel model,
      MinorityCells cells,
      int start,
      int end,
      long maxRowCount) {
    this.context = context;
    batch = new MinorityRowBatch(context, model, cells, start, end);
    searches = new SearchRunner(context, maxRowCount);
    boolean defersRows =
        searches.requiresRounds()
            && end - start >= context.parameters().get(Parameter.MIN_PIPELINED_ROW_COUNT);
    IntPredicate isDeferred =
        position ->
            defersRows
                && cells.getFirstEntry(position + 1) - cells.getFirstEntry(position)
                    <= MAX_DEFERRED_ENTRY_COUNT;
    addTasks(IntStream.range(start, end).filter(isDeferred.negate()));
    firstTaskCount = positionsByTask.size();
    addTasks(IntStream.range(start, end).filter(isDeferred));
    waitingByTask = new ArrayList<>(Collections.nCopies(positionsByTask.size(), List.of()));
  }

  /** Runs the collective {@code step}, and tasks while that waits for other workers. */
  void runTasksDuringRounds(Runnable step) {
    context.exchange().runWithIdleWork(step, this::tryRunNextTask);
  }

  /** Returns the outcomes of this worker's rows. Collective. */
  MinorityRowBatch runTasks() {
    searches.serveLookups();
    context.timer().startPhase("tasks");
    List<RowEvaluation> waiting = finishTasks(0, firstTaskCount);
    context.timer().startPhase("unambiguous");
    if (firstTaskCount < positionsByTask.size()) {
      searches.deferSearches(() -> finishTasks(firstTaskCount, positionsByTask.size()));
    }
    runTasksDuringRounds(() -> searches.completeSearches(waiting, batch::finishSearch));
    return batch;
  }

  private void addTasks(IntStream positions) {
    for (List<Integer> part : Lists.partition(Ints.asList(positions.toArray()), ROWS_PER_TASK)) {
      positionsByTask.add(Ints.toArray(part));
    }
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
   * Runs the remaining tasks below {@code end}, and takes the searches of those from {@code start}.
   */
  private List<RowEvaluation> finishTasks(int start, int end) {
    int firstRemaining = finishedTaskCount;
    finishedTaskCount = Math.max(firstRemaining, end);
    context
        .scheduler()
        .runInParallel(
            finishedTaskCount - firstRemaining, index -> runTask(firstRemaining + index));
    List<RowEvaluation> waiting = new ArrayList<>();
    for (int task = start; task < end; task++) {
      waiting.addAll(waitingByTask.set(task, List.of()));
    }
    return waiting;
  }

  private void runTask(int task) {
    context.scheduler().yieldTask();
    int[] positions = positionsByTask.get(task);
    context.exchange().getTrace().addCount(RoundTrace.Counter.ROWS, positions.length);
    waitingByTask.set(task, batch.startSearches(positions));
  }
}
