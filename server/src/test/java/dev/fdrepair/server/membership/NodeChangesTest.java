package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.membership.proto.NewNode;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.controller.ShardMapTransitions;
import dev.fdrepair.server.controller.proto.NodesChange;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeChangesTest {
  private ShardMap shardMap = createMap(9, 18, 3);

  @ParameterizedTest
  @CsvSource({"9, 18, 3", "3, 60, 27", "399, 798, 3", "300, 600, 699"})
  void additionBalancesReplicasAndLeadersWithFewMoves(
      int nodeCount, int shardCount, int addedCount) {
    shardMap = createMap(nodeCount, shardCount, 3);
    ShardMap before = shardMap;

    applyChange(
        createChanges()
            .planAddition(
                IntStream.range(nodeCount, nodeCount + addedCount)
                    .mapToObj(id -> createNode(id, "zone-" + id % 3))
                    .toList()));

    assertIsBalanced();
    streamShards()
        .forEach(shard -> {
          assertThat(shardMap.getTarget(shard))
              .map(shardMap::getZone)
              .hasSize(3)
              .doesNotHaveDuplicates();
          assertThat(shardMap.getTarget(shard))
              .as("only new nodes receive replicas")
              .allMatch(node -> node >= nodeCount || before.getTarget(shard).contains(node));
        });
    assertThat(shardMap.getTarget(ShardMap.CONTROLLER_GROUP)).hasSize(5);
  }

  @Test
  void removalKeepsEachShardInThreeZones() {
    applyChange(createChanges().planRemoval(List.of(0, 4, 8)));

    assertIsBalanced();
    shardMap
        .streamGroups()
        .forEach(group ->
            assertThat(shardMap.getTarget(group))
                .doesNotContain(0, 4, 8)
                .map(shardMap::getZone)
                .hasSize(3)
                .doesNotHaveDuplicates());
  }

  @Test
  void onlyNodeOfANewZoneGetsAtMostTwiceTheMean() {
    shardMap = createMap(20, 40, 2);

    applyChange(createChanges().planAddition(List.of(createNode(20, "new"))));

    assertThat(streamShards().filter(shard -> shardMap.getTarget(shard).contains(20))).hasSize(12);
  }

  @Test
  void wrongRemovalsAreRefused() {
    assertThatThrownBy(() -> createChanges().planRemoval(List.of(0, 1, 2, 3, 4, 5, 6)))
        .hasMessageContaining("only [7, 8] would remain");
    assertThatThrownBy(() -> createChanges().planRemoval(List.of(0, 3, 6)))
        .hasMessageContaining("zones [zone-0] would have no running node");
    assertThatThrownBy(() -> new NodeChanges(shardMap, Set.of(6)).planRemoval(List.of(0, 3)))
        .hasMessageContaining("zones [zone-0]");
    assertThatThrownBy(() -> createChanges().planRemoval(List.of(9)))
        .hasMessageContaining("from 0 to 8, but got 9");
  }

  @Test
  void removalCountsTheNodesThatAreAlreadyLeaving() {
    applyChange(createChanges().planRemoval(List.of(0, 3)));

    assertThatThrownBy(() -> createChanges().planRemoval(List.of(6)))
        .hasMessageContaining("zones [zone-0]");
    assertThatCode(() -> createChanges().planRemoval(List.of(0, 3))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "host-4:7002, zone-0, overlap those of node 4",
    "host-9:7000, '', needs --zone",
    "host-9:7000, zone 0, without whitespace",
    "127.0.0.1:7000, zone-0, only one has a loopback address"
  })
  void wrongAdditionsAreRefused(String address, String zone, String expectedMessage) {
    List<NewNode> nodes = List.of(NewNode.newBuilder().setAddress(address).setZone(zone).build());

    assertThatThrownBy(() -> createChanges().planAddition(nodes))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void onlyOneZoneCanBeInMaintenance() {
    applyChange(createChanges().planMaintenance(List.of(0, 3, 6), 1, (_, _) -> true));

    assertThatThrownBy(() -> createChanges().planMaintenance(List.of(1), 1, (_, _) -> true))
        .hasMessageContaining("would have no majority");
    assertThatCode(() ->
            new NodeChanges(shardMap, Set.of(1)).planMaintenance(List.of(1), 1, (_, _) -> true))
        .doesNotThrowAnyException();
  }

  @Test
  void changeThatWasPlannedBeforeAnotherIsRejected() {
    NodesChange outdated = createChanges().planRemoval(List.of(0, 3));
    applyChange(createChanges().planRemoval(List.of(6)));

    assertThatThrownBy(() -> applyChange(outdated)).hasMessageContaining("another request");
  }

  private void assertIsBalanced() {
    List<Integer> members =
        shardMap.listNodes().stream()
            .filter(node -> shardMap.getState(node) == NodeState.MEMBER)
            .toList();
    List<Integer> replicas =
        streamShards().flatMap(shard -> shardMap.getTarget(shard).stream()).toList();
    List<Integer> leaders =
        streamShards().map(shard -> shardMap.getTarget(shard).getFirst()).toList();
    for (List<Integer> nodes : List.of(replicas, leaders)) {
      List<Integer> counts =
          members.stream().map(node -> Collections.frequency(nodes, node)).toList();
      assertThat(Collections.max(counts) - Collections.min(counts)).isLessThan(2);
    }
  }

  private Stream<Integer> streamShards() {
    return IntStream.range(0, shardMap.getShardCount()).boxed();
  }

  private NodeChanges createChanges() {
    return new NodeChanges(shardMap, Set.of());
  }

  private void applyChange(NodesChange change) {
    shardMap =
        shardMap.withChanges(
            Timelines.advanceEpoch(
                ShardMapTransitions.changeNodes(shardMap.getChanges(), change), 1));
  }

  private static NewNode createNode(int nodeId, String zone) {
    return NewNode.newBuilder().setAddress("host-" + nodeId + ":7000").setZone(zone).build();
  }

  private static ShardMap createMap(int nodeCount, int shardCount, int zoneCount) {
    return ShardMap.createInitial(
        new ClusterConfig(
            "test",
            shardCount,
            IntStream.range(0, nodeCount)
                .mapToObj(node ->
                    new NodeConfig(
                        new NodeAddress("host-" + node, 7000), "zone-" + node % zoneCount))
                .toList()));
  }
}
