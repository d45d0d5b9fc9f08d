package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceErrorTest {
  private final RaftCluster cluster = new RaftCluster(1, 3);

  @BeforeEach
  void commitInitialCommands() {
    cluster.assertConvergence();
    cluster.commitCommands(3);
    cluster.assertConvergence();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandsAfterAFailedFsyncSurviveAPowerLoss(boolean restartsProcesses) {
    Arrays.stream(cluster.disks).forEach(disk -> disk.failSyncAfter(0));
    cluster.awaitFailure(cluster.proposeCommand(cluster.awaitLeader()));
    if (restartsProcesses) {
      Arrays.stream(cluster.processes).forEach(SimulatedProcess::kill);
      IntStream.range(0, 3).forEach(cluster::startNode);
    }
    cluster.runForSeconds(10);
    cluster.commitCommands(3);
    cluster.assertConvergence();

    Arrays.stream(cluster.processes).forEach(SimulatedProcess::losePower);
    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.assertConvergence();
  }

  /** A checkpoint shares the log's directory, and its failure does not stop the replica. */
  @Test
  void sealedLogSurvivesAFailedDirectoryFsyncOfAnotherWriter() {
    while (cluster.listFiles(1, ".sealedlog").isEmpty()) {
      cluster.commitCommands(1);
    }
    Path sealedLog = cluster.listFiles(1, ".sealedlog").getFirst();
    Disk disk = cluster.processes[1].getEnvironment().disk();

    cluster.disks[1].failSyncAfter(0);
    assertThatThrownBy(() -> disk.syncDirectory(sealedLog.getParent()))
        .isInstanceOf(UncheckedIOException.class);
    cluster.commitCommands(RaftCluster.SNAPSHOT_INTERVAL);
    cluster.processes[1].losePower();

    assertThat(cluster.listFiles(1, ".sealedlog")).contains(sealedLog);
  }

  /** An unreadable page starts this verification in every replica of the node. */
  @Test
  void verificationSkipsAFileThatIsStillBeingWritten() {
    Path file = cluster.replicas[0].getPath(cluster.replicas[0].writeFile("data", new byte[100]));
    cluster.corruptFile(0, file);
    int term = cluster.getStatus(0).term();

    cluster.replicas[0].group.startFileVerification();
    cluster.runForSeconds(5);

    assertThat(cluster.disks[0].listFiles()).contains(file);
    assertThat(cluster.getStatus(0).term()).isEqualTo(term);
  }

  @Test
  void verificationHasACorruptCommittedFileReplaced() {
    String name = cluster.commitFile(new byte[100]);
    cluster.assertConvergence();
    cluster.replicas[1].isBusy = true;
    cluster.corruptFile(1, cluster.replicas[1].getPath(name));

    cluster.replicas[1].group.startFileVerification();
    cluster.runForSeconds(5);

    assertThat(cluster.replicas[1].readFile(name)).isEqualTo(new byte[100]);
  }

  /** The only replica of a group cannot fetch a file that it has lost. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void writerFailsIfAnotherWritersFsyncHasDiscardedItsChange(int changeCount) {
    try (var single = new RaftCluster(1, 1)) {
      single.commitCommands(1);
      single.disks[0].failConcurrentSyncAfter(changeCount);
      while (single.acknowledgedCommands.size() < 2.5 * RaftCluster.SNAPSHOT_INTERVAL) {
        single.awaitResult(single.proposeCommand(single.awaitLeader()).exceptionally(_ -> null));
        single.simulation.runFor(Duration.ofMillis(1));
      }

      single.processes[0].losePower();
      single.startNode(0);

      single.assertConvergence();
    }
  }

  static IntStream listKillPoints() {
    return IntStream.range(0, 30);
  }

  /** The kill points cover the last command before a snapshot, and the sealing of its log file. */
  @ParameterizedTest
  @MethodSource("listKillPoints")
  void sealedLogSurvivesAKillAndAFailedFsyncAtTheRestart(int writeCount) {
    try (var single = new RaftCluster(1, 1)) {
      single.commitCommands(RaftCluster.SNAPSHOT_INTERVAL - 2);
      single.processes[0].killAfterDiskWrites(writeCount);
      while (single.processes[0].isAlive()) {
        var _ = single.proposeCommand(0);
        single.simulation.runFor(Duration.ofMillis(50));
      }

      single.disks[0].failSyncAfter(0);
      single.startNode(0);
      single.runForSeconds(5);
      single.commitCommands(RaftCluster.SNAPSHOT_INTERVAL);
      single.runForSeconds(1);
      List<Path> sealedLogs = single.listFiles(0, ".sealedlog");
      single.processes[0].losePower();
      single.startNode(0);
      single.runForSeconds(1);

      assertThat(single.listFiles(0, ".sealedlog")).isNotEmpty().containsAll(sealedLogs);
      single.assertConvergence();
    }
  }

  /** A download creates, writes, fsyncs and renames its file, and fsyncs the directory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void downloadSurvivesAKillAndAFailedFsyncAtTheRestart(int writeCount) {
    cluster.processes[1].killAfterDiskWrites(writeCount);
    String name = cluster.commitFile(new byte[] {1, 2, 3});
    cluster.waitUntil(() -> !cluster.processes[1].isAlive());

    cluster.disks[1].failSyncAfter(0);
    cluster.startNode(1);
    cluster.assertConvergence();
    Arrays.stream(cluster.processes).forEach(SimulatedProcess::losePower);
    cluster.startNode(1);
    cluster.runForSeconds(1);

    assertThat(cluster.replicas[1].readFile(name)).containsExactly(1, 2, 3);
  }

  @Test
  void downloadIsRepeatedIfAnotherWritersFsyncHasDiscardedItsRename() {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.disks[1].failConcurrentSyncAfter(1);

    String name = cluster.commitFile(new byte[] {1, 2, 3});
    cluster.processes[1].losePower();

    assertThat(cluster.replicas[1].readFile(name)).containsExactly(1, 2, 3);
  }

  @Test
  void storageFileIsNotFinishedIfAnotherWritersFsyncHasDiscardedItsCreation() {
    Disk disk = cluster.disks[1].mount();
    cluster.disks[1].failConcurrentSyncAfter(0);

    try (var writer = new FramedFile.Writer(disk, Path.of("/groups/file"), FileKind.SEGMENT)) {
      assertThatThrownBy(() -> writer.finishDurably(Empty.getDefaultInstance()))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  /** The first fsync of a download is the file's, and the second is the directory's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void downloadWhoseFsyncFailedIsRepeated(int successfulSyncCount) {
    cluster.simulation.getNetwork().isolateEndpoint(2);
    cluster.disks[1].failSyncAfter(successfulSyncCount);

    String name = cluster.commitFile(new byte[] {1, 2, 3});
    cluster.processes[1].losePower();

    assertThat(cluster.replicas[1].readFile(name)).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata", ".activelog", ".sealedlog", ".data"})
  void replicaWithAnUnreadableFileIsRepaired(String suffix) {
    var _ = cluster.commitFile(new byte[] {1, 2, 3});
    cluster.commitCommands(RaftCluster.SNAPSHOT_INTERVAL);
    cluster.assertConvergence();
    assertThat(cluster.listFiles(1, suffix)).isNotEmpty();

    cluster.listFiles(1, suffix).forEach(cluster.disks[1]::markUnreadable);
    cluster.processes[1].kill();
    cluster.startNode(1);

    cluster.assertConvergence();
  }
}
