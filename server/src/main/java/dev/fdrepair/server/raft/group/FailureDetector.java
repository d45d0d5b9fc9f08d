package dev.fdrepair.server.raft.group;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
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
  private final Set<Integer> nodesWithInboundFailure = ConcurrentHashMap.newKeySet();

  /** Like {@link Contact#suspicion}, but only responses reset it, and not the node's own calls. */
  private final Map<Integer, Integer> outboundSuspicionsByNode = new ConcurrentHashMap<>();

  private final Map<Integer, Long> outboundCheckNanosByNode = new ConcurrentHashMap<>();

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

  /** Records whether the latest response of {@code node} says that it cannot call this one. */
  public void recordInboundFailure(int node, boolean hasFailure) {
    if (hasFailure) {
      nodesWithInboundFailure.add(node);
    } else {
      nodesWithInboundFailure.remove(node);
    }
  }

  public boolean hasInboundFailure(int node) {
    return nodesWithInboundFailure.contains(node);
  }

  /** Whether {@code node} answers no call, although its own calls may arrive. */
  public boolean cannotCall(int node) {
    return outboundSuspicionsByNode.getOrDefault(node, 0) >= SILENT_SUSPICION;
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
    } else if (contact.isResponsive()) {
      checkOutboundCalls(node, nowNanos);
    }
  }

  /** A node that follows a local leader answers its appends, and so needs no ping. */
  private void checkOutboundCalls(int node, long nowNanos) {
    Long lastNanos = outboundCheckNanosByNode.get(node);
    if (transport.hasReceivedWithin(node, RaftMethods.PING.trafficClass(), PING_TIMEOUT)) {
      outboundSuspicionsByNode.remove(node);
    } else if ((lastNanos == null || nowNanos - lastNanos >= PING_TIMEOUT.toNanos())
        && Objects.equals(lastNanos, outboundCheckNanosByNode.put(node, nowNanos))) {
      Futures.onCompletion(
          scheduler.withTimeout(sendPing(node), PING_TIMEOUT, "the ping"),
          (_, failure) -> {
            if (failure != null) {
              outboundSuspicionsByNode.merge(
                  node, mayBeLate(node) ? 1 : SUSPICION_PER_PING, Integer::sum);
            }
          });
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

  private CompletableFuture<Void> sendPing(int node) {
    return transport
        .call(node, RaftMethods.PING, Empty.getDefaultInstance(), LATE_RESPONSE_TIMEOUT)
        .thenRun(() -> {
          outboundSuspicionsByNode.remove(node);
          recordMessage(node);
        });
  }

  private void pingNode(int node) {
    Futures.onCompletion(
        scheduler.withTimeout(sendPing(node), PING_TIMEOUT, "the ping"),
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
