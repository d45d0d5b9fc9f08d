package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.proto.ConfiguredNode;
import dev.fdrepair.rpc.proto.Hello;
import java.util.Optional;

/**
 * Tells a node apart from its former process, which has its id and its passwords, by their
 * addresses and replacement counts. Thread-safe.
 */
record AddressChecks(ControllerClient controller, int localNodeId, String localAddress) {
  /**
   * Throws FAILED_PRECONDITION if the node is removed, or another process has replaced this one.
   */
  void checkNotReplaced() {
    checkNotReplaced(controller.getShardMap(), localNodeId);
  }

  static void checkNotReplaced(ShardMap shardMap, int localNodeId) {
    if (shardMap.getState(localNodeId) == NodeState.REMOVED) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "node %d has been removed from the cluster, and its data directory can be deleted"
              .formatted(localNodeId));
    }
    if (!shardMap.getAddress(localNodeId).equals(shardMap.getConfiguredAddress(localNodeId))) {
      throw createReplacementError(
          localNodeId,
          shardMap.getAddress(localNodeId).toString(),
          shardMap.getConfiguredAddress(localNodeId),
          shardMap.getReplacementCount(localNodeId));
    }
  }

  static FdRepairException createReplacementError(
      int nodeId, String newAddress, NodeAddress formerAddress, int replacementCount) {
    return new FdRepairException(
        ErrorCode.FAILED_PRECONDITION,
        ("node %1$d has been replaced by a node at %2$s, and must not run at %3$s."
                + " If all nodes have been restored from a backup, set node.%1$d.replacement_count=%4$d for that copy's nodes and clients")
            .formatted(nodeId, newAddress, formerAddress, replacementCount));
  }

  /**
   * Throws UNAVAILABLE if the caller is a replaced process, which may only fetch the shard map that
   * ends it, or if it expects the node that had this address before a restore.
   */
  void checkCaller(Hello hello, int methodId) {
    ShardMap shardMap = controller.getShardMap();
    if (shardMap.getChanges().getAddressesCount() == 0) {
      return;
    }
    checkNotMoved(shardMap, localNodeId, localAddress, hello.getTargetReplacementCount());
    if (hello.hasCaller() && methodId != ControllerMethods.GET_SHARD_MAP.id()) {
      ConfiguredNode caller = hello.getCaller();
      checkNotMoved(
          shardMap, caller.getNodeId(), caller.getAddress(), caller.getReplacementCount());
    }
  }

  private static void checkNotMoved(
      ShardMap shardMap, int nodeId, String address, int replacementCount) {
    Optional<NodeAddress> newAddress = shardMap.findNewAddress(nodeId, address, replacementCount);
    if (newAddress.isPresent()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "node %d has moved from %s to %s; the caller's cluster directory is outdated"
              .formatted(nodeId, address, newAddress.get()));
    }
  }
}
