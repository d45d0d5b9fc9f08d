package dev.fdrepair.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskProbeTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path IDENTITY_FILE = DIRECTORY.resolve("identity");
  private static final NodeStatus UP =
      NodeStatus.newBuilder()
          .setState(NodeStatus.State.UP)
          .addReplicas(ReplicaStatus.newBuilder().setActive(true))
          .build();

  enum Fault {
    HANG,
    FULL,
    EMPTIED
  }

  @ParameterizedTest
  @CsvSource({"HANG, no fsync", "FULL, No space left", "EMPTIED, has been deleted"})
  void idleNodeWithAFaultyDiskIsRecovering(Fault fault, String expectedDetail) {
    try (var simulation = new Simulation(1)) {
      SimulatedDisk disk = simulation.createDisk();
      disk.mount().createDirectories(DIRECTORY);
      disk.mount().writeFileAtomically(IDENTITY_FILE, new byte[1]);
      SimulatedProcess process = simulation.startProcess(0, disk);
      DiskProbe probe =
          DiskProbe.start(
              process.getEnvironment(), IDENTITY_FILE, () -> false, Duration.ofMinutes(1));
      simulation.runFor(Duration.ofSeconds(15));
      assertThat(probe.applyResult(UP)).isEqualTo(UP);

      switch (fault) {
        case HANG -> process.getScheduler().pause();
        case FULL -> disk.setCapacityBytes(0);
        case EMPTIED -> disk.mount().deleteRecursively(IDENTITY_FILE);
      }
      simulation.runFor(Duration.ofSeconds(15));

      NodeStatus status = probe.applyResult(UP);
      assertThat(status.getState()).isEqualTo(NodeStatus.State.RECOVERING);
      assertThat(status.getReplicas(0).getDetail()).contains(expectedDetail);
    }
  }

  @Test
  void replicasOfANodeThatCannotWriteAreRebuilt() {
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, 4, 10);
      cluster.awaitReady();
      long replicaCount = countActiveReplicas(cluster, 4);
      cluster.getNode(3).startDiskProbe();

      cluster.getDisk(3).setCapacityBytes(0);
      simulation.runFor(Duration.ofSeconds(90));
      assertThat(countActiveReplicas(cluster, 3)).isEqualTo(replicaCount);

      cluster.getDisk(3).setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      simulation.runFor(Duration.ofSeconds(40));
      assertThat(cluster.getStatus().getReady()).isTrue();
      assertThat(countActiveReplicas(cluster, 3)).isLessThan(replicaCount);
    }
  }

  @Test
  void replicasThatStopOnAFullDiskAreRebuiltAlthoughTheProbeFits() {
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, 4, 10);
      cluster.awaitReady();
      long replicaCount = countActiveReplicas(cluster, 4);
      cluster.getProcess(3).kill();
      cluster.startNode(3);
      cluster.getNode(3).startDiskProbe();

      SimulatedDisk disk = cluster.getDisk(3);
      disk.setCapacityBytes(disk.getUsedBytes() + 8);
      simulation.runFor(Duration.ofSeconds(90));

      assertThat(countActiveReplicas(cluster, 3)).isEqualTo(replicaCount);
      disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      simulation.runFor(Duration.ofSeconds(40));
      assertThat(cluster.getStatus().getReady()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"10, UP", "70, RECOVERING"})
  void onlyALostNodeWaitsForSpaceAfterItsReplicasRestart(
      int stoppedSeconds, NodeStatus.State expectedState) {
    try (var simulation = new Simulation(1)) {
      SimulatedDisk disk = simulation.createDisk();
      disk.mount().createDirectories(DIRECTORY);
      disk.mount().writeFileAtomically(IDENTITY_FILE, new byte[1]);
      disk.setCapacityBytes(1 << 20);
      var hasStoppedReplica = new AtomicBoolean(true);
      DiskProbe probe =
          DiskProbe.start(
              simulation.startProcess(0, disk).getEnvironment(),
              IDENTITY_FILE,
              hasStoppedReplica::get,
              Duration.ofMinutes(1));
      simulation.runFor(Duration.ofSeconds(stoppedSeconds));

      hasStoppedReplica.set(false);
      simulation.runFor(Duration.ofSeconds(5));

      assertThat(probe.applyResult(UP).getState()).isEqualTo(expectedState);
      disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      simulation.runFor(Duration.ofSeconds(5));
      assertThat(probe.applyResult(UP)).isEqualTo(UP);
    }
  }

  private static long countActiveReplicas(SimulatedCluster cluster, int nodeCount) {
    return cluster.getStatus().getNodesList().stream()
        .limit(nodeCount)
        .flatMap(node -> node.getReplicasList().stream())
        .filter(ReplicaStatus::getActive)
        .count();
  }
}
