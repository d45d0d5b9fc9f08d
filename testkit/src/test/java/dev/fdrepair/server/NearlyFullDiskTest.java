package dev.fdrepair.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NearlyFullDiskTest {
  @AutoClose private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 10);

  @Test
  void statusNamesTheNodeAndStaysReady() {
    setFreeMebibytes(500, 100, 500);
    cluster.getNode(0).startDiskProbe();
    cluster.getNode(1).startDiskProbe();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getStatus().getNodesList())
        .extracting(NodeStatus::getHasNearlyFullDisk)
        .containsExactly(false, true, false);
    assertThat(cluster.getStatus().getReady()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"77, false", "120, true"})
  void leaderHandsOverOnlyToAVoterWithClearlyMoreSpace(int freeMebibytes, boolean expectsLeader) {
    setFreeMebibytes(125, 125, freeMebibytes);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(
            cluster.getStatus().getNodes(2).getReplicasList().stream()
                .anyMatch(ReplicaStatus::getLeader))
        .isEqualTo(expectsLeader);
    var replicas = cluster.getStatus().getNodes(2).getReplicasList();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getStatus().getNodes(2).getReplicasList()).isEqualTo(replicas);
  }

  private void setFreeMebibytes(long... freeMebibytes) {
    cluster.awaitReady();
    for (int node = 0; node < freeMebibytes.length; node++) {
      SimulatedDisk disk = cluster.getDisk(node);
      disk.setCapacityBytes(disk.getUsedBytes() + (freeMebibytes[node] << 20));
    }
  }
}
