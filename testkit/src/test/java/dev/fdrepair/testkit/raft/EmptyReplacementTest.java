package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyReplacementTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 50).mapToObj(row -> Key.of("row-" + row)).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodesThatAllGroupsHaveLeftElectNoLeader(int firstEmptyNode) {
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, 6, 10);
      cluster.awaitReady();
      FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
      Table table =
          client.openTable(
              client
                  .getAdminClient()
                  .createTable("rows", new Schema(List.of("id", "cell"), List.of(0), List.of(0))));
      KEYS.forEach(key -> table.put(key, Map.of("cell", "value")));
      for (int node = 0; node < 3; node++) {
        cluster.getProcess(node).kill();
        simulation.runFor(Duration.ofSeconds(90));
      }
      IntStream.range(3, 6).forEach(node -> cluster.getProcess(node).kill());
      IntStream.range(firstEmptyNode, 3)
          .forEach(node -> cluster.replaceDisk(node, simulation.createDisk()));

      IntStream.range(0, 3).forEach(cluster::startNode);
      simulation.runFor(Duration.ofSeconds(15));
      assertThat(cluster.getStatus().getNodesList())
          .flatExtracting(NodeStatus::getReplicasList)
          .noneMatch(ReplicaStatus::getLeader);

      IntStream.range(3, 6).forEach(cluster::startNode);
      simulation.runFor(Duration.ofSeconds(15));
      cluster.awaitReady();
      Table reopened = cluster.connectClient(cluster.startClientProcess()).openTable("rows");
      assertThat(KEYS).allMatch(key -> reopened.get(key).isPresent());
    }
  }
}
