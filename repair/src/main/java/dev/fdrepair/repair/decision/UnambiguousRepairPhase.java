package dev.fdrepair.repair.decision;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorCounts;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.decision.statistics.MinorityRowReader;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the rows that lose to unread majorities by a decisive margin, which are most dirty rows.
 * It uses the engine's search and cost function, but no vote, so a row's objects live only for as
 * long as it waits for lookups.
 */
record UnambiguousRepairPhase(
    EngineContext context, CostFunction costs, DecisionWriter writer, MinorityCells cells) {

  private static final int ROWS_PER_TASK = 256;

  /**
   * What the phase has learned on this worker.
   *
   * @param errorCounts the errors that its rewrites correct
   * @param groupsToLoad the groups whose majority a row has challenged
   */
  record Result(ErrorCounts errorCounts, GroupKeySet groupsToLoad) {}

  /**
   * What remains of a row once its search is complete. It survives collections, so it has few
   * objects.
   *
   * @param errorCounters see {@link ErrorCounts#listCounters}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Outcome(
      byte @Nullable [] rewrites,
      long[] errorCounters,
      List<GroupKey> groupsToLoad,
      List<RetractionCheck.Majority> uncheckedMajorities) {}

  /** Makes the rewrites. Collective. */
  Result repairRows() {
    try (MemoryAccount memory = context.memory().openChild();
        var pending = new PendingRewrites(context);
        var retractions = new RetractionCheck(context)) {
      BatchPlan plan =
          BatchPlan.planBatches(
              context,
              cells.getFirstEntry(cells.getRowCount()),
              entry -> cells.getRow(findPosition(cells::getFirstEntry, entry)),
              cells::getGroup);
      var reduction = new ReductionBatch();
      Supplier<long[]> batchCount = reduction.addMaximums(plan.getBatchCount());
      context.counter().attachReductions(reduction);
      var result = new Result(new ErrorCounts(), new GroupKeySet(context));
      // The lookups of the first batch bring the number of batches.
      for (int batch = 0; batch == 0 || batch < batchCount.get()[0]; batch++) {
        memory.resizeTo(plan.getByteCount(batch));
        for (Outcome outcome :
            evaluateRows(findStartPosition(plan, batch), findStartPosition(plan, batch + 1))) {
          if (outcome != null) {
            outcome.groupsToLoad.forEach(result.groupsToLoad::addKey);
            result.errorCounts.incrementCounters(outcome.errorCounters);
            if (outcome.rewrites != null && outcome.uncheckedMajorities.isEmpty()) {
              pending.addRow(outcome.rewrites);
            } else if (outcome.rewrites != null) {
              retractions.addRow(outcome.rewrites, outcome.uncheckedMajorities);
            }
          }
        }
      }
      memory.resizeTo(0);
      retractions.releaseRewrites(pending, result.groupsToLoad);
      pending.applyRewrites();
      return result;
    }
  }

  /** Returns the outcome of each position from {@code start} to before {@code end}. Collective. */
  private @Nullable Outcome[] evaluateRows(int start, int end) {
    context.counter().serveLookups();
    var outcomes = new @Nullable Outcome[end - start];
    List<RowEvaluation> waiting = new ArrayList<>();
    List<Integer> taskStarts =
        IntStream.iterate(start, first -> first < end, first -> first + ROWS_PER_TASK)
            .boxed()
            .toList();
    context
        .scheduler()
        .mapInParallel(taskStarts, first -> startSearches(first, end, outcomes, start))
        .forEach(waiting::addAll);
    new SearchRunner(context)
        .completeSearches(
            waiting,
            evaluation -> {
              int position = findPosition(cells::getRow, evaluation.getRow().getIndex());
              outcomes[position - start] = createOutcome(evaluation, position);
            });
    return outcomes;
  }

  /**
   * Starts the searches of one task's rows, from the position {@code first}, and returns those that
   * wait for lookups. The others get their element of {@code outcomes}, which starts at {@code
   * start}.
   */
  private List<RowEvaluation> startSearches(
      int first, int end, @Nullable Outcome[] outcomes, int start) {
    int sourceColumn = costs.getErrorModel().getSources().column();
    int[] positions = IntStream.range(first, end).limit(ROWS_PER_TASK).toArray();
    int[] keyColumns = Ints.toArray(context.getTable().getSchema().keyColumns());
    var reader =
        new MinorityRowReader(
            context.rules(),
            cells,
            positions,
            sourceColumn == RuleIndex.NONE
                ? keyColumns
                : Ints.concat(keyColumns, new int[] {sourceColumn}));
    List<RowEvaluation> waiting = new ArrayList<>();
    for (int position : positions) {
      RowEvaluation evaluation =
          new MinorityRow(context, cells, position)
              .createEvaluation(
                  reader.readRowWithGroups(), costs, context.getMaxLookupBatchCount());
      if (evaluation != null) {
        evaluation.advanceSearch();
        if (evaluation.isComplete()) {
          outcomes[position - start] = createOutcome(evaluation, position);
        } else {
          waiting.add(evaluation);
        }
      }
    }
    return waiting;
  }

  private Outcome createOutcome(RowEvaluation evaluation, int position) {
    List<GroupKey> groupsToLoad = new ArrayList<>(0);
    RowEvaluation.Choice choice = evaluation.findUnambiguousChoice(groupsToLoad::add);
    if (choice == null || !new MinorityRow(context, cells, position).leavesTiedGroups(choice)) {
      for (Conflict conflict : evaluation.getConflicts()) {
        if (RetractionCheck.mayBeRetracted(evaluation.getRow().getTimeline(), conflict)) {
          groupsToLoad.add(conflict.group().getKey());
        }
      }
      return new Outcome(null, LongArrays.EMPTY_ARRAY, groupsToLoad, List.of());
    }
    List<CellRepair> repairs = choice.plan().repairs();
    int[] columns = new int[repairs.size()];
    var oldValues = new @Nullable Value[repairs.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = repairs.get(i).column();
      oldValues[i] = repairs.get(i).oldValue();
    }
    return new Outcome(
        writer.encodeRewrites(choice),
        ErrorCounts.listCounters(columns, oldValues, choice.row().getSourceMask()),
        List.of(),
        RetractionCheck.listMajorities(choice));
  }

  private int findStartPosition(BatchPlan plan, int batch) {
    return batch < plan.getBatchCount()
        ? findPosition(cells::getFirstEntry, plan.getStart(batch))
        : cells.getRowCount();
  }

  /** Returns the last position at which the ascending {@code function} is at most {@code value}. */
  private int findPosition(IntUnaryOperator function, int value) {
    int low = 0;
    for (int high = cells.getRowCount() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (function.applyAsInt(middle) <= value) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
