package dev.fdrepair.repair.decision;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorCounts;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.decision.statistics.MinorityRowReader;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The searches without a vote of the positions {@code [start, end)} of some minority cells. Several
 * threads may work on different positions.
 */
final class MinorityRowBatch {
  /**
   * What remains of a row once its search is complete. It survives collections, so it has few
   * objects.
   *
   * @param errorCounters see {@link ErrorCounts#listCounters}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Outcome(
      byte @Nullable [] rewrites,
      long[] errorCounters,
      List<GroupKey> groupsToLoad,
      List<RetractionCheck.Majority> uncheckedMajorities) {}

  private final EngineContext context;
  private final DecisionModel model;
  private final DecisionWriter writer;
  private final MinorityCells cells;
  private final int start;
  private final @Nullable Outcome[] outcomes;

  MinorityRowBatch(
      EngineContext context, DecisionModel model, MinorityCells cells, int start, int end) {
    this.context = context;
    this.cells = cells;
    this.start = start;
    this.model = model;
    writer = model.writer();
    outcomes = new Outcome[end - start];
  }

  private void setOutcome(int position, Outcome outcome) {
    outcomes[position - start] = outcome;
  }

  void forEachOutcome(Consumer<Outcome> action) {
    Arrays.stream(outcomes).filter(Objects::nonNull).forEach(action);
  }

  /** Sets the outcome of a search of {@link #startSearches} that has since completed. */
  void finishSearch(RowEvaluation evaluation) {
    int position = cells.findPosition(evaluation.getRow().getIndex());
    setOutcome(position, createOutcome(evaluation, position));
  }

  /**
   * Starts the searches of the ascending {@code positions}, and returns those that wait for
   * lookups. The others get their outcome.
   */
  List<RowEvaluation> startSearches(int[] positions) {
    int sourceColumn = model.costs().getErrorModel().getSources().column();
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
                  reader.readRowWithGroups(), model, context.getMaxLookupBatchCount());
      if (evaluation != null) {
        evaluation.advanceSearch();
        if (evaluation.isComplete()) {
          setOutcome(position, createOutcome(evaluation, position));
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
}
