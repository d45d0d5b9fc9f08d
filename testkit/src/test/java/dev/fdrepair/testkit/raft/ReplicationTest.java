package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  private final RaftCluster cluster = new RaftCluster(1, 3);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void newGroupElectsItsPreferredLeaderWithinASimulatedSecond(int nodeCount) {
    for (int seed = 0; seed < 20; seed++) {
      try (var newCluster = new RaftCluster(seed, nodeCount)) {
        newCluster.simulation.runUntil(
            () -> newCluster.getStatus(0).isLeader(), Duration.ofSeconds(1));
        assertThat(newCluster.streamLeaders()).containsExactly(0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void commandsSurviveThePowerLossOfAllNodes(int nodeCount) {
    try (var small = new RaftCluster(2, nodeCount)) {
      small.assertConvergence();
      small.commitFile(new byte[10]);
      small.commitCommands(205);
      Arrays.stream(small.processes).forEach(SimulatedProcess::losePower);
      IntStream.range(0, nodeCount).forEach(small::startNode);

      small.assertConvergence();
      assertThat(small.replicas[0].commands).isEqualTo(small.acknowledgedCommands);
    }
  }

  @Test
  void groupHasANewLeaderWithinThreeSimulatedSeconds() {
    for (int seed = 0; seed < 50; seed++) {
      try (var failing = new RaftCluster(seed, 3)) {
        failing.simulation.runFor(Duration.ofMillis(2000 + 10 * seed));
        failing.commitCommands(5);
        failing.processes[0].losePower();

        failing.simulation.runUntil(
            () -> failing.streamLeaders().count() == 1, Duration.ofSeconds(3));
        assertThat(failing.replicas[failing.awaitLeader()].commands).hasSize(5);
      }
    }
  }

  @Test
  void leaderThatCanSendButNotReceiveIsReplacedWithinThreeSimulatedSeconds() {
    cluster.assertConvergence();
    cluster.runForSeconds(2);
    cluster.simulation.getNetwork().setPartition((_, target) -> target == 0);
    cluster.runForSeconds(3);

    assertThat(cluster.streamLeaders()).hasSize(1).doesNotContain(0);
  }

  @Test
  void busyGroupKeepsTheOrderOfItsCommands() {
    cluster.assertConvergence();
    cluster.replicas[0].isBusy = true;
    for (int i = 0; i < 200; i++) {
      var _ = cluster.proposeCommand(0);
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    cluster.runForSeconds(1);

    assertThat(cluster.replicas[1].commands)
        .isEqualTo(IntStream.range(0, 200).mapToObj(i -> "command-" + i).toList());
  }

  @Test
  void oneFollowerStoresACommandAtOnceAndTheOtherByTheNextHeartbeat() {
    cluster.assertConvergence();
    cluster.runForSeconds(2);
    long[] initialBytes =
        Arrays.stream(cluster.disks).mapToLong(SimulatedDisk::getUsedBytes).toArray();
    IntPredicate hasGrown = node -> cluster.disks[node].getUsedBytes() > initialBytes[node];

    cluster.commitCommands(1);
    assertThat(IntStream.of(1, 2).filter(hasGrown)).hasSize(1);

    cluster.simulation.runFor(Duration.ofMillis(460));
    assertThat(IntStream.of(1, 2).filter(hasGrown)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void silentFollowerDelaysRequestsByOnlyMilliseconds(int follower) {
    cluster.assertConvergence();
    RaftGroup<Integer> group = cluster.replicas[0].group;
    cluster.commitCommands(1);
    cluster.awaitResult(group.readLinearizably(() -> true));
    cluster.processes[follower].getScheduler().pause();

    CompletableFuture<Void> write = cluster.proposeCommand(0);
    CompletableFuture<Boolean> read = group.readLinearizably(() -> true);
    cluster.simulation.runFor(Duration.ofMillis(15));

    assertThat(write).isCompleted();
    assertThat(read).isCompletedWithValue(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readAsksOnlyTheFollowerThatStoresTheWrites(int readFollower) {
    cluster.assertConvergence();
    RaftGroup<Integer> group = cluster.replicas[0].group;
    cluster.simulation.getNetwork().isolateEndpoint(3 - readFollower);
    cluster.awaitResult(group.readLinearizably(() -> true));
    cluster.simulation.getNetwork().isolateEndpoint(readFollower);
    cluster.awaitResult(cluster.proposeCommand(0));
    List<String> methods = new ArrayList<>();
    cluster.simulation.getNetwork().setRequestListener(methods::add);

    cluster.awaitResult(group.readLinearizably(() -> true));

    assertThat(methods).containsOnlyOnce("raft.checkTerm");
  }

  @Test
  void onlyAConfirmedLeaderUsesTheConcurrentReader() {
    cluster.assertConvergence();
    RaftGroup<Integer> group = cluster.replicas[0].group;

    assertThat(cluster.awaitResult(group.readLinearizably(() -> 1, () -> 2))).isEqualTo(1);
    assertThat(cluster.awaitResult(group.readLinearizably(() -> null, () -> 2))).isEqualTo(2);
    cluster.simulation.getNetwork().isolateEndpoint(0);
    assertThat(cluster.awaitFailure(group.readLinearizably(() -> 1, () -> 2)))
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void followerRefusesProposalsAndReads() {
    cluster.assertConvergence();

    assertThat(cluster.awaitFailure(cluster.proposeCommand(1))).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.awaitFailure(cluster.replicas[1].group.readLinearizably(() -> true)))
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void isolatedLeaderServesNoReadAndReportsAnUnknownOutcome() {
    cluster.assertConvergence();
    cluster.simulation.getNetwork().isolateEndpoint(0);
    CompletableFuture<Boolean> read = cluster.replicas[0].group.readLinearizably(() -> true);
    CompletableFuture<Void> write = cluster.proposeCommand(0);

    assertThat(cluster.awaitFailure(read)).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.awaitFailure(write)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void oversizedCommandAndFullQueueAreRefused() {
    cluster.assertConvergence();
    RaftGroup<Integer> group = cluster.replicas[0].group;
    ByteString oversized = ByteString.copyFrom(new byte[RaftGroup.MAX_COMMAND_BYTES + 1]);
    assertThat(cluster.awaitFailure(group.propose(oversized))).isEqualTo(ErrorCode.LIMIT_EXCEEDED);

    cluster.simulation.getNetwork().isolateEndpoint(0);
    var proposals = Stream.generate(() -> group.propose(ByteString.EMPTY)).limit(10_001).toList();
    assertThat(cluster.awaitFailure(proposals.getLast())).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void stateMachineExceptionStopsTheReplicaInsteadOfSkippingTheCommand() {
    cluster.assertConvergence();
    cluster.replicas[2].failsNextCommand = true;
    cluster.commitCommands(10);
    cluster.waitUntil(() -> cluster.getStatus(2).state() == ReplicaState.FAILED);

    assertThat(cluster.replicas[2].commands).isEmpty();
    assertThat(cluster.getStatus(2).detail()).contains("injected failure");
    cluster.assertConvergence();
  }

  @Test
  void newLeaderFindsTheEndOfALaggingLogInOneRoundTrip() {
    try (var large = new RaftCluster(3, 3, 20_000)) {
      large.assertConvergence();
      large.simulation.getNetwork().isolateEndpoint(2);
      large.commitCommands(8_000);
      large.processes[0].kill();
      large.simulation.getNetwork().healPartition();
      large.simulation.getNetwork().setMaxDelay(Duration.ofMillis(10));

      large.simulation.runUntil(() -> large.getStatus(1).isLeader(), Duration.ofSeconds(3));
      assertThat(large.replicas[1].commands).hasSize(8_000);
    }
  }

  @Test
  void laggingFollowerInstallsACheckpointAndTheSealedLogsAfterIt() {
    cluster.assertConvergence();
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.commitCommands(190);
    String name = cluster.commitFile(new byte[] {1, 2, 3});
    cluster.commitCommands(15);
    cluster.simulation.getNetwork().healPartition();

    cluster.assertConvergence();
    assertThat(cluster.replicas[2].commands).isEqualTo(cluster.acknowledgedCommands);
    assertThat(cluster.replicas[2].readFile(name)).containsExactly(1, 2, 3);
    assertThat(cluster.listFiles(2, ".checkpoint"))
        .isNotEmpty()
        .isSubsetOf(cluster.listFiles(0, ".checkpoint"));
  }

  @Test
  void laggingFollowerCatchesUpAfterTwoSnapshotsThatAreCloseTogether() {
    try (var large = new RaftCluster(3, 4, 20_000)) {
      large.assertConvergence();
      large.commitCommands(10);
      // Every membership change is followed by a snapshot.
      Placement placement = large.initialPlacement.replaceReplica(2, 3);
      large.assertConvergence(placement);
      large.processes[3].kill();

      large.assertConvergence(placement.replaceReplica(2, 2));
    }
  }

  @Test
  void leadershipReturnsOnlyOnceThePreferredLeaderHasStarted() {
    cluster.assertConvergence();
    cluster.processes[0].kill();
    int leader = cluster.awaitLeader();
    cluster.startNode(0);
    cluster.services[0].setStartDetector(() -> true);
    cluster.runForSeconds(20);
    assertThat(cluster.streamLeaders()).containsExactly(leader);

    cluster.services[0].setStartDetector(() -> false);
    cluster.runForSeconds(5);
    assertThat(cluster.streamLeaders()).containsExactly(0);
  }

  @Test
  void leadershipReturnsToThePreferredLeaderUnderWritesWithoutAnUnknownOutcome() {
    cluster.assertConvergence();
    cluster.processes[0].kill();
    int leader = cluster.awaitLeader();
    cluster.commitCommands(1);
    cluster.replicas[leader].isBusy = true;
    cluster.startNode(0);
    cluster.runForSeconds(20);
    assertThat(cluster.streamLeaders()).containsExactly(leader);

    cluster.replicas[leader].isBusy = false;
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    while (!cluster.getStatus(0).isLeader() && writes.size() < 5_000) {
      writes.add(cluster.proposeCommand(leader));
      cluster.simulation.runFor(Duration.ofNanos(500_000));
    }

    assertThat(cluster.awaitLeader()).isZero();
    assertThat(
            writes.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(cluster::awaitFailure))
        .containsOnly(ErrorCode.NOT_LEADER);
  }
}
