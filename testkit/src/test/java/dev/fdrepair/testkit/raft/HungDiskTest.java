package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica restarts while another node's disk hangs. Node 0 is the initial leader. */
class HungDiskTest {
  @AutoClose private RaftCluster cluster;

  static LongStream listSeeds() {
    return RandomFaultTest.listSeeds();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2"})
  void groupOfThreeNodesRecoversFromAnImmediateRestart(int hungNode, int restartedNode) {
    startCluster(1, 3);
    cluster.commitCommands(10);

    hangDisk(hungNode);
    restartNode(restartedNode, cluster.disks[restartedNode]);

    assertRecoveryWithout(hungNode);
  }

  @Test
  void unsentEntriesOfAHungLeaderDoNotBlockTheElection() {
    startCluster(1, 3);
    // The leader sends no further entries while it waits for the followers' responses.
    List.of(1, 2).forEach(node -> cluster.schedulers[node].stallExecutors(Duration.ofSeconds(1)));
    for (int step = 0; step < 3; step++) {
      var _ = cluster.proposeCommand(0);
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    hangDisk(0);
    cluster.runForSeconds(2);

    restartNode(1, cluster.disks[1]);

    assertRecoveryWithout(0);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void oldDiskWaitsForTheCommitsThatOnlyTheHungNodeHas(int hungNode, int restartedNode) {
    startCluster(1, 3);
    SimulatedDisk oldDisk = cluster.disks[restartedNode].copy();
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.commitCommands(10);

    hangDisk(hungNode);
    restartNode(restartedNode, oldDisk);
    cluster.runForSeconds(1);
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(30);

    assertThat(cluster.streamLeaders().filter(node -> node != hungNode)).isEmpty();
    assertThat(cluster.getStatus(restartedNode).state()).isNotEqualTo(ReplicaState.ACTIVE);
    restartNode(hungNode, cluster.disks[hungNode]);
    cluster.assertConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatCannotStoreANewPlacementStillReports(boolean isHung) {
    startCluster(1, 4);
    if (isHung) {
      hangDisk(2);
    } else {
      cluster.disks[2].setCapacityBytes(0);
    }
    cluster.processes[0].kill();
    Placement placement = cluster.initialPlacement.replaceReplica(2, 3);
    cluster.awaitResult(cluster.announcePlacement(1, placement));
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.startNode(0);
    cluster.runForSeconds(1);
    cluster.simulation.getNetwork().healPartition();

    assertRecoveryWithout(2);
  }

  /** One node per round returns to old disks. Any node's disk hangs, and later works again. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedCommandIsLostInRandomHangs(long seed) {
    startCluster(seed, 3 + (int) (seed % 3));
    SplittableRandom random = cluster.simulation.splitRandom();
    Placement placement = cluster.initialPlacement;
    for (int round = 0; round < 4; round++) {
      int staleNode = placement.getNodes().get(random.nextInt(3));
      SimulatedDisk oldDisk = cluster.disks[staleNode].copy();
      for (int step = 0; step < 3; step++) {
        cluster.simulation.getNetwork().isolateEndpoint(random.nextInt(cluster.disks.length));
        int targetNode = random.nextInt(cluster.disks.length);
        if (step == 0 && !placement.getNodes().contains(targetNode)) {
          placement = placement.replaceReplica(random.nextInt(3), targetNode);
          var _ = cluster.announcePlacement(targetNode, placement);
        }
        proposeCommands(random);
        hangDiskFor(
            random.nextInt(cluster.disks.length), Duration.ofMillis(random.nextInt(25_000)));
        restartNode(staleNode, oldDisk.copy());
        cluster.simulation.getNetwork().healPartition();
        cluster.runForSeconds(random.nextInt(15));
        proposeCommands(random);
      }
      cluster.runForSeconds(25);
      cluster.assertConvergence(placement);
    }
  }

  private void startCluster(long seed, int nodeCount) {
    cluster = new RaftCluster(seed, nodeCount);
    cluster.assertConvergence();
    cluster.commitCommands(10);
    cluster.assertConvergence();
  }

  private void proposeCommands(SplittableRandom random) {
    for (int count = random.nextInt(60); count > 0; count--) {
      var _ = cluster.streamLeaders().mapToObj(cluster::proposeCommand).toList();
      cluster.simulation.runFor(Duration.ofNanos(1L << random.nextInt(16, 29)));
    }
  }

  private void hangDisk(int node) {
    cluster.processes[node].getScheduler().blockSerialExecutors();
    cluster.services[node].setDiskHangDetector(() -> true);
  }

  private void hangDiskFor(int node, Duration duration) {
    var scheduler = cluster.processes[node].getScheduler();
    long endNanos = scheduler.getNanoTime() + duration.toNanos();
    cluster.schedulers[node].stallExecutors(duration);
    cluster.services[node].setDiskHangDetector(() -> scheduler.getNanoTime() < endNanos);
  }

  private void restartNode(int node, SimulatedDisk disk) {
    cluster.processes[node].kill();
    cluster.disks[node] = disk;
    cluster.startNode(node);
  }

  private void assertRecoveryWithout(int hungNode) {
    cluster.runForSeconds(30);
    List<Integer> leaders =
        cluster.streamLeaders().filter(node -> node != hungNode).boxed().toList();
    assertThat(leaders).hasSize(1);
    cluster.awaitResult(cluster.proposeCommand(leaders.getFirst()));
    assertThat(cluster.replicas[leaders.getFirst()].commands)
        .containsAll(cluster.acknowledgedCommands);
  }
}
