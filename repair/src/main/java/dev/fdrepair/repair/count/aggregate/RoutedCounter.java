package dev.fdrepair.repair.count.aggregate;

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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a reverse grouping through a <em>route</em>: the index of some of its key columns, whose
 * groups are small. A lookup goes to the owner of that part of its key, and on to the holders. They
 * send the requester the values of their matching rows, as indexed. The owner sends it the changes
 * since then, which it collects for all keys. The requester adds up the parts.
 */
final class RoutedCounter implements LookupCounter {
  /** An index whose groups have more rows on average is no route. */
  private static final int MAX_MEAN_ROW_COUNT = 256;

  /** Each requester would receive the values of all rows, so a larger group is rejected. */
  private static final int MAX_ROW_COUNT = 4096;

  private final GroupingChannel channel;
  private final KeyIndex route;
  private final ChangeSender sender;
  private final GroupSummarizer summarizer;
  private final GroupStore changes;
  private final ByteStringInterner rejectedKeys;
  private boolean hasSentEarlierChanges;

  // The state of the current call as a requester.
  private GroupStore parts;
  private final long[] tally = new long[1];
  private Lookups lookups;

  // The state of the current call as an owner.
  private final List<Lookups.Request> forwardedRequests = new ArrayList<>();
  private final LongArrayList entries = new LongArrayList();

  // The state of the current round as a holder.
  private final IntArrayList requestedRows = new IntArrayList();
  private final List<RowRequest> rowRequests = new ArrayList<>();

  /** One indexed row, which stands for {@code rowCount} equal ones. */
  private record RowRequest(Lookups.Request lookup, long rowCount) {}

  RoutedCounter(CountContext context, Grouping grouping, KeyIndex route) {
    this.route = route;
    channel =
        new GroupingChannel(
            context, grouping, context.hasher().createKeyHasher(grouping, route.getGrouping()));
    sender = new ChangeSender(channel);
    summarizer = new GroupSummarizer(grouping, channel.getTallyFormat());
    changes = new GroupStore(channel.getTallyFormat(), context.slabs());
    parts = new GroupStore(channel.getTallyFormat(), context.slabs());
    rejectedKeys = new ByteStringInterner(context.slabs());
    lookups = new Lookups(channel);
  }

  /** Returns the most selective route of {@code grouping}, which is the same on all workers. */
  static Optional<KeyIndex> chooseRoute(
      CountContext context, Grouping grouping, Stream<KeyIndex> indexes) {
    return indexes
        .filter(index ->
            grouping.isReverse()
                && grouping.getKeyColumns().containsAll(index.getGrouping().getKeyColumns())
                && grouping.getConditions().containsAll(index.getGrouping().getConditions())
                && index.coversColumns(grouping.listColumns())
                && index.estimateKeyCount() * MAX_MEAN_ROW_COUNT >= context.tableRowCount())
        .max(Comparator.comparingLong(KeyIndex::estimateKeyCount));
  }

  @Override
  public Channel getChannel() {
    return channel.getChannel();
  }

  @Override
  public void sendRewrites(int oldVersion) {
    sender.sendRewrites(oldVersion);
  }

  @Override
  public boolean acceptsKey(GroupKey key) {
    if (rejectedKeys.getSize() == 0) {
      return true;
    }
    var encodedKey = new MessageWriter();
    key.writeTo(encodedKey);
    return !isRejected(encodedKey.asSlice());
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
    parts = new GroupStore(channel.getTallyFormat(), channel.getContext().slabs());
    lookups = new Lookups(channel);
    return summaries;
  }

  @Override
  public int getRejectedKeyCount() {
    return rejectedKeys.getSize();
  }

  @Override
  public boolean hasWork() {
    return getChannel().hasReceivedMessages()
        || !forwardedRequests.isEmpty()
        || !hasSentEarlierChanges;
  }

