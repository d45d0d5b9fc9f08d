package dev.fdrepair.repair.wire;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One of several independent message streams that share exchange rounds. Between rounds each
 * channel belongs to one thread, so the channels of a round can be processed in parallel.
 *
 * <p>A round's payload is a sequence of sections: the channel's index plus 1 as a varint, then its
 * message as a byte string. The broadcasts come last. The varint 0 in place of a section requests
 * another round.
 */
public final class Channel {
  private static final int NEXT_ROUND_MARKER = 0;

  private final Int2ObjectMap<MessageWriter> writers = new Int2ObjectOpenHashMap<>();
  private final MessageWriter broadcastWriter = new MessageWriter();
  private List<ReceivedMessage> receivedMessages = new ArrayList<>();
  private boolean needsNextRound;
  private @Nullable MessageWriter lastWriter;

  /** The total size of the writers other than {@link #lastWriter}. */
  private long queuedBytes;

  /** The job's account, once this channel has taken part in a round. */
  private @Nullable MemoryAccount jobMemory;

  /**
   * Holds the messages that answer a round, whose size the receiver of that round cannot choose.
   */
  private @Nullable MemoryAccount memory;

  private record ReceivedMessage(int sender, ByteSlice bytes) {}

  @FunctionalInterface
  private interface MessageVisitor {
    void visitMessage(int tag, int destination, MessageWriter message);
  }

  /** Returns the message that the next round sends to {@code destination}, unless it is empty. */
  public MessageWriter getWriter(int destination) {
    MessageWriter writer = writers.get(destination);
    if (writer == null) {
      if (memory == null && jobMemory != null) {
        memory = jobMemory.openChild();
      }
      writer = new MessageWriter(memory);
      writers.put(destination, writer);
    }
    queuedBytes = getQueuedBytes() - writer.getSize();
    lastWriter = writer;
    return writer;
  }

  /**
   * Returns the size of the next round's messages without the broadcasts, if no writer has been
   * used after a later call of {@link #getWriter}.
   */
  public long getQueuedBytes() {
    return queuedBytes + (lastWriter == null ? 0 : lastWriter.getSize());
  }

  /** Returns the bytes that the next round appends to the message of every destination. */
  public MessageWriter getBroadcastWriter() {
    return broadcastWriter;
  }

  /** Announces that a receiver of the next round's messages may have to send messages itself. */
  public void requestFollowUpRound() {
    needsNextRound = true;
  }

  public boolean hasReceivedMessages() {
    return !receivedMessages.isEmpty();
  }

  public long countReceivedBytes() {
    long byteCount = 0;
    for (ReceivedMessage message : receivedMessages) {
      byteCount += message.bytes().getLength();
    }
    return byteCount;
  }

  /** Consumes the received messages, calling {@code messageReader} in order of the senders. */
  public void readMessages(ObjIntConsumer<MessageReader> messageReader) {
    List<ReceivedMessage> messages = receivedMessages;
    receivedMessages = new ArrayList<>();
    for (ReceivedMessage message : messages) {
      messageReader.accept(message.bytes().openReader(), message.sender());
    }
  }

  /** Makes a channel outside the rounds reserve its messages in {@code account}. */
  public void setJobMemory(MemoryAccount account) {
    jobMemory = account;
  }

  /** Delivers a message outside the rounds. */
  public void addReceivedMessage(int sender, ByteSlice message) {
    receivedMessages.add(new ReceivedMessage(sender, message));
  }

  /**
   * Removes the queued messages, and passes them in the order of their destinations to {@code
   * visitor}, instead of a round. The broadcasts go to {@code broadcastDestination} alone.
   */
  public void drainMessages(int broadcastDestination, ObjIntConsumer<ByteSlice> visitor) {
    // The map's own order depends on its capacity, and so on earlier messages.
    for (int destination : writers.keySet().intStream().sorted().toArray()) {
      visitor.accept(writers.get(destination).asSlice(), destination);
    }
    if (broadcastWriter.getSize() > 0) {
      visitor.accept(broadcastWriter.asSlice(), broadcastDestination);
      broadcastWriter.releaseBuffer();
    }
    clearWriters();
    releaseMemory();
    needsNextRound = false;
  }

  /** Moves the next round's messages into those of {@code carrier}, each after {@code label}. */
  public void moveMessagesTo(Channel carrier, byte[] label) {
    writers.forEach(
        (destination, message) -> writeLabeled(label, message, carrier.getWriter(destination)));
    writeLabeled(label, broadcastWriter, carrier.broadcastWriter);
    carrier.needsNextRound |= needsNextRound;
    clearWriters();
    broadcastWriter.releaseBuffer();
    needsNextRound = false;
  }

