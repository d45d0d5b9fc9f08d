package dev.fdrepair.repair.decision;

import com.google.common.collect.Lists;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the searches of one batch of rows, and looks up the groups that they request. */
record SearchRunner(EngineContext context) {
  /**
   * Alternates between lookups and searches until all workers' searches are complete. Collective.
   *
   * @param waiting each is complete, or has made its requests. It is emptied, so that the objects
   *     of a row become garbage once its search is complete.
   * @param maxBatchCount the batches of lookups that a search can still request; equal on all
   *     workers
   * @param consumer receives each search that completes, on any thread
   */
  void completeSearches(
      List<RowEvaluation> waiting, int maxBatchCount, Consumer<RowEvaluation> consumer) {
    waiting.removeIf(RowEvaluation::isComplete);
    for (int batch = 0; batch < maxBatchCount && lookUpGroups(listRequests(waiting)); batch++) {
      advanceSearches(waiting, consumer);
      waiting.removeIf(RowEvaluation::isComplete);
    }
  }

  /** Advances each incomplete search with the groups that it knows. */
  void advanceSearches(List<RowEvaluation> evaluations, Consumer<RowEvaluation> consumer) {
    context.runInParallel(
        evaluations.size(),
        index -> {
          RowEvaluation evaluation = evaluations.get(index);
          if (!evaluation.isComplete()) {
            evaluation.advanceSearch();
            if (evaluation.isComplete()) {
              consumer.accept(evaluation);
            }
          }
        });
  }

  static List<Group> listRequests(List<RowEvaluation> evaluations) {
    List<Group> groups = new ArrayList<>();
    evaluations.forEach(evaluation -> groups.addAll(evaluation.getRequests()));
    return groups;
  }

  /** Sets the summary of each group, and returns whether any worker had one. Collective. */
  boolean lookUpGroups(List<Group> groups) {
    Optional<List<GroupSummary>> summaries =
        context.counter().lookUpGroupsIfAny(Lists.transform(groups, Group::getKey));
    for (int i = 0; i < groups.size(); i++) {
      groups.get(i).setSummary(summaries.orElseThrow().get(i));
    }
    return summaries.isPresent();
  }
}
