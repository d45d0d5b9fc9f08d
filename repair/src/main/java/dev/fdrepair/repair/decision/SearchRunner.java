package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches of one batch of rows, and looks up the groups that they request. A worker
 * advances at its own pace, by direct lookups. It enters a round only with the lookups that those
 * cannot serve, or when it has finished, and answers the others' lookups meanwhile.
 *
 * <p>On a large cluster, a call carries about one key, so many lookups take rounds. All workers
 * turn to direct lookups together, because one that needs a round would wait until the others had
 * completed their searches. The pass task owns an instance.
 */
final class SearchRunner {
  private static final int SEARCHES_PER_TASK = 8;

  /** For a loop that only reads a field of each object, which misses the cache. */
  private static final int OBJECTS_PER_TASK = 2048;

  /** About the keys of all batches of one search. */
  private static final int KEYS_PER_ROW = 6;

  /** A worker with this many times the keys that are expected of each takes rounds. */
  private static final int MAX_KEY_SKEW = 8;

  /**
   * Deferred searches join after so many batches. Those of the others have few keys by then, and
   * end at about the same time.
   */
  private static final int DEFERRING_BATCH_COUNT = 4;

  private final EngineContext context;
  private final double maxCallCount;

  /** An estimate of the keys that all workers have yet to look up. It is equal on all of them. */
  private long remainingKeyCount;

  private Runnable roundListener = () -> {};

  /** Null unless searches have yet to join. */
  private @Nullable Supplier<List<RowEvaluation>> deferredSearches;

  /** The batches of lookups that have taken rounds. */
  private int roundBatchCount;

  /** {@code rowCount} is an upper bound of the searches of all workers. */
  SearchRunner(EngineContext context, long rowCount) {
    this.context = context;
    maxCallCount = context.parameters().get(Parameter.MAX_DIRECT_CALL_COUNT);
    remainingKeyCount = KEYS_PER_ROW * rowCount;
  }

  /**
   * Runs {@code listener} before each batch of lookups that takes rounds, and the empty last one.
   */
  void setRoundListener(Runnable listener) {
    roundListener = listener;
  }

  /** Whether the next lookups take rounds, however few a worker has. It is equal on all workers. */
  boolean requiresRounds() {
    return !allowsDirectLookups(0);
  }

