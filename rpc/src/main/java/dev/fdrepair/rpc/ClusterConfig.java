package dev.fdrepair.rpc;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes with which a cluster was created.
 *
 * @param clusterId a random identifier that distinguishes this cluster's data directories
 * @param nodes the nodes, indexed by node id
 */
public record ClusterConfig(String clusterId, int shardCount, List<NodeConfig> nodes) {
  /** Two shards per node let two surviving nodes share the scan work of a lost one. */
  private static final int SHARDS_PER_NODE = 2;

  public ClusterConfig {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "a cluster needs at least one node");
    }
  }

  /** Returns a configuration with the default shard count. */
  public static ClusterConfig of(String clusterId, List<NodeConfig> nodes) {
    return new ClusterConfig(clusterId, SHARDS_PER_NODE * nodes.size(), nodes);
  }

  public int getNodeCount() {
    return nodes.size();
  }

  /** Returns the node with id {@code nodeId}, or throws INVALID_INPUT. */
  public NodeConfig getNode(int nodeId) {
    if (nodeId < 0 || nodeId >= nodes.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a node id from 0 to %d, but got %d".formatted(nodes.size() - 1, nodeId));
    }
    return nodes.get(nodeId);
  }

  /** Returns a copy in which node {@code nodeId} has a new address. */
  public ClusterConfig withAddress(int nodeId, NodeAddress address) {
    return withAddress(nodeId, address, getNode(nodeId).replacementCount());
  }

  /** Returns a copy in which node {@code nodeId} has a new address and replacement count. */
  public ClusterConfig withAddress(int nodeId, NodeAddress address, int replacementCount) {
    List<NodeConfig> newNodes = new ArrayList<>(nodes);
    NodeConfig node = getNode(nodeId);
    newNodes.set(
        nodeId, new NodeConfig(address, node.zone(), node.initialHost(), replacementCount));
    return new ClusterConfig(clusterId, shardCount, newNodes);
  }

  /**
   * One node.
   *
   * @param zone the node's failure domain, or empty if none was declared
   * @param initialHost the node's host when the cluster was created, on which the initial placement
   *     depends
   * @param replacementCount the number of the node's moves by {@code replace-node} that precede
   *     {@code address}, and therefore do not override it
   */
  public record NodeConfig(
      NodeAddress address, String zone, String initialHost, int replacementCount) {
    public NodeConfig(NodeAddress address, String zone) {
      this(address, zone, address.host(), 0);
    }
  }
}
