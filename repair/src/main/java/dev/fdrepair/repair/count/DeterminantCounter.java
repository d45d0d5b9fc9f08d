package dev.fdrepair.repair.count;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Delivery;
import dev.fdrepair.repair.count.CountMessage.Fetch;
import dev.fdrepair.repair.count.CountMessage.PartialSummary;
import dev.fdrepair.repair.count.CountMessage.Probe;
import dev.fdrepair.repair.count.CountMessage.Request;
import dev.fdrepair.repair.count.CountMessage.RowRequest;
import dev.fdrepair.repair.count.CountMessage.SplitDelivery;
import dev.fdrepair.repair.count.CountMessage.SplitUpdate;
import dev.fdrepair.repair.count.CountMessage.Unrouted;
import dev.fdrepair.repair.count.CountMessage.Update;
import dev.fdrepair.repair.screen.Projection;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.RowScanner;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All of one worker's roles for one determinant, and the dispatch of messages to them. Determinants
 * share no mutable state, so each step runs for all of them in parallel.
 */
final class DeterminantCounter {
  private final Determinant determinant;
  private final GroupingContext context;
  private final ScreenedKeys screenedKeys = new ScreenedKeys();
  private final LongSet splitKeyHashes = new LongOpenHashSet();
  private final RowLists rowLists;
  private final Resolver resolver;
  private final KeyOwner owner;
  private final RowHolder holder;
  private final RowCollector collector;
  private final SplitCounter splitCounter;

  // The state of the current call.
  private List<Request> queuedRequests = new ArrayList<>();
  private @Nullable Requester requester;
  private RowSelector selector = RowSelector.selectAllRows();

  DeterminantCounter(Determinant determinant, GroupingContext context) {
    this.determinant = determinant;
    this.context = context;
    rowLists = new RowLists(context.getWorker().getIndex());
    resolver = new Resolver(context);
    owner = new KeyOwner(context, screenedKeys, resolver);
    holder = new RowHolder(context, screenedKeys);
    collector = new RowCollector(context, screenedKeys, rowLists);
    splitCounter = new SplitCounter(context);
  }

  GroupingContext getContext() {
    return context;
  }

  ScreenedKeys getScreenedKeys() {
    return screenedKeys;
  }

  KeyOwner getOwner() {
    return owner;
  }

  /** Starts the count of the heavy groups that a screen has withheld. */
  void splitGroups(LongSet keyHashes, RowScanner scanner) {
    if (splitKeyHashes.addAll(keyHashes)) {
      Projection projection = context.getProjection();
      int[] rows = scanner.findRows(projection, keyHashes::contains);
      var updates = new UpdateBuilder(context);
      updates.addTuples(scanner.groupRows(projection, context.getTallyFormat(), rows), rowLists);
      queuedRequests.addAll(updates.buildUpdates());
    }
  }

  void queueChanges(List<RowChange> changes) {
    BitSet columns = context.getProjection().getColumns();
    var updates = new UpdateBuilder(context);
    updates.moveRows(
        changes.stream().filter(change -> change.columns().intersects(columns)).toList(), rowLists);
    queuedRequests.addAll(updates.buildUpdates());
  }

  /** Queues the keys of {@code batch} that this determinant's index serves. */
  void queueLookups(LookupBatch batch) {
    List<Grouping> groupings = batch.getGroupings();
    int[] groupingNumbers =
        IntStream.range(0, groupings.size())
            .filter(number -> determinant.grouping().subsumes(groupings.get(number)))
            .toArray();
    requester = new Requester(context, batch, groupingNumbers);
    queuedRequests.addAll(requester.getLookups());
  }

  void queueRowRequest(GroupKey key) {
    queuedRequests.add(new RowRequest(Tuple.ofKey(key.values())));
  }

  /** Returns the key hashes of the queued requests that no index covers. */
  LongSet findUnscreenedKeys() {
    return LongOpenHashSet.toSet(
        queuedRequests.stream()
            .mapToLong(request -> context.hashKey(request.key()))
            .filter(keyHash -> !screenedKeys.isScreened(keyHash)));
  }

