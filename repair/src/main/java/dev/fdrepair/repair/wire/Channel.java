package dev.fdrepair.repair.wire;

import dev.fdrepair.core.exchange.Exchange;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * One of several independent message streams that share exchange rounds. Between rounds each
 * channel belongs to one thread, so the channels of a round can be processed in parallel.
 *
 * <p>A round's payload is a sequence of sections: the channel's index plus 1 as a varint, then its
 * message as a byte string. The varint 0 in place of a section requests another round.
 */
public final class Channel {
  private static final int NEXT_ROUND_MARKER = 0;

  private final Int2ObjectMap<MessageWriter> writers = new Int2ObjectLinkedOpenHashMap<>();
  private List<ReceivedMessage> receivedMessages = new ArrayList<>();
  private boolean needsNextRound;

  private record ReceivedMessage(int sender, byte[] bytes) {}

  /** Returns the message that the next round sends to {@code destination}, unless it is empty. */
  public MessageWriter getWriter(int destination) {
    MessageWriter writer = writers.get(destination);
    if (writer == null) {
      writer = new MessageWriter();
      writers.put(destination, writer);
    }
    return writer;
  }

  /** Announces that a receiver of the next round's messages may have to send messages itself. */
  public void requestFollowUpRound() {
    needsNextRound = true;
  }

  /** Consumes the received messages, calling {@code messageReader} in order of the senders. */
  public void readMessages(ObjIntConsumer<MessageReader> messageReader) {
    List<ReceivedMessage> messages = receivedMessages;
    receivedMessages = new ArrayList<>();
    for (ReceivedMessage message : messages) {
      messageReader.accept(new MessageReader(message.bytes()), message.sender());
    }
  }

  /**
   * Runs one round. All workers pass their corresponding channels in the same order.
   *
   * @return whether any channel of any worker requested a follow-up round
   */
  public static boolean exchangeMessages(Exchange exchange, List<Channel> channels) {
    var outbox = new Outbox(exchange);
    if (channels.stream().anyMatch(channel -> channel.needsNextRound)) {
      for (int destination = 0; destination < exchange.getWorkerCount(); destination++) {
        outbox.getWriter(destination).writeVarint(NEXT_ROUND_MARKER);
      }
    }
    for (int index = 0; index < channels.size(); index++) {
      channels.get(index).drainTo(outbox, index + 1);
    }
    boolean isRoundRequested = false;
    MessageReader[] readers = outbox.exchangeMessages();
    for (int sender = 0; sender < readers.length; sender++) {
      while (readers[sender].hasRemaining()) {
        int tag = readers[sender].readInt();
        if (tag == NEXT_ROUND_MARKER) {
          isRoundRequested = true;
        } else {
          var message = new ReceivedMessage(sender, readers[sender].readByteString());
          channels.get(tag - 1).receivedMessages.add(message);
        }
      }
    }
    return isRoundRequested;
  }

  private void drainTo(Outbox outbox, int tag) {
    for (Int2ObjectMap.Entry<MessageWriter> message : writers.int2ObjectEntrySet()) {
      if (message.getValue().getSize() > 0) {
        MessageWriter payload = outbox.getWriter(message.getIntKey());
        payload.writeVarint(tag);
        payload.writeByteString(message.getValue());
      }
    }
    writers.clear();
    needsNextRound = false;
  }
}
