package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementChangeTest {
  private RaftCluster cluster = new RaftCluster(1, 6);

  @BeforeEach
  void commitInitialCommands() {
    cluster.assertConvergence();
    cluster.commitFile(new byte[100]);
    cluster.commitCommands(120);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void replicaOfADeadNodeIsRebuiltAndDeletedWhenTheNodeReturns() {
    cluster.processes[0].kill();
    Placement placement = cluster.initialPlacement.replaceReplica(0, 3);
    cluster.assertConvergence(placement);
    cluster.waitUntil(() -> cluster.getStatus(3).isLeader());
    cluster.startNode(0);
    cluster.runForSeconds(10);

    assertThat(cluster.getStatus(3).voters()).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(cluster.disks[0].listFiles()).containsExactly(Path.of("/groups/shard-0/placement"));
  }

  @Test
  void groupSurvivesTheLossOfItsSecondVoterJustAfterASubstituteHasCaughtUp() {
    cluster.processes[2].kill();
    cluster.awaitResult(
        cluster.announcePlacement(0, cluster.initialPlacement.replaceReplica(2, 3)));
    cluster.waitUntil(() -> cluster.replicas[3].commands.equals(cluster.acknowledgedCommands));
    cluster.simulation.runFor(Duration.ofMillis(100));

    cluster.processes[1].kill();
    cluster.runForSeconds(10);
    cluster.commitCommands(1);

    assertThat(cluster.acknowledgedCommands).hasSize(122);
  }

  @Test
  void rebuildingAFollowerCausesNoElection() {
    int term = cluster.getStatus(0).term();
    cluster.processes[2].kill();
    cluster.assertConvergence(cluster.initialPlacement.replaceReplica(2, 3));

    assertThat(cluster.getStatus(0).term()).isEqualTo(term);
  }

  @Test
  void busyLeaderIsMovedAwayAndBack() {
    cluster.replicas[0].isBusy = true;
    Placement away = cluster.initialPlacement.replaceReplica(0, 3);
    cluster.assertConvergence(away);
    cluster.assertConvergence(away.replaceReplica(0, 0));
    cluster.runForSeconds(10);

    assertThat(cluster.streamLeaders()).containsExactly(0);
    assertThat(cluster.getStatus(3).state()).isEqualTo(ReplicaState.CLOSED);
  }

  @Test
  void nodeWithAnEmptyDiskLearnsOfAReplicaOutsideTheInitialPlacement() {
    cluster.assertConvergence(cluster.initialPlacement.replaceReplica(2, 3));
    cluster.processes[3].kill();
    cluster.disks[3] = cluster.simulation.createDisk();
    cluster.startNode(3);
    cluster.runForSeconds(15);

    assertThat(cluster.replicas[3].commands).isEqualTo(cluster.acknowledgedCommands);
  }

  @Test
  void uncommittedEntriesThatOnlyALearnerHasDoNotBlockAnElection() {
    cluster.processes[1].kill();
    Placement placement = cluster.initialPlacement.replaceReplica(1, 3);
    cluster.awaitResult(cluster.announcePlacement(0, placement));
    cluster.waitUntil(() -> cluster.replicas[3].commands.equals(cluster.acknowledgedCommands));
    assertThat(cluster.getStatus(0).voters()).doesNotContain(3);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    cluster.processes[2].kill();
    var _ = cluster.proposeCommand(0);
    cluster.runForSeconds(2);
    cluster.processes[0].kill();
    cluster.disks[0] = oldDisk;
    List.of(0, 2).forEach(cluster::startNode);

    cluster.assertConvergence(placement);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void groupOfTwoVotersSurvivesTheDiskLossOfOneThatIsBeingMoved(int destination) {
    Placement first = cluster.initialPlacement.replaceReplica(2, 3);
    cluster.assertConvergence(first);
    List.of(1, 4, 5).forEach(node -> cluster.processes[node].kill());
    Placement second = first.replaceReplica(1, 4);
    cluster.awaitResult(cluster.announcePlacement(0, second));
    cluster.waitUntil(() -> cluster.getStatus(0).voters().size() == 2);
    cluster.commitCommands(1);

    cluster.processes[3].kill();
    cluster.disks[3] = cluster.simulation.createDisk();
    Placement third = second.replaceReplica(2, destination);
    cluster.awaitResult(cluster.announcePlacement(0, third));
    List.of(1, 3, 4, 5).forEach(cluster::startNode);

    cluster.assertConvergence(third);
  }

  /** Node 4 answers the leader, but cannot get its promotion before node 3 has it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void promotionSurvivesTheDiskLossOfTheOnlyOtherVoter(long seed) {
    cluster.close();
    cluster = new RaftCluster(seed, 6);
    commitInitialCommands();
    Placement first = cluster.initialPlacement.replaceReplica(2, 3);
    cluster.assertConvergence(first);
    cluster.processes[1].kill();
    cluster.processes[4].kill();
    Placement second = first.replaceReplica(1, 4);
    cluster.awaitResult(cluster.announcePlacement(0, second));
    cluster.waitUntil(() -> cluster.getStatus(0).voters().size() == 2);
    cluster.startNode(4);
    cluster.waitUntil(() -> cluster.getStatus(0).voters().size() == 3);

    cluster.processes[3].kill();
    cluster.disks[3] = cluster.simulation.createDisk();
    Placement third = second.replaceReplica(2, 3);
    cluster.awaitResult(cluster.announcePlacement(0, third));
    List.of(1, 3).forEach(cluster::startNode);

    cluster.assertConvergence(third);
  }

  /** Node 3 misses the removal, so as a candidate it would count a second vote of node 4. */
  @Test
  void removedVoterDoesNotResumeInATermInWhichItMayHaveVoted() {
    try (var five = new RaftCluster(1, 6, RaftCluster.SNAPSHOT_INTERVAL, 5)) {
      five.assertConvergence();
      five.simulation
          .getNetwork()
          .setPartition((source, target) -> Set.of(0, 3).containsAll(List.of(source, target)));
      List.of(4, 5).forEach(node -> five.processes[node].kill());
      Placement placement = five.initialPlacement.replaceReplica(4, 5);
      five.awaitResult(five.announcePlacement(0, placement));
      five.waitUntil(() -> five.getStatus(0).voters().size() == 4);
      five.runForSeconds(2);
      five.startNode(5);
      five.startNode(4);
      // Without the placement, node 4 would probe node 5 in the tick that also deletes its replica.
      five.waitUntil(() -> !five.listFiles(4, "placement").isEmpty());
      assertThat(five.getStatus(4).term()).isZero();
      five.processes[4].kill();
      five.startNode(4);

      five.waitUntil(() -> five.getStatus(4).term() > 0);

      assertThat(five.getStatus(4).term()).isGreaterThan(five.getStatus(0).term());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6})
  void onlyAMajorityCommits(int voterCount) {
    try (var group = new RaftCluster(1, voterCount, RaftCluster.SNAPSHOT_INTERVAL, voterCount)) {
      group.assertConvergence();
      int lastMajorityNode = voterCount / 2;
      IntStream.range(lastMajorityNode + 1, voterCount)
          .forEach(node -> group.processes[node].kill());
      group.awaitResult(group.proposeCommand(0));

      group.processes[lastMajorityNode].kill();

      assertThat(group.awaitFailure(group.proposeCommand(0))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void runningFollowerThatIsReplacedLearnsOfItsRemoval() {
    cluster.assertConvergence(cluster.initialPlacement.replaceReplica(2, 3));
    cluster.runForSeconds(10);

    assertThat(cluster.getStatus(2).state()).isEqualTo(ReplicaState.CLOSED);
  }

  @Test
  void formerMembersDoNotStartASecondGroup() {
    Placement placement =
        cluster.initialPlacement.replaceReplica(0, 3).replaceReplica(1, 4).replaceReplica(2, 5);
    cluster.assertConvergence(placement);
    cluster.runForSeconds(10);
    Arrays.stream(cluster.processes).forEach(SimulatedProcess::losePower);
    cluster.disks[0] = cluster.simulation.createDisk();
    cluster.disks[1] = cluster.simulation.createDisk();
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.runForSeconds(30);

    assertThat(cluster.streamLeaders()).isEmpty();
  }
}
