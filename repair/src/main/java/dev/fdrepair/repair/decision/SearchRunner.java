package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches of one batch of rows, and looks up the groups that they request. A worker
 * advances at its own pace, by direct lookups. It enters a round only with the lookups that those
 * cannot serve, or when it has finished, and answers the others' lookups meanwhile.
 */
record SearchRunner(EngineContext context) {
  private static final int SEARCHES_PER_TASK = 8;

  /** On a large cluster a call carries about one key, so rounds are cheaper much sooner. */
  private static final int SPARSE_CALL_DIVISOR = 8;

  /** Lets other workers look up groups here, until the next round. */
  void serveLookups() {
    context.counter().serveLookups();
  }

  /**
   * Alternates between lookups and searches until all workers' searches are complete. Collective.
   *
   * @param waiting each is complete, or has made its requests. It is emptied, so that the objects
   *     of a row become garbage once its search is complete.
   * @param consumer receives each search that completes, on any thread
   */
  void completeSearches(List<RowEvaluation> waiting, Consumer<RowEvaluation> consumer) {
    completeSearches(waiting, consumer, () -> {});
  }

  /** Also runs {@code beforeRounds} each time before this worker enters rounds. */
  void completeSearches(
      List<RowEvaluation> waiting, Consumer<RowEvaluation> consumer, Runnable beforeRounds) {
    waiting.removeIf(RowEvaluation::isComplete);
    do {
      serveLookups();
      advanceWithoutRounds(waiting, consumer);
      beforeRounds.run();
    } while (lookUpInRounds(listRequests(waiting)));
  }

  /** Advances each incomplete search with the groups that it knows. */
  void advanceSearches(List<RowEvaluation> evaluations, Consumer<RowEvaluation> consumer) {
    context.runInParallel(
        evaluations.size(),
        SEARCHES_PER_TASK,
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

  /** Returns the requested groups that are still unknown. */
  private static List<Group> listRequests(List<RowEvaluation> evaluations) {
    List<Group> groups = new ArrayList<>();
    evaluations.forEach(evaluation -> groups.addAll(evaluation.getRequests()));
    groups.removeIf(Group::isKnown);
    return groups;
  }

  /**
   * Sets the summary of each group, and of the requests of {@code waiting} as far as that takes no
   * further round. The other workers join its rounds from this method or from {@link
   * #completeSearches}. All workers must call that one next.
   */
  void lookUpGroups(List<Group> groups, List<RowEvaluation> waiting) {
    serveLookups();
    List<Group> unknownGroups = listRequests(waiting);
    unknownGroups.addAll(groups);
    lookUpDirectly(unknownGroups);
    if (!Iterables.all(groups, Group::isKnown)) {
      unknownGroups.removeIf(Group::isKnown);
      var _ = lookUpInRounds(unknownGroups);
      serveLookups();
    }
  }

  /** Sets the summary of each group, and returns whether any worker had one. Collective. */
  boolean lookUpInRounds(List<Group> groups) {
    Optional<List<GroupSummary>> summaries =
        context.counter().lookUpGroupsIfAny(Lists.transform(groups, Group::getKey));
    for (int i = 0; i < groups.size(); i++) {
      groups.get(i).setSummary(summaries.orElseThrow().get(i));
    }
    return summaries.isPresent();
  }

  /** Advances incomplete searches, and leaves in {@code waiting} those that need a round. */
  void advanceWithoutRounds(List<RowEvaluation> waiting, Consumer<RowEvaluation> consumer) {
    List<RowEvaluation> ready = new ArrayList<>(waiting);
    waiting.clear();
    while (!ready.isEmpty()) {
      lookUpDirectly(listRequests(ready));
      ready.removeIf(evaluation ->
          !Iterables.all(evaluation.getRequests(), Group::isKnown) && waiting.add(evaluation));
      advanceSearches(ready, consumer);
      ready.removeIf(RowEvaluation::isComplete);
    }
  }

  private void lookUpDirectly(List<Group> groups) {
    double maxCallCount = context.parameters().get(Parameter.MAX_DIRECT_CALL_COUNT);
    if (context.exchange().getWorkerCount() <= maxCallCount
        || groups.size() <= maxCallCount / SPARSE_CALL_DIVISOR) {
      List<@Nullable GroupSummary> summaries =
          context.counter().lookUpGroupsDirectly(Lists.transform(groups, Group::getKey));
      for (int i = 0; i < groups.size(); i++) {
        GroupSummary summary = summaries.get(i);
        if (summary != null) {
          groups.get(i).setSummary(summary);
        }
      }
    }
  }
}
