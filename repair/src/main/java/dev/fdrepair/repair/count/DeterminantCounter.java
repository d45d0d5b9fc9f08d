package dev.fdrepair.repair.count;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.repair.screen.Projection;
import dev.fdrepair.repair.screen.RowScanner;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of one worker's roles for one determinant, and the dispatch of messages to them. Determinants
 * share no mutable state, so each step runs for all of them in parallel.
 */
final class DeterminantCounter {
  private final Determinant determinant;
  private final GroupingContext context;
  private final int workerIndex;
  private final ScreenedKeys screenedKeys = new ScreenedKeys();
  private final LongSet splitKeyHashes = new LongOpenHashSet();
  private final RowLists rowLists;
  private final Resolver resolver;
  private final KeyOwner owner;
  private final SplitCounter splitCounter;

  // The state of the current call.
  private MessageWriter unscreenedRequests = new MessageWriter();
  private @Nullable Requester requester;
  private @Nullable ViolationSearch search;

  DeterminantCounter(Determinant determinant, GroupingContext context) {
    this.determinant = determinant;
    this.context = context;
    workerIndex = context.getWorker().getIndex();
    rowLists = new RowLists(workerIndex);
    resolver = new Resolver(context);
    owner = new KeyOwner(context, screenedKeys);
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
      int[] rows =
          scanner.findRows(projection, new KeyFilter(keyHashes.toLongArray(), 0)::containsKey);
      new UpdateBuilder(context, rowLists, this::submitRequest)
          .addTuples(scanner.groupRows(projection, context.getTallyFormat(), rows));
    }
  }

  /** Submits the changes that this worker's table has had since {@code version}. */
  void submitChanges(int version) {
    new UpdateBuilder(context, rowLists, this::submitRequest).moveChangedRows(version, _ -> true);
  }

  /** Looks up the keys of {@code batch} that have one of {@code groupings}. */
  void submitLookups(LookupBatch batch, List<Grouping> groupings) {
    requester = new Requester(context, batch);
    for (Grouping grouping : groupings) {
      requester.emitLookups(grouping, this::submitRequest);
    }
  }

  void submitRowRequest(GroupKey key) {
    var writer = new MessageWriter();
    key.writeTo(writer);
    submitRequest(new CountMessage(MessageType.ROW_REQUEST, writer.asSlice(), ByteSlice.EMPTY));
  }

  /** Returns the key hashes of the submitted requests that wait for an index. */
  LongSet listUnscreenedKeys() {
    var keyHashes = new LongOpenHashSet();
    CountMessage.readAll(
        unscreenedRequests.asSlice().openReader(),
        request -> keyHashes.add(context.hashKey(request.key())));
    return keyHashes;
  }

  /** Sends the requests that waited for an index. */
  void resubmitRequests() {
    MessageReader requests = unscreenedRequests.asSlice().openReader();
    unscreenedRequests = new MessageWriter();
    CountMessage.readAll(requests, this::submitRequest);
  }

  /** Handles the messages of the last round. */
  void receiveMessages() {
    var holder = new RowHolder(context, screenedKeys);
    context.receiveMessages((message, sender) -> {
      switch (message.type()) {
        case UPDATE, LOOKUP, ROW_REQUEST -> receiveRequest(message);
        case FETCH -> holder.queueFetch(message, sender);
        case ANSWER -> requireNonNull(requester).handleAnswer(message);
        case DELIVERY -> requireNonNull(search).handleDelivery(message);
        case SPLIT_UPDATE -> splitCounter.handleSplitUpdate(message);
        case PARTIAL_SUMMARY -> resolver.handlePartialSummary(message, sender);
        case SPLIT_DELIVERY ->
            requireNonNull(search).handleSplitDelivery(message, splitCounter.getLocalVariants());
      }
    });
    holder.answerFetches(this::forwardRequest);
    splitCounter.sendPartialSummaries();
  }

  /** Starts the second phase of a lookup call. */
  void answerLookups() {
    resolver.answerLookups();
  }

  void finishLookups() {
    requester = null;
  }

  /**
   * Starts the second phase of a search, and sets the group counts of this determinant's rules.
   *
   * @return an upper bound of the selected rows of the groups that this worker resolves
   */
  long startSearch(ViolationSearch.Query query, long[] groupCountsByRule) {
    search =
        new ViolationSearch(
            determinant, context, new RowCollector(context, screenedKeys, rowLists), query);
    search.deliverGroups(resolver, groupCountsByRule);
    return search.getSelectedRowCount();
  }

  List<GroupRows> finishSearch() {
    List<GroupRows> groups = requireNonNull(search).listGroups();
    search = null;
    return groups;
  }

  /** Writes a request into the first round of the first phase. */
  private void submitRequest(CountMessage request) {
    long keyHash = context.hashKey(request.key());
    if (!screenedKeys.isScreened(keyHash)) {
      request.writeTo(unscreenedRequests);
    } else if (request.type() == MessageType.UPDATE && splitKeyHashes.contains(keyHash)) {
      splitCounter.scatterUpdate(request, keyHash);
    } else if (resolver.hasGroup(request.key())) {
      resolver.handleRequest(request);
    } else {
      context.sendMessage(context.getOwner(keyHash), request);
      context.getChannel().requestFollowUpRound();
    }
  }

  /** A request reaches only its key's owner and its resolver. A split group's owner resolves it. */
  private void receiveRequest(CountMessage request) {
    long keyHash = context.hashKey(request.key());
    boolean needsRouting =
        context.getOwner(keyHash) == workerIndex && !splitKeyHashes.contains(keyHash);
    forwardRequest(request, needsRouting ? owner.findOrAssignResolver(keyHash) : workerIndex);
  }

  private void forwardRequest(CountMessage request, int resolverIndex) {
    if (resolverIndex == workerIndex) {
      resolver.handleRequest(request);
    } else {
      context.sendMessage(resolverIndex, request);
    }
  }
}
