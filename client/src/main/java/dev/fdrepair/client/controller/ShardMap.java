package dev.fdrepair.client.controller;

import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.ReplicaPlacement;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The cluster's nodes, and those that hold each Raft group: the initial placement plus the changes
 * that the controller has recorded. Only the changes cross the network. Immutable.
 */
public final class ShardMap {
  /** The controller's group number. A shard's group number is its shard number. */
  public static final int CONTROLLER_GROUP = -1;

  /** Each group costs heartbeats, files and memory on three nodes. */
  public static final int MAX_SHARDS_PER_NODE = 32;

  public static final int MAX_SHARD_COUNT = MAX_SHARDS_PER_NODE * ClusterConfig.MAX_NODE_COUNT;

  private final ClusterConfig config;
  private final ShardMapChanges changes;
  private final NodeTable nodes;

  /** These lists are indexed by group number plus 1. */
  private final List<List<Integer>> initialNodesByGroup;

  private final List<List<Integer>> replicasByGroup;
  private final List<List<Integer>> targetsByGroup;

  private final Map<Integer, AddressChange> addressChangesByNode = new HashMap<>();

  private ShardMap(
      ClusterConfig config, List<List<Integer>> initialNodesByGroup, ShardMapChanges changes) {
    this.config = config;
    this.initialNodesByGroup = initialNodesByGroup;
    this.changes = changes;
    this.nodes = new NodeTable(config, changes);
    this.replicasByGroup = new ArrayList<>(initialNodesByGroup);
    this.targetsByGroup = new ArrayList<>(initialNodesByGroup);
    changes
        .getAddressesList()
        .forEach(change -> addressChangesByNode.put(change.getNodeId(), change));
    for (GroupPlacement placement : changes.getPlacementsList()) {
      replicasByGroup.set(
          placement.getGroup() + 1,
          placement.getReplicasList().stream().map(ReplicaPlacement::getNodeId).toList());
    }
    changes
        .getTargetsList()
        .forEach(target -> targetsByGroup.set(target.getGroup() + 1, target.getNodeIdsList()));
  }

  /** Returns the map of a new cluster, which follows from the founding nodes of {@code config}. */
  public static ShardMap createInitial(ClusterConfig config) {
    var placement = new InitialPlacement(config);
    List<List<Integer>> nodesByGroup = new ArrayList<>(List.of(placement.placeController()));
    IntStream.range(0, config.shardCount())
        .mapToObj(placement::placeShard)
        .forEach(nodesByGroup::add);
    return new ShardMap(config, nodesByGroup, ShardMapChanges.getDefaultInstance());
  }

  /** Returns the map that differs from the initial one by {@code newChanges}. */
  public ShardMap withChanges(ShardMapChanges newChanges) {
    List<List<Integer>> nodesByGroup =
        new ArrayList<>(initialNodesByGroup.subList(0, config.shardCount() + 1));
    newChanges.getAddedGroupsList().forEach(group -> nodesByGroup.add(group.getNodeIdsList()));
    return new ShardMap(config, nodesByGroup, newChanges);
  }

  public ShardMapChanges getChanges() {
    return changes;
  }

  /** Returns the version whose formats and features all nodes may use. */
  public ClusterVersion getClusterVersion() {
    return ClusterVersion.toRunnable(
        Math.max(changes.getClusterVersion(), config.foundingVersion().getNumber()));
  }

  public long getEpoch() {
    return changes.getEpoch();
  }

  /** Returns the shard count of new tables. An older table has fewer until its split. */
  public int getShardCount() {
    return changes.getShardCount() == 0 ? config.shardCount() : changes.getShardCount();
  }

  /** Returns the shard count of {@code table}, which can be newer than this map. */
  public int getShardCount(TableDescriptor table) {
    return table.getShardCount() == 0 ? config.shardCount() : table.getShardCount();
  }

  /** Returns the number of groups besides the controller, which is at least the shard count. */
  public int getGroupCount() {
    return initialNodesByGroup.size() - 1;
  }

  /** Whether {@code group} was added, and has never held a table. */
  public boolean isNewGroup(int group) {
    return group >= getShardCount();
  }

  /** Whether the cluster has more nodes than it was created with. */
  public boolean hasGrown() {
    return getNodeCount() > config.foundingNodeCount();
  }

  /** Returns the size of {@link #listNodes}. Ids can be higher. */
  public int getNodeCount() {
    return listNodes().size();
  }

  /** Returns the ids of the nodes that are not removed, in ascending order. */
  public List<Integer> listNodes() {
    return nodes.getCurrentNodeIds();
  }

  /** Like {@link #listNodes}, with the nodes that only the configuration has yet. */
  public List<Integer> listKnownNodes() {
    return nodes.listKnownNodeIds();
  }

  /** Returns the id of the next added node. */
  public int getNextNodeId() {
    return nodes.getIdCount();
  }

  /** Whether the configuration or the changes have the address of {@code nodeId}. */
  public boolean isKnown(int nodeId) {
    return nodes.isKnown(nodeId);
  }

  public NodeState getState(int nodeId) {
    return nodes.getNode(nodeId).state();
  }

