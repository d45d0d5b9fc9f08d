package dev.fdrepair.repair.inference;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.collective.Chunks;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Violations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs the searches of one sweep on this worker, and batches their lookups into collective calls.
 * The pass task owns it.
 */
final class SweepRunner {
  /** The heap that one row's search occupies. */
  private static final int BYTES_PER_ROW = 4096;

  /** A task reads the cells of its rows in one batch, which must fit in the CPU cache. */
  private static final int MAX_ROWS_PER_TASK = 1024;

  /** Searches differ widely in cost, so each thread needs many tasks for an even load. */
  private static final int MIN_TASKS_PER_THREAD = 32;

  private final InferenceContext context;
  private final InferenceModel model;
  private final Sweep sweep;

  SweepRunner(InferenceContext context, InferenceModel model, Sweep sweep) {
    this.context = context;
    this.model = model;
    this.sweep = sweep;
  }

  /**
   * Examines the rows of {@code violations}, and rewrites them after all have decided. Collective.
   *
   * @param excludedRows the rows that are left to the next sweep
   * @return the groups in which a row of this worker contests the majority
   */
  @CanIgnoreReturnValue
  Set<GroupKey> examineRows(Violations violations, BitSet excludedRows) {
    var rows = new SelectedRows(violations.localGroups(), model.rules(), excludedRows);
    int minTaskCount = MIN_TASKS_PER_THREAD * context.scheduler().getParallelism();
    int rowsPerTask = Math.clamp(rows.getRowCount() / minTaskCount, 1, MAX_ROWS_PER_TASK);
    long budgetBytes =
        context.exchange().reduceLongs(new long[] {context.memoryBudgetBytes()}, Math::min)[0];
    int rowsPerChunk = Math.clamp(budgetBytes / BYTES_PER_ROW, 1, Integer.MAX_VALUE);
    List<SweepTask> tasks = new ArrayList<>();
    for (int start = 0; start < rows.getRowCount(); start += rowsPerTask) {
      tasks.add(
          new SweepTask(
              model, sweep, rows, start, Math.min(start + rowsPerTask, rows.getRowCount())));
    }
    int tasksPerChunk = Math.ceilDiv(rowsPerChunk, rowsPerTask);
    List<List<SweepTask>> chunks = Lists.partition(tasks, tasksPerChunk);
    int chunkCount =
        Chunks.countChunks(context.exchange(), violations, rows.getRowCount(), rowsPerChunk);
    for (int index = 0; index < chunkCount; index++) {
      runTasks(index < chunks.size() ? chunks.get(index) : List.of());
    }
    Set<GroupKey> contestedGroups = new LinkedHashSet<>();
    for (SweepTask task : tasks) {
      task.applyRewrites();
      contestedGroups.addAll(task.getContestedGroups());
    }
    return contestedGroups;
  }

  private void runTasks(List<SweepTask> tasks) {
    for (int batchIndex = 0; batchIndex < sweep.getLookupBatchCount(); batchIndex++) {
      advanceTasks(tasks, batchIndex);
      List<Group> requests = new ArrayList<>();
      tasks.forEach(task -> requests.addAll(task.getRequests()));
      lookUpGroups(requests);
    }
    advanceTasks(tasks, sweep.getLookupBatchCount());
  }

  private void advanceTasks(List<SweepTask> tasks, int batchIndex) {
    context
        .scheduler()
        .runInParallel(tasks.size(), index -> tasks.get(index).advanceRows(batchIndex));
  }

  private void lookUpGroups(List<Group> groups) {
    List<GroupSummary> summaries =
        context.counter().lookUpGroups(groups.stream().map(Group::getKey).toList());
    for (int index = 0; index < groups.size(); index++) {
      groups.get(index).setSummary(summaries.get(index));
    }
  }
}
