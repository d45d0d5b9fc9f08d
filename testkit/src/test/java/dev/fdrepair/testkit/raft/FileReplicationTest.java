package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileReplicationTest {
  private final RaftCluster cluster = new RaftCluster(1, 3);
  private final byte[] content = new byte[3_000_000];

  @BeforeEach
  void startGroup() {
    new Random(1).nextBytes(content);
    cluster.assertConvergence();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void fileReachesAllReplicasOverALossyNetwork() {
    cluster.simulation.getNetwork().setLossRate(0.05);
    String name = cluster.commitFile(content);

    cluster.assertConvergence();
    assertThat(cluster.replicas)
        .allSatisfy(replica -> assertThat(replica.readFile(name)).isEqualTo(content));
  }

  @Test
  void compressedFilesOfAnyLengthTakeOneRequestPerThreeChunks() {
    cluster.compressesFiles = true;
    for (int node = 0; node < 3; node++) {
      cluster.processes[node].kill();
      cluster.startNode(node);
    }
    cluster.assertConvergence();
    List<String> methods = new ArrayList<>();
    cluster.simulation.getNetwork().setRequestListener(methods::add);
    int responseBytes = 3 * (128 << 10);

    for (int length : List.of(5, 128 << 10, responseBytes, responseBytes + 1, content.length)) {
      methods.clear();
      // The file starts with a checksum.
      byte[] prefix = Arrays.copyOf(content, length - Integer.BYTES);
      int leader = cluster.awaitLeader();
      String name = cluster.replicas[leader].writeFile("segment", prefix);
      cluster.awaitResult(cluster.proposeFile(leader, name));

      cluster.assertConvergence();
      assertThat(cluster.replicas)
          .allSatisfy(replica -> assertThat(replica.readFile(name)).isEqualTo(prefix));
      assertThat(methods)
          .filteredOn("files.readChunk"::equals)
          .hasSize(2 * Math.ceilDiv(length, responseBytes));
    }
  }

  @Test
  void followerWithoutSpaceForAFileAcceptsNoLaterEntryUntilItHasTheFile() {
    cluster.disks[2].setCapacityBytes(content.length / 2);
    cluster.commitCommands(1);
    cluster.commitFile(content);
    cluster.commitCommands(2 * RaftCluster.SNAPSHOT_INTERVAL);
    int term = cluster.getStatus(0).term();
    cluster.runForSeconds(20);

    assertThat(cluster.replicas[2].commands).hasSize(1);
    assertThat(cluster.getStatus(2).leader()).hasValue(0);
    assertThat(cluster.getStatus(2).detail()).contains("the disk of node 2 is full");
    assertThat(cluster.getStatus(0).term()).isEqualTo(term);
    cluster.disks[2].setCapacityBytes(Long.MAX_VALUE);
    cluster.assertConvergence();
  }

  @Test
  void downloadFromASilentLeaderDoesNotDelayItsSuccessor() {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.commitFile(content);
    cluster.simulation.getNetwork().healPartition();
    cluster.waitUntil(() -> !cluster.listFiles(2, "~partial").isEmpty());

    cluster.simulation.getNetwork().isolateEndpoint(0);
    cluster.runForSeconds(3);

    assertThat(cluster.streamLeaders()).containsExactly(1);
  }

  @Test
  void commandIsNotAppendedUnlessAMajorityHasItsFile() {
    cluster.disks[1].setCapacityBytes(content.length / 2);
    cluster.disks[2].setCapacityBytes(content.length / 2);
    String name = cluster.replicas[0].writeFile("data", content);

    assertThat(cluster.awaitFailure(cluster.proposeFile(0, name))).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.commitCommands(1);
    assertThat(cluster.replicas[0].commands).hasSize(1).doesNotContain(name);
  }

  @Test
  void missingFileAndNameOutsideTheDirectoryAreRefused() {
    assertThat(cluster.awaitFailure(cluster.proposeFile(0, "absent.data")))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(cluster.awaitFailure(cluster.proposeFile(0, "../metadata")))
        .isEqualTo(ErrorCode.INVALID_INPUT);
  }

  @Test
  void leaderWithAFullDiskStopsAndRejoinsOnceThereIsSpace() {
    cluster.disks[0].setCapacityBytes(cluster.disks[0].getUsedBytes() + 5);

    assertThat(cluster.awaitFailure(cluster.proposeCommand(0)))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    cluster.runForSeconds(20);
    assertThat(cluster.awaitLeader()).isNotZero();
    cluster.commitCommands(5);
    cluster.disks[0].setCapacityBytes(Long.MAX_VALUE);
    cluster.assertConvergence();
  }

  @Test
  void leaderWithANearlyFullDiskHandsOverUntilItHasSpace() {
    cluster.disks[0].setCapacityBytes(60 << 20);
    cluster.disks[1].setCapacityBytes(60 << 20);
    cluster.runForSeconds(15);
    assertThat(cluster.streamLeaders()).containsExactly(2);

    int term = cluster.getStatus(2).term();
    cluster.disks[2].setCapacityBytes(60 << 20);
    cluster.runForSeconds(30);
    assertThat(cluster.getStatus(2).term()).isEqualTo(term);

    cluster.disks[0].setCapacityBytes(Long.MAX_VALUE);
    cluster.runForSeconds(10);
    assertThat(cluster.streamLeaders()).containsExactly(0);
  }

  @Test
  void replicaThatStoppedOnAFullDiskDeletesItsGarbageAndRejoins() {
    String referencedName = cluster.commitFile(content);
    String garbageName = cluster.replicas[0].writeFile("data", content);
    cluster.disks[0].setCapacityBytes(cluster.disks[0].getUsedBytes());

    assertThat(cluster.awaitFailure(cluster.proposeCommand(0)))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    cluster.assertConvergence();
    assertThat(cluster.listFiles(0, garbageName)).isEmpty();
    assertThat(cluster.replicas[0].readFile(referencedName)).isEqualTo(content);
  }

  @Test
  void followerDeletesItsObsoleteDataToMakeSpaceForASnapshot() {
    String obsoleteName = cluster.replicas[0].writeFile("dropped", content);
    cluster.awaitResult(cluster.proposeFile(0, obsoleteName));
    cluster.assertConvergence();
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.commitCommands(4 * RaftCluster.SNAPSHOT_INTERVAL);
    cluster.runForSeconds(60);
    cluster.disks[2].setCapacityBytes(cluster.disks[2].getUsedBytes() + (63 << 20));
    cluster.simulation.getNetwork().healPartition();

    cluster.assertConvergence();
    assertThat(cluster.listFiles(2, obsoleteName)).isEmpty();
  }

  @Test
  void busyLeaderFetchesItsMissingFileWhenAFollowerRequestsIt() {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    String name = cluster.commitFile(content);
    cluster.replicas[0].isBusy = true;
    cluster.disks[0].mount().deleteRecursively(cluster.replicas[0].getPath(name));
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(10);

    cluster.assertConvergence();
    assertThat(cluster.replicas)
        .allSatisfy(replica -> assertThat(replica.readFile(name)).isEqualTo(content));
  }

  @Test
  void sealedLogThatIsCutBetweenTwoFramesIsReplaced() {
    for (int i = 0; i < 120; i++) {
      cluster.commitCommands(1);
    }
    cluster.processes[0].kill();
    for (Path file : cluster.listFiles(0, ".sealedlog")) {
      byte[] frames = cluster.disks[0].mount().readFile(file);
      int firstFrameBytes = 4 * Integer.BYTES + ByteBuffer.wrap(frames).getInt(Integer.BYTES);
      cluster.disks[0].mount().writeFileAtomically(file, Arrays.copyOf(frames, firstFrameBytes));
    }
    cluster.startNode(0);

    cluster.assertConvergence();
    assertThat(cluster.replicas[0].commands).hasSize(120);
  }

  @Test
  void sealedLogThatIsDeletedBeforeItsLateScrubIsNotCorrupt() {
    cluster.processes[1].getScheduler().setNamedTaskDuration("verify-file", Duration.ofMinutes(1));
    int term = cluster.getStatus(0).term();

    for (int second = 0; second < 150; second++) {
      cluster.commitCommands(10);
      cluster.runForSeconds(1);
    }

    // A replica that has restarted raises the term.
    assertThat(cluster.getStatus(1).term()).isEqualTo(term);
  }

  @Test
  void corruptFileIsFetchedAgainFromAnotherReplica() {
    String name = cluster.commitFile(content);
    cluster.assertConvergence();
    cluster.corruptFile(1, cluster.replicas[1].getPath(name));
    cluster.replicas[1].group.reportCorruptFile(name);
    cluster.runForSeconds(1);

    cluster.assertConvergence();
    assertThat(cluster.replicas[1].readFile(name)).isEqualTo(content);
  }

  @Test
  void bitThatFlipsDuringATransferDoesNotReachTheReceiver() {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    String name = cluster.commitFile(content);
    cluster.simulation.getNetwork().healPartition();
    cluster.waitUntil(() -> !cluster.listFiles(2, "~partial").isEmpty());

    cluster.disks[0].flipBit(
        cluster.replicas[0].getPath(name), (long) Byte.SIZE * content.length - 1);
    cluster.waitUntil(() -> !cluster.listFiles(2, name).isEmpty());

    assertThat(cluster.replicas[2].readFile(name)).isEqualTo(content);
    cluster.assertConvergence();
  }

  @Test
  void scrubberRepairsAFollowersFileThatNothingReads() {
    String name = cluster.commitFile(content);
    cluster.assertConvergence();
    cluster.corruptFile(1, cluster.replicas[1].getPath(name));
    cluster.runForSeconds(30);

    assertThat(cluster.replicas[1].readFile(name)).isEqualTo(content);
  }

  @Test
  void restartedReplicaIsActiveOnlyWithIntactFiles() {
    String name = cluster.commitFile(content);
    cluster.assertConvergence();
    cluster.processes[1].kill();
    Path file = cluster.replicas[1].getPath(name);
    cluster.corruptFile(1, file);

    cluster.startNode(1);
    cluster.waitUntil(() -> cluster.getStatus(1).state() == ReplicaState.ACTIVE);

    assertThat(cluster.replicas[1].readFile(name)).isEqualTo(content);
  }

  @Test
  void verificationAtTheStartWaitsForALeader() {
    cluster.commitFile(content);
    cluster.assertConvergence();
    List.of(1, 2).forEach(node -> cluster.processes[node].kill());
    cluster.startNode(1);
    var verificationCount = new AtomicInteger();
    cluster.replicas[1].verificationHook = verificationCount::incrementAndGet;

    cluster.runForSeconds(3);
    assertThat(verificationCount).hasValue(0);

    cluster.startNode(2);
    cluster.runForSeconds(3);
    assertThat(verificationCount).hasPositiveValue();
  }

  @Test
  void fileThatCannotBeOpenedIsNeitherVerifiedNorQuarantined() {
    cluster.commitFile(content);
    cluster.assertConvergence();
    cluster.processes[1].kill();
    cluster.startNode(1);
    cluster.replicas[1].verificationHook =
        () -> {
          throw new UncheckedIOException(new IOException("Too many open files"));
        };

    cluster.runForSeconds(4);

    assertThat(cluster.getStatus(1).detail()).isEqualTo("verifying its files");
    assertThat(cluster.listFiles(1, "~corrupt")).isEmpty();
    cluster.replicas[1].verificationHook = () -> {};
    cluster.assertConvergence();
  }

  @Test
  void slowVerificationDoesNotQuarantineTheReplacementOfACorruptFile() {
    String name = cluster.commitFile(content);
    cluster.assertConvergence();
    cluster.processes[1].kill();
    cluster.corruptFile(1, cluster.replicas[1].getPath(name));
    byte[] corruptContent = cluster.disks[1].mount().readFile(cluster.replicas[1].getPath(name));
    cluster.startNode(1);
    ListStateMachine replica = cluster.replicas[1];
    replica.verificationHook =
        () -> {
          replica.verificationHook = () -> {};
          replica.group.reportCorruptFile(name);
          cluster.processes[1].getScheduler().sleep(Duration.ofSeconds(10));
        };

    cluster.runForSeconds(15);

    cluster.assertConvergence();
    assertThat(replica.readFile(name)).isEqualTo(content);
    assertThat(cluster.disks[1].mount().readFile(replica.getPath(name + "~corrupt")))
        .isEqualTo(corruptContent);
  }

  @Test
  void incompleteFileThatNothingReferencesDoesNotFailTheStart() {
    cluster.assertConvergence();
    Path file = cluster.replicas[1].getPath(cluster.replicas[1].writeFile("data", content));
    cluster.processes[1].kill();
    cluster.corruptFile(1, file);

    cluster.startNode(1);
    cluster.waitUntil(() ->
        List.of(ReplicaState.ACTIVE, ReplicaState.FAILED).contains(cluster.getStatus(1).state()));

    assertThat(cluster.getStatus(1).state()).isEqualTo(ReplicaState.ACTIVE);
    assertThat(cluster.disks[1].listFiles()).doesNotContain(file);
  }

  @Test
  void leaderDoesNotCopyItsCorruptFileToAFollower() {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    String name = cluster.commitFile(content);
    cluster.runForSeconds(60);
    cluster.corruptFile(0, cluster.replicas[0].getPath(name));
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(5);

    cluster.assertConvergence();
    assertThat(cluster.replicas)
        .allSatisfy(replica -> assertThat(replica.readFile(name)).isEqualTo(content));
  }

  @ParameterizedTest
  @ValueSource(strings = {".checkpoint", ".activelog", ".sealedlog", "metadata"})
  void corruptFileThatNoPeerHasIsReplacedByTheLeadersState(String suffix) {
    for (int i = 0; i < 120; i++) {
      cluster.commitCommands(1);
    }
    Arrays.stream(cluster.processes).forEach(SimulatedProcess::kill);
    cluster.listFiles(0, suffix).forEach(file -> cluster.corruptFile(0, file));
    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.waitUntil(() -> cluster.getStatus(0).state() == ReplicaState.FAILED);
    cluster.assertConvergence();
    assertThat(cluster.replicas[0].commands).hasSize(120);
  }

  @Test
  void oneOfTwoReplicasRecoversFromTheOther() {
    try (var pair = new RaftCluster(1, 2)) {
      pair.commitCommands(120);
      pair.processes[0].kill();
      pair.listFiles(0, ".checkpoint").forEach(file -> pair.corruptFile(0, file));
      pair.startNode(0);

      pair.assertConvergence();
    }
  }

  @Test
  void twoDamagedReplicasRecoverFromAThirdThatHasTheirCommits() {
    cluster.commitCommands(120);
    cluster.assertConvergence();
    restartWithCorruptCheckpoints(List.of(0, 2));

    cluster.waitUntil(() -> cluster.getStatus(0).state() == ReplicaState.FAILED);
    cluster.assertConvergence();
    assertThat(cluster.replicas).allSatisfy(replica -> assertThat(replica.commands).hasSize(120));
  }

  @Test
  void twoDamagedReplicasKeepTheirLogsIfTheThirdLacksACommit() {
    cluster.commitCommands(120);
    cluster.assertConvergence();
    cluster.simulation.getNetwork().isolateEndpoint(1);
    cluster.commitCommands(1);
    restartWithCorruptCheckpoints(List.of(0, 2));
    cluster.runForSeconds(10);
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(120);

    assertThat(cluster.streamLeaders()).isEmpty();
    assertThat(cluster.getStatus(0).state()).isEqualTo(ReplicaState.FAILED);
    assertThat(cluster.getStatus(2).state()).isEqualTo(ReplicaState.FAILED);
  }

  @Test
  void onlyReplicaNeverDiscardsItsCorruptState() {
    try (var single = new RaftCluster(1, 1)) {
      single.commitCommands(120);
      single.processes[0].kill();
      single.listFiles(0, ".checkpoint").forEach(file -> single.corruptFile(0, file));
      single.startNode(0);
      single.runForSeconds(60);

      assertThat(single.getStatus(0).state()).isEqualTo(ReplicaState.FAILED);
      assertThat(single.listFiles(0, ".checkpoint~corrupt")).hasSize(1);
    }
  }

  @Test
  void garbageCollectorKeepsOnlyReferencedAndNewFiles() {
    String referencedName = cluster.commitFile(new byte[1]);
    String newName = cluster.replicas[0].writeFile("data", new byte[1]);
    String releasedName = cluster.replicas[0].writeFile("data", new byte[1]);
    ReplicatedFiles files = cluster.replicas[0].group.getFiles();
    cluster.awaitResult(files.replicate(List.of(newName, releasedName)));
    cluster.runForSeconds(1);
    files.release(List.of(releasedName));
    for (int i = 0; i < 20; i++) {
      cluster.commitCommands(40);
      cluster.runForSeconds(12);
    }
    cluster.runForSeconds(60);

    for (int node = 0; node < 3; node++) {
      assertThat(cluster.listFiles(node, ".data"))
          .map(path -> path.getFileName().toString())
          .containsExactlyInAnyOrder(referencedName, newName);
      assertThat(cluster.listFiles(node, ".checkpoint")).hasSize(1);
      assertThat(cluster.listFiles(node, "log")).hasSize(2);
    }
    cluster.runForSeconds(3600);
    assertThat(cluster.listFiles(1, ".data"))
        .containsExactly(cluster.replicas[1].getPath(referencedName));
  }

  private void restartWithCorruptCheckpoints(List<Integer> nodes) {
    for (int node : nodes) {
      cluster.processes[node].kill();
      cluster.listFiles(node, ".checkpoint").forEach(file -> cluster.corruptFile(node, file));
    }
    nodes.forEach(cluster::startNode);
  }
}
