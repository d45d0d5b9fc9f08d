package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  private static List<Integer> selectWitnesses(int nodeCount, int hostCount, int zoneCount) {
    List<ClusterConfig.NodeConfig> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(node ->
                new ClusterConfig.NodeConfig(
                    new NodeAddress("host" + node % hostCount, 1000 + 10 * node),
                    "zone" + node % zoneCount))
            .toList();
    ShardMap shardMap = ShardMap.createInitial(ClusterConfig.of("test", nodes));
    return new WitnessPlanner(() -> shardMap, 0).selectWitnesses(2, List.of(1), Set.of(0, 1, 2));
  }
}
