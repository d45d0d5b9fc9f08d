package dev.fdrepair.repair.count.aggregate;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tuples of a {@link KeyIndex}'s variants at their holders. It sends an owner's requests,
 * and answers those that this worker receives as a holder. One thread at a time uses it.
 */
final class TupleFetcher {
  private final GroupingChannel channel;
  private final KeyIndex index;
  private final GroupSummarizer summarizer;
  private final long[] aggregate;
  private final MessageWriter fields = new MessageWriter();
  private RequestBatch newRequests = new RequestBatch();
  private final Queue<RequestBatch> unansweredRequests = new ArrayDeque<>();

  /**
   * The content of a {@link MessageType#TUPLE} message. The fields before the key are those of the
   * request, so that the owner need not read its index again.
   */
  record Tuple(int variant, boolean isCandidate, ByteSlice key, ByteSlice values) {
    /** Also reads the variant's {@code aggregate}. */
    static Tuple decodeTuple(ByteSlice message, long[] aggregate) {
      MessageReader reader = message.openReader();
      int variant = reader.readInt();
      boolean isCandidate = reader.readBoolean();
      GroupingChannel.readAggregate(reader, aggregate);
      return new Tuple(variant, isCandidate, reader.readSlice(), reader.readRemainingBytes());
    }
  }

  /** {@code changeAggregate} is what the key's group has gained since the indexed snapshot. */
  private record ForwardedLookup(
      Lookups.Request request, long[] variantAggregate, long[] changeAggregate) {}

  /** The requests of one round, which are answered in the order of their rows. */
  private final class RequestBatch {
    private final LongArrayList entries = new LongArrayList();

    /** The owner that requests a tuple, or the complement of the index of a lookup. */
    private final IntArrayList requesters = new IntArrayList();

    private final MessageWriter echoedFields = new MessageWriter();
    private final IntArrayList echoOffsets = IntArrayList.of(0);
    private final List<ForwardedLookup> lookups = new ArrayList<>();
    private int[] requestOrder = IntArrays.EMPTY_ARRAY;
    private @Nullable TupleCursor cursor;
    private int lastTupleRequest = -1;

    void addRequest(long entry, int requester, ByteSlice echo) {
      entries.add(entry);
      requesters.add(requester);
      echoedFields.writeRawBytes(echo);
      echoOffsets.add(echoedFields.getSize());
    }

    /** How often a direct lookup is repeated depends on timing, and must not change a round. */
    private boolean repeatsLastTupleRequest(int request) {
      return lastTupleRequest >= 0
          && entries.getLong(request) == entries.getLong(lastTupleRequest)
          && requesters.getInt(request) == requesters.getInt(lastTupleRequest);
    }

    /** Returns false if the round is full before the last answer. */
    boolean tryAnswerAll() {
      if (cursor == null) {
        RowOrder order = RowOrder.sortRows(index.getRows(entries.toLongArray()));
        requestOrder = order.originalIndexes();
        cursor = index.openCursor(order.rows());
      }
      TupleCursor tuples = cursor;
      while (tuples.advanceRow()) {
        checkState(tuples.encodeTuple(ChangeLog.NO_CHANGE), "an indexed row is in no group");
        int request = requestOrder[tuples.getIndex()];
        int requester = requesters.getInt(request);
        if (requester < 0) {
          answerLookup(lookups.get(~requester), tuples);
        } else if (!repeatsLastTupleRequest(request)) {
          lastTupleRequest = request;
          sendTuple(
              requester,
              echoedFields.getSlice(echoOffsets.getInt(request), echoOffsets.getInt(request + 1)),
              tuples);
        }
        if (channel.isFull()) {
          return false;
        }
      }
      return true;
    }
  }

  TupleFetcher(GroupingChannel channel, KeyIndex index) {
    this.channel = channel;
    this.index = index;
    summarizer =
        new GroupSummarizer(
            channel.getGrouping(), channel.getAggregateFormat(), channel::reserveSummaryBytes);
    aggregate = new long[channel.getAggregateFormat().getWidth()];
  }

  void requestTuple(int variant, boolean isCandidate) {
    fields.clear();
    fields.writeVarint(variant);
    fields.writeBoolean(isCandidate);
    index.readAggregate(variant, aggregate);
    GroupingChannel.writeAggregate(aggregate, fields);
    startRequest(MessageType.TUPLE_REQUEST, variant).writeByteString(fields);
  }

  /**
   * Makes the holder of {@code variant}, the only one with the prefix of the key, answer {@code
   * request}. Only a grouping without value columns may have a {@code changeAggregate} other than
   * 0.
   */
  void forwardLookup(Lookups.Request request, int variant, long[] changeAggregate) {
    MessageWriter writer = startRequest(MessageType.FORWARDED_LOOKUP, variant);
    request.forwardTo(writer);
    index.readAggregate(variant, aggregate);
    GroupingChannel.writeAggregate(aggregate, writer);
    GroupingChannel.writeAggregate(changeAggregate, writer);
  }

  /** Reads the rest of a {@link MessageType#TUPLE_REQUEST} or a forwarded lookup. */
  void handleRequest(MessageType type, MessageReader reader, int sender) {
    long entry = RowAddresses.readAddress(reader, channel.getContext().getWorkerIndex());
    if (type == MessageType.TUPLE_REQUEST) {
      newRequests.addRequest(entry, sender, reader.readSlice());
      return;
    }
    var lookup =
        new ForwardedLookup(
            Lookups.Request.readForwarded(reader),
            new long[aggregate.length],
            new long[aggregate.length]);
    GroupingChannel.readAggregate(reader, lookup.variantAggregate);
    GroupingChannel.readAggregate(reader, lookup.changeAggregate);
    newRequests.addRequest(entry, ~newRequests.lookups.size(), ByteSlice.EMPTY);
    newRequests.lookups.add(lookup);
  }

  /** Answers the received requests until the round is full. */
  void answerRequests() {
    if (!newRequests.entries.isEmpty()) {
      unansweredRequests.add(newRequests);
      newRequests = new RequestBatch();
    }
    while (hasBacklog() && unansweredRequests.element().tryAnswerAll()) {
      unansweredRequests.remove();
    }
    if (hasBacklog()) {
      channel.getChannel().requestFollowUpRound();
    }
  }

  /** Whether this worker has requests that it answers in a later round. */
  boolean hasBacklog() {
    return !unansweredRequests.isEmpty();
  }

  private MessageWriter startRequest(MessageType type, int variant) {
    long address = index.getRepresentative(variant);
    MessageWriter writer = channel.startMessage(type, RowAddresses.getWorker(address));
    RowAddresses.writeAddress(address, writer);
    return writer;
  }

  private void sendTuple(int owner, ByteSlice echo, TupleCursor cursor) {
    fields.clear();
    fields.writeRawBytes(echo);
    fields.writeByteString(cursor.getKey());
    fields.writeRawBytes(cursor.getValues());
    channel.startMessage(MessageType.TUPLE, owner).writeByteString(fields);
  }

  private void answerLookup(ForwardedLookup lookup, TupleCursor cursor) {
    long[] groupAggregate = lookup.changeAggregate;
    if (cursor.getKey().hasSameBytes(lookup.request.key())) {
      Arrays.setAll(
          groupAggregate, measure -> groupAggregate[measure] + lookup.variantAggregate[measure]);
    }
    lookup.request.sendAnswer(
        channel, summarizer.summarizeVariant(cursor.getValues(), groupAggregate));
  }
}
