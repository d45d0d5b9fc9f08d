package dev.fdrepair.cli.result;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import dev.fdrepair.cli.cluster.Clients;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's status as {@code cluster status} shows it. */
public record ClusterView(ClusterDirectory directory, ClusterStatus status) {
  private static final int MAX_LISTED_REPLICAS = 20;

  public static ClusterView ofStoppedCluster(ClusterDirectory directory) {
    ShardMap shardMap = ShardMap.createInitial(directory.readConfig());
    List<NodeStatus> nodes =
        shardMap.listNodes().stream().map(ClusterStatuses::createDownStatus).toList();
    return new ClusterView(directory, ClusterStatuses.assembleStatus(shardMap, nodes));
  }

  public boolean isDown() {
    return countNodes(NodeStatus.State.DOWN) == status.getNodesCount();
  }

  public Object toJson() {
    return new ClusterJson(
        status.getReady(),
        status.getControllerLeader() < 0 ? null : status.getControllerLeader(),
        status.getShardCount(),
        status.getLeaderlessShardsList(),
        ClusterStatuses.listBlockers(status),
        status.getMisplacedReplicaCount(),
        status.getNodesList().stream().map(this::toNodeJson).toList());
  }

  public String toText() {
    var table =
        new TextTable("NODE", "STATE", "ADDRESS", "ZONE", "PID", "REPLICAS", "LEADERS", "SQL");
    for (NodeStatus nodeStatus : status.getNodesList()) {
      NodeJson node = toNodeJson(nodeStatus);
      table.addRow(
          (long) node.id(),
          node.state()
              + (node.leaving() ? ", leaving" : "")
              + (node.maintenanceUntil() == null ? "" : ", maintenance"),
          node.address(),
          node.zone().isEmpty() ? "-" : node.zone(),
          Objects.toString(node.pid(), "-"),
          node.replicas(),
          node.leaders(),
          node.sqlUrl());
    }
    List<String> lines = new ArrayList<>(List.of(summarizeStatus()));
    ClusterStatuses.listBlockers(status).forEach(blocker -> lines.add("  " + blocker));
    status.getNodesList().stream()
        .flatMap(ClusterView::describeWaits)
        .limit(MAX_LISTED_REPLICAS)
        .forEach(lines::add);
    status.getNodesList().stream()
        .filter(node -> node.getMaintenanceEndMillis() > 0)
        .collect(
            Collectors.groupingBy(
                ClusterView::formatMaintenanceEnd,
                TreeMap::new,
                Collectors.mapping(NodeStatus::getId, Collectors.toList())))
        .forEach((end, nodeIds) ->
            lines.add("Nodes %s are in maintenance until %s.".formatted(nodeIds, end)));
    status.getNodesList().stream()
        .filter(node -> !node.getCredentialsProblem().isEmpty())
        .collect(
            Collectors.groupingBy(
                NodeStatus::getCredentialsProblem,
                TreeMap::new,
                Collectors.mapping(NodeStatus::getId, Collectors.toList())))
        .forEach((problem, nodeIds) -> lines.add("On nodes %s, %s.".formatted(nodeIds, problem)));
    if (status.getMisplacedReplicaCount() > 0) {
      lines.add(
          "%d replicas have yet to move to the nodes on which they belong."
              .formatted(status.getMisplacedReplicaCount()));
    }

    List<Integer> fullNodes =
        status.getNodesList().stream()
            .filter(NodeStatus::getHasNearlyFullDisk)
            .map(NodeStatus::getId)
            .toList();
    if (!fullNodes.isEmpty()) {
      lines.add(
          "The disks of nodes "
              + fullNodes
              + " are nearly full, so loads, passes and compactions can fail.");
    }
    return table + "\n" + TerminalText.joinLines(lines);
  }

