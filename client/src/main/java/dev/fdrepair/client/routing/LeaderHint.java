package dev.fdrepair.client.routing;

import dev.fdrepair.client.routing.proto.LeaderClaim;
import dev.fdrepair.client.routing.proto.LeaderProbe;
import dev.fdrepair.core.env.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one process knows about the leader of one group. Thread-safe. */
final class LeaderHint {
  /** How long a response may take before the group is probed, and the time between probes. */
  static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final int NO_NODE = -1;

  private final LeaderRouter router;
  private final int group;
  private volatile int leader = NO_NODE;
  private int highestTerm;
  private long probeStartNanos;
  private @Nullable CompletableFuture<Integer> probeResult;

  LeaderHint(LeaderRouter router, int group) {
    this.router = router;
    this.group = group;
  }

  String getGroupName() {
    return group < 0 ? "the controller" : "shard " + group;
  }

  List<Integer> getReplicas() {
    return router.getReplicas(group);
  }

  int getPresumedLeader() {
    List<Integer> replicas = getReplicas();
    int nodeId = leader;
    return replicas.contains(nodeId) ? nodeId : replicas.getFirst();
  }

  void setLeader(int nodeId) {
    leader = nodeId;
  }

  /**
   * Asks all replicas, and yields the first that claims to lead in the highest known term. The
   * future stays incomplete if none does. Calls within one probe interval share a result.
   */
  CompletableFuture<Integer> probeLeader() {
    var result = new CompletableFuture<Integer>();
    synchronized (this) {
      long now = router.getScheduler().getNanoTime();
      if (probeResult != null && now - probeStartNanos < PROBE_INTERVAL.toNanos()) {
        return probeResult;
      }
      probeStartNanos = now;
      probeResult = result;
    }
    LeaderProbe probe = LeaderProbe.newBuilder().setGroup(group).build();
    for (int nodeId : getReplicas()) {
      Futures.onCompletion(
          router.getTransport().call(nodeId, LeaderRouter.PROBE_LEADER, probe, PROBE_TIMEOUT),
          (claim, failure) -> {
            if (failure != null) {
              router.refreshReplicas();
            } else if (acceptClaim(nodeId, claim)) {
              result.complete(nodeId);
            }
          });
    }
    return result;
  }

  private synchronized boolean acceptClaim(int nodeId, LeaderClaim claim) {
    if (!claim.getLeader() || claim.getTerm() < highestTerm) {
      return false;
    }
    highestTerm = claim.getTerm();
    leader = nodeId;
    return true;
  }
}
