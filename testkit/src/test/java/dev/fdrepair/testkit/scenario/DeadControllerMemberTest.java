package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fdrepair.client.controller.ShardMap;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restarted replicas wait for a dead member of the controller, although their disks are intact. */
class DeadControllerMemberTest {
  private static final int NODE_COUNT = 9;

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);
  private final ShardMap shardMap = fixture.cluster.getShardMap();
  private final List<Integer> members = shardMap.getReplicas(ShardMap.CONTROLLER_GROUP);

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(20);
  }

  @Test
  void shardsWithoutTheDeadMemberServeAfterAPowerLoss() {
    int deadNode = members.getLast();
    IntStream.range(0, NODE_COUNT).forEach(node -> fixture.cluster.getProcess(node).losePower());

    IntStream.range(0, NODE_COUNT)
        .filter(node -> node != deadNode)
        .forEach(fixture.cluster::startNode);
    fixture.simulation.runFor(Duration.ofSeconds(90));

    expectFailure(
        "leaderless shards",
        () ->
            assertThat(fixture.cluster.getStatus().getLeaderlessShardsList())
                .as("leaderless shards")
                .allMatch(shard -> shardMap.getReplicas(shard).contains(deadNode)));
    fixture.cluster.startNode(deadNode);
    fixture.cluster.awaitReady();
  }

  @Test
  void controllerServesAfterAThirdMemberRestartsBesideTwoDeadOnes() {
    List<Integer> deadNodes = members.subList(0, 2);
    deadNodes.forEach(node -> fixture.cluster.getProcess(node).kill());
    fixture.simulation.runFor(Duration.ofSeconds(15));

    fixture.cluster.getProcess(members.get(2)).kill();
    fixture.cluster.startNode(members.get(2));
    fixture.simulation.runFor(Duration.ofSeconds(90));

    expectFailure(
        "a request to the controller",
        () ->
            assertThatCode(() -> fixture.admin.getTable(ClusterFixture.TABLE))
                .as("a request to the controller")
                .doesNotThrowAnyException());
    deadNodes.forEach(fixture.cluster::startNode);
    fixture.cluster.awaitReady();
  }
}
