package dev.fdrepair.server.membership;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.proto.NodeRecord;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.MaintenanceRequest;
import dev.fdrepair.client.membership.proto.NodeIds;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.NodeLiveness;
import dev.fdrepair.server.controller.proto.NodesChange;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests that add and remove nodes, start and end their maintenance, and split shards.
 */
final class ResizeService {
  private final ReplicaRebuilder.Dependencies dependencies;
  private final Transport transport;
  private final Controller controller;
  private final SplitScheduler splits;
  private final Function<ShardMapChanges, CompletableFuture<?>> mapSaver;
  private final Map<MessageLite, CompletableFuture<NodesChange>> changesByRequest =
      new ConcurrentHashMap<>();
  private volatile @Nullable ReplicaRebuilder rebuilder;

  /** {@code mapSaver} stores a map on most members of the controller. */
  ResizeService(
      ReplicaRebuilder.Dependencies dependencies,
      Transport transport,
      SplitScheduler splits,
      Function<ShardMapChanges, CompletableFuture<?>> mapSaver) {
    this.dependencies = dependencies;
    this.transport = transport;
    this.controller = dependencies.controller();
    this.mapSaver = mapSaver;
    this.splits = splits;
  }

  void start(Dispatcher dispatcher) {
    splits.registerHandlers(dispatcher);
    controller.addLeaderTask(
        "rebuild-replicas",
        leadership -> {
          var started = new ReplicaRebuilder(dependencies, leadership);
          rebuilder = started;
          leadership.startTask("split-shards", () -> splits.run(leadership, started));
          started.run();
        });
    dispatcher.register(
        MembershipClient.ADD_NODES,
        request ->
            changeNodes(request, (changes, _) -> changes.planAddition(request.getNodesList()))
                .thenApply(change ->
                    NodeIds.newBuilder()
                        .addAllNodeIds(
                            Lists.transform(change.getNodesList(), NodeRecord::getNodeId))
                        .build()));
    dispatcher.register(
        MembershipClient.REMOVE_NODES,
        request ->
            changeNodes(request, (changes, _) -> changes.planRemoval(request.getNodeIdsList()))
                .thenApply(_ -> Empty.getDefaultInstance()));
    dispatcher.register(
        MembershipClient.SET_MAINTENANCE,
        request ->
            changeNodes(
                    request,
                    (changes, statuses) ->
                        changes.planMaintenance(
                            request.getNodeIdsList(),
                            computeEndMillis(request),
                            RebalanceProgresses.collectNodes(statuses, ReplicaStatus::getActive)
                                ::containsEntry))
                .thenApply(_ -> Empty.getDefaultInstance()));
    dispatcher.register(
        MembershipClient.SPLIT_SHARDS,
        request ->
            controller
                .readCatalog()
                .thenRun(() ->
                    new NewGroupPlanner(controller.getShardMap()).checkSplit(request.getValue()))
                .thenCompose(_ -> splits.requestShardCount(request.getValue()))
                .thenApply(_ -> Empty.getDefaultInstance()));
    dispatcher.register(
        MembershipClient.GET_REBALANCE_PROGRESS,
        _ -> controller.readCatalog().thenCompose(_ -> confirmProgress(getProgress())));
  }

  /**
   * The operator may then switch off the removed nodes. A restart of the others would wait for
   * those, unless the controller's members have the removal in their shard map files.
   */
  private CompletableFuture<RebalanceProgress> confirmProgress(RebalanceProgress progress) {
    return progress.getIsComplete()
        ? mapSaver.apply(controller.getShardMap().getChanges()).thenApply(_ -> progress)
        : CompletableFuture.completedFuture(progress);
  }

  private long computeEndMillis(MaintenanceRequest request) {
    return request.getDurationMillis() <= 0
        ? 0
        : LongMath.saturatedAdd(
            dependencies.scheduler().getCurrentTimeMillis(), request.getDurationMillis());
  }

  private RebalanceProgress getProgress() {
    var _ = getCompleteLiveness();
    ReplicaRebuilder current = rebuilder;
    if (current == null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the controller's new leader is starting its tasks");
    }
    return splits.addProgress(current.getProgress());
  }

  /**
   * A retry of {@code request} joins the running change, which can outlast the client's attempt.
   */
  private CompletableFuture<NodesChange> changeNodes(
      MessageLite request, BiFunction<NodeChanges, List<NodeStatus>, NodesChange> planner) {
    var result = new CompletableFuture<NodesChange>();
    CompletableFuture<NodesChange> running = changesByRequest.putIfAbsent(request, result);
    if (running != null) {
      return running;
    }
    Futures.onCompletion(
        CompletableFuture.completedFuture(planner).thenCompose(this::runChange),
        (change, failure) -> {
          changesByRequest.remove(request);
          if (failure == null) {
            result.complete(change);
          } else {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Planning takes a task, because it can take a second for 1,000 nodes. */
  private CompletableFuture<NodesChange> runChange(
      BiFunction<NodeChanges, List<NodeStatus>, NodesChange> planner) {
    return controller
        .readCatalog()
        .thenCompose(_ -> fetchStatuses())
        .thenCompose(statuses ->
            dependencies
                .scheduler()
                .startTask(
                    "plan-nodes",
                    () ->
                        planner.apply(
                            new NodeChanges(controller.getShardMap(), findDownNodes(statuses)),
                            statuses)))
        .thenCompose(change ->
            dependencies
                .writer()
                .executeCommand(ShardMapCommand.newBuilder().setChangeNodes(change))
                .thenCompose(mapSaver::apply)
                .thenApply(_ -> change));
  }

  /** Asks the nodes, because the heartbeat of one that has just stopped is still valid. */
  private CompletableFuture<List<NodeStatus>> fetchStatuses() {
    NodeLiveness liveness = getCompleteLiveness();
    return Futures.collectResults(
        controller.getShardMap().listNodes().stream()
            .map(nodeId -> liveness.confirmStatus(transport, nodeId))
            .toList());
  }

  private static Set<Integer> findDownNodes(List<NodeStatus> statuses) {
    return statuses.stream()
        .filter(status ->
            status.getState() == NodeStatus.State.DOWN || status.getDiskFailureMillis() > 0)
        .map(NodeStatus::getId)
        .collect(Collectors.toSet());
  }

  private NodeLiveness getCompleteLiveness() {
    NodeLiveness liveness = controller.getLeadership().getLiveness();
    if (!liveness.isComplete()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the controller's new leader is still collecting heartbeats");
    }
    return liveness;
  }
}
