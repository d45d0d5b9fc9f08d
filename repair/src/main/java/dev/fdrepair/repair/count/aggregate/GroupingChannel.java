package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** The formats of one grouping, and the messages of its counters. One thread at a time uses it. */
final class GroupingChannel {
  /** The heap outside the budget covers the summary buffers of one column of 1 MiB cells. */
  private static final long MAX_UNRESERVED_BUFFER_BYTES = 14 << 20;

  /** The bulk messages of one grouping and round take one part in this many of the budget. */
  private static final int ROUNDS_PER_BUDGET = 128;

  /** Here dozens of groupings fill their rounds at the same time. */
  private static final int LARGE_TABLE_ROUNDS_PER_BUDGET = 512;

  private static final int MIN_ROUND_BYTES = 1 << 10;

  private final CountContext context;
  private final Grouping grouping;
  private final long maxRoundBytes;
  private final ToLongFunction<ByteSlice> keyHasher;
  private final AggregateFormat aggregateFormat;
  private final SummaryFormat summaryFormat;
  private final AtomicLong summaryBufferBytes = new AtomicLong();
  private final Channel channel = new Channel();

  @FunctionalInterface
  interface MessageHandler {
    void handleMessage(MessageType type, MessageReader reader, int sender);
  }

  GroupingChannel(CountContext context, Grouping grouping) {
    this(context, grouping, context.hasher().createKeyHasher(grouping));
  }

  /** {@code keyHasher} returns the hash that selects the owner of an encoded key. */
  GroupingChannel(CountContext context, Grouping grouping, ToLongFunction<ByteSlice> keyHasher) {
    this.keyHasher = keyHasher;
    this.context = context;
    this.grouping = grouping;
    maxRoundBytes = getMaxRoundBytes(context);
    aggregateFormat = new AggregateFormat(context.table().getRuleSet(), grouping);
    summaryFormat = new SummaryFormat(grouping);
  }

  CountContext getContext() {
    return context;
  }

  Grouping getGrouping() {
    return grouping;
  }

  AggregateFormat getAggregateFormat() {
    return aggregateFormat;
  }

  SummaryFormat getSummaryFormat() {
    return summaryFormat;
  }

  /** Accounts for {@code byteCount} more bytes in a summary writer, or throws ABORTED. */
  void reserveSummaryBytes(long byteCount) {
    long excessBytes = summaryBufferBytes.addAndGet(byteCount) - MAX_UNRESERVED_BUFFER_BYTES;
    if (excessBytes > 0) {
      getContext().slabs().reserveBytes(Math.min(byteCount, excessBytes));
    }
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the size above which a sender keeps its remaining messages for a later round. */
  long getMaxRoundBytes() {
    return maxRoundBytes;
  }

  static long getMaxRoundBytes(CountContext context) {
    int divisor = context.isTableLarge() ? LARGE_TABLE_ROUNDS_PER_BUDGET : ROUNDS_PER_BUDGET;
    return Math.max(MIN_ROUND_BYTES, context.options().memoryBudgetBytes() / divisor);
  }

  boolean isFull() {
    return channel.getQueuedBytes() >= getMaxRoundBytes();
  }

  long hashKey(ByteSlice key) {
    return keyHasher.applyAsLong(key);
  }

  int getOwner(ByteSlice key) {
    return context.getOwner(hashKey(key));
  }

  /** Returns a cursor before the first of {@code rows}, which ascend. */
  TupleCursor openCursor(int[] rows) {
    return new TupleCursor(context.table(), context.exceptions(), grouping, rows);
  }

  /** Returns the writer to which the caller appends the message's fields. */
  MessageWriter startMessage(MessageType type, int destination) {
    return writeType(type, channel.getWriter(destination));
  }

  MessageWriter startBroadcast(MessageType type) {
    return writeType(type, channel.getBroadcastWriter());
  }

  /** Passes each received message to {@code handler}, which must read all of its fields. */
  void readMessages(MessageHandler handler) {
    channel.readMessages((reader, sender) -> {
      while (reader.hasRemaining()) {
        handler.handleMessage(MessageType.readFrom(reader), reader, sender);
      }
    });
  }

  static void writeAggregate(long[] aggregate, MessageWriter writer) {
    for (long measure : aggregate) {
      writer.writeSignedVarint(measure);
    }
  }

  static void readAggregate(MessageReader reader, long[] aggregate) {
    for (int measure = 0; measure < aggregate.length; measure++) {
      aggregate[measure] = reader.readSignedVarint();
    }
  }

  private MessageWriter writeType(MessageType type, MessageWriter writer) {
    if (type.needsFollowUp()) {
      channel.requestFollowUpRound();
    }
    type.writeTo(writer);
    return writer;
  }
}
