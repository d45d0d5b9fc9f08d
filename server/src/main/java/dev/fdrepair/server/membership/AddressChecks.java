package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.proto.ConfiguredNode;
import dev.fdrepair.rpc.proto.Hello;
import java.util.Optional;

/**
 * Tells a node apart from its former process and from a restored copy, which have its id and its
 * passwords, by their addresses and replacement counts. Thread-safe.
 */
record AddressChecks(ControllerClient controller, int localNodeId, String localAddress) {
  /** Throws FAILED_PRECONDITION if another process has replaced this one. */
  void checkNotReplaced() {
    ShardMap shardMap = controller.getShardMap();
    if (isRedirected(shardMap, localNodeId)) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "node %d has been replaced by a node at %s, and must not run at %s"
              .formatted(
                  localNodeId,
                  shardMap.getAddress(localNodeId),
                  shardMap.getConfiguredAddress(localNodeId)));
    }
  }

  /**
   * Throws FAILED_PRECONDITION if the shard map overrides any configured address. In a restored
   * copy that would direct this node to the original cluster.
   */
  void checkNoAddressIsOverridden() {
    ShardMap shardMap = controller.getShardMap();
    for (int nodeId = 0; nodeId < shardMap.getNodeCount(); nodeId++) {
      if (isRedirected(shardMap, nodeId)) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            ("the data directory comes from another address, and cluster.properties predates the move of node %1$d from %2$s to %3$s."
                    + " To restore node %1$d at %2$s, set node.%1$d.replacement_count=%4$d for all nodes and clients; otherwise correct node.%1$d")
                .formatted(
                    nodeId,
                    shardMap.getConfiguredAddress(nodeId),
                    shardMap.getAddress(nodeId),
                    shardMap.getReplacementCount(nodeId)));
      }
    }
  }

  /**
   * Throws UNAVAILABLE if the caller is a replaced process, which may only fetch the shard map that
   * ends it, or if it expects the node that had this address before a restore.
   */
  void checkCaller(Hello hello, int methodId) {
    ShardMap shardMap = controller.getShardMap();
    if (shardMap.hasUnrecordedMove(localNodeId)
        && hello.getTargetReplacementCount() < shardMap.getReplacementCount(localNodeId)) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "expected node.%d.replacement_count=%d; the caller's cluster directory is outdated"
              .formatted(localNodeId, shardMap.getReplacementCount(localNodeId)));
    }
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

  private static boolean isRedirected(ShardMap shardMap, int nodeId) {
    return !shardMap.getAddress(nodeId).equals(shardMap.getConfiguredAddress(nodeId));
  }
}
