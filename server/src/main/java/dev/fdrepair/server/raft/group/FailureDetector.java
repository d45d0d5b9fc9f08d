package dev.fdrepair.server.raft.group;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a node's replicas which other nodes are silent, which Raft tells only a leader. A node that
 * leads one of the local groups needs no ping. Its verdicts never affect safety. Thread-safe.
 */
public final class FailureDetector {
  private static final Duration PING_TIMEOUT = Duration.ofMillis(800);

  /** A response after {@link #PING_TIMEOUT} still shows that the node is slow, and not silent. */
  private static final Duration LATE_RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  private static final int FAILED_PINGS_UNTIL_SILENT = 2;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Map<Integer, Contact> contactsByNode = new ConcurrentHashMap<>();

  /**
   * @param lastNanos the time of the last message from the node, or of the last ping to it
   */
  private record Contact(long lastNanos, boolean isResponsive, int failedPingCount) {}

  public FailureDetector(Scheduler scheduler, Transport transport) {
    this.scheduler = scheduler;
    this.transport = transport;
  }

  public void recordMessage(int node) {
    contactsByNode.put(node, new Contact(scheduler.getNanoTime(), true, 0));
  }

  /** Pings {@code node} unless there was a recent message or ping. Callers repeat this. */
  public void monitorNode(int node) {
    long nowNanos = scheduler.getNanoTime();
    long idleSinceNanos = nowNanos - PING_TIMEOUT.toNanos();
    Contact contact =
        contactsByNode.computeIfAbsent(node, _ -> new Contact(idleSinceNanos, false, 0));
    var pinged = new Contact(nowNanos, contact.isResponsive(), contact.failedPingCount());
    if (contact.lastNanos() - idleSinceNanos <= 0
        && contactsByNode.replace(node, contact, pinged)) {
      pingNode(node);
    }
  }

  /**
   * Pings {@code node}, whose connection has closed. If its host refuses the ping, the process has
   * ended: the node counts as silent without a timeout, and {@code silenceListener} runs.
   */
  public void checkDisconnectedNode(int node, Runnable silenceListener) {
    if (!contactsByNode.containsKey(node) || isSilent(node)) {
      return;
    }
    Futures.onCompletion(
        transport.call(node, RaftMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT),
        (_, failure) -> {
          if (failure != null && failure.getCode() == ErrorCode.UNAVAILABLE) {
            contactsByNode.put(
                node, new Contact(scheduler.getNanoTime(), false, FAILED_PINGS_UNTIL_SILENT));
            silenceListener.run();
          }
        });
  }

  /** A node about which too little is known is neither responsive nor silent. */
  public boolean isResponsive(int node) {
    Contact contact = contactsByNode.get(node);
    return contact != null && contact.isResponsive();
  }

  public boolean isSilent(int node) {
    Contact contact = contactsByNode.get(node);
    return contact != null && contact.failedPingCount() >= FAILED_PINGS_UNTIL_SILENT;
  }

  private void pingNode(int node) {
    CompletableFuture<Void> response =
        transport
            .call(node, RaftMethods.PING, Empty.getDefaultInstance(), LATE_RESPONSE_TIMEOUT)
            .thenRun(() -> recordMessage(node));
    Futures.onCompletion(
        scheduler.withTimeout(response, PING_TIMEOUT, "the ping"),
        (_, failure) -> {
          if (failure != null) {
            contactsByNode.computeIfPresent(
                node,
                (_, last) -> new Contact(last.lastNanos(), false, last.failedPingCount() + 1));
          }
        });
  }
}
