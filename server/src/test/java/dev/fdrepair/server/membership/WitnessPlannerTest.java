package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 fences node 2, and node 1 is the other member. */
class WitnessPlannerTest {
  @Test
  void smallClusterUsesAllOtherNodes() {
    assertThat(selectWitnesses(3, 3, 1)).isEmpty();
    assertThat(selectWitnesses(5, 5, 1)).containsExactly(3, 4);
  }

  @Test
  void witnessesAvoidTheHostsOfTheLocalAndTheFencedNode() {
    List<Integer> witnesses = selectWitnesses(16, 4, 1);

    assertThat(witnesses).hasSize(3).allMatch(node -> node % 4 == 1 || node % 4 == 3);
    assertThat(witnesses).anyMatch(node -> node % 4 == 3);
  }

  @Test
  void oneWitnessSurvivesTheLossOfTheOtherMembersHostOrZone() {
    assertThat(selectWitnesses(12, 3, 1))
        .anyMatch(node -> node % 3 == 0)
        .noneMatch(node -> node % 3 == 2);
    assertThat(selectWitnesses(12, 12, 3))
        .anyMatch(node -> node % 3 == 0)
        .noneMatch(node -> node % 3 == 2);
  }

  /** Losing all holders then loses a shard, so the fence causes no outage of its own. */
  @ParameterizedTest
  @CsvSource({
    "4, 4, 1",
    "24, 24, 3",
    "9, 9, 1",
    "64, 64, 1",
    "64, 64, 3",
    "30, 30, 5",
    "16, 4, 1",
    "40, 8, 2",
    "12, 3, 1"
  })
  void holdersIncludeAMajorityOfSomeShard(int nodeCount, int hostCount, int zoneCount) {
    ShardMap shardMap =
        createShardMap(nodeCount, hostCount, node -> node % hostCount * zoneCount / hostCount);
    List<List<Integer>> shards =
        IntStream.range(0, shardMap.getShardCount()).mapToObj(shardMap::getReplicas).toList();

    for (List<Integer> shard : shards) {
      for (List<Integer> members : Collections2.permutations(shard)) {
        List<Integer> holders = new ArrayList<>(members.subList(2, 3));
        holders.addAll(
            new WitnessPlanner(() -> shardMap, members.get(0))
                .selectWitnesses(members.get(1), members.subList(2, 3), Set.copyOf(members)));

        assertThat(shards)
            .as("the holders %s of the members %s", holders, members)
            .anyMatch(nodes -> nodes.stream().filter(holders::contains).count() >= 2);
      }
    }
  }

  /** Nodes 0 and 3 share a zone and no shard, so every shard survives the loss of both. */
  @Test
  void fourNodesInThreeZonesHaveAWitnessOnlyIfItSharesAShardWithTheHolder() {
    ShardMap shardMap = createShardMap(4, 4, node -> node % 3);
    var planner = new WitnessPlanner(() -> shardMap, 1);

    assertThat(planner.selectWitnesses(2, List.of(0), Set.of(0, 1, 2))).isEmpty();
    assertThat(planner.selectWitnesses(0, List.of(2), Set.of(0, 1, 2))).containsExactly(3);
  }

  private static List<Integer> selectWitnesses(int nodeCount, int hostCount, int zoneCount) {
    ShardMap shardMap = createShardMap(nodeCount, hostCount, node -> node % zoneCount);
    return new WitnessPlanner(() -> shardMap, 0).selectWitnesses(2, List.of(1), Set.of(0, 1, 2));
  }

  private static ShardMap createShardMap(int nodeCount, int hostCount, IntUnaryOperator getZone) {
    List<ClusterConfig.NodeConfig> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(node ->
                new ClusterConfig.NodeConfig(
                    new NodeAddress("host" + node % hostCount, 1000 + 10 * node),
                    "zone" + getZone.applyAsInt(node)))
            .toList();
    return ShardMap.createInitial(ClusterConfig.of("test", nodes));
  }
}
