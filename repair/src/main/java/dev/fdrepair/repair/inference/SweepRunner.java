package dev.fdrepair.repair.inference;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.table.RewriteCause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches of one sweep on this worker, and batches their lookups into collective calls.
 * The pass task owns it.
 */
final class SweepRunner {
  /** Bounds the searches that are in memory at once. More rows take more lookup batches. */
  private static final int MAX_ROWS_PER_CHUNK = 1 << 18;

  private static final int ROWS_PER_TASK = 256;

  private record PendingRewrite(int row, int column, @Nullable Value value, RewriteCause cause) {}

  private record Membership(int row, GroupRows group) {}

  private final InferenceContext context;
  private final InferenceModel model;
  private final Sweep sweep;

  SweepRunner(InferenceContext context, InferenceModel model, Sweep sweep) {
    this.context = context;
    this.model = model;
    this.sweep = sweep;
  }

  /** Examines the rows of {@code groups}, and rewrites them after all have decided. Collective. */
  void examineRows(List<GroupRows> groups) {
    List<List<List<Membership>>> chunks = Lists.partition(groupByRow(groups), MAX_ROWS_PER_CHUNK);
    List<PendingRewrite> rewrites = new ArrayList<>();
    boolean hasMoreChunks = true;
    for (int index = 0; hasMoreChunks; index++) {
      List<List<Membership>> rows = index < chunks.size() ? chunks.get(index) : List.of();
      List<Task> tasks = Lists.partition(rows, ROWS_PER_TASK).stream().map(Task::new).toList();
      hasMoreChunks = runTasks(tasks, index + 1 < chunks.size());
      tasks.forEach(task -> rewrites.addAll(task.rewrites));
    }
    for (PendingRewrite rewrite : rewrites) {
      model.table().setValue(rewrite.row(), rewrite.column(), rewrite.value(), rewrite.cause());
    }
  }

  /** Returns whether {@code hasMoreChunks} is true on any worker. */
  private boolean runTasks(List<Task> tasks, boolean hasMoreChunks) {
    boolean anyHasMoreChunks = false;
    for (int batchIndex = 0; batchIndex < sweep.getLookupBatchCount(); batchIndex++) {
      List<Group> requests = advanceTasks(tasks, batchIndex);
      long waitingCount = tasks.stream().mapToLong(task -> task.searches.size()).sum();
      long[] totals =
          context.exchange().sumLongs(waitingCount, requests.size(), hasMoreChunks ? 1 : 0);
      anyHasMoreChunks = totals[2] > 0;
      if (totals[0] == 0) {
        return anyHasMoreChunks;
      }
      if (totals[1] > 0) {
        lookUpGroups(requests);
      }
    }
    advanceTasks(tasks, sweep.getLookupBatchCount());
    return anyHasMoreChunks;
  }

  private List<Group> advanceTasks(List<Task> tasks, int batchIndex) {
    context
        .scheduler()
        .runInParallel(tasks.size(), index -> tasks.get(index).advanceSearches(batchIndex));
    return tasks.stream().flatMap(task -> task.requests.stream()).toList();
  }

  private void lookUpGroups(List<Group> groups) {
    List<GroupSummary> summaries =
        context.counter().lookUpGroups(groups.stream().map(Group::getKey).toList());
    for (int index = 0; index < groups.size(); index++) {
      groups.get(index).setSummary(summaries.get(index));
    }
  }

  /** Returns one list per row, in the order of the determinants. */
  private List<List<Membership>> groupByRow(List<GroupRows> groups) {
    List<Membership> memberships = new ArrayList<>();
    for (GroupRows group : groups) {
      if (model.rules().getDependents(group.determinant().index()).length > 0) {
        for (int row : group.rows()) {
          memberships.add(new Membership(row, group));
        }
      }
    }
    memberships.sort(
        Comparator.comparingInt(Membership::row)
            .thenComparingInt(membership -> membership.group().determinant().index()));
    List<List<Membership>> rows = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= memberships.size(); end++) {
      if (end == memberships.size() || memberships.get(end).row() != memberships.get(start).row()) {
        rows.add(memberships.subList(start, end));
        start = end;
      }
    }
    return rows;
  }

  /** The searches that one thread advances between two lookup batches. */
  private final class Task {
    private final List<List<Membership>> rows;
    private final List<Group> requests = new ArrayList<>();
    private final List<PendingRewrite> rewrites = new ArrayList<>();
    private List<RowSearch> searches = new ArrayList<>();

    Task(List<List<Membership>> rows) {
      this.rows = rows;
    }

    void advanceSearches(int batchIndex) {
      List<RowSearch> active = batchIndex == 0 ? createSearches() : searches;
      searches = new ArrayList<>();
      requests.clear();
      for (RowSearch search : active) {
        search.searchHypotheses();
        if (batchIndex < sweep.getLookupBatchCount() && requestLookups(search, batchIndex)) {
          searches.add(search);
        } else {
          for (Edit edit : sweep.chooseEdits(search)) {
            rewrites.add(
                new PendingRewrite(
                    search.getEvidence().getRow(),
                    edit.column(),
                    edit.value(),
                    edit.createCause()));
          }
        }
      }
    }

    /** Returns whether {@code search} waits for this batch or for a later one. */
    private boolean requestLookups(RowSearch search, int batchIndex) {
      boolean isWaiting = requests.addAll(search.listMissingGroups());
      if (sweep.hasReverseLookups(batchIndex)) {
        isWaiting |= requests.addAll(search.listReverseLookups());
      }
      return isWaiting
          || (sweep.hasReverseLookups(batchIndex + 1) && !search.listReverseLookups().isEmpty());
    }

    private List<RowSearch> createSearches() {
      List<RowSearch> created = new ArrayList<>();
      for (List<Membership> memberships : rows) {
        List<GroupRows> groups = Lists.transform(memberships, Membership::group);
        int row = memberships.getFirst().row();
        var evidence = new RowEvidence(model, row, groups, false);
        if (evidence.getConflicts().isEmpty() && sweep == Sweep.CONTESTED) {
          evidence = new RowEvidence(model, row, groups, true);
        }
        if (!evidence.getConflicts().isEmpty()
            && evidence.getConflicts().stream().noneMatch(Conflict::isDecidedByPreference)) {
          created.add(new RowSearch(evidence));
        }
      }
      return created;
    }
  }
}
