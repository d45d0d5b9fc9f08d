package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.task.TaskQueue;
import dev.fdrepair.repair.wire.ByteSlice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Schedules one batch of the {@link UnambiguousRepairPhase} on one worker: its own tasks, those
 * that it can steal, and then the lookups of both. The pass task owns an instance.
 */
final class MinorityRowTasks implements TaskQueue.Tasks {
  private static final int ROWS_PER_TASK = 256;

  private final EngineContext context;
  private final DecisionModel model;
  private final MinorityCells cells;
  private final int start;
  private final int end;
  private final MinorityRowBatch ownBatch;
  private final MinorityRowCodec codec;

  /** By own task, its searches that wait for their first lookups. */
  private final List<List<RowEvaluation>> waitingByTask;

  private final List<StolenBatch> stolenBatches = new ArrayList<>();
  private final IdentityHashMap<RowEvaluation, MinorityRowBatch> stolenBatchesBySearch =
      new IdentityHashMap<>();

  // The tasks that have run before runTasks, and their time.
  private int finishedTaskCount;
  private long finishedTaskNanos;

  private record StolenBatch(
      TaskQueue.StolenTask task,
      MemoryAccount memory,
      MinorityCells cells,
      MinorityRowBatch batch,
      List<RowEvaluation> waiting) {}

  /** Takes the positions {@code [start, end)} of {@code cells}. */
  MinorityRowTasks(
      EngineContext context, DecisionModel model, MinorityCells cells, int start, int end) {
    this.context = context;
    this.model = model;
    this.cells = cells;
    this.start = start;
    this.end = end;
    ownBatch = new MinorityRowBatch(context, model, cells, start, end);
    codec = new MinorityRowCodec(context, model.costs().getErrorModel().getSources().column());
    waitingByTask =
        new ArrayList<>(Collections.nCopies(Math.ceilDiv(end - start, ROWS_PER_TASK), List.of()));
  }

  /** Runs the collective {@code step}, and own tasks while that waits for other workers. */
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
    long startNanos = context.scheduler().getNanoTime();
    context.scheduler().yieldTask();
    runTask(finishedTaskCount++);
    finishedTaskNanos += context.scheduler().getNanoTime() - startNanos;
    return true;
  }

  /**
   * Returns the outcomes of this worker's rows. Those that another worker has computed have only
   * rewrites. Collective.
   *
   * @param maxRowCount an upper bound of all workers' rows
   * @param stolenOutcomes receives the outcomes of the rows that this worker has stolen
   */
  MinorityRowBatch runTasks(long maxRowCount, Consumer<MinorityRowBatch.Outcome> stolenOutcomes) {
    var searches = new SearchRunner(context, maxRowCount);
    searches.serveLookups();
    int victimCount =
        Math.ceilDiv(maxRowCount, ROWS_PER_TASK) < TaskQueue.MIN_REMAINING_TASK_COUNT
            ? 0
            : (int) context.parameters().get(Parameter.VICTIM_COUNT);
    var queue =
        new TaskQueue(
            context.exchange(),
            context.scheduler(),
            finishedTaskCount,
            finishedTaskNanos,
            waitingByTask.size(),
            victimCount,
            this);
    context.timer().startPhase("tasks");
    queue.runOwnTasks();
    context.timer().startPhase("unambiguous");
    List<RowEvaluation> waiting = Lists.newArrayList(Iterables.concat(waitingByTask));
    waitingByTask.clear();
    // Stealing precedes the lookups, because those wait for the slow workers too.
    while (stealTasks(queue, waiting)) {
      returnResults(queue, stolenOutcomes);
    }
    searches.completeSearches(
        waiting,
        search -> stolenBatchesBySearch.getOrDefault(search, ownBatch).finishSearch(search),
        () -> {
          returnResults(queue, stolenOutcomes);
          queue.prepareRound();
        });
    return ownBatch;
  }

  @Override
  public void runTask(int task) {
    countRows(getStart(task + 1) - getStart(task));
    waitingByTask.set(task, ownBatch.startSearches(getStart(task), getStart(task + 1)));
  }

  @Override
  public Optional<TaskQueue.Input> encodeInput(int task, long maxBytes) {
    int rowCount = getStart(task + 1) - getStart(task);
    return codec
        .encodeRows(cells, getStart(task), getStart(task + 1), maxBytes)
        .map(message ->
            new TaskQueue.Input(
                MinorityRowCodec.estimateBytes(rowCount, message.getLength()), message));
  }

  @Override
  public void addResult(int task, ByteSlice result) {
    codec.decodeResult(result, ownBatch, cells, getStart(task));
  }

  /** Adds the stolen searches that need lookups to {@code waiting}. Returns whether it stole. */
  private boolean stealTasks(TaskQueue queue, List<RowEvaluation> waiting) {
    long heldBytes =
        stolenBatches.stream().mapToLong(stolen -> stolen.task.input().byteCount()).sum();
    List<TaskQueue.StolenTask> tasks = queue.stealTasks((context.getBatchBytes() - heldBytes) / 2);
    for (StolenBatch stolen : context.scheduler().mapInParallel(tasks, this::startStolenTask)) {
      stolenBatches.add(stolen);
      waiting.addAll(stolen.waiting);
      stolen.waiting.forEach(search -> stolenBatchesBySearch.put(search, stolen.batch));
      context.timer().countStolenRows(stolen.cells.getRowCount());
    }
    return !tasks.isEmpty();
  }

  private StolenBatch startStolenTask(TaskQueue.StolenTask task) {
    MemoryAccount memory = context.memory().openChild();
    memory.reserveBytes(task.input().byteCount());
    MinorityCells stolenCells = codec.decodeRows(task.input().message(), memory);
    int rowCount = stolenCells.getRowCount();
    countRows(rowCount);
    var batch = new MinorityRowBatch(context, model, stolenCells, 0, rowCount);
    return new StolenBatch(task, memory, stolenCells, batch, batch.startSearches(0, rowCount));
  }

  /** Queues the results of the stolen tasks that are complete, and frees those. */
  private void returnResults(TaskQueue queue, Consumer<MinorityRowBatch.Outcome> stolenOutcomes) {
    for (Iterator<StolenBatch> batches = stolenBatches.iterator(); batches.hasNext(); ) {
      StolenBatch stolen = batches.next();
      if (Iterables.all(stolen.waiting, RowEvaluation::isComplete)) {
        stolen.batch.forEachOutcome(stolenOutcomes);
        queue.addResult(stolen.task, codec.encodeResult(stolen.batch, stolen.cells));
        stolen.waiting.forEach(stolenBatchesBySearch::remove);
        stolen.memory.close();
        batches.remove();
      }
    }
  }

  private void countRows(int rowCount) {
    context.exchange().getTrace().addCount(RoundTrace.Counter.ROWS, rowCount);
  }

  private int getStart(int task) {
    return Math.min(end, start + task * ROWS_PER_TASK);
  }
}
