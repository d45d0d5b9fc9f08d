package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.raft.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private static final int NODE_COUNT = 9;

  private final ShardMap initialMap = ShardMap.createInitial(createConfig());
  private final Map<Integer, NodeHealth> health =
      new HashMap<>(Maps.asMap(Set.copyOf(initialMap.listNodes()), _ -> NodeHealth.RUNNING));

  @Test
  void nodeThatMayBeRestartingKeepsItsReplicas() {
    health.put(0, NodeHealth.DOWN);

    assertThat(applyAllMoves(initialMap)).isSameAs(initialMap);
  }

  @Test
  void lostNodesReplicasMoveWithinItsZoneAndItsLeadersToDifferentNodes() {
    health.put(0, NodeHealth.LOST);
    ShardMap rebuilt = applyAllMoves(initialMap);

    rebuilt
        .streamGroups()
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
    health.put(0, NodeHealth.LOST);
    ShardMap shardMap = applyAllMoves(initialMap);
    health.put(3, NodeHealth.LOST);
    shardMap = applyAllMoves(shardMap);
    health.replaceAll((_, _) -> NodeHealth.RUNNING);
    ShardMap restored = applyAllMoves(shardMap);

    restored
        .streamGroups()
        .forEach(group ->
            assertThat(restored.getReplicas(group)).isEqualTo(initialMap.getReplicas(group)));
  }

  @Test
  void groupWithoutARunningMajorityStays() {
    initialMap.getReplicas(0).subList(0, 2).forEach(node -> health.put(node, NodeHealth.LOST));

    assertThat(applyAllMoves(initialMap).getReplicas(0)).isEqualTo(initialMap.getReplicas(0));
  }

  @Test
  void slowNodeLosesItsReplicasToItsOwnZone() {
    health.put(0, NodeHealth.SLOW);

    ShardMap moved = applyAllMoves(initialMap);

    moved.streamGroups().forEach(group -> assertThat(moved.getReplicas(group)).doesNotContain(0));
    assertThat(moved.getReplicas(0)).map(moved::getZone).doesNotHaveDuplicates();
  }

  @Test
  void slowZoneKeepsItsShards() {
    List.of(0, 3, 6).forEach(node -> health.put(node, NodeHealth.SLOW));

    assertThat(applyAllMoves(initialMap).getReplicas(0)).isEqualTo(initialMap.getReplicas(0));
  }

  @Test
  void slowNodeStaysWhileAnotherReplicaIsDown() {
    health.put(0, NodeHealth.SLOW);
    health.put(initialMap.getReplicas(0).get(1), NodeHealth.DOWN);

    assertThat(applyAllMoves(initialMap).getReplicas(0)).isEqualTo(initialMap.getReplicas(0));
  }

  private ShardMap applyAllMoves(ShardMap shardMap) {
    for (int group : shardMap.streamGroups().toArray()) {
      var planner = new PlacementPlanner(shardMap, health);
      Optional<Placement> move =
          planner.planRebuild(group, Set.of()).or(() -> planner.planMove(group));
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
