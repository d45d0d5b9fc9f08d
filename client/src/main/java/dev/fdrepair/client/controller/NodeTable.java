package dev.fdrepair.client.controller;

import dev.fdrepair.client.controller.proto.NodeRecord;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes of a cluster: those of a configuration, changed by a shard map's records. Immutable.
 */
final class NodeTable {
  /** Indexed by node id. The configuration's address of a node overrides that of its addition. */
  private final List<NodeConfig> nodes;

  private final List<Integer> currentNodeIds;
  private final int idCount;

  NodeTable(ClusterConfig config, ShardMapChanges changes) {
    // The configuration can be more recent than the map, so it only stands in for an unknown one.
    boolean isMapKnown = changes.getEpoch() > 0;
    List<NodeConfig> merged = new ArrayList<>(config.nodes());
    if (isMapKnown) {
      merged.replaceAll(node -> withState(node, NodeState.MEMBER));
    }
    int idCount = isMapKnown ? config.foundingNodeCount() : config.getNodeCount();
    for (NodeRecord record : changes.getNodesList()) {
      int nodeId = record.getNodeId();
      if (nodeId == merged.size()) {
        merged.add(new NodeConfig(NodeAddress.parse(record.getAddress()), record.getZone()));
      }
      merged.set(
          nodeId, withState(merged.get(nodeId), NodeState.valueOf(record.getState().name())));
      idCount = Math.max(idCount, nodeId + 1);
    }
    this.nodes = List.copyOf(merged);
    this.idCount = idCount;
    this.currentNodeIds = listUnremovedNodes(idCount);
  }

  List<Integer> getCurrentNodeIds() {
    return currentNodeIds;
  }

  /** Also returns the nodes that only the configuration has. */
  List<Integer> listKnownNodeIds() {
    return listUnremovedNodes(nodes.size());
  }

  int getIdCount() {
    return idCount;
  }

  boolean isKnown(int nodeId) {
    return nodeId >= 0 && nodeId < nodes.size();
  }

  NodeConfig getNode(int nodeId) {
    if (!isKnown(nodeId)) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "the shard map has no node " + nodeId + " yet");
    }
    return nodes.get(nodeId);
  }

  private List<Integer> listUnremovedNodes(int endId) {
    return IntStream.range(0, endId)
        .filter(nodeId -> nodes.get(nodeId).state() != NodeState.REMOVED)
        .boxed()
        .toList();
  }

  private static NodeConfig withState(NodeConfig node, NodeState state) {
    return new NodeConfig(
        node.address(), node.zone(), node.initialHost(), node.replacementCount(), state);
  }
}
