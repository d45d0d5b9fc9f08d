package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.membership.ClusterIdentity;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a former leader, another cluster or a failing store does damages a kept backup. */
class BackupExpiryTest {
  private final BackupDirectory backups;

  BackupExpiryTest(@TempDir Path directory) {
    backups = new BackupDirectory(directory);
  }

  @Test
  void unreadableManifestPreventsEveryDeletion() throws IOException {
    try (var fixture = createCluster(1)) {
      Path manifest = backups.getManifestFile(backups.createBackup(fixture, 5));
      byte[] content = Files.readAllBytes(manifest);
      List<Path> files = backups.listFiles();
      Files.write(manifest, new byte[1]);

      assertThatThrownBy(() -> backups.createBackup(fixture, 5))
          .hasMessageContainingAll("is complete", manifest + " fails its checksum");

      assertThat(backups.listFiles()).containsAll(files);
      Files.write(manifest, content);
      assertThat(backups.verifyBackups())
          .hasSize(2)
          .allMatch(backup -> backup.getProblem().isEmpty());
    }
  }

  @Test
  void lateManifestOfAnExpiredAttemptIsNotListed() throws IOException {
    try (var fixture = createCluster(1)) {
      Path manifest = backups.getManifestFile(backups.createBackup(fixture, 0));
      byte[] content = Files.readAllBytes(manifest);
      Files.delete(manifest);
      BackupSummary successor = backups.createBackup(fixture, 5);

      Files.write(manifest, content);

      assertThat(backups.verifyBackups()).containsExactly(successor);
      backups.createBackup(fixture, 5);
      assertThat(manifest).doesNotExist();
    }
  }

  @Test
  void lateDeletionsHitNoObjectOfALaterBackup() throws IOException {
    try (var fixture = createCluster(1)) {
      backups.createBackup(fixture, 1);
      backups.restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("copy"));
      List<Path> expiredFiles = backups.listFiles();
      var otherLocation = new BackupDirectory(backups.path().resolve("other"));
      otherLocation.createBackup(fixture, 0);
      fixture.admin.dropTable(TABLE);
      fixture.admin.dropTable("copy");
      backups.createBackup(fixture, 1);
      // The restored table has the files whose objects have just expired.
      otherLocation.restoreBackup(fixture, RestoreOptions.newBuilder());
      BackupSummary latest = backups.createBackup(fixture, 1);

      for (Path file : expiredFiles) {
        Files.deleteIfExists(file);
      }

      assertThat(backups.verifyBackups()).containsExactly(latest);
    }
  }

  @Test
  void clusterWithTheSameIdAndAnotherHistoryKeepsItsBackupsAndGetsItsOwnRows() {
    try (var first = createCluster(1)) {
      BackupSummary firstBackup = backups.createBackup(first, 1);
      try (var second = new ClusterFixture(2, 1)) {
        second.loadDirtyTable(1);
        backups.createBackup(second, 1);
        BackupSummary secondBackup = backups.createBackup(second, 1);
        assertThat(backups.verifyBackups()).containsExactly(firstBackup, secondBackup);
        backups.createBackup(first, 0);

        assertThatThrownBy(
                () -> backups.restoreBackup(second, RestoreOptions.newBuilder().setNewName("copy")))
            .hasMessageContainingAll("several clusters", "--backup", secondBackup.getId());
      }
    }
  }

  @Test
  void copyAtOtherAddressesStopsTheScheduleAndExpiresNoBackupOfItsOriginal() {
    try (var fixture = createCluster(1)) {
      BackupClient client = fixture.client.getBackupClient();
      BackupSummary original = backups.createBackup(fixture, 1);
      client.setSchedule(
          BackupSchedule.newBuilder()
              .setLocation(backups.getLocation())
              .setOptions(BackupOptions.newBuilder().setKeepCount(1))
              .setIntervalMillis(30_000)
              .build());

      recordAddress(fixture, "original");
      recordAddress(fixture, "copy");
      fixture.cluster.getProcess(0).kill();
      fixture.cluster.startNode(0);
      fixture.simulation.runFor(Duration.ofMinutes(1));

      assertThat(client.getStatus().getSchedule().getIntervalMillis()).isZero();
      assertThat(client.getStatus().getLastError()).contains("as a copy");
      BackupSummary ofCopy = backups.createBackup(fixture, 1);
      assertThat(backups.verifyBackups()).containsExactly(original, ofCopy);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void jobThatANewLeaderRepeatsCountsAsOneBackup(int keepCount) {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(1);
      BackupSummary previous = backups.createBackup(fixture, 2);
      int leader = fixture.cluster.getStatus().getControllerLeader();
      SimulatedProcess process = fixture.cluster.startClientProcess();
      BackupClient client = fixture.cluster.connectClient(process).getBackupClient();
      BackupOptions options = BackupOptions.newBuilder().setKeepCount(keepCount).build();
      var job =
          process
              .getScheduler()
              .startTask(
                  "backup", () -> client.createBackup(backups.getLocation(), options, _ -> {}));
      File manifests = backups.path().resolve("backups").toFile();
      fixture.simulation.runUntil(() -> manifests.list().length == 2, Duration.ofMinutes(1));

      fixture.cluster.getProcess(leader).kill();
      fixture.simulation.runUntil(job::isDone, Duration.ofMinutes(2));

      if (keepCount > 0) {
        assertThat(backups.verifyBackups()).containsExactly(previous, job.join().getSummary());
      } else {
        BackupSummary next = backups.createBackup(fixture, 3);
        assertThat(backups.verifyBackups())
            .containsExactly(previous, job.join().getSummary(), next);
      }
    }
  }

  /** Release 0.3.0 lists only ids of this form, and expires nothing if one has a later format. */
  @Test
  void upgradedClusterLeavesAManifestThatStopsTheExpiryOfThePreviousRelease() throws IOException {
    try (var fixture = createCluster(1)) {
      fixture.cluster.getProcess(0).kill();
      fixture.cluster.markAsUpgraded(0);
      fixture.cluster.startNode(0);
      backups.createBackup(fixture, 1);

      BackupSummary latest = backups.createBackup(fixture, 1);

      assertThat(backups.listFiles())
          .filteredOn(
              file -> file.getFileName().toString().matches("\\d{8}-\\d{6}-\\d{3}\\.backup"))
          .hasSize(1);
      assertThat(backups.verifyBackups()).containsExactly(latest);
    }
  }

  /** Does what the start of a process at {@code host} does to the node's directory. */
  private static void recordAddress(ClusterFixture fixture, String host) {
    Path directory = SimulatedCluster.DATA_DIRECTORY;
    var config =
        ClusterConfig.of(
            "simulated", List.of(new ClusterConfig.NodeConfig(new NodeAddress(host, 1), "")));
    new ClusterIdentity(
            fixture.cluster.getProcess(0).getEnvironment().disk(),
            directory,
            config,
            new RaftOptions(0, directory.resolve("groups"), false))
        .startSaving(fixture.cluster.getProcess(0).getScheduler());
  }

  private static ClusterFixture createCluster(long seed) {
    var fixture = new ClusterFixture(seed, 1);
    fixture.loadDirtyTable(10);
    return fixture;
  }
}
