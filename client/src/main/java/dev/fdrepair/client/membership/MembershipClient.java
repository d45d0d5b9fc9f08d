package dev.fdrepair.client.membership;

import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.membership.proto.RebuildProgress;
import dev.fdrepair.client.membership.proto.RebuildProgressRequest;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.util.concurrent.CompletableFuture;

/** Replaces lost nodes. Methods are thread-safe and do not block. */
public final class MembershipClient {
  public static final Method<AddressChange, Empty> REPLACE_NODE =
      Method.of("membership.replaceNode", Role.ADMIN, AddressChange.parser(), Empty.parser());
  public static final Method<RebuildProgressRequest, RebuildProgress> GET_REBUILD_PROGRESS =
      Method.of(
          "membership.getRebuildProgress",
          Role.READER,
          RebuildProgressRequest.parser(),
          RebuildProgress.parser());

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
}