  /**
   * Adds the incomplete searches of {@code supplier} to the next {@link #completeSearches}, after
   * its first batches. When it calls that does not depend on timing.
   */
  void deferSearches(Supplier<List<RowEvaluation>> supplier) {
    deferredSearches = supplier;
  }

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
      if (roundBatchCount >= DEFERRING_BATCH_COUNT || !requiresRounds()) {
        addDeferredSearches(waiting);
      }
      advanceWithoutRounds(waiting, consumer);
      if (waiting.isEmpty() && deferredSearches != null) {
        addDeferredSearches(waiting);
        advanceWithoutRounds(waiting, consumer);
      }
      beforeRounds.run();
    } while (lookUpInRounds(listRequests(waiting)));
  }

  private void addDeferredSearches(List<RowEvaluation> waiting) {
    if (deferredSearches != null) {
      waiting.addAll(deferredSearches.get());
      deferredSearches = null;
    }
  }

  /** Advances each incomplete search with the groups that it knows. */
  void advanceSearches(List<RowEvaluation> evaluations, Consumer<RowEvaluation> consumer) {
    context.runInParallel(
        evaluations.size(),
        SEARCHES_PER_TASK,
        index -> advanceSearch(evaluations.get(index), consumer));
  }

  private static void advanceSearch(RowEvaluation evaluation, Consumer<RowEvaluation> consumer) {
    if (!evaluation.isComplete()) {
      evaluation.advanceSearch();
      if (evaluation.isComplete()) {
        consumer.accept(evaluation);
      }
    }
  }

  /** Returns the requested groups that are still unknown. */
  private List<Group> listRequests(List<RowEvaluation> evaluations) {
    List<Group> groups = new ArrayList<>();
    context
        .scheduler()
        .mapInParallel(
            Lists.partition(evaluations, OBJECTS_PER_TASK), SearchRunner::listRequestsOfTask)
        .forEach(groups::addAll);
    return groups;
  }

  private static List<Group> listRequestsOfTask(List<RowEvaluation> evaluations) {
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

  /** Sets the summary of each group. Collective. */
  void lookUpAllGroups(List<Group> groups) {
    serveLookups();
    lookUpDirectly(groups);
    var _ = lookUpInRounds(groups.stream().filter(group -> !group.isKnown()).toList());
  }

  /** Sets the summary of each group, and returns whether any worker had one. Collective. */
  private boolean lookUpInRounds(List<Group> groups) {
    roundListener.run();
    roundBatchCount++;
    Supplier<long[]> keyCount = context.counter().getNextReductions().addSums(groups.size());
    Optional<List<GroupSummary>> summaries =
        context.counter().lookUpGroupsIfAny(Lists.transform(groups, Group::getKey));
    for (int i = 0; i < groups.size(); i++) {
      groups.get(i).setSummary(summaries.orElseThrow().get(i));
    }
    if (summaries.isPresent()) {
      // Each batch has about half of the keys of the previous one.
      remainingKeyCount = keyCount.get()[0];
    }
    return summaries.isPresent();
  }

  /** Advances incomplete searches, and leaves in {@code waiting} those that need a round. */
  private void advanceWithoutRounds(List<RowEvaluation> waiting, Consumer<RowEvaluation> consumer) {
    List<RowEvaluation> ready = new ArrayList<>(waiting);
    waiting.clear();
    while (!ready.isEmpty()) {
      lookUpDirectly(listRequests(ready));
      ready = advanceReadySearches(ready, waiting, consumer);
    }
  }

  /**
   * Adds the searches that still lack a requested group to {@code waiting}, advances the others,
   * and returns those of them that remain incomplete.
   */
  private List<RowEvaluation> advanceReadySearches(
      List<RowEvaluation> searches, List<RowEvaluation> waiting, Consumer<RowEvaluation> consumer) {
    var lacksGroup = new boolean[searches.size()];
    var isComplete = new boolean[searches.size()];
    context.runInParallel(
        searches.size(),
        SEARCHES_PER_TASK,
        index -> {
          RowEvaluation search = searches.get(index);
          lacksGroup[index] = !Iterables.all(search.getRequests(), Group::isKnown);
          if (!lacksGroup[index]) {
            advanceSearch(search, consumer);
            isComplete[index] = search.isComplete();
          }
        });
    List<RowEvaluation> incomplete = new ArrayList<>();
    for (int index = 0; index < searches.size(); index++) {
      if (!isComplete[index]) {
        (lacksGroup[index] ? waiting : incomplete).add(searches.get(index));
      }
    }
    return incomplete;
  }

  private boolean allowsDirectLookups(int keyCount) {
    int workerCount = context.exchange().getWorkerCount();
    return workerCount <= maxCallCount
        || (remainingKeyCount <= maxCallCount * workerCount
            && keyCount <= MAX_KEY_SKEW * maxCallCount);
  }

  private void lookUpDirectly(List<Group> groups) {
    if (allowsDirectLookups(groups.size())) {
      var keys = new GroupKey[groups.size()];
      context.runInParallel(keys.length, OBJECTS_PER_TASK, i -> keys[i] = groups.get(i).getKey());
      List<@Nullable GroupSummary> summaries =
          context.counter().lookUpGroupsDirectly(Arrays.asList(keys));
      context.runInParallel(
          keys.length,
          OBJECTS_PER_TASK,
          i -> {
            GroupSummary summary = summaries.get(i);
            if (summary != null) {
              groups.get(i).setSummary(summary);
            }
          });
    }
  }
}
