package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.client.backup.proto.TableSummary;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.WriteBatch;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is one state of all tables, and its restore changes no other table. */
class BackupConsistencyTest {
  private static final List<String> FEED_COLUMNS = List.of("id", "lsn", "op");
  private static final Schema SCHEMA = Schema.of(List.of("id"), List.of("id"), List.of());

  private final BackupDirectory backups;

  BackupConsistencyTest(@TempDir Path directory) {
    backups = new BackupDirectory(directory);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void transactionOverTwoTablesLiesOnOneSideOfTheBackup(int seed) {
    try (var fixture = new ClusterFixture(seed, 3)) {
      List.of("orders", "payments").forEach(name -> fixture.admin.createTable(name, SCHEMA));
      SimulatedProcess process = fixture.cluster.startClientProcess();
      FdRepairClient writer = fixture.cluster.connectClient(process);
      process
          .getScheduler()
          .startDetachedTask(
              "writer",
              () -> {
                Table orders = writer.openTable("orders");
                Table payments = writer.openTable("payments");
                for (int index = 0; ; index++) {
                  var _ =
                      new WriteBatch()
                          .addAll(orders, List.of(Mutation.put(Key.of("order" + index))))
                          .addAll(payments, List.of(Mutation.put(Key.of("payment" + index))))
                          .commit();
                }
              });
      var random = new Random(seed);
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(method ->
              Duration.ofMillis(method.equals("shard.appendCommand") ? random.nextInt(100) : 0));
      fixture.simulation.runFor(Duration.ofMillis(200));

      backups.createBackup(fixture, 0);

      process.kill();
      List.of("orders", "payments").forEach(fixture.admin::dropTable);
      backups.restoreBackup(fixture, RestoreOptions.newBuilder());
      assertThat(countRows(fixture, "orders"))
          .isPositive()
          .isEqualTo(countRows(fixture, "payments"));
    }
  }

  @Test
  void backupThatWaitsForAPassBlocksNoOtherTableAndHasItsNewReferenceTable() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(10);
      fixture.admin.createTable(
          "orders", Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of()));
      SimulatedNetwork network = fixture.simulation.getNetwork();
      network.setRequestDelays(method -> Duration.ofSeconds(method.startsWith("job.") ? 5 : 0));
      int pass = fixture.passes.startRepair(TABLE, PassOptions.getDefaultInstance());
      SimulatedProcess process = fixture.cluster.startClientProcess();
      BackupClient operator = fixture.cluster.connectClient(process).getBackupClient();
      CompletableFuture<BackupJobStatus> backup =
          process
              .getScheduler()
              .startTask(
                  "backup",
                  () ->
                      operator.createBackup(
                          backups.getLocation(), BackupOptions.getDefaultInstance(), _ -> {}));
      fixture.simulation.runFor(Duration.ofSeconds(1));

      fixture.admin.createTable(
          "zips", Schema.of(List.of("zip", "city"), List.of("zip"), List.of()));
      fixture.admin.setRules("orders", "zip -> city from zips");

      assertThat(backup).isNotDone();
      network.setRequestDelays(_ -> Duration.ZERO);
      fixture.awaitPass(pass);
      assertThat(
              fixture
                  .client
                  .getEnvironment()
                  .scheduler()
                  .await(backup)
                  .getSummary()
                  .getTablesList())
          .extracting(TableSummary::getName)
          .containsExactly(TABLE, "orders", "zips");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreBetweenClustersOfDifferentAgesKeepsAllTombstones(boolean isSourceOlder) {
    try (var source = createCluster(1, isSourceOlder)) {
      loadAndDeleteRow(source, "restored");
      backups.createBackup(source, 0);
    }
    try (var target = createCluster(2, !isSourceOlder)) {
      loadAndDeleteRow(target, "resident");

      backups.restoreBackup(target, RestoreOptions.newBuilder());
      target.splitShards(4);
      backups.createBackup(target, 0);
      backups.restoreBackup(
          target, RestoreOptions.newBuilder().addTables("restored").setNewName("again"));

      for (String table : List.of("resident", "restored", "again")) {
        loadEvent(target, table, "1", "insert");
        assertThat(countRows(target, table)).as(table).isZero();
        loadEvent(target, table, "3", "insert");
        assertThat(countRows(target, table)).as(table).isOne();
      }
    }
  }

