package dev.fdrepair.server;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.RaftService;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the node is draining: it then hands over its leaders and gets no new work, but
 * still replicates. That is so during a shutdown, in maintenance, and while its disk is slow.
 * Thread-safe.
 */
final class NodeDrain {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeDrain.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Longer than a pass, which a rolling restart would otherwise interrupt again and again. A
   * supervisor that kills the process sooner causes only what an earlier exit would.
   */
  private static final Duration WORKER_TIMEOUT = Duration.ofMinutes(10);

  /** Also the time in which the last responses of a former leader leave. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A disk often seems fast once its leaders have left, so they return only after this time. */
  private static final Duration SLOW_DISK_HOLD_TIME = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private final Supplier<ShardMap> shardMaps;
  private final int nodeId;
  private volatile boolean isShuttingDown;
  private volatile @Nullable SlowPeriod slowPeriod;

  /** The times of the first and the last verdict of the controller that the disk is slow. */
  private record SlowPeriod(long firstNanos, long lastNanos) {}

  NodeDrain(Scheduler scheduler, Supplier<ShardMap> shardMaps, int nodeId) {
    this.scheduler = scheduler;
    this.shardMaps = shardMaps;
    this.nodeId = nodeId;
  }

  boolean isDraining() {
    return isShuttingDown || hasSlowDisk() || shardMaps.get().isInMaintenance(nodeId);
  }

  boolean hasSlowDisk() {
    return findSlowPeriod().isPresent();
  }

  void recordSlowDisk() {
    long nowNanos = scheduler.getNanoTime();
    Optional<SlowPeriod> current = findSlowPeriod();
    if (current.isEmpty()) {
      LOGGER.warn("The disk is much slower than those of most nodes; handing over the leaders");
    }
    slowPeriod = new SlowPeriod(current.map(SlowPeriod::firstNanos).orElse(nowNanos), nowNanos);
  }

  /** A leaving node gets no new work either, but its leaders leave with their replicas. */
  NodeStatus applyState(NodeStatus status) {
    NodeStatus.Builder result =
        status.toBuilder()
            .setIsDraining(isDraining() || shardMaps.get().getState(nodeId) != NodeState.MEMBER);
    findSlowPeriod()
        .ifPresent(period ->
            result
                .setState(NodeStatus.State.RECOVERING)
                .setSlowDiskMillis(
                    Duration.ofNanos(period.lastNanos() - period.firstNanos()).toMillis() + 1)
                .setDetail(
                    "its disk is or was just much slower than those of most nodes; an fsync takes %d ms"
                        .formatted(status.getFsyncMillis())));
    if (isShuttingDown) {
      result.setState(NodeStatus.State.RECOVERING).setDetail("shutting down");
    }
    return result.build();
  }

  /**
   * Blocks until the leaders are handed over, and the node's part of a running job is done. Nothing
   * is awaited if the other nodes are stopping too.
   */
  void prepareShutdown(RaftService raft, BooleanSupplier hasRunningWorker) {
    isShuttingDown = true;
    boolean hasLeader = raft.getStatuses().values().stream().anyMatch(GroupStatus::isLeader);
    boolean hasHandedOver =
        scheduler.await(
            scheduler
                .withTimeout(raft.handOverLeadership(), HANDOVER_TIMEOUT, "the handover")
                .exceptionally(_ -> false));
    if (!hasHandedOver) {
      return;
    }
    if (hasLeader) {
      scheduler.sleep(POLL_INTERVAL);
    }
    long deadlineNanos = scheduler.getNanoTime() + WORKER_TIMEOUT.toNanos();
    while (hasRunningWorker.getAsBoolean()
        && scheduler.getNanoTime() - deadlineNanos < 0
        && raft.getStatuses().values().stream().anyMatch(status -> status.leader().isPresent())) {
      scheduler.sleep(POLL_INTERVAL);
    }
  }

  private Optional<SlowPeriod> findSlowPeriod() {
    return Optional.ofNullable(slowPeriod)
        .filter(
            period -> scheduler.getNanoTime() - period.lastNanos() < SLOW_DISK_HOLD_TIME.toNanos());
  }
}
