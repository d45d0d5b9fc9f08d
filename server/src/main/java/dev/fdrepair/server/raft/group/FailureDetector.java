package dev.fdrepair.server.raft.group;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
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

  /** Allows for one lost packet. */
  private static final Duration HOST_PROBE_TIMEOUT = Duration.ofMillis(1_500);

  /** A node is silent after two failed pings, or after ten if it {@link #mayBeLate}. */
  private static final int SILENT_SUSPICION = 10;

  private static final int SUSPICION_PER_PING = SILENT_SUSPICION / 2;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Map<Integer, Contact> contactsByNode = new ConcurrentHashMap<>();
  private final Set<Integer> overloadedNodes = ConcurrentHashMap.newKeySet();

  /**
   * @param lastNanos the time of the last message from the node, or of the last ping to it
   */
  private record Contact(long lastNanos, boolean isResponsive, int suspicion) {}

  public FailureDetector(Scheduler scheduler, Transport transport) {
    this.scheduler = scheduler;
    this.transport = transport;
  }

  public void recordMessage(int node) {
    contactsByNode.put(node, new Contact(scheduler.getNanoTime(), true, 0));
  }

  /** Records what the latest message of {@code node} says about its load. */
  public void recordOverload(int node, boolean isOverloaded) {
    if (isOverloaded) {
      overloadedNodes.add(node);
    } else {
      overloadedNodes.remove(node);
    }
  }

  /** Whether a silence of {@code node} may be due to its overload, or to that of this node. */
  public boolean mayBeLate(int node) {
    return overloadedNodes.contains(node) || transport.isOverloaded();
  }

  /** Pings {@code node} unless there was a recent message or ping. Callers repeat this. */
  public void monitorNode(int node) {
    long nowNanos = scheduler.getNanoTime();
    long idleSinceNanos = nowNanos - PING_TIMEOUT.toNanos();
    Contact contact =
        contactsByNode.computeIfAbsent(node, _ -> new Contact(idleSinceNanos, false, 0));
    var pinged = new Contact(nowNanos, contact.isResponsive(), contact.suspicion());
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
            contactsByNode.put(node, new Contact(scheduler.getNanoTime(), false, SILENT_SUSPICION));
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
    return contact != null && contact.suspicion() >= SILENT_SUSPICION;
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
            recordFailedPing(node);
          }
        });
  }

  /** Each fence stops a group's messages to a node, and adds calls and fsyncs to an overload. */
  private void recordFailedPing(int node) {
    if (!mayBeLate(node)) {
      addSuspicion(node, SUSPICION_PER_PING);
      return;
    }
    addSuspicion(node, 1);
    if (!isSilent(node)) {
      Futures.onCompletion(
          transport.probeHost(node, HOST_PROBE_TIMEOUT),
          (_, failure) -> {
            if (failure != null && !isResponsive(node)) {
              addSuspicion(node, SILENT_SUSPICION);
            }
          });
    }
  }

  private void addSuspicion(int node, int amount) {
    contactsByNode.computeIfPresent(
        node, (_, last) -> new Contact(last.lastNanos(), false, last.suspicion() + amount));
  }
}
