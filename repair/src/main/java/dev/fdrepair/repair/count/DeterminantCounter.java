package dev.fdrepair.repair.count;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Delivery;
import dev.fdrepair.repair.count.CountMessage.Fetch;
import dev.fdrepair.repair.count.CountMessage.Lookup;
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
  /** The changes of a chunk are added up while their objects are still in the CPU cache. */
  private static final int CHANGES_PER_CHUNK = 512;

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
  private List<Request> unscreenedRequests = new ArrayList<>();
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
      updates.buildUpdates().forEach(this::submitRequest);
    }
  }

  void submitChanges(List<RowChange> changes) {
    BitSet columns = context.getProjection().getColumns();
    List<RowChange> relevantChanges =
        changes.stream().filter(change -> change.columns().intersects(columns)).toList();
    for (List<RowChange> chunk : Lists.partition(relevantChanges, CHANGES_PER_CHUNK)) {
      var updates = new UpdateBuilder(context);
      updates.moveRows(chunk, rowLists);
      updates.buildUpdates().forEach(this::submitRequest);
    }
  }

  /** Looks up the keys of {@code batch} that this determinant's index serves. */
  void submitLookups(LookupBatch batch) {
    List<Grouping> groupings = batch.getGroupings();
    int[] groupingNumbers =
        IntStream.range(0, groupings.size())
            .filter(number -> determinant.grouping().subsumes(groupings.get(number)))
            .toArray();
    requester = new Requester(context, batch, groupingNumbers);
    requester.getLookups().forEach(this::submitRequest);
  }

  void submitRowRequest(GroupKey key) {
    submitRequest(new RowRequest(Tuple.ofKey(key.values())));
  }

  /** Returns the key hashes of the submitted requests that wait for an index. */
  LongSet listUnscreenedKeys() {
    return LongOpenHashSet.toSet(
        unscreenedRequests.stream().mapToLong(request -> context.hashKey(request.key())));
  }

  /** Sends the requests that waited for an index. */
  void resubmitRequests() {
    List<Request> requests = unscreenedRequests;
    unscreenedRequests = new ArrayList<>();
    requests.forEach(this::submitRequest);
  }

  /** Handles the messages of the last round. */
  void receiveMessages() {
    List<Lookup> unroutedLookups = new ArrayList<>();
    context.receiveMessages((message, sender) -> {
      switch (message) {
        case Unrouted(Lookup lookup) -> unroutedLookups.add(lookup);
        case Unrouted(Request request) -> owner.routeRequest(request);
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
    unroutedLookups.forEach(owner::routeRequest);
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
    resolver.visitViolatingGroups((key, group) -> {
      boolean isSelected = false;
      for (Rule rule : rules) {
        if (group.getSummary(context).isViolated(rule.dependent())) {
          groupCountsByRule[rule.index()]++;
          isSelected = true;
        }
      }
      if (isSelected) {
        deliverGroup(key, group);
      }
    });
  }

  /** Starts the second phase for the groups that have a row request. */
  void deliverRequestedGroups() {
    selector = RowSelector.selectAllRows();
    resolver.drainRequestedGroups(this::deliverGroup);
  }

  List<GroupRows> drainDeliveredGroups() {
    return collector.drainGroups(determinant);
  }

  /** Writes a request into the first round of the first phase. */
  private void submitRequest(Request request) {
    long keyHash = context.hashKey(request.key());
    boolean isSplit = splitKeyHashes.contains(keyHash);
    if (!screenedKeys.isScreened(keyHash)) {
      unscreenedRequests.add(request);
    } else if (isSplit && request instanceof Update update) {
      splitCounter.scatterUpdate(update, keyHash);
    } else if (resolver.hasGroup(request.key())) {
      resolver.handleRequest(request);
    } else {
      context.sendMessage(context.getOwner(keyHash), isSplit ? request : new Unrouted(request));
    }
  }

  private void deliverGroup(Tuple key, ResolvedGroup group) {
    GroupSummary summary = group.getSummary(context);
    SummaryCodec codec = context.getSummaryCodec();
    List<Integer> columns = context.getValueColumns();
    switch (group) {
      case VariantGroup variants ->
          startDelivery(
              key,
              codec.encodeForHolder(summary, columns),
              variants.selectAddresses(
                  values -> selector.isSelected(summary, context.getValueColumns(), values)));
      case SplitGroup _ ->
          broadcastMessage(new SplitDelivery(key, codec.encodeSummary(summary, columns)));
    }
  }

  private void handleSplitDelivery(SplitDelivery delivery) {
    GroupSummary summary =
        context.getSummaryCodec().decodeSummary(delivery.summary(), context.getValueColumns());
    startDelivery(
        delivery.key(),
        delivery.summary(),
        splitCounter.selectAddresses(
            delivery.key(),
            values -> selector.isSelected(summary, context.getValueColumns(), values)));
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
