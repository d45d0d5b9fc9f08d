package dev.fdrepair.server.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.NodeStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardAssignmentTest {
  @Test
  void everyShardGoesToItsLeader() {
    var nodes = List.of(createNode(0, 1, 0, 2), createNode(1, 1, 1), createNode(2, 1));

    assertThat(ShardAssignment.assignShards(3, nodes, false, false))
        .isEqualTo(Map.of(0, List.of(0, 2), 1, List.of(1)));
    assertThat(ShardAssignment.assignShards(3, nodes, true, false)).containsEntry(2, List.of());
  }

  @Test
  void claimOfADeposedLeaderIsIgnored() {
    var nodes = List.of(createNode(0, 8, 0), createNode(1, 7, 0));

    assertThat(ShardAssignment.assignShards(1, nodes, false, false)).containsOnlyKeys(0);
  }

  @Test
  void lostNodeIsAwaitedOnlyIfAllNodesAreRequired() {
    var nodes = List.of(createNode(0, 1, 0, 1), ClusterStatuses.createDownStatus(1));

    assertThat(ShardAssignment.assignShards(2, nodes, false, false)).containsOnlyKeys(0);
    assertThatThrownBy(() -> ShardAssignment.assignShards(2, nodes, true, false))
        .hasMessage("node 1 is down");
  }

  @Test
  void shardWithoutALeaderIsNeverOmitted() {
    assertThatThrownBy(
            () -> ShardAssignment.assignShards(3, List.of(createNode(0, 1, 0, 2)), false, false))
        .hasMessage("shard 1 has no leader");
  }

  @Test
  void followersReadLeaderlessShardsThatHaveAMajority() {
    var follower = NodeStatus.newBuilder();
    follower.addReplicasBuilder().setGroup(0).setActive(true);
    follower.addReplicasBuilder().setGroup(1).setActive(true);
    var nodes = List.of(follower.setId(0).build(), follower.setId(1).build());

    assertThat(ShardAssignment.assignShards(2, nodes, false, true))
        .isEqualTo(Map.of(0, List.of(0), 1, List.of(1)));
    assertThatThrownBy(() -> ShardAssignment.assignShards(2, nodes.subList(0, 1), false, true))
        .hasMessage("shard 0 has no leader");
  }

  private static NodeStatus createNode(int nodeId, int term, int... ledShards) {
    var node = NodeStatus.newBuilder().setId(nodeId).setState(NodeStatus.State.UP);
    for (int shard : ledShards) {
      node.addReplicasBuilder().setGroup(shard).setLeader(true).setTerm(term);
    }
    return node.build();
  }
}