  /** Passes each received message of {@link #moveMessagesTo} to the channel of its label. */
  public void dispatchMessages(Function<byte[], Channel> channelsByLabel) {
    readMessages((reader, sender) -> {
      while (reader.hasRemaining()) {
        channelsByLabel
            .apply(reader.readByteString())
            .receivedMessages
            .add(new ReceivedMessage(sender, reader.readSlice()));
      }
    });
  }

  /**
   * Runs one round. All workers pass their corresponding channels in the same order.
   *
   * @return whether any channel of any worker requested a follow-up round
   */
  public static boolean exchangeMessages(Exchange exchange, List<Channel> channels) {
    return exchangeMessages(exchange, channels, exchange::exchangeAll);
  }

  /** Runs one round by calling {@code round} instead of {@link Exchange#exchangeAll}. */
  public static boolean exchangeMessages(
      Exchange exchange, List<Channel> channels, UnaryOperator<byte[][]> round) {
    byte[][] incoming = round.apply(drainPayloads(channels, exchange.getWorkerCount()));
    for (Channel channel : channels) {
      channel.releaseMemory();
      channel.jobMemory = exchange.getMemory();
    }
    boolean isRoundRequested = false;
    for (int sender = 0; sender < incoming.length; sender++) {
      var reader = new MessageReader(incoming[sender]);
      while (reader.hasRemaining()) {
        int tag = reader.readInt();
        if (tag == NEXT_ROUND_MARKER) {
          isRoundRequested = true;
        } else {
          channels
              .get(tag - 1)
              .receivedMessages
              .add(new ReceivedMessage(sender, reader.readSlice()));
        }
      }
    }
    return isRoundRequested;
  }

  private void releaseMemory() {
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }

  private void clearWriters() {
    writers.clear();
    lastWriter = null;
    queuedBytes = 0;
  }

  private static void writeLabeled(byte[] label, MessageWriter message, MessageWriter target) {
    target.writeByteString(label);
    target.writeByteString(message);
  }

  /**
   * Copies each message once, into an array of exactly its payload's size. The workers that get
   * only the broadcasts share one array.
   */
  private static byte[][] drainPayloads(List<Channel> channels, int workerCount) {
    byte[] broadcasts = drainBroadcasts(channels);
    long[] lengths = new long[workerCount];
    visitMessages(
        channels,
        (tag, destination, message) ->
            lengths[destination] +=
                (long) MessageWriter.getVarintLength(tag)
                    + MessageWriter.getVarintLength(message.getSize())
                    + message.getSize());
    var writers = new MessageWriter[workerCount];
    visitMessages(
        channels,
        (tag, destination, message) -> {
          if (writers[destination] == null) {
            writers[destination] =
                new MessageWriter(Math.toIntExact(lengths[destination] + broadcasts.length));
          }
          writers[destination].writeVarint(tag);
          writers[destination].writeByteString(message);
          message.releaseBuffer();
        });
    channels.forEach(Channel::clearWriters);
    var payloads = new byte[workerCount][];
    Arrays.fill(payloads, broadcasts);
    for (int destination = 0; destination < workerCount; destination++) {
      if (writers[destination] != null) {
        writers[destination].writeRawBytes(ByteSlice.of(broadcasts));
        payloads[destination] = writers[destination].asSlice().array();
      }
    }
    return payloads;
  }

  private static byte[] drainBroadcasts(List<Channel> channels) {
    var sections = new MessageWriter();
    if (Iterables.any(channels, channel -> channel.needsNextRound)) {
      sections.writeVarint(NEXT_ROUND_MARKER);
    }
    for (int index = 0; index < channels.size(); index++) {
      Channel channel = channels.get(index);
      if (channel.broadcastWriter.getSize() > 0) {
        sections.writeVarint(index + 1L);
        sections.writeByteString(channel.broadcastWriter);
        channel.broadcastWriter.releaseBuffer();
      }
      channel.needsNextRound = false;
    }
    return sections.toByteArray();
  }

  private static void visitMessages(List<Channel> channels, MessageVisitor visitor) {
    for (int index = 0; index < channels.size(); index++) {
      for (Int2ObjectMap.Entry<MessageWriter> entry :
          Int2ObjectMaps.fastIterable(channels.get(index).writers)) {
        if (entry.getValue().getSize() > 0) {
          visitor.visitMessage(index + 1, entry.getIntKey(), entry.getValue());
        }
      }
    }
  }
}
