package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts a reverse grouping through the {@link Route} of some of its key columns. A lookup goes to
 * the owner of that part of its key, and on to the workers of the indexed and the changed rows.
 * They send the values of the matching rows to the requester, which adds them up.
 */
final class RoutedCounter implements LookupCounter {
  /** An index whose groups have more rows on average is no route. */
  private static final int MAX_MEAN_ROW_COUNT = 256;

  private final GroupingChannel channel;
  private final Route route;
  private final GroupSummarizer summarizer;
  private final ByteStringInterner rejectedKeys;

  // The state of the current call as a requester.
  private final long[] aggregate = new long[1];
  private GroupStore parts;
  private Lookups lookups;

  // The state of the current call as an owner.
  private final List<Lookups.Request> receivedRequests = new ArrayList<>();
  private final LongArrayList addresses = new LongArrayList();

  // The state of the current round as a holder.
  private final List<RowRequest> indexedRows = new ArrayList<>();
  private final List<RowRequest> snapshotRows = new ArrayList<>();

  /**
   * A row whose value counts for {@code lookup} if it has its key.
   *
   * @param rowCount how often the row's cells count without any rewrite
   * @param latestChange unless {@link ChangeLog#NO_CHANGE}, the cells after it count once too
   */
  private record RowRequest(Lookups.Request lookup, int row, long rowCount, int latestChange) {}

  /** {@code route} must track the columns of {@code grouping} before the first request arrives. */
  RoutedCounter(CountContext context, Grouping grouping, Route route) {
    this.route = route;
    channel =
        new GroupingChannel(
            context,
            grouping,
            context.hasher().createKeyHasher(grouping, route.getIndex().getGrouping()));
    summarizer =
        new GroupSummarizer(grouping, channel.getAggregateFormat(), channel::reserveSummaryBytes);
    parts = new GroupStore(channel.getAggregateFormat(), context.slabs());
    rejectedKeys = new ByteStringInterner(context.slabs());
    lookups = new Lookups(channel);
  }

  /** Returns the most selective route of {@code grouping}, which is the same on all workers. */
  static Optional<Route> chooseRoute(CountContext context, Grouping grouping, List<Route> routes) {
    return routes.stream()
        .filter(route -> canRoute(context, grouping, route.getIndex()))
        .max(Comparator.comparingLong(route -> route.getIndex().estimateKeyCount()));
  }

  /**
   * Makes the route track the columns of each of {@code determinants} that has all of this
   * grouping's, so that its other reverse groupings need no further round. All workers call this
   * between the same rounds.
   */
  void trackColumns(List<Determinant> determinants) {
    BitSet ownColumns = channel.getGrouping().listColumns();
    route.trackColumns(ownColumns);
    for (Determinant determinant : determinants) {
      BitSet columns = determinant.grouping().listColumns();
      if (ownColumns.stream().allMatch(columns::get)
          && determinant
              .grouping()
              .getKeyColumns()
              .containsAll(channel.getGrouping().getValueColumns())
          && route.getIndex().coversColumns(columns)) {
        route.trackColumns(columns);
      }
    }
  }

  @Override
  public Grouping getGrouping() {
    return channel.getGrouping();
  }

  @Override
  public Channel getChannel() {
    return channel.getChannel();
  }

  /** The route sends them. */
  @Override
  public void sendRewrites(int oldVersion) {}

  @Override
  public boolean acceptsKey(GroupKey key) {
    KeyIndex index = route.getIndex();
    if (rejectedKeys.getSize() == 0 && !index.hasSplitKeys()) {
      return true;
    }
    var encodedKey = new MessageWriter();
    key.writeTo(encodedKey);
    return !isRejected(encodedKey.asSlice())
        && !index.isSplit(channel.hashKey(encodedKey.asSlice()));
  }

  @Override
  public void sendLookups(List<GroupKey> keys) {
    lookups.sendRequests(keys, (_, _) -> true);
  }

  @Override
  public List<@Nullable GroupSummary> finishLookups() {
    List<@Nullable GroupSummary> summaries =
        lookups.listSummaries(key ->
            isRejected(key)
                ? null
                : ByteSlice.of(
                    summarizer.summarizeGroup(parts, parts.findGroup(key)).toByteArray()));
    parts.releaseMemory();
    parts = new GroupStore(channel.getAggregateFormat(), channel.getContext().slabs());
    lookups = new Lookups(channel);
    return summaries;
  }

  /** Makes an owner reject a key again, after a rejection that reached only one requester. */
  void forgetRejectedKeys() {
    if (rejectedKeys.getSize() > 0) {
      rejectedKeys.clear();
    }
  }

  @Override
  public int getRejectedKeyCount() {
    return rejectedKeys.getSize();
  }

  @Override
  public boolean hasWork() {
    return getChannel().hasReceivedMessages() || !receivedRequests.isEmpty();
  }