  /** Returns one sentence on whether the cluster serves requests. */
  private String summarizeStatus() {
    String nodes =
        countNodes(NodeStatus.State.UP) + " of " + status.getNodesCount() + " nodes are up";
    if (status.getControllerLeader() < 0) {
      return "Unavailable: " + nodes + ", and the controller has no leader.";
    }
    if (status.getLeaderlessShardsCount() > 0) {
      return "Partly unavailable: %s, and %d of %d shards have no leader."
          .formatted(nodes, status.getLeaderlessShardsCount(), status.getShardCount());
    }
    return "%s: %s, all %d shards have a leader, and node %d leads the controller."
        .formatted(
            status.getReady() ? "Ready" : "Degraded",
            nodes,
            status.getShardCount(),
            status.getControllerLeader());
  }

  private long countNodes(NodeStatus.State state) {
    return status.getNodesList().stream().filter(node -> node.getState() == state).count();
  }

  private NodeJson toNodeJson(NodeStatus node) {
    return new NodeJson(
        node.getId(),
        TerminalText.formatConstant(node.getState()),
        node.getPid() == 0 ? null : node.getPid(),
        findDataDirectory(node),
        getSqlUrl(node),
        node.getAddress(),
        node.getZone(),
        node.getReplicasCount(),
        node.getReplicasList().stream().filter(ReplicaStatus::getLeader).count(),
        listInactiveReplicas(node),
        Strings.emptyToNull(node.getDetail()),
        Strings.emptyToNull(node.getCredentialsProblem()),
        node.getIsLeaving(),
        node.getMaintenanceEndMillis() > 0 ? formatMaintenanceEnd(node) : null);
  }

  private static String formatMaintenanceEnd(NodeStatus node) {
    return Instant.ofEpochMilli(node.getMaintenanceEndMillis())
        .truncatedTo(ChronoUnit.SECONDS)
        .toString();
  }

  private @Nullable String findDataDirectory(NodeStatus node) {
    if (!node.getDataDirectory().isEmpty()) {
      return node.getDataDirectory();
    }
    var localNode = new LocalNode(directory, node.getId());
    return localNode.wasEverStarted() ? localNode.getDataDirectory().toString() : null;
  }

  private String getSqlUrl(NodeStatus node) {
    NodeAddress address = NodeAddress.parse(node.getAddress());
    Role role = Clients.selectRole(directory);
    return "postgresql://%s@%s/fdrepair"
        .formatted(role.getUserName(), HostAndPort.fromParts(address.host(), address.getSqlPort()));
  }

  /** Describes what the node and its replicas wait for, except for an operator. */
  private static Stream<String> describeWaits(NodeStatus node) {
    String prefix = "  node " + node.getId();
    Stream<String> replicaLines =
        node.getReplicasList().stream()
            .filter(replica -> !replica.getActive() && !replica.getNeedsOperator())
            .map(replica -> prefix + ", " + describeReplica(replica));
    return node.getDetail().isEmpty()
        ? replicaLines
        : Stream.concat(Stream.of(prefix + ": " + node.getDetail()), replicaLines);
  }

  private static String describeReplica(ReplicaStatus replica) {
    return (replica.getGroup() == ShardMap.CONTROLLER_GROUP
            ? "controller"
            : "shard " + replica.getGroup())
        + ": "
        + replica.getDetail();
  }

  private static List<String> listInactiveReplicas(NodeStatus node) {
    return node.getReplicasList().stream()
        .filter(replica -> !replica.getActive())
        .map(ClusterView::describeReplica)
        .toList();
  }

  record ClusterJson(
      boolean ready,
      @Nullable Integer controllerLeader,
      int shards,
      List<Integer> leaderlessShards,
      List<String> blockers,
      int misplacedReplicas,
      List<NodeJson> nodes) {}

  record NodeJson(
      int id,
      String state,
      @Nullable Long pid,
      @Nullable String dataDirectory,
      String sqlUrl,
      String address,
      String zone,
      long replicas,
      long leaders,
      List<String> inactiveReplicas,
      @Nullable String detail,
      @Nullable String credentialsProblem,
      boolean leaving,
      @Nullable String maintenanceUntil) {}
}
