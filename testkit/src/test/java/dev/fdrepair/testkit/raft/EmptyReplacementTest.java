package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyReplacementTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 50).mapToObj(row -> Key.of("row-" + row)).toList();

  @AutoClose private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodesThatAllGroupsHaveLeftElectNoLeader(int firstEmptyNode) {
    var cluster = new SimulatedCluster(simulation, 6, 10);
    cluster.awaitReady();
    writeRowsAndLoseNodes(cluster, 3, 6);
    IntStream.range(firstEmptyNode, 3)
        .forEach(node -> cluster.replaceDisk(node, simulation.createDisk()));

    assertLostNodesWaitForTheOthers(cluster, 3, 6);
  }

  /** Five lost nodes are all of the controller's initial members. */
  @ParameterizedTest
  @CsvSource({"3, 6", "5, 10"})
  void oldDisksOfNodesThatAllGroupsHaveLeftElectNoLeader(int lostCount, int nodeCount) {
    var cluster = new SimulatedCluster(simulation, nodeCount, 10);
    cluster.awaitReady();
    List<SimulatedDisk> oldDisks =
        IntStream.range(0, lostCount).mapToObj(node -> cluster.getDisk(node).copy()).toList();
    writeRowsAndLoseNodes(cluster, lostCount, nodeCount);
    IntStream.range(0, lostCount).forEach(node -> cluster.replaceDisk(node, oldDisks.get(node)));

    assertLostNodesWaitForTheOthers(cluster, lostCount, nodeCount);
  }

  @Test
  void threeRestartedNodesOfFiveNameTheRemedyAndResumeWithAFourth() {
    var cluster = new SimulatedCluster(simulation, 5, 10);
    cluster.awaitReady();
    for (int node : List.of(4, 3)) {
      cluster.getProcess(node).kill();
      simulation.runFor(Duration.ofSeconds(90));
    }
    IntStream.range(0, 3).forEach(node -> cluster.getProcess(node).kill());
    IntStream.range(0, 3).forEach(cluster::startNode);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getStatus().getNodes(0).getReplicasList())
        .isNotEmpty()
        .allSatisfy(replica ->
            assertThat(replica.getDetail())
                .contains("not old copies", "start the absent nodes", "--trust-disk"));

    cluster.replaceDisk(3, simulation.createDisk());
    cluster.startNode(3);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getStatus().getLeaderlessShardsList()).isEmpty();
  }

  /** The first {@code lostCount} nodes are lost and rebuilt in turn. Then the others stop. */
  private void writeRowsAndLoseNodes(SimulatedCluster cluster, int lostCount, int nodeCount) {
    FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
    Table table =
        client.openTable(
            client
                .getAdminClient()
                .createTable("rows", new Schema(List.of("id", "cell"), List.of(0), List.of(0))));
    KEYS.forEach(key -> table.put(key, Map.of("cell", "value")));
    for (int node = 0; node < lostCount; node++) {
      cluster.getProcess(node).kill();
      simulation.runFor(Duration.ofSeconds(90));
    }
    IntStream.range(lostCount, nodeCount).forEach(node -> cluster.getProcess(node).kill());
  }

  private void assertLostNodesWaitForTheOthers(
      SimulatedCluster cluster, int lostCount, int nodeCount) {
    IntStream.range(0, lostCount).forEach(cluster::startNode);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getStatus().getNodesList())
        .flatExtracting(NodeStatus::getReplicasList)
        .noneMatch(ReplicaStatus::getLeader);

    IntStream.range(lostCount, nodeCount).forEach(cluster::startNode);
    simulation.runFor(Duration.ofSeconds(15));
    cluster.awaitReady();
    Table reopened = cluster.connectClient(cluster.startClientProcess()).openTable("rows");
    assertThat(KEYS).allMatch(key -> reopened.get(key).isPresent());
  }
}
