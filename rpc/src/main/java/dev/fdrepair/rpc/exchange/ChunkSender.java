package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.RetryTimeouts;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one worker's chunks in order, and repeats each until it is acknowledged or the mailbox
 * closes. A chunk that cannot be delivered closes the mailbox, which fails the attempt. Methods are
 * thread-safe and do not block.
 */
final class ChunkSender {
  /** Bounds the network queues that interactive messages share with the exchange. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 4 << 20;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Longer than any pause that the coordinator tolerates in a worker. */
  static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(45);

  private final Scheduler scheduler;
  private final Transport transport;
  private final Mailbox mailbox;
  private final Queue<Delivery> queue = new ArrayDeque<>();
  private long unacknowledgedBytes;

  /** A chunk and the node to which it goes. */
  record Delivery(int nodeId, ExchangeChunk chunk) {}

  ChunkSender(Scheduler scheduler, Transport transport, Mailbox mailbox) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.mailbox = mailbox;
  }

  void sendReliably(Delivery delivery) {
    synchronized (this) {
      queue.add(delivery);
    }
    fillWindow();
  }

  /**
   * Asks the node for its message with the tag of {@code header}. The request can be lost. Unlike a
   * one-way message, a call that fails makes the transport look for a relay.
   */
  void sendRepeatRequest(Delivery header) {
    var _ =
        transport.call(
            header.nodeId(), ExchangeService.REPEAT, header.chunk(), RetryTimeouts.FIRST_TIMEOUT);
  }

  /** Sends the chunk once, ahead of the queue, and yields its acknowledgement. */
  CompletableFuture<?> sendOnce(Delivery delivery) {
    return deliverChunk(delivery, RetryTimeouts.FIRST_TIMEOUT);
  }

  /** Like {@link #sendOnce}, but the receiver sends no acknowledgement. */
  void sendOneWay(Delivery delivery) {
    transport.send(delivery.nodeId(), ExchangeService.DELIVER, delivery.chunk());
  }

  boolean isConnected(int nodeId) {
    return transport.hasReceivedWithin(
        nodeId, ExchangeService.DELIVER.trafficClass(), ConnectionKeepAlive.MAX_IDLE_TIME);
  }

  private void fillWindow() {
    for (Delivery next = pollQueue(); next != null; next = pollQueue()) {
      sendUntilDelivered(next, scheduler.getNanoTime());
    }
  }

  private synchronized @Nullable Delivery pollQueue() {
    Delivery next = unacknowledgedBytes < MAX_UNACKNOWLEDGED_BYTES ? queue.poll() : null;
    if (next != null) {
      unacknowledgedBytes += next.chunk().getData().size();
    }
    return next;
  }

  private CompletableFuture<?> deliverChunk(Delivery delivery, Duration timeout) {
    return transport.call(delivery.nodeId(), ExchangeService.DELIVER, delivery.chunk(), timeout);
  }

  private void sendUntilDelivered(Delivery delivery, long startNanos) {
    if (mailbox.isClosed()) {
      return;
    }
    Futures.onCompletion(
        deliverChunk(delivery, RetryTimeouts.computeTimeout(scheduler.getNanoTime() - startNanos)),
        (_, failure) -> {
          if (failure == null) {
            releaseWindow(delivery);
          } else if (failure.getCode().isRetryable()
              && scheduler.getNanoTime() - startNanos < DELIVERY_TIMEOUT.toNanos()) {
            scheduler.schedule(RETRY_DELAY, () -> sendUntilDelivered(delivery, startNanos));
          } else {
            mailbox.close(
                new FdRepairException(
                    ErrorCode.UNAVAILABLE,
                    "the exchange failed: " + failure.getMessage(),
                    failure));
          }
        });
  }

  private void releaseWindow(Delivery delivery) {
    synchronized (this) {
      unacknowledgedBytes -= delivery.chunk().getData().size();
    }
    fillWindow();
  }
}
