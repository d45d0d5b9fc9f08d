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
      List<RowAssessment> waiting, int maxBatchCount, Consumer<RowAssessment> consumer) {
    waiting.removeIf(RowAssessment::isComplete);
    for (int batch = 0; batch < maxBatchCount && lookUpGroups(listRequests(waiting)); batch++) {
      advanceSearches(waiting, consumer);
      waiting.removeIf(RowAssessment::isComplete);
    }
  }

  /** Advances each incomplete search with the groups that it knows. */
  void advanceSearches(List<RowAssessment> assessments, Consumer<RowAssessment> consumer) {
    context.runInParallel(
        assessments.size(),
        index -> {
          RowAssessment assessment = assessments.get(index);
          if (!assessment.isComplete()) {
            assessment.advanceSearch();
            if (assessment.isComplete()) {
              consumer.accept(assessment);
            }
          }
        });
  }

  static List<Group> listRequests(List<RowAssessment> assessments) {
    List<Group> groups = new ArrayList<>();
    assessments.forEach(assessment -> groups.addAll(assessment.getRequests()));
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
