package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.Group;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the searches of one worker's rows, and looks up the groups that they request. */
record SearchRunner(
    GroupCounter counter, Exchange exchange, Scheduler scheduler, long memoryBudgetBytes) {
  /** An estimate of the heap that one row's lookups take while they are in flight. */
  private static final int LOOKUP_BYTES_PER_ROW = 2048;

  private static final int ROWS_PER_TASK = 256;

  /**
   * Returns when the searches of all workers are complete. A row counts its own batches of lookups,
   * so the memory budget changes only when it gets them. Collective.
   */
  void completeSearches(List<RowAssessment> assessments, boolean allowsReverseLookups) {
    long maxActiveCount = Math.max(1, memoryBudgetBytes / LOOKUP_BYTES_PER_ROW);
    Iterator<RowAssessment> pending = assessments.iterator();
    List<RowAssessment> active = new ArrayList<>();
    while (true) {
      List<Group> groups = new ArrayList<>();
      do {
        while (active.size() < maxActiveCount && pending.hasNext()) {
          active.add(pending.next());
        }
        active = advanceSearches(active, allowsReverseLookups, groups);
      } while (groups.isEmpty() && pending.hasNext());
      Optional<List<GroupSummary>> summaries =
          counter.lookUpGroupsIfAny(Lists.transform(groups, Group::getKey));
      if (summaries.isEmpty()) {
        return;
      }
      for (int i = 0; i < groups.size(); i++) {
        groups.get(i).setSummary(summaries.get().get(i));
      }
    }
  }

  /** Calls {@code action} for each element, on all cores. */
  <T> void runInParallel(List<T> elements, Consumer<T> action) {
    List<List<T>> tasks = Lists.partition(elements, ROWS_PER_TASK);
    scheduler.runInParallel(tasks.size(), index -> tasks.get(index).forEach(action));
  }

  /** Adds the requests to {@code groups}, and returns the rows that made them. */
  private List<RowAssessment> advanceSearches(
      List<RowAssessment> active, boolean allowsReverseLookups, List<Group> groups) {
    List<List<List<Group>>> requestsByTask =
        scheduler.mapInParallel(
            Lists.partition(active, ROWS_PER_TASK),
            task ->
                task.stream()
                    .map(assessment -> assessment.advanceSearch(allowsReverseLookups))
                    .toList());
    Iterator<RowAssessment> assessments = active.iterator();
    List<RowAssessment> requesters = new ArrayList<>();
    for (List<Group> requests : Iterables.concat(requestsByTask)) {
      RowAssessment assessment = assessments.next();
      if (groups.addAll(requests)) {
        requesters.add(assessment);
      }
    }
    return requesters;
  }
}
