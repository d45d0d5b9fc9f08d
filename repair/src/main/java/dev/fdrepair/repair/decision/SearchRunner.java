package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the searches of one worker's rows, and looks up the groups that they request. */
record SearchRunner(
    GroupCounter counter, Exchange exchange, Scheduler scheduler, long memoryBudgetBytes) {
  /**
   * An estimate of the heap that a row takes, with its groups, while it waits for lookups or a
   * vote.
   */
  static final int BYTES_PER_ROW = 2048;

  private static final int ROWS_PER_TASK = 256;

  /** A search, with the groups that it waits for. */
  private record Search(int index, @Nullable RowAssessment assessment, List<Group> requests) {}

  /**
   * Returns when the searches of all workers are complete. A row counts its own batches of lookups,
   * so the memory budget changes only when it gets them. Collective.
   *
   * @param factory creates the search with an index below {@code count}, or null to skip it
   * @param consumer receives each completed search with its index. Any thread may call either
   *     function.
   */
  void completeSearches(
      int count,
      IntFunction<@Nullable RowAssessment> factory,
      ObjIntConsumer<RowAssessment> consumer) {
    int maxWaitingCount = Math.clamp(memoryBudgetBytes / BYTES_PER_ROW, 1, Integer.MAX_VALUE);
    List<Search> waiting = List.of();
    int nextIndex = 0;
    while (true) {
      waiting = advanceSearches(waiting, factory, consumer);
      while (nextIndex < count && waiting.size() <= maxWaitingCount / 2) {
        int endIndex = nextIndex + Math.min(count - nextIndex, maxWaitingCount - waiting.size());
        waiting.addAll(
            advanceSearches(
                IntStream.range(nextIndex, endIndex)
                    .mapToObj(index -> new Search(index, null, List.of()))
                    .toList(),
                factory,
                consumer));
        nextIndex = endIndex;
      }
      List<Group> groups = new ArrayList<>();
      waiting.forEach(search -> groups.addAll(search.requests()));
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

  /** Returns the searches that request further groups. */
  private List<Search> advanceSearches(
      List<Search> searches,
      IntFunction<@Nullable RowAssessment> factory,
      ObjIntConsumer<RowAssessment> consumer) {
    return Lists.newArrayList(
        Iterables.concat(
            scheduler.mapInParallel(
                Lists.partition(searches, ROWS_PER_TASK),
                task -> {
                  List<Search> waiting = new ArrayList<>();
                  for (Search search : task) {
                    RowAssessment assessment =
                        search.assessment() != null
                            ? search.assessment()
                            : factory.apply(search.index());
                    if (assessment == null) {
                      continue;
                    }
                    List<Group> requests = assessment.advanceSearch();
                    if (requests.isEmpty()) {
                      consumer.accept(assessment, search.index());
                    } else {
                      waiting.add(new Search(search.index(), assessment, requests));
                    }
                  }
                  return waiting;
                })));
  }
}
