package dev.fdrepair.server.membership;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.server.controller.proto.NodeStart;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.RaftService;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/**
 * Has the controller record this start, once every local replica has caught up and stored its
 * number. From then on, an empty replica or an earlier copy of one is known to have lost data.
 * Thread-safe.
 */
final class StartRecorder {
  static final Method<NodeStart, ShardMapChanges> RECORD_START =
      Method.of("membership.recordStart", Role.NODE, NodeStart.parser(), ShardMapChanges.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final RaftService raft;
  private final ShardMapView view;
  private final ShardMapFile file;
  private final int nodeId;
  private volatile boolean isRecorded;
  private volatile OptionalLong abandonmentNanos = OptionalLong.empty();

  StartRecorder(
      Scheduler scheduler,
      ControllerClient controller,
      RaftService raft,
      ShardMapView view,
      ShardMapFile file,
      int nodeId) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.raft = raft;
    this.view = view;
    this.file = file;
    this.nodeId = nodeId;
  }

  /** Must be called after the Raft groups are registered. */
  void start() {
    Futures.onCompletion(
        view.confirmWithLeader(),
        (_, _) -> {
          if (view.isHistoryAbandoned()) {
            abandonmentNanos = OptionalLong.of(scheduler.getNanoTime());
          } else {
            recordStart(MIN_RETRY_DELAY);
          }
        });
  }

  /**
   * Returns {@code status}, but not UP before the start is recorded. An abandoned data directory
   * counts as a failed disk, so that its replicas are rebuilt on other nodes.
   */
  NodeStatus applyState(NodeStatus status) {
    if (isRecorded) {
      return status;
    }
    NodeStatus.Builder result = status.toBuilder().setState(NodeStatus.State.RECOVERING);
    OptionalLong startNanos = abandonmentNanos;
    if (startNanos.isPresent()) {
      result
          .setDetail(MembershipView.describeAbandonedHistory(nodeId))
          .setDiskFailureMillis(
              Duration.ofNanos(scheduler.getNanoTime() - startNanos.getAsLong()).toMillis() + 1);
    } else if (status.getState() == NodeStatus.State.UP) {
      result.setDetail("waiting for the controller to record its start");
    }
    return result.build();
  }

  private void recordStart(Duration retryDelay) {
    NodeStart start =
        NodeStart.newBuilder().setNodeId(nodeId).setStartNumber(view.getLocalStartNumber()).build();
    CompletableFuture<Boolean> hasSucceeded =
        raft.storeStartNumber()
            .thenCompose(isStored ->
                isStored
                    ? controller
                        .callLeader(RECORD_START, start)
                        .thenCompose(file::saveChanges)
                        .thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
    Futures.onCompletion(
        hasSucceeded,
        (result, failure) -> {
          if (failure == null && result) {
            Futures.onCompletion(
                scheduler.startTask("copy-marker", Executors.callable(view::confirmDirectory)),
                (_, _) -> isRecorded = true);
          } else {
            Duration nextDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
            scheduler.schedule(retryDelay, () -> recordStart(nextDelay));
          }
        });
  }
}