  /**
   * An owner sends its part one round after a request, because the first call has yet to get it.
   */
  @Override
  public void receiveMessages() {
    int earlierRequestCount = forwardedRequests.size();
    channel.readMessages(this::handleMessage);
    if (!sender.finishRound()) {
      List<Lookups.Request> earlierRequests = forwardedRequests.subList(0, earlierRequestCount);
      earlierRequests.forEach(this::sendChangedValues);
      earlierRequests.clear();
    }
    if (!forwardedRequests.isEmpty()) {
      getChannel().requestFollowUpRound();
    }
    sendIndexedValues();
    if (!hasSentEarlierChanges) {
      route.visitChanges(
          channel.getGrouping(),
          (key, values, rowTally, _) ->
              sender.addChange(key, values, rowTally, ChangeSender.NO_ADDRESS));
      sender.sendRewrites(ChangeLog.SNAPSHOT_VERSION);
      hasSentEarlierChanges = true;
    }
  }

  private void handleMessage(MessageType type, MessageReader reader, int peer) {
    switch (type) {
      case CHANGES ->
          sender.readChanges(reader, peer, changes, changes.findOrAddGroup(reader.readSlice()));
      case MORE_CHANGES -> sender.handleBacklog();
      case LOOKUP -> forwardRequest(Lookups.Request.readFrom(reader, peer));
      case ROUTED_LOOKUP -> addRowRequests(reader);
      case PARTIAL_ANSWER -> {
        int group = parts.findOrAddGroup(lookups.getKey(reader.readInt()));
        GroupingChannel.readTally(reader, tally);
        parts.addTally(group, reader.readEncodedValue(), tally);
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
    entries.clear();
    if (!route.tryListEntries(channel.hashKey(request.key()), MAX_ROW_COUNT, entries)) {
      if (!isRejected(request.key())) {
        var _ = rejectedKeys.internString(request.key());
        channel.startBroadcast(MessageType.REJECTED_KEY).writeByteString(request.key());
      }
      return;
    }
    for (int i = 0; i < entries.size(); i++) {
      long entry = entries.getLong(i);
      MessageWriter writer =
          channel.startMessage(MessageType.ROUTED_LOOKUP, RowAddresses.getWorker(entry));
      RowAddresses.writeAddress(entry, writer);
      request.forwardTo(writer);
    }
    forwardedRequests.add(request);
  }

  private void addRowRequests(MessageReader reader) {
    long entry = RowAddresses.readAddress(reader, channel.getContext().getWorkerIndex());
    Lookups.Request request = Lookups.Request.readForwarded(reader);
    route.visitIndexedRows(
        entry,
        (row, rowCount) -> {
          requestedRows.add(row);
          rowRequests.add(new RowRequest(request, rowCount));
        });
  }

  private void sendIndexedValues() {
    if (rowRequests.isEmpty()) {
      return;
    }
    RowOrder order = RowOrder.sortRows(requestedRows.toIntArray());
    TupleCursor cursor = route.openCursor(channel.getGrouping(), order.rows());
    while (cursor.advanceRow()) {
      RowRequest request = rowRequests.get(order.originalIndexes()[cursor.getIndex()]);
      if (cursor.encodeTuple(ChangeLog.NO_CHANGE)
          && cursor.getKey().hasSameBytes(request.lookup.key())) {
        sendPart(request.lookup, request.rowCount, cursor.getValues());
      }
    }
    requestedRows.clear();
    rowRequests.clear();
  }

  private void sendChangedValues(Lookups.Request request) {
    int group = changes.findGroup(request.key());
    for (int variant = group == GroupStore.NONE ? GroupStore.NONE : changes.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = changes.getNextVariant(variant)) {
      if (changes.getRowCount(variant) != 0) {
        sendPart(request, changes.getRowCount(variant), changes.getValues(variant));
      }
    }
  }

  private void sendPart(Lookups.Request request, long rowCount, ByteSlice value) {
    MessageWriter writer = channel.startMessage(MessageType.PARTIAL_ANSWER, request.requester());
    writer.writeVarint(request.requestId());
    writer.writeSignedVarint(rowCount);
    writer.writeRawBytes(value);
  }
}
