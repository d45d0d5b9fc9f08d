package dev.fdrepair.client.routing;

import com.google.common.collect.Comparators;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.routing.proto.LeaderClaim;
import dev.fdrepair.client.routing.proto.LeaderProbe;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Calls the leader of any Raft group: a shard or the controller.
 *
 * <p>A call goes to the last known leader. After a refusal or a connection failure it waits until a
 * probe of the replicas finds a leader. The group is also probed while a response is overdue, so a
 * paused or partitioned leader costs no more time than the election. Methods are thread-safe and do
 * not block.
 */
public final class LeaderRouter {
  /** Asks a node whether it leads a group. Every node serves it. */
  public static final Method<LeaderProbe, LeaderClaim> PROBE_LEADER =
      Method.of("routing.probeLeader", Role.READER, LeaderProbe.parser(), LeaderClaim.parser());

  private static final Duration MAX_TIMEOUT = Duration.ofDays(3_650);
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final Scheduler scheduler;
  private final Transport transport;
  private final IntFunction<List<Integer>> replicaLookup;
  private final IntPredicate isClusterNode;
  private final Supplier<CompletableFuture<?>> replicaRefresher;
  private final Map<Integer, LeaderHint> hints = new ConcurrentHashMap<>();
  private final AtomicLong nextRefreshNanos;
  private final AtomicInteger searchCount = new AtomicInteger();
  private final Set<Runnable> waitingCalls = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /**
   * Creates a router.
   *
   * @param replicaLookup returns the cached nodes of a group, with the preferred leader first
   * @param isClusterNode whether a node is in that cache and has not been removed
   * @param replicaRefresher updates that cache; called when a group's leader cannot be found
   */
  public LeaderRouter(
      Scheduler scheduler,
      Transport transport,
      IntFunction<List<Integer>> replicaLookup,
      IntPredicate isClusterNode,
      Supplier<CompletableFuture<?>> replicaRefresher) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.replicaLookup = replicaLookup;
    this.isClusterNode = isClusterNode;
    this.replicaRefresher = replicaRefresher;
    this.nextRefreshNanos = new AtomicLong(scheduler.getNanoTime());
  }

  /**
   * Calls an idempotent {@code method} on the leader of {@code group}. The future fails with the
   * first error that is not retryable, or with UNAVAILABLE or OVERLOADED after {@code timeout}.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      int group, Method<Q, R> method, Q request, Duration timeout) {
    return new RoutedCall<>(
            this, getHint(group), new RoutedRequest<>(method, request, null, timeout))
        .start();
  }

  /**
   * Like {@link #callLeader}, for a write that the leader deduplicates. Once an attempt may have
   * been executed, later attempts send {@code retryMarker.apply(request)} and every failure is
   * reported as OUTCOME_UNKNOWN. Any other error code means that the write was not executed.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> writeToLeader(
      int group, Method<Q, R> method, Q request, UnaryOperator<Q> retryMarker, Duration timeout) {
    return new RoutedCall<>(
            this, getHint(group), new RoutedRequest<>(method, request, retryMarker, timeout))
        .start();
  }

  /** Returns a future that completes after {@code duration}, or when the client closes. */
  public CompletableFuture<?> delay(Duration duration) {
    var elapsed = new CompletableFuture<Boolean>();
    addWaitingCall(() -> elapsed.complete(true), elapsed);
    scheduler.schedule(duration, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Limits a caller's {@code timeout}, so that nanosecond arithmetic stays in range. */
  public static Duration clampTimeout(Duration timeout) {
    return Comparators.max(Duration.ZERO, Comparators.min(timeout, MAX_TIMEOUT));
  }

  /** Returns the node that most recently acted as the leader of {@code group}. */
  public int getPresumedLeader(int group) {
    return getHint(group).getPresumedLeader();
  }

  /** Fails every call that waits, now or later, for a leader or a retry. */
  public void close() {
    isClosed = true;
    waitingCalls.forEach(Runnable::run);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Registers a call that needs a timer, because the timers of a closed client never run. */
  void addWaitingCall(Runnable abort, CompletableFuture<?> result) {
    if (waitingCalls.add(abort)) {
      Futures.onCompletion(result, (_, _) -> waitingCalls.remove(abort));
    }
    if (isClosed) {
      abort.run();
    }
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the number of groups whose replicas are being probed. */
  AtomicInteger getSearchCount() {
    return searchCount;
  }

  Transport getTransport() {
    return transport;
  }

  /** Returns the cached nodes of {@code group}. */
  public List<Integer> getReplicas(int group) {
    return replicaLookup.apply(group);
  }

  boolean isClusterNode(int nodeId) {
    return isClusterNode.test(nodeId);
  }

  /** Updates the replica lists, unless that was done recently. */
  void refreshReplicas() {
    long now = scheduler.getNanoTime();
    long next = nextRefreshNanos.get();
    if (now - next >= 0 && nextRefreshNanos.compareAndSet(next, now + REFRESH_INTERVAL_NANOS)) {
      Futures.logFailure("Refreshing the shard map", replicaRefresher.get());
    }
  }

  private LeaderHint getHint(int group) {
    return hints.computeIfAbsent(group, _ -> new LeaderHint(this, group));
  }
}
