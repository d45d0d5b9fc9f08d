package dev.fdrepair.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusesTest {
  private static final int NODE_COUNT = 5;
  private static final ShardMap SHARD_MAP =
      ShardMap.createInitial(
          ClusterConfig.of(
              "test",
              IntStream.range(0, NODE_COUNT)
                  .mapToObj(
                      node -> new ClusterConfig.NodeConfig(new NodeAddress("host" + node, 1), ""))
                  .toList()));
  private static final List<Integer> REPLICA_NODES = SHARD_MAP.getReplicas(0);

  @Test
  void replicaOfALeaderlessShardNamesOnlyThatShardsDownNode() {
    assertThat(getDetail(false))
        .isEqualTo(
            "catching up; the group has no leader, and its nodes [%d] are down",
            REPLICA_NODES.getLast());
  }

  @Test
  void replicaOfAShardWithALeaderNamesNoNode() {
    assertThat(getDetail(true)).isEqualTo("catching up");
  }

  @Test
  void replicaOfAShardThatTheMapLacksIsListed() {
    ReplicaStatus replica =
        ReplicaStatus.newBuilder()
            .setGroup(SHARD_MAP.getGroupCount())
            .setDetail("catching up")
            .build();
    List<NodeStatus> nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node ->
                node == 0
                    ? NodeStatus.newBuilder()
                        .setState(NodeStatus.State.RECOVERING)
                        .addReplicas(replica)
                        .build()
                    : ClusterStatuses.createDownStatus(node))
            .toList();

    assertThat(ClusterStatuses.assembleStatus(SHARD_MAP, nodes).getNodes(0).getReplicasList())
        .containsExactly(replica);
  }

  private static String getDetail(boolean hasLeader) {
    List<NodeStatus> nodes =
        IntStream.range(0, NODE_COUNT).mapToObj(node -> createStatus(node, hasLeader)).toList();
    return ClusterStatuses.assembleStatus(SHARD_MAP, nodes)
        .getNodes(REPLICA_NODES.getFirst())
        .getReplicas(0)
        .getDetail();
  }

  /**
   * The first replica of shard 0 catches up, the second is active, and all other nodes are down.
   */
  private static NodeStatus createStatus(int node, boolean hasLeader) {
    NodeStatus.Builder status = NodeStatus.newBuilder().setId(node);
    return switch (REPLICA_NODES.indexOf(node)) {
      case 0 ->
          status
              .setState(NodeStatus.State.RECOVERING)
              .addReplicas(ReplicaStatus.newBuilder().setDetail("catching up"))
              .build();
      case 1 ->
          status
              .setState(NodeStatus.State.UP)
              .addReplicas(ReplicaStatus.newBuilder().setActive(true).setLeader(hasLeader))
              .build();
      default -> ClusterStatuses.createDownStatus(node);
    };
  }
}
