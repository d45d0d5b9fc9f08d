package dev.fdrepair.client.membership;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.membership.proto.AddNodesRequest;
import dev.fdrepair.client.membership.proto.MaintenanceRequest;
import dev.fdrepair.client.membership.proto.NodeIds;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.client.membership.proto.RebuildProgress;
import dev.fdrepair.client.membership.proto.RebuildProgressRequest;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds, replaces and removes nodes, and puts them into maintenance. Methods are thread-safe and do
 * not block.
 */
public final class MembershipClient {
  public static final Method<AddressChange, Empty> REPLACE_NODE =
      Method.of("membership.replaceNode", Role.ADMIN, AddressChange.parser(), Empty.parser());
  public static final Method<RebuildProgressRequest, RebuildProgress> GET_REBUILD_PROGRESS =
      Method.of(
          "membership.getRebuildProgress",
          Role.READER,
          RebuildProgressRequest.parser(),
          RebuildProgress.parser());

  public static final Method<AddNodesRequest, NodeIds> ADD_NODES =
      Method.of("membership.addNodes", Role.ADMIN, AddNodesRequest.parser(), NodeIds.parser());
  public static final Method<NodeIds, Empty> REMOVE_NODES =
      Method.of("membership.removeNodes", Role.ADMIN, NodeIds.parser(), Empty.parser());
  public static final Method<MaintenanceRequest, Empty> SET_MAINTENANCE =
      Method.of(
          "membership.setMaintenance", Role.ADMIN, MaintenanceRequest.parser(), Empty.parser());
  public static final Method<Empty, RebalanceProgress> GET_REBALANCE_PROGRESS =
      Method.of(
          "membership.getRebalanceProgress",
          Role.READER,
          Empty.parser(),
          RebalanceProgress.parser());
  public static final Method<Int32Value, Empty> SPLIT_SHARDS =
      Method.of("membership.splitShards", Role.ADMIN, Int32Value.parser(), Empty.parser());

  public static final Method<Empty, Int32Value> FINALIZE_UPGRADE =
      Method.of("membership.finalizeUpgrade", Role.ADMIN, Empty.parser(), Int32Value.parser());

  private final ControllerClient controller;

  public MembershipClient(ControllerClient controller) {
    this.controller = controller;
  }

  /**
   * Directs all nodes and clients to {@code address} for {@code nodeId}. A node that then starts
   * there with that id copies its replicas from the others. Fails with FAILED_PRECONDITION if the
   * node is still running or another request moves it first, and with INVALID_INPUT if another node
   * uses the address.
   */
  public CompletableFuture<Empty> replaceNode(int nodeId, NodeAddress address) {
    return controller
        .readShardMap()
        .thenCompose(shardMap ->
            controller.changeState(
                REPLACE_NODE,
                AddressChange.newBuilder()
                    .setNodeId(nodeId)
                    .setAddress(address.toString())
                    .setReplacementCount(shardMap.getRecordedReplacementCount(nodeId) + 1)
                    .build()));
  }

  public CompletableFuture<RebuildProgress> getRebuildProgress(int nodeId) {
    return controller.callLeader(
        GET_REBUILD_PROGRESS, RebuildProgressRequest.newBuilder().setNodeId(nodeId).build());
  }

  /**
   * Gives each of {@code nodes} an id, and yields those. Replicas move to a node once it runs with
   * a cluster directory that has {@link ShardMap#toConfig}. A repeated call yields the same id for
   * a node that has not started yet. Fails with INVALID_INPUT, and changes nothing, if an address
   * or a zone does not fit the cluster.
   */
  public CompletableFuture<List<Integer>> addNodes(List<NodeConfig> nodes) {
    AddNodesRequest.Builder request = AddNodesRequest.newBuilder();
    nodes.forEach(node ->
        request.addNodesBuilder().setAddress(node.address().toString()).setZone(node.zone()));
    return controller.changeState(ADD_NODES, request.build()).thenApply(NodeIds::getNodeIdsList);
  }

  /**
   * Starts to move all replicas off {@code nodeIds}. Each of those nodes exits once it has none.
   * Fails with FAILED_PRECONDITION, and changes nothing, if too few nodes or zones would remain.
   */
  public CompletableFuture<Empty> removeNodes(List<Integer> nodeIds) {
    return controller.changeState(
        REMOVE_NODES, NodeIds.newBuilder().addAllNodeIds(nodeIds).build());
  }

  /**
   * Makes {@code nodeIds} hand over their leaders and take no new work for {@code duration}, during
   * which their replicas are not rebuilt. Fails with FAILED_PRECONDITION, and changes nothing, if a
   * group would have no majority without them.
   */
  public CompletableFuture<Empty> startMaintenance(List<Integer> nodeIds, Duration duration) {
    return setMaintenance(nodeIds, Math.max(1, duration.toMillis()));
  }

  public CompletableFuture<Empty> endMaintenance(List<Integer> nodeIds) {
    return setMaintenance(nodeIds, 0);
  }

  /**
   * Starts to split the shards of all tables into {@code shardCount}. Fails with INVALID_INPUT
   * unless that is a multiple of the current count, and at most 32 per node.
   */
  public CompletableFuture<Empty> splitShards(int shardCount) {
    return controller.changeState(SPLIT_SHARDS, Int32Value.of(shardCount));
  }

  /**
   * Activates the latest cluster version of the nodes' build, after which no node can return to an
   * earlier build. Yields the active version. Fails unless every node is up and runs that build.
   */
  public CompletableFuture<Integer> finalizeUpgrade() {
    return controller
        .changeState(FINALIZE_UPGRADE, Empty.getDefaultInstance())
        .thenApply(Int32Value::getValue);
  }

  /**
   * Yields what remains until the shards are split, and the replicas and leaders are where they
   * belong.
   */
  public CompletableFuture<RebalanceProgress> getRebalanceProgress() {
    return controller.callLeader(GET_REBALANCE_PROGRESS, Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> setMaintenance(List<Integer> nodeIds, long durationMillis) {
    return controller.changeState(
        SET_MAINTENANCE,
        MaintenanceRequest.newBuilder()
            .addAllNodeIds(nodeIds)
            .setDurationMillis(durationMillis)
            .build());
  }
}
