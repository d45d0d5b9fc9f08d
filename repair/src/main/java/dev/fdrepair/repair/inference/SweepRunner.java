package dev.fdrepair.repair.inference;

import com.google.common.collect.Lists;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs the searches of one sweep on this worker, and batches their lookups into collective calls.
 * The pass task owns it.
 */
final class SweepRunner {
  /** Bounds the searches that are in memory at once. More rows take more lookup batches. */
  private static final int MAX_ROWS_PER_CHUNK = 1 << 18;

  private static final int ROWS_PER_TASK = 256;

  private final InferenceContext context;
  private final InferenceModel model;
  private final Sweep sweep;

  SweepRunner(InferenceContext context, InferenceModel model, Sweep sweep) {
    this.context = context;
    this.model = model;
    this.sweep = sweep;
  }

  /**
   * Examines the rows of {@code groups}, and rewrites them after all have decided. Collective.
   *
   * @param excludedGroups groups whose rows are left to the next sweep
   * @return the groups in which a row of this worker contests the majority
   */
  Set<GroupKey> examineRows(List<GroupRows> groups, List<GroupRows> excludedGroups) {
    List<List<SelectedRow>> chunks =
        Lists.partition(groupByRow(groups, excludedGroups), MAX_ROWS_PER_CHUNK);
    List<SweepTask> finishedTasks = new ArrayList<>();
    boolean hasMoreChunks = true;
    for (int index = 0; hasMoreChunks; index++) {
      List<SelectedRow> rows = index < chunks.size() ? chunks.get(index) : List.of();
      List<SweepTask> tasks =
          Lists.partition(rows, ROWS_PER_TASK).stream()
              .map(part -> new SweepTask(model, sweep, part))
              .toList();
      hasMoreChunks = runTasks(tasks, index + 1 < chunks.size());
      finishedTasks.addAll(tasks);
    }
    Set<GroupKey> contestedGroups = new LinkedHashSet<>();
    for (SweepTask task : finishedTasks) {
      task.applyRewrites();
      contestedGroups.addAll(task.getContestedGroups());
    }
    return contestedGroups;
  }

  /** Returns whether {@code hasMoreChunks} is true on any worker. */
  private boolean runTasks(List<SweepTask> tasks, boolean hasMoreChunks) {
    boolean anyHasMoreChunks = false;
    for (int batchIndex = 0; batchIndex < sweep.getLookupBatchCount(); batchIndex++) {
      List<Group> requests = advanceTasks(tasks, batchIndex);
      long waitingCount = tasks.stream().mapToLong(SweepTask::getWaitingRowCount).sum();
      long[] totals =
          context.exchange().sumLongs(waitingCount, requests.size(), hasMoreChunks ? 1 : 0);
      anyHasMoreChunks = totals[2] > 0;
      if (totals[0] == 0) {
        return anyHasMoreChunks;
      }
      if (totals[1] > 0) {
        lookUpGroups(sweep.hasReverseLookups(batchIndex) ? applyBudget(requests) : requests);
      }
    }
    advanceTasks(tasks, sweep.getLookupBatchCount());
    return anyHasMoreChunks;
  }

  private List<Group> advanceTasks(List<SweepTask> tasks, int batchIndex) {
    context
        .scheduler()
        .runInParallel(tasks.size(), index -> tasks.get(index).advanceSearches(batchIndex));
    return tasks.stream().flatMap(task -> task.getRequests().stream()).toList();
  }

  private List<Group> applyBudget(List<Group> requests) {
    long[] counts = new long[model.rules().getDeterminantCount()];
    requests.stream()
        .filter(Group::isReverseLookup)
        .forEach(lookup -> counts[lookup.getDeterminant().index()]++);
    var budget =
        new ReverseLookupBudget(context.exchange().sumLongs(counts), model.tableRowCount());
    return requests.stream()
        .filter(group -> !group.isReverseLookup() || budget.allowsLookup(group))
        .toList();
  }

  private void lookUpGroups(List<Group> groups) {
    List<GroupSummary> summaries =
        context.counter().lookUpGroups(groups.stream().map(Group::getKey).toList());
    for (int index = 0; index < groups.size(); index++) {
      groups.get(index).setSummary(summaries.get(index));
    }
  }

  /** Returns the rows in ascending order, each with its groups in the order of the determinants. */
  private List<SelectedRow> groupByRow(List<GroupRows> groups, List<GroupRows> excludedGroups) {
    List<GroupRows> sortedGroups =
        groups.stream()
            .filter(group -> model.rules().getDependents(group.determinant().index()).length > 0)
            .sorted(Comparator.comparingInt(group -> group.determinant().index()))
            .toList();
    var excludedRows = new BitSet();
    excludedGroups.forEach(group -> Arrays.stream(group.rows()).forEach(excludedRows::set));
    var rowAndGroupIndexes = new LongArrayList();
    for (int index = 0; index < sortedGroups.size(); index++) {
      for (int row : sortedGroups.get(index).rows()) {
        if (!excludedRows.get(row)) {
          rowAndGroupIndexes.add(((long) row << Integer.SIZE) | index);
        }
      }
    }
    rowAndGroupIndexes.unstableSort(null);
    List<SelectedRow> rows = new ArrayList<>();
    for (long pair : rowAndGroupIndexes.toLongArray()) {
      int row = (int) (pair >>> Integer.SIZE);
      if (rows.isEmpty() || rows.getLast().row() != row) {
        rows.add(new SelectedRow(row, new ArrayList<>(2)));
      }
      rows.getLast().groups().add(sortedGroups.get((int) pair));
    }
    return rows;
  }
}
