package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.raft.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private static final int NODE_COUNT = 9;

  private final ShardMap initialMap = ShardMap.createInitial(createConfig());
  private final List<NodeHealth> health =
      new ArrayList<>(Collections.nCopies(NODE_COUNT, NodeHealth.RUNNING));

  @Test
  void nodeThatMayBeRestartingKeepsItsReplicas() {
    health.set(0, NodeHealth.DOWN);

    assertThat(applyAllMoves(initialMap)).isSameAs(initialMap);
  }

  @Test
  void lostNodesReplicasMoveWithinItsZoneAndItsLeadersToDifferentNodes() {
    health.set(0, NodeHealth.LOST);
    ShardMap rebuilt = applyAllMoves(initialMap);

    Placements.streamGroups(rebuilt)
        .forEach(group -> assertThat(rebuilt.getReplicas(group)).doesNotContain(0));
    for (int shard = 0; shard < rebuilt.getShardCount(); shard++) {
      assertThat(rebuilt.getReplicas(shard))
          .map(rebuilt::getZone)
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
    assertThat(rebuilt.getReplicas(0).getFirst())
        .isNotEqualTo(rebuilt.getReplicas(NODE_COUNT).getFirst());
  }

  @Test
  void returningNodesRestoreTheInitialPlacement() {
    health.set(0, NodeHealth.LOST);
    ShardMap shardMap = applyAllMoves(initialMap);
    health.set(3, NodeHealth.LOST);
    shardMap = applyAllMoves(shardMap);
    Collections.fill(health, NodeHealth.RUNNING);
    ShardMap restored = applyAllMoves(shardMap);

    Placements.streamGroups(restored)
        .forEach(group ->
            assertThat(restored.getReplicas(group)).isEqualTo(initialMap.getReplicas(group)));
  }

  @Test
  void groupWithoutARunningMajorityStays() {
    initialMap.getReplicas(0).subList(0, 2).forEach(node -> health.set(node, NodeHealth.LOST));

    assertThat(applyAllMoves(initialMap).getReplicas(0)).isEqualTo(initialMap.getReplicas(0));
  }

  private ShardMap applyAllMoves(ShardMap shardMap) {
    for (int group : Placements.streamGroups(shardMap).toArray()) {
      Optional<Placement> move = new PlacementPlanner(initialMap, shardMap, health).planMove(group);
      if (move.isPresent()) {
        ShardMapChanges.Builder changes =
            ShardMapChanges.newBuilder().addPlacements(Placements.toMessage(group, move.get()));
        shardMap.getChanges().getPlacementsList().stream()
            .filter(other -> other.getGroup() != group)
            .forEach(changes::addPlacements);
        return applyAllMoves(shardMap.withChanges(changes.build()));
      }
    }
    return shardMap;
  }

  private static ClusterConfig createConfig() {
    return ClusterConfig.of(
        "test",
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node ->
                new ClusterConfig.NodeConfig(
                    new NodeAddress("host-" + node, 7000), "zone-" + node % 3))
            .toList());
  }
}
