package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts beside a silent node. Nodes from 3 on hold no replica, and can be witnesses. */
class FenceTest {
  private static final int RECOVERY_SECONDS = 5;
  private static final Duration FENCE_CREATION_TIME = Duration.ofMillis(50);

  private RaftCluster cluster;

  enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  /** Returns the silent node, the restarted node and its disk. Node 0 is the initial leader. */
  static Stream<Arguments> listRestarts() {
    return Stream.of(DiskState.values())
        .flatMap(disk ->
            Stream.of(
                Arguments.of(0, 1, disk),
                Arguments.of(0, 2, disk),
                Arguments.of(1, 0, disk),
                Arguments.of(1, 2, disk)));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listRestarts")
  void groupRecoversFromAPowerLossBesideADeadNode(
      int deadNode, int restartedNode, DiskState diskState) {
    startCluster(4, 3);
    assertRecoveryFromPowerLoss(deadNode, restartedNode, diskState);
  }

  @ParameterizedTest
  @MethodSource("listRestarts")
  void killedProcessIsFencedWithoutATimeout(int deadNode, int restartedNode, DiskState diskState) {
    startCluster(5, 3);
    SimulatedDisk disk = prepareDisk(restartedNode, diskState);
    cluster.commitCommands(10);
    cluster.assertConvergence();

    cluster.processes[deadNode].kill();
    cluster.simulation.runFor(FENCE_CREATION_TIME);
    restartWithDisk(restartedNode, disk);

    assertRecovery();
  }

  /** The two outages differ by one maintenance period, and so by one attempt to fence. */
  @ParameterizedTest
  @ValueSource(ints = {900, 1800})
  void witnessThatWasUnreachableInAnEarlierOutageHoldsTheNextFence(int outageMillis) {
    startCluster(4, 3);
    List.of(3, 2).forEach(node -> cluster.processes[node].kill());
    cluster.simulation.runFor(Duration.ofMillis(outageMillis));
    for (int node : List.of(2, 3)) {
      cluster.startNode(node);
      cluster.runForSeconds(10);
    }

    cluster.processes[2].kill();
    cluster.simulation.runFor(FENCE_CREATION_TIME);
    restartWithDisk(0, cluster.disks[0]);

    assertRecovery();
  }

  @Test
  void leaderRejoinsAfterAFullDiskBesideADeadNode() {
    startCluster(4, 3);
    killAndWait(2);

    fillAndFreeLeaderDisk();

    assertRecovery();
  }

  @Test
  void leaderOfThreeNodesRejoinsAfterAFullDiskBesideADeadNode() {
    startCluster(3, 3);
    killAndWait(2);

    fillAndFreeLeaderDisk();

    assertRecovery();
    fillAndFreeLeaderDisk();
    assertRecovery();
    cluster.startNode(2);
    cluster.assertConvergence();
  }

  /** Only the killed node has the last commands after the files have been replaced. */
  @Test
  void stoppedReplicaDoesNotTrustOldFilesWithinItsProcess() {
    startCluster(3, 3);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.isolateEndpoint(1);
    cluster.commitCommands(10);
    cluster.processes[2].kill();
    cluster.disks[0].setCapacityBytes(cluster.disks[0].getUsedBytes());
    var _ = cluster.proposeCommand(0);
    cluster.waitUntil(() -> cluster.getStatus(0).state() == ReplicaState.FAILED);

    cluster.disks[0].setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    for (Path file : oldDisk.listFiles()) {
      cluster.disks[0].mount().writeFileAtomically(file, oldDisk.mount().readFile(file));
    }
    network.healPartition();

    assertGroupWaitsForNode2(ReplicaState.AWAITING_REPORTS);
  }

  /** Only the killed node has the last commands after the restart. */
  @ParameterizedTest
  @EnumSource(names = {"OLD", "EMPTY"})
  void fenceOfAKilledProcessKeepsAStaleDiskFromElectingALaggingReplica(DiskState diskState) {
    startCluster(5, 3);
    SimulatedDisk disk = prepareDisk(0, diskState);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.isolateEndpoint(1);
    cluster.commitCommands(10);
    network.setRequestDelays(method -> Duration.ofDays(method.equals("raft.append") ? 1 : 0));
    network.healPartition();

    cluster.processes[2].kill();
    cluster.simulation.runFor(FENCE_CREATION_TIME);
    restartWithDisk(0, disk);
    network.setRequestDelays(_ -> Duration.ZERO);

    assertGroupWaitsForNode2(ReplicaState.CATCHING_UP);
  }

  @ParameterizedTest
  @MethodSource("listRestarts")
  void groupOfFiveNeedsNoWitness(int deadNode, int restartedNode, DiskState diskState) {
    startCluster(5, 5);
    assertRecoveryFromPowerLoss(deadNode, restartedNode, diskState);
  }

  /** Node 2 reports the members at its replica's deletion, and node 4 the initial members. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void formerMembersInTheReportOfASubstituteDoNotInvalidateTheFence(int substituteNode) {
    startCluster(8, 3);
    Placement placement = moveReplica(moveReplica(cluster.initialPlacement, 3), 5);
    killAndWait(5);
    cluster.commitCommands(10);
    cluster.processes[0].losePower();
    Placement rebuilt = placement.replaceReplica(2, substituteNode);
    List.of(1, substituteNode)
        .forEach(node -> cluster.awaitResult(cluster.announcePlacement(node, rebuilt)));
    cluster.runForSeconds(5);

    cluster.startNode(0);

    assertRecovery();
    cluster.assertConvergence(rebuilt);
  }

  @Test
  void groupRecoversFromARestartBesideAHungDisk() {
    startCluster(5, 3);
    cluster.processes[2].getScheduler().blockSerialExecutors();
    cluster.services[2].setDiskHangDetector(() -> true);
    cluster.runForSeconds(20);
    cluster.commitCommands(10);

    restartWithDisk(0, cluster.disks[0]);
    cluster.runForSeconds(30);

    assertThat(cluster.getStatus(0).state()).isEqualTo(ReplicaState.ACTIVE);
    assertRecovery();
  }

  @Test
  void formerMembersOnAnOldDiskDoNotInvalidateTheFence() {
    startCluster(6, 3);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    var _ = moveReplica(cluster.initialPlacement, 3);
    killAndWait(3);
    cluster.commitCommands(10);

    restartWithDisk(0, oldDisk);

    assertRecovery();
  }

  @Test
  void diskFromBetweenARemovalAndTheNextSnapshotDoesNotInvalidateTheFence() {
    startCluster(6, 3);
    Placement placement = cluster.initialPlacement.replaceReplica(2, 3);
    var _ = cluster.announcePlacement(0, placement);
    cluster.waitUntil(() -> !cluster.getStatus(0).voters().contains(2));
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    cluster.assertConvergence(placement);
    cluster.runForSeconds(2);
    killAndWait(3);
    cluster.commitCommands(10);

    restartWithDisk(0, oldDisk);

    assertRecovery();
  }

  @Test
  void survivorsAndTheWitnessRestartInTurn() {
    startCluster(4, 3);
    killAndWait(2);

    for (int node : List.of(0, 1, 3, 1, 0)) {
      restartWithDisk(node, cluster.disks[node]);
      assertRecovery();
    }
  }

  @Test
  void deadWitnessIsReplaced() {
    startCluster(5, 3);
    killAndWait(2);
    killAndWait(3);

    restartWithDisk(0, cluster.disks[0]);

    assertRecovery();
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 1", "3, 1, 0", "3, 1, 2", "4, 0, 1", "4, 1, 0", "4, 1, 2"})
  void pausedNodeRejoinsAlthoughAnotherWasDestroyedMeanwhile(
      int nodeCount, int pausedNode, int destroyedNode) {
    startCluster(nodeCount, 3);
    cluster.processes[pausedNode].getScheduler().pause();
    cluster.runForSeconds(20);
    cluster.awaitResult(
        cluster.proposeCommand(cluster.getStatus(destroyedNode).leader().orElseThrow()));

    cluster.processes[destroyedNode].losePower();
    cluster.processes[pausedNode].getScheduler().resume();

    assertRecovery();
  }

  @Test
  void nodeWithASlowLinkIsNotFenced() {
    startCluster(4, 3);
    cluster
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("raft.ping") ? 1200 : 0));
    cluster.runForSeconds(10);

    List.of(0, 3).forEach(node -> cluster.processes[node].kill());

    assertRecovery();
  }

  @Test
  void threeNodesRecoverFromCleanRestartsBesideADeadNode() {
    startCluster(3, 3);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    killAndWait(2);
    cluster.commitCommands(10);

    cluster.stopNode(0);
    restartWithDisk(0, oldDisk);
    assertRecovery();
    cluster.stopNode(1);
    cluster.startNode(1);
    assertRecovery();

    // The fence had one holder, so node 1 must have lifted it.
    cluster.startNode(2);
    cluster.waitUntil(() -> cluster.getStatus(2).state() == ReplicaState.ACTIVE);
    cluster.processes[0].kill();
    assertRecovery();
  }

  @Test
  void fenceKeepsAnOldDiskFromElectingALaggingReplica() {
    startCluster(4, 3);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    cluster.simulation.getNetwork().isolateEndpoint(1);
    cluster.commitCommands(10);
    cluster.processes[2].kill();
    cluster.simulation.getNetwork().healPartition();

    cluster.stopNode(0);
    restartWithDisk(0, oldDisk);

    assertGroupWaitsForNode2(ReplicaState.CATCHING_UP);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void fenceThatWasLiftedWithoutTheOtherMemberIsUnusable(
      boolean isAdopted, boolean hasWitnessOldDisk) {
    startCluster(4, 3);
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.runForSeconds(10);
    if (isAdopted) {
      restartWithDisk(0, cluster.disks[0]);
      assertRecovery();
    }
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    SimulatedDisk oldWitnessDisk = cluster.disks[3].copy();
    cluster.processes[1].getScheduler().pause();
    cluster.simulation.getNetwork().isolateEndpoint(1);
    cluster.runForSeconds(10);
    cluster.awaitResult(cluster.proposeCommand(cluster.getStatus(0).leader().orElseThrow()));

    cluster.processes[2].kill();
    if (hasWitnessOldDisk) {
      restartWithDisk(3, oldWitnessDisk);
    }
    restartWithDisk(0, oldDisk);
    cluster.processes[1].getScheduler().resume();
    cluster.simulation.getNetwork().healPartition();

    assertGroupWaitsForNode2(ReplicaState.AWAITING_REPORTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerCommitsNothingWithTheFencedNodeUntilAHolderAnswers(boolean isAdopted) {
    startCluster(4, 3);
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.runForSeconds(10);
    if (isAdopted) {
      restartWithDisk(0, cluster.disks[0]);
      cluster.waitUntil(() -> cluster.getStatus(0).state() == ReplicaState.ACTIVE);
    }

    cluster
        .simulation
        .getNetwork()
        .setPartition((source, target) -> source % 2 == 1 || target % 2 == 1);
    cluster.runForSeconds(30);
    assertThat(cluster.streamLeaders()).isEmpty();

    cluster.simulation.getNetwork().isolateEndpoint(1);
    assertRecovery();
  }

  @Test
  void startWithATrustedDiskInvalidatesTheFenceThatItCannotSee() {
    startCluster(4, 3);
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.runForSeconds(10);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    cluster.processes[0].kill();
    cluster.simulation.getNetwork().isolateEndpoint(1);
    cluster.startNode(0, true);
    cluster.runForSeconds(5);
    cluster.commitCommands(10);

    cluster.processes[2].kill();
    restartWithDisk(0, oldDisk);
    cluster.simulation.getNetwork().healPartition();

    assertGroupWaitsForNode2(ReplicaState.AWAITING_REPORTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startWithATrustedDiskKeepsItsFenceWhileNoHolderAnswers(boolean isAdopted) {
    startCluster(4, 3);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    network.isolateEndpoint(2);
    cluster.runForSeconds(10);
    if (isAdopted) {
      restartWithDisk(0, oldDisk.copy());
      assertRecovery();
    }
    cluster.processes[0].losePower();
    network.setPartition((source, target) -> source % 2 == 1 || target % 2 == 1);
    cluster.startNode(0, true);
    cluster.runForSeconds(30);

    assertThat(cluster.streamLeaders()).isEmpty();

    assertThat(cluster.getStatus(0).detail()).contains("nodes [1, 3] to drop the fence of node 2");

    // This start uses the fence, and would lose whatever nodes 0 and 2 had committed.
    cluster.processes[2].kill();
    restartWithDisk(0, oldDisk);
    network.healPartition();
    assertRecovery();
    cluster.startNode(2);
    cluster.assertConvergence();
  }

  @Test
  void fenceThatArrivesAfterItsOwnerHasRestartedIsNotStored() {
    startCluster(4, 3);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    Map<String, Integer> delaySeconds = Map.of("raft.storeFence", 20, "raft.dropFence", 500);
    network.setRequestDelays(method -> Duration.ofSeconds(delaySeconds.getOrDefault(method, 0)));
    network.isolateEndpoint(2);
    cluster.runForSeconds(10);
    network.setRequestDelays(_ -> Duration.ZERO);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    restartWithDisk(0, cluster.disks[0]);
    network.healPartition();
    cluster.runForSeconds(30);
    network.setPartition((source, target) -> source % 2 == 1 || target % 2 == 1);
    assertRecovery();

    cluster.processes[2].kill();
    restartWithDisk(0, oldDisk);
    network.healPartition();

    assertGroupWaitsForNode2(ReplicaState.AWAITING_REPORTS);
  }

  @Test
  void fenceIsUnusableOnceTheGroupHasGainedAMember() {
    startCluster(6, 3);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.isolateEndpoint(2);
    cluster.runForSeconds(10);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    network.setPartition((source, target) -> source + target == 1);
    restartWithDisk(0, cluster.disks[0]);
    // Node 3 replaces the holder 1, so node 0 restarts without learning of its fence.
    Placement placement = cluster.initialPlacement.replaceReplica(1, 3);
    var _ = cluster.announcePlacement(3, placement);
    cluster.waitUntil(() -> cluster.getStatus(1).voters().contains(3));
    cluster.simulation.runFor(Duration.ofMillis(100));
    network.isolateEndpoint(1);
    cluster.runForSeconds(10);
    network.setPartition((source, target) -> source % 2 == 1 || target % 2 == 1);
    cluster.commitCommands(10);

    cluster.processes[2].kill();
    restartWithDisk(0, oldDisk);
    network.healPartition();
    cluster.runForSeconds(30);

    assertThat(cluster.getStatus(0).state()).isEqualTo(ReplicaState.AWAITING_REPORTS);
    cluster.startNode(2);
    cluster.assertConvergence(placement);
  }

  @Test
  void cleanStopDoesNotFenceASecondNode() {
    startCluster(4, 3);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.isolateEndpoint(1);
    cluster.runForSeconds(10);
    SimulatedDisk oldDisk = cluster.disks[0].copy();
    network.isolateEndpoint(2);
    cluster.stopNode(0);
    // This start uses the fence of node 1, and would overlook one that node 1 holds.
    network.isolateEndpoint(1);
    cluster.startNode(0);
    assertRecovery();

    cluster.processes[2].kill();
    restartWithDisk(0, oldDisk);
    network.healPartition();

    assertGroupWaitsForNode2(ReplicaState.AWAITING_REPORTS);
  }

  private void startCluster(int nodeCount, int replicaCount) {
    cluster = new RaftCluster(1, nodeCount, RaftCluster.SNAPSHOT_INTERVAL, replicaCount);
    cluster.assertConvergence();
    cluster.commitCommands(10);
    cluster.assertConvergence();
  }

  private SimulatedDisk prepareDisk(int node, DiskState diskState) {
    return switch (diskState) {
      case CURRENT -> cluster.disks[node];
      case OLD -> cluster.disks[node].copy();
      case EMPTY -> cluster.simulation.createDisk();
    };
  }

  private void assertRecoveryFromPowerLoss(int deadNode, int restartedNode, DiskState diskState) {
    SimulatedDisk disk = prepareDisk(restartedNode, diskState);
    cluster.commitCommands(10);
    cluster.simulation.getNetwork().isolateEndpoint(deadNode);
    killAndWait(deadNode);
    cluster.commitCommands(10);

    cluster.processes[restartedNode].losePower();
    restartWithDisk(restartedNode, disk);

    assertRecovery();
    assertThat(cluster.getStatus(restartedNode).state()).isEqualTo(ReplicaState.ACTIVE);
    cluster.simulation.getNetwork().healPartition();
    restartWithDisk(deadNode, cluster.simulation.createDisk());
    cluster.assertConvergence();
  }

  /** Moves the third replica to {@code node}, and returns the new placement. */
  private Placement moveReplica(Placement placement, int node) {
    Placement moved = placement.replaceReplica(2, node);
    cluster.assertConvergence(moved);
    cluster.waitUntil(
        () -> cluster.getStatus(placement.getNodes().get(2)).state() == ReplicaState.CLOSED);
    cluster.runForSeconds(2);
    return moved;
  }

  private void assertRecovery() {
    cluster.runForSeconds(RECOVERY_SECONDS);
    assertThat(cluster.streamLeaders()).hasSize(1);
    cluster.commitCommands(10);
    assertThat(cluster.replicas[cluster.awaitLeader()].commands)
        .containsAll(cluster.acknowledgedCommands);
  }

  private void assertGroupWaitsForNode2(ReplicaState expectedStateOfNode0) {
    cluster.runForSeconds(30);
    assertThat(cluster.streamLeaders()).isEmpty();
    assertThat(cluster.getStatus(0).state()).isEqualTo(expectedStateOfNode0);
    cluster.startNode(2);
    cluster.assertConvergence();
  }

  private void fillAndFreeLeaderDisk() {
    cluster.disks[0].setCapacityBytes(cluster.disks[0].getUsedBytes());
    var _ = cluster.proposeCommand(0);
    cluster.waitUntil(() -> cluster.getStatus(0).state() == ReplicaState.FAILED);
    cluster.runForSeconds(12);
    cluster.disks[0].setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    cluster.runForSeconds(15);
  }

  private void killAndWait(int node) {
    cluster.processes[node].kill();
    cluster.runForSeconds(5);
  }

  private void restartWithDisk(int node, SimulatedDisk disk) {
    cluster.processes[node].kill();
    cluster.disks[node] = disk;
    cluster.startNode(node);
  }
}