  /** The route must have received the messages of the same round. */
  @Override
  public void receiveMessages() {
    channel.readMessages(this::handleMessage);
    if (!route.isUpdating()) {
      receivedRequests.forEach(this::forwardRequest);
      receivedRequests.clear();
    } else if (!receivedRequests.isEmpty()) {
      getChannel().requestFollowUpRound();
    }
    sendValues(indexedRows, rows -> route.getIndex().openCursor(channel.getGrouping(), rows));
    sendValues(snapshotRows, channel::openCursor);
  }

  private static boolean canRoute(CountContext context, Grouping grouping, KeyIndex index) {
    return grouping.isReverse()
        && grouping.getKeyColumns().containsAll(index.getGrouping().getKeyColumns())
        && grouping.getConditions().containsAll(index.getGrouping().getConditions())
        && index.coversColumns(grouping.listColumns())
        && index.estimateKeyCount() * MAX_MEAN_ROW_COUNT >= context.tableRowCount();
  }

  private void handleMessage(MessageType type, MessageReader reader, int sender) {
    switch (type) {
      case LOOKUP -> receivedRequests.add(Lookups.Request.readFrom(reader, sender));
      case ROUTED_LOOKUP ->
          addRowRequests(
              RowAddresses.readAddress(reader, channel.getContext().getWorkerIndex()),
              Lookups.Request.readForwarded(reader));
      case PARTIAL_ANSWER -> {
        int group = parts.findOrAddGroup(lookups.getKey(reader.readInt()));
        GroupingChannel.readAggregate(reader, aggregate);
        parts.addAggregate(group, reader.readEncodedValue(), aggregate);
      }
      case REJECTED_KEY -> {
        var _ = rejectedKeys.internString(reader.readSlice());
      }
      default -> throw type.createUnexpectedError();
    }
  }

  private boolean isRejected(ByteSlice key) {
    return rejectedKeys.findId(key) != ByteStringInterner.ABSENT;
  }

  private void forwardRequest(Lookups.Request request) {
    if (isRejected(request.key())) {
      return;
    }
    if (!route.tryListAddresses(channel.hashKey(request.key()), addresses)) {
      var _ = rejectedKeys.internString(request.key());
      channel.startBroadcast(MessageType.REJECTED_KEY).writeByteString(request.key());
      return;
    }
    for (int i = 0; i < addresses.size(); i++) {
      long address = addresses.getLong(i);
      MessageWriter writer =
          channel.startMessage(MessageType.ROUTED_LOOKUP, RowAddresses.getWorker(address));
      RowAddresses.writeAddress(address, writer);
      request.forwardTo(writer);
    }
  }

  private void addRowRequests(long address, Lookups.Request lookup) {
    if (RowAddresses.getKind(address) == RowAddresses.Kind.ENTRY) {
      route
          .getIndex()
          .visitIndexedRows(
              address,
              (row, rowCount) ->
                  indexedRows.add(new RowRequest(lookup, row, rowCount, ChangeLog.NO_CHANGE)));
      return;
    }
    int row = RowAddresses.getIndex(address);
    switch (Route.Change.fromAddress(address)) {
      case REMOVED -> indexedRows.add(new RowRequest(lookup, row, -1, ChangeLog.NO_CHANGE));
      case ADDED -> snapshotRows.add(new RowRequest(lookup, row, 1, ChangeLog.NO_CHANGE));
      case UPDATED -> {
        indexedRows.add(new RowRequest(lookup, row, -1, ChangeLog.NO_CHANGE));
        snapshotRows.add(
            new RowRequest(lookup, route.getIndex().findNewRow(row), 1, ChangeLog.NO_CHANGE));
      }
      case REWRITTEN -> {
        int latestChange = channel.getContext().table().getChangeLog().findLatestChange(row);
        snapshotRows.add(new RowRequest(lookup, row, -1, latestChange));
      }
    }
  }

  /** Answers and removes {@code requests}. */
  private void sendValues(List<RowRequest> requests, Function<int[], TupleCursor> cursorOpener) {
    if (requests.isEmpty()) {
      return;
    }
    RowOrder order = RowOrder.sortRows(requests.stream().mapToInt(RowRequest::row).toArray());
    TupleCursor cursor = cursorOpener.apply(order.rows());
    while (cursor.advanceRow()) {
      RowRequest request = requests.get(order.originalIndexes()[cursor.getIndex()]);
      sendValue(request.lookup, cursor, ChangeLog.NO_CHANGE, request.rowCount);
      if (request.latestChange != ChangeLog.NO_CHANGE) {
        sendValue(request.lookup, cursor, request.latestChange, 1);
      }
    }
    requests.clear();
  }

  private void sendValue(Lookups.Request lookup, TupleCursor cursor, int rowChange, long rowCount) {
    if (cursor.encodeTuple(rowChange) && cursor.getKey().hasSameBytes(lookup.key())) {
      MessageWriter writer = channel.startMessage(MessageType.PARTIAL_ANSWER, lookup.requester());
      writer.writeVarint(lookup.requestId());
      writer.writeSignedVarint(rowCount);
      writer.writeRawBytes(cursor.getValues());
    }
  }
}
