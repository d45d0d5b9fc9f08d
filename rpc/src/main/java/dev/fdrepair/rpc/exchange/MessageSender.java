package dev.fdrepair.rpc.exchange;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Sends one worker's messages reliably. Methods are thread-safe and do not block.
 *
 * <p>An acknowledgement costs as much as a small message, so such a message is first sent without
 * one. The end of the next round proves that it has arrived. If that takes too long, the sender
 * asks the receiver, and repeats a missing message with acknowledgements, like the chunks of a
 * large one.
 */
final class MessageSender {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_ONE_WAY_BYTES = 64 << 10;

  /**
   * One-way messages bypass the window of {@link ChunkSender}, so they have a limit of their own.
   */
  private static final int MAX_ONE_WAY_BYTES_PER_ROUND = 4 << 20;

  /** An unconfirmed message is checked after between one and two of these intervals. */
  private static final Duration REPEAT_INTERVAL = Duration.ofMillis(400);

  /** Precedes every round, so the receiver discards the message. */
  private static final int CONNECT_TAG = -1;

  private final Scheduler scheduler;
  private final WorkerGroup workers;
  private final ChunkSender chunks;

  /** The unconfirmed one-way messages of the current interval and of the one before it. */
  private List<ChunkSender.Delivery> recentMessages = new ArrayList<>();

  private List<ChunkSender.Delivery> olderMessages = new ArrayList<>();
  private boolean isRepeatScheduled;
  private int roundOneWayBytes;

  MessageSender(Scheduler scheduler, WorkerGroup workers, ChunkSender chunks) {
    this.scheduler = scheduler;
    this.workers = workers;
    this.chunks = chunks;
  }

  WorkerGroup getWorkers() {
    return workers;
  }

  void sendMessage(int receiverIndex, int tag, byte[] message) {
    if (reserveOneWayBytes(message.length)) {
      ChunkSender.Delivery delivery = createDelivery(receiverIndex, tag, message, 0);
      chunks.sendOneWay(delivery);
      retainUntilConfirmed(delivery);
      return;
    }
    for (int offset = 0; offset < message.length; offset += CHUNK_BYTES) {
      chunks.sendReliably(createDelivery(receiverIndex, tag, message, offset));
    }
  }

  /**
   * Records, at the end of a round, that all messages with a tag below {@code tag} have arrived.
   */
  synchronized void confirmMessagesBefore(int tag) {
    Predicate<ChunkSender.Delivery> isConfirmed = delivery -> delivery.chunk().getTag() < tag;
    roundOneWayBytes = 0;
    recentMessages.removeIf(isConfirmed);
    olderMessages.removeIf(isConfirmed);
  }

  /** Opens the connection to a worker by sending it an empty message once. */
  CompletableFuture<?> connectWorker(int receiverIndex) {
    return chunks.sendOnce(createDelivery(receiverIndex, CONNECT_TAG, new byte[0], 0));
  }

  /** Sends an empty message reliably, which fails the exchange if the worker stays unreachable. */
  void pingWorker(int receiverIndex) {
    chunks.sendReliably(createDelivery(receiverIndex, CONNECT_TAG, new byte[0], 0));
  }

  private ChunkSender.Delivery createDelivery(
      int receiverIndex, int tag, byte[] message, int offset) {
    int length = Math.min(CHUNK_BYTES, message.length - offset);
    return new ChunkSender.Delivery(
        workers.nodeIds().get(receiverIndex),
        ExchangeChunk.newBuilder()
            .setExchangeId(workers.exchangeId())
            .setTag(tag)
            .setSenderIndex(workers.localIndex())
            .setMessageLength(message.length)
            .setOffset(offset)
            .setData(UnsafeByteOperations.unsafeWrap(message, offset, length))
            .build());
  }

  private synchronized boolean reserveOneWayBytes(int byteCount) {
    if (byteCount > Math.min(MAX_ONE_WAY_BYTES, MAX_ONE_WAY_BYTES_PER_ROUND - roundOneWayBytes)) {
      return false;
    }
    roundOneWayBytes += byteCount;
    return true;
  }

  private synchronized void retainUntilConfirmed(ChunkSender.Delivery delivery) {
    recentMessages.add(delivery);
    scheduleRepeat();
  }

  private synchronized void scheduleRepeat() {
    if (!isRepeatScheduled) {
      isRepeatScheduled = true;
      scheduler.schedule(REPEAT_INTERVAL, () -> endInterval().forEach(chunks::sendIfMissing));
    }
  }

  /** Removes and returns the messages that have been unconfirmed for a whole interval. */
  private synchronized List<ChunkSender.Delivery> endInterval() {
    List<ChunkSender.Delivery> overdueMessages = olderMessages;
    olderMessages = recentMessages;
    recentMessages = new ArrayList<>();
    isRepeatScheduled = false;
    if (!olderMessages.isEmpty()) {
      scheduleRepeat();
    }
    return overdueMessages;
  }
}
