package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleDiskTest {
  private final RaftCluster cluster = new RaftCluster(1, 3);

  @BeforeEach
  void commitInitialCommands() {
    cluster.assertConvergence();
    cluster.commitCommands(10);
    cluster.assertConvergence();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleReplicaDoesNotElectALeaderThatLacksItsForgottenEntries(boolean isDiskEmpty) {
    SimulatedDisk staleDisk =
        isDiskEmpty ? cluster.simulation.createDisk() : cluster.disks[1].copy();
    commitWithoutNode2();
    cluster.processes[0].kill();
    restartWithDisk(1, staleDisk);
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(30);

    assertThat(cluster.streamLeaders()).isEmpty();
    assertThat(cluster.getStatus(1).state()).isEqualTo(ReplicaState.AWAITING_REPORTS);
    assertThat(cluster.getStatus(1).detail()).contains("nodes [0]");
    cluster.startNode(0);
    cluster.assertConvergence();
  }

  @Test
  void replicaThatHasAllReportsStillRefusesToVoteForAnIncompleteLog() {
    SimulatedDisk oldDisk = cluster.disks[1].copy();
    commitWithoutNode2();
    cluster.simulation.getNetwork().setPartition((source, target) -> source == 0 && target == 2);
    restartWithDisk(1, oldDisk);
    cluster.waitUntil(() -> cluster.getStatus(1).state() == ReplicaState.CATCHING_UP);
    cluster.processes[0].kill();
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(30);

    assertThat(cluster.streamLeaders()).isEmpty();
    cluster.startNode(0);
    cluster.assertConvergence();
  }

  @Test
  void runningLeaderCatchesUpAFollowerWhoseLogHasShrunk() {
    restartWithDisk(1, cluster.simulation.createDisk());

    cluster.assertConvergence();
    assertThat(cluster.replicas[1].commands).hasSize(10);
  }

  @Test
  void prefixOfALogFileOnAnOldDiskDoesNotPassForTheSealedFile() {
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.commitCommands(RaftCluster.SNAPSHOT_INTERVAL);
    // Node 2 installs the snapshot of node 0, and then becomes the only possible leader.
    cluster.simulation.getNetwork().healPartition();
    cluster.assertConvergence();
    cluster.simulation.getNetwork().isolateEndpoint(1);
    cluster.commitCommands(1);
    restartWithDisk(0, oldDisk);
    cluster.simulation.getNetwork().healPartition();

    cluster.assertConvergence();
  }

  @Test
  void twoEmptyDisksDoNotFormANewGroupEvenIfTrusted() {
    Arrays.stream(cluster.processes).forEach(SimulatedProcess::kill);
    for (int node : List.of(0, 1)) {
      cluster.disks[node] = cluster.simulation.createDisk();
      cluster.startNode(node, true);
    }
    cluster.runForSeconds(30);

    assertThat(cluster.streamLeaders()).isEmpty();
    cluster.startNode(2);
    cluster.assertConvergence();
  }

  @Test
  void trustDiskLetsAReplicaRejoinWhileAnotherMemberIsDown() {
    cluster.processes[0].kill();
    cluster.processes[1].kill();
    cluster.startNode(1, true);

    assertThat(cluster.replicas[cluster.awaitLeader()].commands).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskWaitsForAVoterThatOnlyAnEarlierPlacementNames(boolean isKnownAsLearner) {
    try (var group = new RaftCluster(1, 4)) {
      group.assertConvergence();
      SimulatedDisk oldDisk = group.disks[0].copy();
      Placement moved = group.initialPlacement.replaceReplica(1, 3);
      var _ = group.announcePlacement(3, moved);
      group.waitUntil(() ->
          group.replicas[3] != null && group.getStatus(3).state() == ReplicaState.CATCHING_UP);
      if (isKnownAsLearner) {
        group.waitUntil(() -> group.getStatus(3).leader().isPresent());
        group.simulation.runFor(Duration.ofMillis(10));
      }
      group.simulation.getNetwork().isolateEndpoint(2);
      group.waitUntil(() -> group.getStatus(1).state() == ReplicaState.CLOSED);
      group.commitCommands(10);

      group.processes[3].kill();
      group.processes[0].kill();
      group.simulation.getNetwork().healPartition();
      Placement returned = moved.replaceReplica(1, 1);
      var _ = group.announcePlacement(1, returned);
      group.runForSeconds(1);
      group.disks[0] = oldDisk;
      group.startNode(0);
      group.runForSeconds(30);

      assertThat(group.streamLeaders()).isEmpty();
      group.startNode(3);
      group.assertConvergence(returned);
    }
  }

  /** Node 1 misses the promotion, or stores it and crashes before it takes a snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskLosesNothingThatItCommittedWithTheLearnerThatItPromoted(boolean isPromotionStored) {
    try (var group = new RaftCluster(1, 5)) {
      group.assertConvergence();
      group.commitCommands(1);
      group.processes[2].kill();
      Placement moved = group.initialPlacement.replaceReplica(2, 3);
      var _ = group.announcePlacement(3, moved);
      group.waitUntil(() -> group.replicas[3] != null && !group.replicas[3].commands.isEmpty());
      group.simulation.getNetwork().isolateEndpoint(0);
      group.runForSeconds(1);
      assertThat(group.getStatus(0).voters()).doesNotContain(3);
      SimulatedDisk oldDisk = group.disks[0].copy();
      group.simulation.getNetwork().isolateEndpoint(1);
      group.waitUntil(() -> group.getStatus(0).voters().contains(3));
      if (isPromotionStored) {
        group.simulation.getNetwork().healPartition();
        group.waitUntil(() -> group.getStatus(1).voters().contains(3));
      }
      group.processes[1].kill();
      for (int second = 0; second < 10; second++) {
        var _ = group.proposeCommand(0);
        group.runForSeconds(1);
      }

      group.processes[3].kill();
      group.processes[0].kill();
      group.simulation.getNetwork().healPartition();
      group.disks[0] = oldDisk;
      List.of(0, 1).forEach(group::startNode);
      Placement movedAgain = moved.replaceReplica(2, 4);
      var _ = group.announcePlacement(4, movedAgain);
      group.runForSeconds(30);
      group.startNode(3);

      group.assertConvergence(movedAgain);
    }
  }

  @Test
  void promotionCompletesOnceTheSecondVoterReturnsWithAnEmptyDisk() {
    try (var group = new RaftCluster(1, 5)) {
      group.assertConvergence();
      group.commitCommands(10);
      group.processes[2].kill();
      Placement moved = group.initialPlacement.replaceReplica(2, 3);
      var _ = group.announcePlacement(3, moved);
      group.waitUntil(() -> group.getStatus(0).voters().contains(3));
      group.simulation.getNetwork().isolateEndpoint(1);
      group.processes[1].kill();
      var _ = group.proposeCommand(0);
      group.runForSeconds(30);
      assertThat(group.acknowledgedCommands).hasSize(10);

      group.simulation.getNetwork().healPartition();
      group.disks[1] = group.simulation.createDisk();
      group.startNode(1);

      group.assertConvergence(moved);
    }
  }

  @Test
  void restartDoesNotWaitForADeadSubstituteThatNeverJoined() {
    try (var group = new RaftCluster(1, 5)) {
      group.assertConvergence();
      group.commitCommands(10);
      List.of(2, 3).forEach(node -> group.processes[node].kill());
      Placement moved = group.initialPlacement.replaceReplica(2, 3);
      var _ = group.announcePlacement(0, moved);
      group.runForSeconds(10);

      List.of(0, 1).forEach(node -> group.processes[node].losePower());
      List.of(0, 1).forEach(group::startNode);

      group.assertConvergence(moved.replaceReplica(2, 4));
    }
  }

  private void commitWithoutNode2() {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.commitCommands(10);
  }

  private void restartWithDisk(int node, SimulatedDisk disk) {
    cluster.processes[node].kill();
    cluster.disks[node] = disk;
    cluster.startNode(node);
  }
}