  /** Whether the node was added, and has not completed its first start. */
  public boolean isJoining(int nodeId) {
    return nodeId >= config.foundingNodeCount() && getStartNumber(nodeId) == 0;
  }

  public boolean isInMaintenance(int nodeId) {
    return changes.containsMaintenanceEndMillis(nodeId);
  }

  /** Returns the numbers of all groups, the controller's first. */
  public IntStream streamGroups() {
    return IntStream.range(CONTROLLER_GROUP, getGroupCount());
  }

  /** Returns the nodes of the replicas with which {@code group} was created. */
  public List<Integer> getInitialReplicas(int group) {
    return initialNodesByGroup.get(group + 1);
  }

  /**
   * Returns the nodes on which the replicas of {@code group} belong while all nodes are healthy.
   */
  public List<Integer> getTarget(int group) {
    return targetsByGroup.get(group + 1);
  }

  /** Returns the configuration that has this map's nodes, with their current addresses. */
  public ClusterConfig toConfig() {
    return config.withNodes(
        IntStream.range(0, getNextNodeId()).mapToObj(this::describeNode).toList());
  }

  private NodeConfig describeNode(int nodeId) {
    NodeConfig node = nodes.getNode(nodeId);
    NodeAddress address = getAddress(nodeId);
    String initialHost = nodeId < config.foundingNodeCount() ? node.initialHost() : address.host();
    return new NodeConfig(
        address, node.zone(), initialHost, getReplacementCount(nodeId), node.state());
  }

  /** Returns the nodes of {@code group}: the preferred leader, its successor, then the others. */
  public List<Integer> getReplicas(int group) {
    return replicasByGroup.get(group + 1);
  }

  /** Like {@link #getReplicas}, with each replica's generation. */
  public GroupPlacement getPlacement(int group) {
    for (GroupPlacement placement : changes.getPlacementsList()) {
      if (placement.getGroup() == group) {
        return placement;
      }
    }
    GroupPlacement.Builder placement = GroupPlacement.newBuilder().setGroup(group);
    getReplicas(group).forEach(node -> placement.addReplicasBuilder().setNodeId(node));
    return placement.build();
  }

  /** Returns the node's current address, which differs from the initial one after a replacement. */
  public NodeAddress getAddress(int nodeId) {
    NodeConfig node = nodes.getNode(nodeId);
    return findNewAddress(nodeId, node.address().toString(), node.replacementCount())
        .orElse(node.address());
  }

  /**
   * Returns where node {@code nodeId} has moved since it had {@code address} and {@code
   * replacementCount}, if it has.
   */
  public Optional<NodeAddress> findNewAddress(int nodeId, String address, int replacementCount) {
    return Optional.ofNullable(addressChangesByNode.get(nodeId))
        .filter(change ->
            replacementCount < getReplacementCount(change)
                && change.getFormerAddressesList().contains(address)
                && !change.getAddress().equals(address))
        .map(change -> NodeAddress.parse(change.getAddress()));
  }

  /** Returns the number of the node's moves that the configuration or the changes show. */
  public int getReplacementCount(int nodeId) {
    int configuredCount = isKnown(nodeId) ? nodes.getNode(nodeId).replacementCount() : 0;
    return Math.max(configuredCount, getRecordedReplacementCount(nodeId));
  }

  /** Returns the number of the node's moves that the changes show. */
  public int getRecordedReplacementCount(int nodeId) {
    AddressChange change = addressChangesByNode.get(nodeId);
    return change == null ? 0 : getReplacementCount(change);
  }

  /** Returns the number of the node's last recorded start, or 0 if it has none. */
  public int getStartNumber(int nodeId) {
    return nodeId < changes.getStartNumbersCount() ? changes.getStartNumbers(nodeId) : 0;
  }

  /** Returns the node's current address, and those from which recorded moves lead to it. */
  public List<NodeAddress> getAddressHistory(int nodeId) {
    NodeAddress address = getAddress(nodeId);
    List<NodeAddress> history = new ArrayList<>(List.of(address));
    AddressChange change = addressChangesByNode.get(nodeId);
    if (change != null && NodeAddress.parse(change.getAddress()).equals(address)) {
      change.getFormerAddressesList().forEach(former -> history.add(NodeAddress.parse(former)));
    }
    return history;
  }

  /** Whether the node's configured host is neither its initial one nor that of its last move. */
  public boolean hasEditedHost(int nodeId) {
    AddressChange change = addressChangesByNode.get(nodeId);
    NodeConfig node = nodes.getNode(nodeId);
    String expectedHost =
        change == null ? node.initialHost() : NodeAddress.parse(change.getAddress()).host();
    return !node.address().host().equals(expectedHost);
  }

  private static int getReplacementCount(AddressChange change) {
    return Math.max(1, change.getReplacementCount());
  }

  /** Returns the node's address in this process's cluster directory. */
  public NodeAddress getConfiguredAddress(int nodeId) {
    return nodes.getNode(nodeId).address();
  }

  public String getZone(int nodeId) {
    return nodes.getNode(nodeId).zone();
  }
}
