package dev.fdrepair.rpc.exchange;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one worker's messages as chunks, and repeats each chunk until it is acknowledged. A chunk
 * that cannot be delivered closes the worker's mailbox, which fails the attempt.
 */
final class MessageSender {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Bounds the network queues that interactive messages share with the exchange. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 4 << 20;

  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /**
   * Outlasts a link outage of minutes, which a new attempt would not avoid. The coordinator detects
   * lost nodes.
   */
  private static final int MAX_ATTEMPTS = 100;

  private final Scheduler scheduler;
  private final Transport transport;
  private final WorkerGroup workers;
  private final Mailbox mailbox;
  private long unacknowledgedBytes;
  private CompletableFuture<Boolean> windowAvailable = CompletableFuture.completedFuture(true);

  MessageSender(Scheduler scheduler, Transport transport, WorkerGroup workers, Mailbox mailbox) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.workers = workers;
    this.mailbox = mailbox;
  }

  /** Starts sending {@code message}. Blocks only while too many bytes are unacknowledged. */
  void sendMessage(int receiverIndex, int tag, byte[] message) {
    int offset = 0;
    do {
      int length = Math.min(CHUNK_BYTES, message.length - offset);
      ExchangeChunk chunk =
          ExchangeChunk.newBuilder()
              .setExchangeId(workers.exchangeId())
              .setTag(tag)
              .setSenderIndex(workers.localIndex())
              .setMessageLength(message.length)
              .setOffset(offset)
              .setData(UnsafeByteOperations.unsafeWrap(message, offset, length))
              .build();
      mailbox.awaitUnlessClosed(reserveWindow(length));
      sendChunk(workers.nodeIds().get(receiverIndex), chunk, 1);
      offset += length;
    } while (offset < message.length);
  }

  /** Retries continue after the mailbox closes, because a peer may still need the last round. */
  private void sendChunk(int nodeId, ExchangeChunk chunk, int attempt) {
    Futures.onCompletion(
        transport.call(nodeId, ExchangeService.DELIVER, chunk, CHUNK_TIMEOUT),
        (_, failure) -> {
          if (failure == null) {
            releaseWindow(chunk.getData().size());
          } else if (failure.getCode().isRetryable() && attempt < MAX_ATTEMPTS) {
            scheduler.schedule(RETRY_DELAY, () -> sendChunk(nodeId, chunk, attempt + 1));
          } else {
            mailbox.close(
                new FdRepairException(
                    ErrorCode.UNAVAILABLE,
                    "the exchange failed: " + failure.getMessage(),
                    failure));
          }
        });
  }

  private synchronized CompletableFuture<Boolean> reserveWindow(int byteCount) {
    unacknowledgedBytes += byteCount;
    if (unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES) {
      windowAvailable = new CompletableFuture<>();
    }
    return windowAvailable;
  }

  private synchronized void releaseWindow(int byteCount) {
    unacknowledgedBytes -= byteCount;
    if (unacknowledgedBytes <= MAX_UNACKNOWLEDGED_BYTES) {
      windowAvailable.complete(true);
    }
  }
}
