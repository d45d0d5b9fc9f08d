package dev.fdrepair.client.routing;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.routing.proto.LeaderProbe;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/**
 * What one process knows about the leader of one group, and the calls that wait for a leader.
 *
 * <p>While any call waits, all replicas are probed periodically. The traffic to a group without a
 * leader therefore does not grow with the number of calls. Thread-safe.
 */
final class LeaderHint {
  /**
   * The first rounds cover an election after a handover or a restart, whose end a call must not
   * miss by much.
   */
  private static final int FAST_ROUND_COUNT = 12;

  private static final Duration FAST_PROBE_INTERVAL = Duration.ofMillis(20);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(150);

  /**
   * Many groups seem leaderless at once if this process or the cluster is overloaded. All searches
   * together then repeat 200 rounds per second.
   */
  private static final Duration PROBE_INTERVAL_PER_SEARCH = Duration.ofMillis(5);

  /** A leader that falls silent is not replaced this soon, so a search could find no other. */
  private static final Duration MIN_ELECTION_DELAY = Duration.ofSeconds(1);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private static final int NO_NODE = -1;

  private final LeaderRouter router;
  private final int group;
  private final Set<IntConsumer> waiters = new LinkedHashSet<>();

  /** A replica that has not answered its probe may be overloaded, so it gets no other. */
  private final Set<Integer> probedNodeIds = ConcurrentHashMap.newKeySet();

  private volatile int leader = NO_NODE;

  /** The rounds of probes since a leader last answered; 0 if no search is running. */
  private int roundCount;

  /** Whether a call waits because of a failure, and not only for an overdue response. */
  private boolean hasFailedCall;

  private volatile long earliestElectionNanos;
  private int highestTerm;
  private Scheduler.Timer roundTimer = () -> {};

  LeaderHint(LeaderRouter router, int group) {
    this.router = router;
    this.group = group;
    earliestElectionNanos = router.getScheduler().getNanoTime();
  }

  String describeGroup() {
    return (group < 0 ? "the controller" : "shard " + group)
        + " (nodes "
        + router.getReplicas(group)
        + ")";
  }

  /** A leader that a move has taken out of the placement serves until its handover. */
  int getPresumedLeader() {
    int nodeId = leader;
    if (nodeId == NO_NODE || !router.isClusterNode(nodeId)) {
      nodeId = router.getReplicas(group).getFirst();
      leader = nodeId;
    }
    return nodeId;
  }

  /** Whether a whole round of probes has found no leader. */
  synchronized boolean isLeaderless() {
    return roundCount > 1;
  }

  /** Records that {@code nodeId} has just acted as the leader. */
  void recordResponse(int nodeId) {
    if (nodeId == leader) {
      earliestElectionNanos = router.getScheduler().getNanoTime() + MIN_ELECTION_DELAY.toNanos();
    }
  }

  /** Whether {@code nodeId} has led so recently that a late response needs no search. */
  boolean hasJustLed(int nodeId) {
    return nodeId == leader && router.getScheduler().getNanoTime() - earliestElectionNanos < 0;
  }

  /** Passes the next replica that claims to lead to {@code waiter}, unless it is removed before. */
  void addWaiter(IntConsumer waiter, boolean hasFailed) {
    synchronized (this) {
      waiters.add(waiter);
      hasFailedCall |= hasFailed;
      if (roundCount > 0) {
        return;
      }
      router.getSearchCount().incrementAndGet();
      beginRound();
    }
    sendProbes();
  }

  /** Returns whether {@code waiter} was still waiting, in which case it will not be called. */
  @CanIgnoreReturnValue
  synchronized boolean removeWaiter(IntConsumer waiter) {
    return waiters.remove(waiter);
  }

  private synchronized void beginRound() {
    roundCount++;
    Duration interval =
        Comparators.max(
            hasFailedCall && roundCount <= FAST_ROUND_COUNT ? FAST_PROBE_INTERVAL : PROBE_INTERVAL,
            PROBE_INTERVAL_PER_SEARCH.multipliedBy(router.getSearchCount().get()));
    roundTimer = router.getScheduler().schedule(interval, this::repeatRound);
  }

  private synchronized void endSearch() {
    if (roundCount > 0) {
      router.getSearchCount().decrementAndGet();
    }
    roundCount = 0;
    hasFailedCall = false;
  }

  private void repeatRound() {
    synchronized (this) {
      roundTimer.cancel();
      if (waiters.isEmpty()) {
        endSearch();
        return;
      }
      // A cluster that was restored from a backup has lower terms than before.
      highestTerm = 0;
      beginRound();
    }
    router.refreshReplicas();
    sendProbes();
  }

  private void sendProbes() {
    LeaderProbe probe = LeaderProbe.newBuilder().setGroup(group).build();
    Set<Integer> nodeIds = new LinkedHashSet<>(router.getReplicas(group));
    nodeIds.add(getPresumedLeader());
    for (int nodeId : nodeIds) {
      if (!probedNodeIds.add(nodeId)) {
        continue;
      }
      Futures.onCompletion(
          router.getTransport().call(nodeId, LeaderRouter.PROBE_LEADER, probe, PROBE_TIMEOUT),
          (claim, failure) -> {
            probedNodeIds.remove(nodeId);
            if (failure == null && claim.getLeader()) {
              acceptClaim(nodeId, claim.getTerm()).forEach(waiter -> waiter.accept(nodeId));
            }
          });
    }
  }

  /** Ends the search and returns its waiters, unless the claim is that of a deposed leader. */
  private synchronized List<IntConsumer> acceptClaim(int nodeId, int term) {
    if (term < highestTerm) {
      return List.of();
    }
    highestTerm = term;
    leader = nodeId;
    recordResponse(nodeId);
    endSearch();
    roundTimer.cancel();
    List<IntConsumer> releasedWaiters = List.copyOf(waiters);
    waiters.clear();
    return releasedWaiters;
  }
}
