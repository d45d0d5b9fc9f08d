package dev.fdrepair.rpc.exchange;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one worker's messages reliably. Methods are thread-safe and do not block.
 *
 * <p>An acknowledgement costs as much as a small message, so such a message is first sent without
 * one, and retained until the end of the next round proves that it has arrived. A receiver that
 * waits for it too long requests it again, and gets it with acknowledgements, like the chunks of a
 * large one.
 */
final class MessageSender {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_ONE_WAY_BYTES = 64 << 10;

  /**
   * One-way messages bypass the window of {@link ChunkSender}, so they have a limit of their own.
   */
  private static final int MAX_ONE_WAY_BYTES_PER_ROUND = 4 << 20;

  /** Precedes every round, so the receiver discards the message. */
  private static final int CONNECT_TAG = -1;

  private final WorkerGroup workers;
  private final ChunkSender chunks;

  /** The unconfirmed one-way messages, by tag and receiver index. */
  private final Table<Integer, Integer, ChunkSender.Delivery> retainedMessages =
      HashBasedTable.create();

  private int roundOneWayBytes;

  MessageSender(WorkerGroup workers, ChunkSender chunks) {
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
      retainMessage(receiverIndex, delivery);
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
    roundOneWayBytes = 0;
    retainedMessages.rowKeySet().removeIf(retainedTag -> retainedTag < tag);
  }

  /** Asks a worker to repeat its message with {@code tag}, if it has sent that one-way. */
  void requestMessage(int senderIndex, int tag) {
    chunks.sendRepeatRequest(createDelivery(senderIndex, tag, new byte[0], 0));
  }

  /** Answers the {@link #requestMessage} of a worker. */
  void repeatMessage(int receiverIndex, int tag) {
    ChunkSender.Delivery delivery = takeMessage(receiverIndex, tag);
    if (delivery != null) {
      chunks.sendReliably(delivery);
    }
  }

  /** Starts to open the missing connections to workers, by sending each an empty message once. */
  void connectWorkers(List<Integer> receiverIndexes) {
    List<Integer> receivers = listUnconnectedWorkers(receiverIndexes);
    FanOut.startCalls(
        receivers.size(),
        index ->
            chunks.sendOnce(createDelivery(receivers.get(index), CONNECT_TAG, new byte[0], 0)));
  }

  /**
   * Returns those of {@code workerIndexes} whose connections have not recently been seen to work.
   */
  List<Integer> listUnconnectedWorkers(List<Integer> workerIndexes) {
    List<Integer> unconnected = new ArrayList<>(workerIndexes);
    unconnected.removeIf(worker -> chunks.isConnected(workers.nodeIds().get(worker)));
    return unconnected;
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

  private synchronized void retainMessage(int receiverIndex, ChunkSender.Delivery delivery) {
    retainedMessages.put(delivery.chunk().getTag(), receiverIndex, delivery);
  }

  private synchronized ChunkSender.@Nullable Delivery takeMessage(int receiverIndex, int tag) {
    return retainedMessages.remove(tag, receiverIndex);
  }
}
