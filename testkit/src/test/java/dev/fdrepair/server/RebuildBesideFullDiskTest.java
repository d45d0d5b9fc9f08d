package dev.fdrepair.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildBesideFullDiskTest {
  private static final int FULL_NODE = 4;

  /** Ten shards and the controller have three replicas each. */
  private static final int REPLICA_COUNT = 33;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasAreRebuiltOnNodesWithSpace(boolean fillsDuringRebuild) {
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, 5, 10);
      cluster.awaitReady();
      cluster.getNode(FULL_NODE).startDiskProbe();
      var rows =
          new ListRowSource(
              List.of("id"),
              IntStream.range(0, 200).mapToObj(row -> List.of("row" + row)).toList());
      var _ =
          cluster
              .connectClient(cluster.startClientProcess())
              .getLoader()
              .loadRows(LoadRequest.of("rows", List.of("id"), List.of()), rows, _ -> {});
      simulation.runFor(Duration.ofSeconds(5));

      cluster.getProcess(1).kill();
      if (fillsDuringRebuild) {
        simulation.runUntil(
            () -> cluster.getShardMap().getChanges().getPlacementsCount() > 0,
            Duration.ofMinutes(2));
      }
      SimulatedDisk disk = cluster.getDisk(FULL_NODE);
      disk.setCapacityBytes(disk.getUsedBytes() + (50 << 20));
      simulation.runFor(Duration.ofSeconds(100));

      assertThat(
              cluster.getStatus().getNodesList().stream()
                  .flatMap(node -> node.getReplicasList().stream()))
          .filteredOn(ReplicaStatus::getActive)
          .hasSize(REPLICA_COUNT);
    }
  }
}
