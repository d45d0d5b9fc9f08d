package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.screen.Screen;
import dev.fdrepair.repair.screen.ScreenOptions;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.ChannelSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the two phases of each call for all determinants together. The pass task owns it. */
public final class DistributedGroupCounter implements GroupCounter {
  private final Worker worker;
  private final ScreenOptions screenOptions;
  private final ResolverStrategy resolverStrategy;
  private final TallyFormat tallyFormat;
  private final List<Determinant> determinants;
  private final List<DeterminantCounter> counters;
  private final ChannelSum sharedCounts = new ChannelSum();
  private @Nullable Indexer indexer;

  /** The version of this worker's table that the resolvers have counted. */
  private int countedVersion = ChangeLog.SNAPSHOT_VERSION;

  /** Shares the rounds of the current call if that is a lookup. */
  private @Nullable UnindexedLookups unindexedLookups;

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
  public long getTableRowCount() {
    return getIndexer().getScreen().getTableRowCount();
  }

  @Override
  public Violations findViolations(
      Collection<Integer> columns, RowSelection selection, Collection<GroupKey> completeGroups) {
    screenSnapshot();
    for (GroupKey key : completeGroups) {
      DeterminantCounter counter = findCounter(key.grouping());
      checkArgument(counter != null, "no determinant has the grouping %s", key.grouping());
      counter.submitRowRequest(key);
    }
    runFirstPhase();
    var query = new ViolationSearch.Query(Set.copyOf(columns), selection);
    int ruleCount = worker.table().getRuleSet().rules().size();
    long[] localCounts = new long[ruleCount + 1];
    for (long selectedRowCount :
        worker.mapInParallel(counters, counter -> counter.startSearch(query, localCounts))) {
      localCounts[ruleCount] += selectedRowCount;
    }
    sharedCounts.sendCounts(localCounts);
    runPhase();
    List<GroupRows> localGroups = new ArrayList<>();
    worker.mapInParallel(counters, DeterminantCounter::finishSearch).forEach(localGroups::addAll);
    long[] counts = sharedCounts.receiveSums(localCounts.length);
    return new Violations(Arrays.copyOf(counts, ruleCount), counts[ruleCount], localGroups);
  }

  @Override
  public Optional<List<GroupSummary>> lookUpGroupsIfAny(List<GroupKey> keys) {
    Screen screen = getIndexer().getScreen();
    var batch = new LookupBatch(keys);
    List<Grouping> unindexedGroupings = submitIndexedLookups(batch);
    var scans = new UnindexedLookups(screen, batch, unindexedGroupings);
    unindexedLookups = scans;
    sharedCounts.sendCounts(
        batch.getGroupings().size() > unindexedGroupings.size() ? 1 : 0, keys.size());
    runFirstPhase();
    long[] sums = sharedCounts.receiveSums(2);
    boolean hasIndexedLookups = sums[0] > 0;
    if (hasIndexedLookups) {
      worker.runInParallel(counters, DeterminantCounter::answerLookups);
      runPhase();
      counters.forEach(DeterminantCounter::finishLookups);
    }
    while (!scans.isFinished()) {
      runPhase();
    }
    unindexedLookups = null;
    return sums[1] == 0 ? Optional.empty() : Optional.of(batch.getSummaries());
  }

  private DeterminantCounter createCounter(Determinant determinant) {
    return new DeterminantCounter(
        determinant, new GroupingContext(worker, determinant.grouping(), tallyFormat));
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

  /** Returns the counter whose index serves {@code grouping}, or null if there is none. */
  private @Nullable DeterminantCounter findCounter(Grouping grouping) {
    for (DeterminantCounter counter : counters) {
      if (counter.getContext().getGrouping().subsumes(grouping)) {
        return counter;
      }
    }
    return null;
  }

  /** Returns the groupings of the remaining keys. */
  private List<Grouping> submitIndexedLookups(LookupBatch batch) {
    List<Grouping> unindexedGroupings = new ArrayList<>();
    Map<DeterminantCounter, List<Grouping>> groupingsByCounter = new LinkedHashMap<>();
    for (Grouping grouping : batch.getGroupings()) {
      DeterminantCounter counter = findCounter(grouping);
      if (counter == null) {
        unindexedGroupings.add(grouping);
      } else {
        groupingsByCounter.computeIfAbsent(counter, _ -> new ArrayList<>()).add(grouping);
      }
    }
    worker.runInParallel(
        List.copyOf(groupingsByCounter.entrySet()),
        entry -> entry.getKey().submitLookups(batch, entry.getValue()));
    return unindexedGroupings;
  }

  /** Takes the table's changes and the submitted requests to their resolvers. */
  private void runFirstPhase() {
    int version = worker.table().getChangeLog().getVersion();
    if (version > countedVersion) {
      worker.runInParallel(counters, counter -> counter.submitChanges(countedVersion));
      countedVersion = version;
    }
    getIndexer().screenRequestedKeys();
    runPhase();
  }

  private void runPhase() {
    boolean needsFollowUp;
    do {
      needsFollowUp = Channel.exchangeMessages(worker.exchange(), listChannels());
      List<DeterminantCounter> receivers = new ArrayList<>(counters);
      receivers.removeIf(counter -> !counter.getContext().getChannel().hasReceivedMessages());
      worker.runInParallel(receivers, DeterminantCounter::receiveMessages);
      if (unindexedLookups != null) {
        unindexedLookups.receiveMessages();
      }
    } while (needsFollowUp);
  }

  private List<Channel> listChannels() {
    List<Channel> channels = new ArrayList<>();
    counters.forEach(counter -> channels.add(counter.getContext().getChannel()));
    channels.add(sharedCounts.getChannel());
    if (unindexedLookups != null) {
      channels.addAll(unindexedLookups.getChannels());
    }
    return channels;
  }
}
