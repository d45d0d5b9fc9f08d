package dev.fdrepair.client.controller;

import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.routing.proto.LeaderClaim;
import dev.fdrepair.client.routing.proto.LeaderProbe;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the calls to a lost node, whose work another node can repeat. A node is lost if it does not
 * answer a probe, all shards of which it has a replica have other leaders, and its process does not
 * run. A slow node hands over its leaders too, so only the last condition tells it from a lost one.
 * Thread-safe.
 */
public final class NodeLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLossDetector.class);

  /** A load already has these connections between all nodes, so a probe opens none. */
  private static final Method<LeaderProbe, LeaderClaim> PROBE =
      LeaderRouter.PROBE_LEADER.withTrafficClass(TrafficClass.BULK);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(1_500);
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1_500);

  /** The threads for interactive requests answer within this time, also on a starved machine. */
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(6);

  /** For this long after the other leaders were found, a short silence confirms the loss. */
  private static final Duration VERDICT_LIFETIME = Duration.ofSeconds(10);

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(300);

  /** A local cluster has all of its nodes on one host. */
  private static final int MAX_CHECKED_NEIGHBOR_COUNT = 16;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Supplier<ShardMap> shardMaps;
  private final Map<Integer, NodeWatch> watchesByNode = new ConcurrentHashMap<>();

  NodeLossDetector(Scheduler scheduler, Transport transport, Supplier<ShardMap> shardMaps) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.shardMaps = shardMaps;
  }

  /**
   * Returns {@code call}, which fails with UNAVAILABLE if {@code nodeId} is lost before its end.
   */
  public <R> CompletableFuture<R> failOnLoss(int nodeId, CompletableFuture<R> call) {
    watchesByNode.computeIfAbsent(nodeId, NodeWatch::new).addCall(call);
    return call;
  }

  /** Whether {@code nodeId} was found lost, and has not answered since. */
  public boolean isLost(int nodeId) {
    NodeWatch watch = watchesByNode.get(nodeId);
    return watch != null && watch.isLost;
  }

  private CompletableFuture<LeaderClaim> probeNode(int nodeId, int group, Duration timeout) {
    return transport.call(nodeId, PROBE, LeaderProbe.newBuilder().setGroup(group).build(), timeout);
  }

  /** Yields whether {@code nodeId} answers over the connection of a load within {@code timeout}. */
  public CompletableFuture<Boolean> checkConnection(int nodeId, Duration timeout) {
    return probeNode(nodeId, ShardMap.CONTROLLER_GROUP, timeout)
        .handle((_, failure) -> failure == null);
  }

  /** The nodes of a machine are lost together, and a later step would wait for each check. */
  private void checkOtherNodesOfHost(int lostNodeId) {
    ShardMap shardMap = shardMaps.get();
    String host = shardMap.getAddress(lostNodeId).host();
    shardMap.listNodes().stream()
        .filter(node -> node != lostNodeId && shardMap.getAddress(node).host().equals(host))
        .filter(node -> !isLost(node))
        .limit(MAX_CHECKED_NEIGHBOR_COUNT)
        .forEach(node -> {
          var _ = failOnLoss(node, probeNode(node, ShardMap.CONTROLLER_GROUP, PAUSE_TIMEOUT));
        });
  }

  /** The kernel answers for a paused process too, which only its own silence shows. */
  private CompletableFuture<Boolean> confirmLoss(int nodeId) {
    CompletableFuture<Boolean> isListening =
        transport.probeHost(nodeId, PROBE_TIMEOUT).handle((_, failure) -> failure == null);
    var probe = LeaderProbe.newBuilder().setGroup(ShardMap.CONTROLLER_GROUP).build();
    Supplier<CompletableFuture<Boolean>> isPaused =
        () ->
            transport
                .call(nodeId, LeaderRouter.PROBE_LEADER, probe, PAUSE_TIMEOUT)
                .handle((_, failure) -> failure != null);
    return haveOtherLeaders(nodeId)
        .thenCompose(isReplaced ->
            isReplaced
                ? isListening.thenCompose(
                    listens -> listens ? isPaused.get() : CompletableFuture.completedFuture(true))
                : CompletableFuture.completedFuture(false));
  }

  /** The shards that prefer the node come first, and the search ends at one that it may lead. */
  private CompletableFuture<Boolean> haveOtherLeaders(int nodeId) {
    ShardMap shardMap = shardMaps.get();
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (boolean isPreferred : List.of(true, false)) {
      for (int shard = 0; shard < shardMap.getShardCount(); shard++) {
        List<Integer> replicas = shardMap.getReplicas(shard);
        if (replicas.contains(nodeId) && isPreferred == (replicas.getFirst() == nodeId)) {
          int group = shard;
          result =
              result.thenCompose(isReplaced ->
                  isReplaced
                      ? hasOtherLeader(group, replicas, nodeId)
                      : CompletableFuture.completedFuture(false));
        }
      }
    }
    return result;
  }

  private CompletableFuture<Boolean> hasOtherLeader(int shard, List<Integer> replicas, int nodeId) {
    var result = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] probes =
        replicas.stream()
            .filter(replica -> replica != nodeId)
            .map(replica ->
                probeNode(replica, shard, PROBE_TIMEOUT)
                    .thenAccept(claim -> {
                      if (claim.getLeader()) {
                        result.complete(true);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    Futures.onCompletion(CompletableFuture.allOf(probes), (_, _) -> result.complete(false));
    return result;
  }

  /** The open calls to one node, which share one check at a time. */
  private final class NodeWatch {
    private final int nodeId;
    private final Set<Consumer<FdRepairException>> calls = new LinkedHashSet<>();
    private boolean isChecking;
    private boolean hasAnswered;
    private volatile boolean isLost;
    private long answerNanos;
    private long verdictNanos;

    NodeWatch(int nodeId) {
      this.nodeId = nodeId;
    }

    void addCall(CompletableFuture<?> call) {
      Consumer<FdRepairException> abort = call::completeExceptionally;
      synchronized (this) {
        calls.add(abort);
        if (!isChecking) {
          isChecking = true;
          hasAnswered = false;
          scheduleCheck();
        }
      }
      Futures.onCompletion(call, (_, failure) -> removeCall(abort, failure == null));
    }

    private synchronized void removeCall(Consumer<FdRepairException> abort, boolean hasSucceeded) {
      calls.remove(abort);
      if (hasSucceeded) {
        hasAnswered = true;
        answerNanos = scheduler.getNanoTime();
        isLost = false;
      }
    }

    private synchronized void scheduleCheck() {
      long silentNanos = hasAnswered ? scheduler.getNanoTime() - answerNanos : 0;
      long delayNanos = isLost ? 0 : Math.max(0, CHECK_INTERVAL.toNanos() - silentNanos);
      hasAnswered = false;
      scheduler.schedule(Duration.ofNanos(delayNanos), this::checkNode);
    }

    private void checkNode() {
      boolean isConfirmation;
      synchronized (this) {
        if (calls.isEmpty() || hasAnswered) {
          endCheck();
          return;
        }
        long nowNanos = scheduler.getNanoTime();
        isConfirmation = isLost && nowNanos - verdictNanos < VERDICT_LIFETIME.toNanos();
        if (!isConfirmation) {
          verdictNanos = nowNanos;
        }
      }
      CompletableFuture<Boolean> loss =
          probeNode(
                  nodeId,
                  ShardMap.CONTROLLER_GROUP,
                  isConfirmation ? CONFIRMATION_TIMEOUT : FIRST_PROBE_TIMEOUT)
              .thenApply(_ -> false)
              .exceptionallyCompose(_ ->
                  isConfirmation ? CompletableFuture.completedFuture(true) : confirmLoss(nodeId));
      Futures.onCompletion(
          loss,
          (isSilent, failure) -> {
            boolean wasLost = isLost;
            for (Consumer<FdRepairException> abort : recordVerdict(failure == null && isSilent)) {
              abort.accept(
                  new FdRepairException(
                      ErrorCode.UNAVAILABLE,
                      "node " + nodeId + " does not answer, and its shards have other leaders"));
            }
            if (isLost && !wasLost) {
              checkOtherNodesOfHost(nodeId);
            }
          });
    }

    /** Returns the calls that must fail. */
    private synchronized List<Consumer<FdRepairException>> recordVerdict(boolean isSilent) {
      if (isSilent && !hasAnswered && !isLost) {
        LOGGER.info("Node {} does not answer, and its shards have other leaders", nodeId);
      }
      isLost = isSilent && !hasAnswered;
      List<Consumer<FdRepairException>> failedCalls = isLost ? List.copyOf(calls) : List.of();
      failedCalls.forEach(calls::remove);
      endCheck();
      return failedCalls;
    }

    private synchronized void endCheck() {
      isChecking = !calls.isEmpty();
      if (isChecking) {
        scheduleCheck();
      }
    }
  }
}
