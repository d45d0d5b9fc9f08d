package dev.fdrepair.rpc;

import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The content of {@code cluster.properties}. The shard map has the current nodes and shards.
 *
 * @param clusterId a random identifier that distinguishes this cluster's data directories
 * @param shardCount the number of shards with which the cluster was created
 * @param nodes the nodes, indexed by node id
 * @param foundingNodeCount the number of nodes with which the cluster was created. They have the
 *     lowest ids, and determine the initial placement.
 * @param foundingVersion the cluster version at the creation, below which no node has ever run
 */
public record ClusterConfig(
    String clusterId,
    int shardCount,
    List<NodeConfig> nodes,
    int foundingNodeCount,
    ClusterVersion foundingVersion) {
  /** The limit of the nodes that are not removed. */
  public static final int MAX_NODE_COUNT = 1_000;

  /** Ids are never reused, so this limits the nodes that a cluster can ever have. */
  public static final int MAX_NODE_ID_COUNT = 8_000;

  /** Two shards per node let two surviving nodes share the scan work of a lost one. */
  private static final int SHARDS_PER_NODE = 2;

  public ClusterConfig {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "a cluster needs at least one node");
    }
    if (foundingNodeCount < 1 || foundingNodeCount > nodes.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected founding_node_count from 1 to %d, but got %d"
              .formatted(nodes.size(), foundingNodeCount));
    }
  }

  public ClusterConfig(String clusterId, int shardCount, List<NodeConfig> nodes) {
    this(clusterId, shardCount, nodes, nodes.size(), ClusterVersion.LATEST);
  }

  /** Returns a configuration with the default shard count. */
  public static ClusterConfig of(String clusterId, List<NodeConfig> nodes) {
    return new ClusterConfig(clusterId, SHARDS_PER_NODE * nodes.size(), nodes);
  }

  /** Returns the number of node ids, including those of removed nodes. */
  public int getNodeCount() {
    return nodes.size();
  }

  /** Returns the ids of the nodes that are not removed, in ascending order. */
  public List<Integer> listNodes() {
    return IntStream.range(0, nodes.size())
        .filter(nodeId -> nodes.get(nodeId).state() != NodeState.REMOVED)
        .boxed()
        .toList();
  }

  /** Whether a node has been added or removed since the creation. */
  public boolean isResized() {
    return nodes.size() > foundingNodeCount
        || nodes.stream().anyMatch(node -> node.state() != NodeState.MEMBER);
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
        nodeId,
        new NodeConfig(address, node.zone(), node.initialHost(), replacementCount, node.state()));
    return withNodes(newNodes);
  }

  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(clusterId, shardCount, newNodes, foundingNodeCount, foundingVersion);
  }

  public ClusterConfig withFoundingVersion(ClusterVersion version) {
    return new ClusterConfig(clusterId, shardCount, nodes, foundingNodeCount, version);
  }

  /** A node's part in the cluster. */
  public enum NodeState {
    MEMBER,
    /** It may still have replicas, and its process exits once it has none. */
    LEAVING,
    REMOVED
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
      NodeAddress address, String zone, String initialHost, int replacementCount, NodeState state) {
    public NodeConfig(NodeAddress address, String zone) {
      this(address, zone, address.host(), 0);
    }

    public NodeConfig(NodeAddress address, String zone, String initialHost, int replacementCount) {
      this(address, zone, initialHost, replacementCount, NodeState.MEMBER);
    }
  }
}