  @Test
  void restoreThatARecoveryAbortsFails() {
    try (var fixture = new ClusterFixture(1, 5)) {
      fixture.loadDirtyTable(10);
      backups.createBackup(fixture, 0);
      List<Integer> members = fixture.cluster.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP);
      SimulatedProcess process = fixture.cluster.startClientProcess();
      RecoveryClient recovery = fixture.cluster.connectClient(process).getRecoveryClient();
      Runnable lossAndRecovery =
          () -> {
            IntStream.range(0, 5)
                .filter(node -> !members.contains(node))
                .forEach(node -> fixture.cluster.getProcess(node).losePower());
            process
                .getScheduler()
                .startDetachedTask(
                    "recover",
                    () -> {
                      var _ =
                          recovery.executePlan(
                              recovery.planForSilentNodes(), Duration.ofMinutes(1));
                    });
          };
      // The first step after the transfers prepares the shards.
      fixture.runOnNextRequest(
          "backup.transferShard",
          () -> fixture.runOnNextRequest("shard.appendCommand", lossAndRecovery));

      assertThatThrownBy(
              () -> backups.restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("copy")))
          .hasMessageContaining("continues from a survivor");
      assertThat(fixture.admin.findTable("copy")).isEmpty();
    }
  }

  @Test
  void backupHasATableThatIsReplacedFasterThanItsUpload() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(1);
      SimulatedProcess process = fixture.cluster.startClientProcess();
      AdminClient admin = fixture.cluster.connectClient(process).getAdminClient();
      fixture.admin.createTable("staging", SCHEMA);
      var isReplacing = new AtomicBoolean();
      Runnable replacement =
          () -> {
            admin.dropTable("staging");
            admin.createTable("staging", SCHEMA);
            isReplacing.set(false);
          };
      fixture
          .simulation
          .getNetwork()
          .setRequestListener(method -> {
            if (method.equals("backup.transferShard") && !isReplacing.getAndSet(true)) {
              process.getScheduler().startDetachedTask("staging", replacement);
            }
          });
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofMillis(method.equals("backup.transferShard") ? 400 : 0));

      assertThat(backups.createBackup(fixture, 0).getTablesList())
          .extracting(TableSummary::getName)
          .containsExactly(TABLE, "staging");
    }
  }

  @Test
  void tableThatIsDroppedDuringTheUploadIsRestoredAndItsFilesAreThenDeleted() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(20);
      fixture.client.openTable(TABLE).put(Key.of("new"), Map.of("city", "Salem"));
      SimulatedProcess process = fixture.cluster.startClientProcess();
      AdminClient admin = fixture.cluster.connectClient(process).getAdminClient();
      fixture.runOnNextRequest(
          "backup.transferShard",
          () -> process.getScheduler().startDetachedTask("drop", () -> admin.dropTable(TABLE)));
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofMillis(method.equals("backup.transferShard") ? 400 : 0));

      backups.createBackup(fixture, 0);

      assertThat(fixture.admin.listTables()).isEmpty();
      fixture.simulation.runFor(Duration.ofMinutes(3));
      assertThat(listSegments(fixture)).isEmpty();
      backups.restoreBackup(fixture, RestoreOptions.newBuilder());
      assertThat(fixture.client.openTable(TABLE).count(Filter.ALL)).isEqualTo(101);
      assertThat(listSegments(fixture)).isNotEmpty();
    }
  }

  @Test
  void cutThatWouldUseUpTheDiskReserveIsRefused() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(1);
      Table table = fixture.client.openTable(TABLE);
      var random = new Random(1);
      var bytes = new byte[100_000];
      for (int row = 0; row < 20; row++) {
        random.nextBytes(bytes);
        table.put(Key.of("new" + row), Map.of("city", HexFormat.of().formatHex(bytes)));
      }
      SimulatedDisk disk = fixture.cluster.getDisk(0);
      disk.setCapacityBytes(disk.getUsedBytes() + (14 << 20));
      fixture.simulation.runFor(Duration.ofSeconds(2));

      assertThatThrownBy(() -> backups.createBackup(fixture, 0)).hasMessageContaining("are full");

      disk.setCapacityBytes(disk.getUsedBytes() + (60 << 20));
      fixture.simulation.runFor(Duration.ofSeconds(2));
      assertThat(backups.createBackup(fixture, 0).getTablesList()).hasSize(1);
    }
  }

  @Test
  void restoreBesideTheOriginalTableRefusesADamagedBackup() throws IOException {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(20);
      backups.createBackup(fixture, 0);
      Path segment =
          backups.listFiles().stream()
              .filter(file -> file.toString().endsWith(".segment"))
              .findFirst()
              .orElseThrow();
      Files.delete(segment);

      assertThatThrownBy(
              () -> backups.restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("copy")))
          .hasMessageContaining(segment.getFileName() + " is missing");
    }
  }

  private static List<String> listSegments(ClusterFixture fixture) {
    return fixture.cluster.getDisk(0).listFiles().stream()
        .map(Path::toString)
        .filter(name -> name.endsWith(".segment"))
        .toList();
  }

  @Test
  void indexOfACopyGetsAFreeName() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(1);
      fixture.admin.createIndex(TABLE, "city", "by_city");
      backups.createBackup(fixture, 0);

      backups.restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("copy"));

      assertThat(fixture.admin.getTable("copy").getIndexesMap()).containsOnlyKeys("by_city1");
    }
  }

  /** Release 0.3.0 wrote both backups, and refused the later one for a record of 4.5 MB. */
  @Test
  void restoresTheBackupsOfRelease030() throws IOException {
    extractFixture();
    List<BackupSummary> listed = backups.verifyBackups();
    assertThat(listed).hasSize(2).allMatch(backup -> backup.getProblem().isEmpty());

    try (var fixture = new ClusterFixture(1, 3)) {
      backups.restoreBackup(fixture, RestoreOptions.newBuilder());
      backups.restoreBackup(
          fixture,
          RestoreOptions.newBuilder()
              .setBackupId(listed.getFirst().getId())
              .addTables(TABLE)
              .setNewName("earlier"));

      assertThat(fixture.admin.getTable("history").getSerializedSize())
          .isGreaterThan(RaftGroup.MAX_COMMAND_BYTES);
      assertThat(countRows(fixture, "history")).isOne();
      for (String name : List.of(TABLE, "earlier")) {
        Table table = fixture.client.openTable(name);
        assertThat(table.count(Filter.ALL)).isEqualTo(99);
        assertThat(table.count(Filter.equalTo("city", "Salem"))).isEqualTo(5);
        assertThat(table.get(Key.of("7")).orElseThrow().getText("city")).isEqualTo("edited");
        assertThat(table.getRewriteLog().readPass(1)).isNotEmpty();
      }
    }
  }

  /** Release 0.3.0 could omit a reference table that was created during the backup. */
  @Test
  void restoresABackupThatLacksAReferenceTable() throws IOException {
    extractFixture();
    BackupSummary backup = backups.verifyBackups().getFirst();
    Path file = backups.getManifestFile(backup);
    byte[] stored = Files.readAllBytes(file);
    BackupManifest.Builder manifest =
        BackupManifest.parser().parseFrom(stored, 0, stored.length - 32).toBuilder();
    assertThat(backup.getTables(1).getName()).isEqualTo("zips");
    manifest.removeTables(1).getSummaryBuilder().removeTables(1);
    byte[] content = manifest.build().toByteArray();
    byte[] key = backups.path().relativize(file).toString().getBytes(StandardCharsets.UTF_8);
    Files.write(
        file,
        Bytes.concat(content, Hashing.sha256().hashBytes(Bytes.concat(key, content)).asBytes()));

    try (var fixture = new ClusterFixture(1, 1)) {
      backups.restoreBackup(fixture, RestoreOptions.newBuilder().setBackupId(backup.getId()));

      assertThat(countRows(fixture, TABLE)).isEqualTo(99);
      assertThat(
              fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance()).getAbortReason())
          .contains("zips");
    }
  }

  private void extractFixture() throws IOException {
    try (var archive =
        new ZipInputStream(Resources.getResource("backups-0.3.0.zip").openStream())) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = backups.path().resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(file);
        } else {
          Files.copy(archive, file);
        }
      }
    }
  }

  /** An old cluster starts with the saved logical time of 40 days. */
  private static ClusterFixture createCluster(long seed, boolean isOld) {
    var fixture = new ClusterFixture(seed, 1);
    if (isOld) {
      long time = Duration.ofDays(40).toMillis();
      Disk disk = fixture.cluster.getProcess(0).getEnvironment().disk();
      Path file = SimulatedCluster.DATA_DIRECTORY.resolve("logical-time");
      disk.deleteRecursively(file);
      try (Disk.OutputFile output = disk.createFile(file)) {
        output.append(ByteBuffer.allocate(2 * Long.BYTES).putLong(time).putLong(~time).flip());
      }
      fixture.cluster.getProcess(0).kill();
      fixture.cluster.startNode(0);
      fixture.cluster.awaitReady();
    }
    return fixture;
  }

  private static void loadAndDeleteRow(ClusterFixture fixture, String table) {
    fixture.admin.createTable(table, Schema.of(List.of("id", "lsn"), List.of("id"), List.of()));
    loadEvent(fixture, table, "1", "insert");
    loadEvent(fixture, table, "2", "delete");
  }

  private static void loadEvent(ClusterFixture fixture, String table, String lsn, String action) {
    LoadRequest request =
        LoadRequest.of(table, List.of(), List.of())
            .withIfNewerColumn("lsn")
            .withDeleteCondition("op", "delete");
    var _ =
        fixture
            .client
            .getLoader()
            .loadRows(
                request,
                new ListRowSource(FEED_COLUMNS, List.of(List.of("key", lsn, action))),
                _ -> {});
  }

  private static long countRows(ClusterFixture fixture, String table) {
    return fixture.client.openTable(table).count(Filter.ALL);
  }
}
