package dev.fdrepair.client.controller;

import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.controller.proto.ReplicaPlacement;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which nodes hold each Raft group: the initial placement plus the changes that the controller has
 * recorded. Only the changes cross the network. Immutable.
 */
public final class ShardMap {
  /** The controller's group number. A shard's group number is its shard number. */
  public static final int CONTROLLER_GROUP = -1;

  private final ClusterConfig config;
  private final InitialPlacement initialPlacement;
  private final ShardMapChanges changes;

  /** Indexed by group number plus 1. */
  private final List<List<Integer>> replicasByGroup = new ArrayList<>();

  private final Map<Integer, AddressChange> addressChangesByNode = new HashMap<>();

  private ShardMap(
      ClusterConfig config, InitialPlacement initialPlacement, ShardMapChanges changes) {
    this.config = config;
    this.initialPlacement = initialPlacement;
    this.changes = changes;
    changes
        .getAddressesList()
        .forEach(change -> addressChangesByNode.put(change.getNodeId(), change));
    replicasByGroup.add(initialPlacement.placeController());
    for (int shard = 0; shard < config.shardCount(); shard++) {
      replicasByGroup.add(initialPlacement.placeShard(shard));
    }
    for (GroupPlacement placement : changes.getPlacementsList()) {
      replicasByGroup.set(
          placement.getGroup() + 1,
          placement.getReplicasList().stream().map(ReplicaPlacement::getNodeId).toList());
    }
  }

  /** Returns the map of a new cluster. {@code config} must be the one it was created with. */
  public static ShardMap createInitial(ClusterConfig config) {
    return new ShardMap(config, new InitialPlacement(config), ShardMapChanges.getDefaultInstance());
  }

  /** Returns the map that differs from the initial one by {@code newChanges}. */
  public ShardMap withChanges(ShardMapChanges newChanges) {
    return new ShardMap(config, initialPlacement, newChanges);
  }

  public ShardMapChanges getChanges() {
    return changes;
  }

  public long getEpoch() {
    return changes.getEpoch();
  }

  public int getShardCount() {
    return config.shardCount();
  }

  public int getNodeCount() {
    return config.getNodeCount();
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
    ClusterConfig.NodeConfig node = config.getNode(nodeId);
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
    return Math.max(config.getNode(nodeId).replacementCount(), getRecordedReplacementCount(nodeId));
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
    ClusterConfig.NodeConfig node = config.getNode(nodeId);
    String expectedHost =
        change == null ? node.initialHost() : NodeAddress.parse(change.getAddress()).host();
    return !node.address().host().equals(expectedHost);
  }

  private static int getReplacementCount(AddressChange change) {
    return Math.max(1, change.getReplacementCount());
  }

  /** Returns the node's address in this process's cluster directory. */
  public NodeAddress getConfiguredAddress(int nodeId) {
    return config.getNode(nodeId).address();
  }

  public String getZone(int nodeId) {
    return config.getNode(nodeId).zone();
  }
}
