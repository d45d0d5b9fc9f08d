package dev.fdrepair.client.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 400})
  void everyNodeLeadsTwoShardsAndHoldsEquallyManyReplicas(int nodeCount) {
    List<List<Integer>> shards = listShards(createMap(nodeCount, _ -> "host", _ -> ""));

    assertThat(shards).allSatisfy(replicas -> assertThat(replicas).doesNotHaveDuplicates());
    assertThat(countNodes(shards.stream().map(List::getFirst))).hasSize(nodeCount).containsOnly(2L);
    assertThat(countNodes(shards.stream().flatMap(List::stream)))
        .containsOnly(2L * Math.min(3, nodeCount));
  }

  @Test
  void replicasAreInDifferentZones() {
    ShardMap map = createMap(12, node -> "host" + node, node -> "zone" + node / 4);

    assertThat(listShards(map))
        .allSatisfy(replicas -> assertThat(replicas).map(node -> node / 4).doesNotHaveDuplicates());
    assertThat(countNodes(listShards(map).stream().flatMap(List::stream))).containsOnly(6L);
  }

  @Test
  void replicasAreOnDifferentHostsWhenZonesAreTooFew() {
    ShardMap map = createMap(1_000, node -> "host" + node / 10, node -> "zone" + node / 500);

    for (int group = ShardMap.CONTROLLER_GROUP; group < map.getShardCount(); group++) {
      assertThat(map.getReplicas(group)).map(node -> node / 10).doesNotHaveDuplicates();
      assertThat(map.getReplicas(group)).map(node -> node / 500).contains(0, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8, 16})
  void shardsOfOneLeaderHaveDifferentSuccessors(int nodeCount) {
    ShardMap map = createMap(nodeCount, node -> "host" + node, _ -> "");

    assertThat(listShards(map)).map(replicas -> replicas.subList(0, 2)).doesNotHaveDuplicates();
  }

  @Test
  void controllerHasFiveMembersFromNineNodesOn() {
    assertThat(createMap(8, _ -> "host", _ -> "").getReplicas(ShardMap.CONTROLLER_GROUP))
        .containsExactly(0, 1, 2);
    assertThat(createMap(9, _ -> "host", _ -> "").getReplicas(ShardMap.CONTROLLER_GROUP))
        .containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void changesOverrideOnlyWhatTheyName() {
    ShardMap initial = createMap(4, _ -> "host", _ -> "");
    var placement = initial.getPlacement(0).toBuilder();
    placement.getReplicasBuilder(1).setNodeId(3).setGeneration(1);

    ShardMap changed =
        initial.withChanges(
            ShardMapChanges.newBuilder()
                .addPlacements(placement)
                .addAddresses(
                    AddressChange.newBuilder()
                        .setNodeId(1)
                        .setAddress("other:9")
                        .addFormerAddresses("host:2"))
                .build());

    assertThat(changed.getReplicas(0)).containsExactly(0, 3, 2);
    assertThat(changed.getReplicas(1)).isEqualTo(initial.getReplicas(1));
    assertThat(changed.getAddress(1)).isEqualTo(new NodeAddress("other", 9));
    assertThat(changed.getAddress(2)).isEqualTo(initial.getAddress(2));
  }

  private static ShardMap createMap(
      int nodeCount, IntFunction<String> hosts, IntFunction<String> zones) {
    return ShardMap.createInitial(
        ClusterConfig.of(
            "test",
            IntStream.range(0, nodeCount)
                .mapToObj(node ->
                    new ClusterConfig.NodeConfig(
                        new NodeAddress(hosts.apply(node), 1 + node), zones.apply(node)))
                .toList()));
  }

  private static List<List<Integer>> listShards(ShardMap map) {
    return IntStream.range(0, map.getShardCount()).mapToObj(map::getReplicas).toList();
  }

  private static Collection<Long> countNodes(Stream<Integer> nodes) {
    return nodes.collect(Collectors.groupingBy(node -> node, Collectors.counting())).values();
  }
}
