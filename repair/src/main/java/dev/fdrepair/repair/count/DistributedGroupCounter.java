package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.screen.Screen;
import dev.fdrepair.repair.screen.ScreenOptions;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.ChannelSum;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the two phases of each call for all determinants together. The pass task owns it. */
public final class DistributedGroupCounter implements GroupCounter {
  private final Worker worker;
  private final ScreenOptions screenOptions;
  private final ResolverStrategy resolverStrategy;
  private final TallyFormat tallyFormat;
  private final List<Determinant> determinants;
  private final List<DeterminantCounter> counters;
  private final ChannelSum groupCounts = new ChannelSum();
  private final List<Channel> channels;
  private @Nullable Indexer indexer;

  /** Unlike {@link GroupCounter#create}, this exposes every option of the screen. */
  public DistributedGroupCounter(
      Worker worker, ScreenOptions screenOptions, ResolverStrategy resolverStrategy) {
    this.worker = worker;
    this.screenOptions = screenOptions;
    this.resolverStrategy = resolverStrategy;
    RuleSet ruleSet = worker.table().getRuleSet();
    List<Integer> dependents = ruleSet.rules().stream().map(Rule::dependent).toList();
    tallyFormat = TallyFormat.create(ruleSet, ruleSet.trusts(), dependents);
    determinants = Determinant.listDeterminants(ruleSet);
    counters = determinants.stream().map(this::createCounter).toList();
    channels =
        Stream.concat(
                counters.stream().map(counter -> counter.getContext().getChannel()),
                Stream.of(groupCounts.getChannel()))
            .toList();
  }

  @Override
  public List<Determinant> getDeterminants() {
    return determinants;
  }

  @Override
  public void screenSnapshot() {
    getIndexer();
  }

  @Override
  public Violations findViolations(Collection<Integer> columns, RowSelection selection) {
    submitChanges();
    runPhase();
    var selector = new RowSelector(new BitSet(), selection);
    columns.forEach(selector.columns()::set);
    long[] localCounts = new long[worker.table().getRuleSet().rules().size()];
    worker.runInParallel(
        counters, counter -> counter.deliverViolatingGroups(selector, localCounts));
    groupCounts.sendCounts(localCounts, worker.getWorkerCount());
    List<GroupRows> localGroups = collectDeliveredRows();
    return new Violations(groupCounts.receiveSums(localCounts.length), localGroups);
  }

  @Override
  public List<GroupSummary> lookUpGroups(List<GroupKey> keys) {
    screenSnapshot();
    var batch = new LookupBatch(worker.exchange(), keys);
    List<Grouping> groupings = batch.getGroupings();
    List<Integer> unindexedNumbers =
        IntStream.range(0, groupings.size())
            .filter(number -> !isIndexed(groupings.get(number)))
            .boxed()
            .toList();
    if (unindexedNumbers.size() < groupings.size()) {
      worker.runInParallel(counters, counter -> counter.submitLookups(batch));
      submitChanges();
      runPhase();
      worker.runInParallel(counters, DeterminantCounter::answerLookups);
      runPhase();
      counters.forEach(DeterminantCounter::finishLookups);
    }
    if (!unindexedNumbers.isEmpty()) {
      ScanCounter.answerLookups(worker, getIndexer().getScreen(), batch, unindexedNumbers);
    }
    return batch.getSummaries();
  }

  @Override
  public List<GroupRows> findGroupRows(Collection<GroupKey> keys) {
    screenSnapshot();
    if (!isTrueOnAnyWorker(!keys.isEmpty())) {
      return List.of();
    }
    List<Grouping> groupings = determinants.stream().map(Determinant::grouping).toList();
    for (GroupKey key : keys) {
      int determinantIndex = groupings.indexOf(key.grouping());
      checkArgument(determinantIndex >= 0, "no determinant has the grouping %s", key.grouping());
      counters.get(determinantIndex).submitRowRequest(key);
    }
    submitChanges();
    runPhase();
    worker.runInParallel(counters, DeterminantCounter::deliverRequestedGroups);
    return collectDeliveredRows();
  }

  private DeterminantCounter createCounter(Determinant determinant) {
    return new DeterminantCounter(
        determinant, new GroupingContext(worker, determinant.grouping(), tallyFormat));
  }

  /** Completes the first phase's first round with the table's changes. */
  private void submitChanges() {
    Indexer readyIndexer = getIndexer();
    List<RowChange> changes = RowChange.groupByRow(worker.table().drainChanges());
    if (!changes.isEmpty()) {
      worker.runInParallel(counters, counter -> counter.submitChanges(changes));
    }
    readyIndexer.screenRequestedKeys();
  }

  /** Screens the snapshot on the first call. */
  private Indexer getIndexer() {
    if (indexer == null) {
      var screen = new Screen(worker, screenOptions, tallyFormat);
      indexer = new Indexer(screen, resolverStrategy, counters);
      indexer.screenSnapshot();
    }
    return indexer;
  }

  private List<GroupRows> collectDeliveredRows() {
    runPhase();
    return worker.mapInParallel(counters, DeterminantCounter::drainDeliveredGroups).stream()
        .flatMap(List::stream)
        .toList();
  }

  private void runPhase() {
    boolean needsFollowUp;
    do {
      needsFollowUp = Channel.exchangeMessages(worker.exchange(), channels);
      worker.runInParallel(counters, DeterminantCounter::receiveMessages);
    } while (needsFollowUp);
  }

  private boolean isIndexed(Grouping grouping) {
    return determinants.stream().anyMatch(determinant -> determinant.grouping().subsumes(grouping));
  }

  private boolean isTrueOnAnyWorker(boolean flag) {
    return worker.exchange().sumLongs(flag ? 1 : 0)[0] > 0;
  }
}