  /** Starts the first phase. */
  void sendQueuedRequests() {
    for (Request request : queuedRequests) {
      long keyHash = context.hashKey(request.key());
      boolean isSplit = splitKeyHashes.contains(keyHash);
      if (isSplit && request instanceof Update update) {
        splitCounter.scatterUpdate(update, keyHash);
      } else if (resolver.hasGroup(request.key())) {
        resolver.handleRequest(request);
      } else {
        context.sendMessage(context.getOwner(keyHash), isSplit ? request : new Unrouted(request));
      }
    }
    queuedRequests = new ArrayList<>();
  }

  /** Handles the messages of the last round. */
  void receiveMessages() {
    List<Request> unroutedRequests = new ArrayList<>();
    context.receiveMessages((message, sender) -> {
      switch (message) {
        case Unrouted unrouted -> unroutedRequests.add(unrouted.request());
        case Request request -> resolver.handleRequest(request);
        case Fetch fetch -> holder.queueFetch(fetch, sender);
        case Probe probe ->
            holder.queueProbe(probe, sender, requireNonNull(requester).getCallGroupings());
        case Answer answer -> requireNonNull(requester).handleAnswer(answer);
        case Delivery delivery -> collector.handleDelivery(delivery);
        case SplitUpdate update -> splitCounter.handleSplitUpdate(update);
        case PartialSummary part -> resolver.handlePartialSummary(part, sender);
        case SplitDelivery delivery -> handleSplitDelivery(delivery);
      }
    });
    holder.answerQueuedMessages();
    owner.routeRequests(unroutedRequests);
    splitCounter.sendPartialSummaries();
  }

  /** Starts the second phase of a lookup call. */
  void answerLookups() {
    resolver.answerLookups(requireNonNull(requester).getCallGroupings());
  }

  void finishLookups() {
    requester = null;
  }

  /** Starts the second phase for the groups that violate a rule of the selector's columns. */
  void deliverViolatingGroups(RowSelector rowSelector, long[] groupCountsByRule) {
    selector = rowSelector;
    List<Rule> rules =
        determinant.rules().stream()
            .filter(rule -> selector.columns().get(rule.dependent()))
            .toList();
    if (rules.isEmpty()) {
      return;
    }
    for (ResolvedGroup group : resolver.findViolatingGroups()) {
      GroupSummary summary = group.getSummary(context);
      boolean isSelected = false;
      for (Rule rule : rules) {
        if (summary.getColumn(rule.dependent()).isViolated()) {
          groupCountsByRule[rule.index()]++;
          isSelected = true;
        }
      }
      if (isSelected) {
        deliverGroup(group, summary);
      }
    }
  }

  /** Starts the second phase for the groups that have a row request. */
  void deliverRequestedGroups() {
    selector = RowSelector.selectAllRows();
    resolver
        .drainRequestedGroups()
        .forEach(group -> deliverGroup(group, group.getSummary(context)));
  }

  List<GroupRows> drainDeliveredGroups() {
    return collector.drainGroups(determinant);
  }

  private void deliverGroup(ResolvedGroup group, GroupSummary summary) {
    SummaryCodec codec = context.getSummaryCodec();
    List<Integer> columns = context.getValueColumns();
    switch (group) {
      case VariantGroup variants ->
          startDelivery(
              group.getKey(),
              codec.encodeForHolder(summary, columns),
              variants.selectAddresses(values -> selector.isSelected(summary, values)));
      case SplitGroup _ ->
          broadcastMessage(
              new SplitDelivery(group.getKey(), codec.encodeSummary(summary, columns)));
    }
  }

  private void handleSplitDelivery(SplitDelivery delivery) {
    GroupSummary summary =
        context.getSummaryCodec().decodeSummary(delivery.summary(), context.getValueColumns());
    startDelivery(
        delivery.key(),
        delivery.summary(),
        splitCounter.selectAddresses(
            delivery.key(), values -> selector.isSelected(summary, values)));
  }

  private void startDelivery(Tuple key, byte[] summary, List<RowAddress> addresses) {
    int screenNumber = screenedKeys.findScreenNumber(context.hashKey(key));
    collector.handleDelivery(new Delivery(screenNumber, summary, addresses));
  }

  private void broadcastMessage(CountMessage message) {
    for (int destination = 0; destination < context.getWorker().getWorkerCount(); destination++) {
      context.sendMessage(destination, message);
    }
  }
}
