package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.Provenance;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ReviewState;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.backup.BackupRepository;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.transaction.TransactionWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores between simulated clusters, through a real directory. */
class OnlineBackupTest {
  private static final int GROUP_COUNT = 30;
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final RestoreOptions LATEST = RestoreOptions.getDefaultInstance();

  @TempDir Path directory;

  @Test
  void restoredTableKeepsItsResolutionsAndAcceptedDecisions() {
    ReviewState expectedState;
    try (var original = new ClusterFixture(1, 3)) {
      original.loadDirtyTable(GROUP_COUNT);
      Pass repair = original.passes.repairTable(TABLE, REPAIR);
      long decisionId =
          original
              .client
              .openTable(TABLE)
              .getRewriteLog()
              .findRewrites(Key.of("5"))
              .getFirst()
              .decisionId();
      original.passes.acceptDecisions(TABLE, repair.getNumber(), List.of(decisionId));
      original.awaitPass(
          original.passes.startResolve(TABLE, "zip -> city", List.of("zip0"), "Salem"));
      expectedState = original.passes.getReviewState(TABLE, 1);
      createBackup(original);
    }

    try (var copy = new ClusterFixture(2, 4)) {
      restoreBackup(copy, LATEST);
      copy.loadDirtyTable(GROUP_COUNT);
      var _ = copy.passes.repairTable(TABLE, REPAIR);

      Table table = copy.client.openTable(TABLE);
      assertThat(copy.passes.getReviewState(TABLE, 1)).isEqualTo(expectedState);
      assertThat(expectedState.getAcceptedDecisionIdsList()).hasSize(1);
      assertThat(table.count(Filter.equalTo("city", "Salem"))).isEqualTo(5);
      assertThat(
              new Provenance(copy.client, table)
                  .readCells(Key.of("1"))
                  .get(1)
                  .versions()
                  .getFirst()
                  .load())
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void restoredTableContinuesLikeTheOriginal(int nodeCount) {
    int shardCount = 2 * nodeCount;
    List<Object> expectedResults;
    try (var original = new ClusterFixture(1, 3, 50, /* recentPassCount= */ 2)) {
      createHistory(original);
      createBackup(original);
      expectedResults = continueHistory(original, shardCount);
    }

    try (var copy = new ClusterFixture(2, nodeCount)) {
      restoreBackup(copy, LATEST);
      restartNodes(copy);

      assertThat(continueHistory(copy, 1)).isEqualTo(expectedResults);
    }
  }

  @Test
  void splitTableAndItsBackupContinueLikeTheOriginal() {
    List<Object> expectedResults;
    try (var original = new ClusterFixture(1, 3, 50, /* recentPassCount= */ 2)) {
      createHistory(original);
      expectedResults = continueHistory(original, 18);
    }

    try (var split = new ClusterFixture(1, 3, 50, /* recentPassCount= */ 2)) {
      createHistory(split);
      split.splitShards(18);
      createBackup(split);
      List<Object> results = continueHistory(split, 1);
      // The split is a table version, which the descriptor and the dry run show.
      assertThat(results.subList(5, results.size()))
          .isEqualTo(expectedResults.subList(5, results.size()));
      assertThat(results.subList(0, 2)).isEqualTo(expectedResults.subList(0, 2));
      expectedResults = results;
    }

    try (var copy = new ClusterFixture(2, 3)) {
      restoreBackup(copy, LATEST);
      assertThat(continueHistory(copy, 1)).isEqualTo(expectedResults);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, none, false, 3",
    "2, shard.appendCommand, false, 9",
    "3, backup.transferShard, false, 3",
    "4, backup.transferShard, false, 9",
    "5, backup.pollJob, false, 5",
    "6, shard.split, true, 3",
    "7, backup.transferShard, true, 9"
  })
  void backupUnderWritesAndFaultsIsOneCut(
      int seed, String faultMethod, boolean isSplitting, int restoredNodeCount) {
    int clientCount = 4;
    int[] acknowledgedCounts = new int[clientCount];
    int[] countsAtStart;
    try (var original = new ClusterFixture(seed, 5)) {
      original.loadDirtyTable(GROUP_COUNT);
      for (int client = 0; client < clientCount; client++) {
        startWriter(original, client, acknowledgedCounts);
      }
      original.simulation.runFor(Duration.ofMillis(300));
      if (isSplitting) {
        original.startSplit(20);
        while (original.cluster.getShardMap().getShardCount() < 20) {
          original.simulation.runFor(Duration.ofMillis(10));
        }
      } else {
        var _ = original.passes.startRepair(TABLE, REPAIR);
      }
      int victim = seed % 2 == 0 ? original.cluster.getStatus().getControllerLeader() : 4;
      original.runOnNextRequest(faultMethod, () -> original.cluster.getProcess(victim).losePower());
      // The shards take each step at different times.
      var random = new Random(seed);
      original
          .simulation
          .getNetwork()
          .setRequestDelays(method ->
              Duration.ofMillis(method.equals("shard.appendCommand") ? random.nextInt(200) : 0));
      countsAtStart = acknowledgedCounts.clone();

      createBackup(original);

      assertThat(acknowledgedCounts[0]).isGreaterThan(countsAtStart[0]);
    }

    try (var copy = new ClusterFixture(-seed, restoredNodeCount)) {
      restoreBackup(copy, LATEST);

      Set<String> keys = readRows(copy, TABLE).keySet();
      for (int client = 0; client < clientCount; client++) {
        String prefix = "client" + client + "-";
        int rowCount = (int) keys.stream().filter(key -> key.startsWith(prefix)).count();
        assertThat(rowCount).isGreaterThanOrEqualTo(countsAtStart[client]).isPositive();
        assertThat(keys)
            .containsAll(IntStream.range(0, rowCount).mapToObj(index -> prefix + index).toList());
        assertThat(keys.stream().filter(key -> key.startsWith("twin-" + prefix)))
            .hasSize(client == 0 ? rowCount : 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backupHasAllOrNothingOfEachTransaction(int seed) {
    try (var original = new ClusterFixture(seed, 3)) {
      var _ = TransactionWorkload.start(original.client, "accounts", seed, null);
      // Transactions stay prepared for long, and the shards take each step at different times.
      var random = new Random(seed);
      original
          .simulation
          .getNetwork()
          .setRequestDelays(method ->
              Duration.ofMillis(method.startsWith("shard.append") ? random.nextInt(200) : 0));
      original.simulation.runFor(Duration.ofSeconds(2));
      createBackup(original);
    }

    try (var copy = new ClusterFixture(-seed, 3)) {
      restoreBackup(copy, LATEST);

      Map<String, List<String>> keysByToken = new TreeMap<>();
      for (Row row : copy.client.openTable("accounts").scan(Scan.ALL).toList()) {
        keysByToken
            .computeIfAbsent(row.getText("token"), _ -> new ArrayList<>())
            .add(row.getText("id"));
      }
      keysByToken.remove("initial");
      assertThat(keysByToken)
          .isNotEmpty()
          .allSatisfy((token, keys) ->
              assertThat(keys).contains("receipt-0-" + token, "receipt-1-" + token));
    }
  }

  @Test
  void slowUploadKeepsTheFilesOfItsCutAndNoLock() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      Map<String, String> expectedRows = readRows(fixture, TABLE);
      SimulatedNetwork network = fixture.simulation.getNetwork();
      var isUploading = new AtomicBoolean();
      network.setRequestDelays(method -> {
        boolean isTransfer = method.equals("backup.transferShard");
        isUploading.compareAndSet(false, isTransfer);
        return Duration.ofSeconds(isTransfer ? 600 : 0);
      });
      SimulatedProcess process = fixture.cluster.startClientProcess();
      BackupClient operator = fixture.cluster.connectClient(process).getBackupClient();
      CompletableFuture<BackupJobStatus> backup =
          process
              .getScheduler()
              .startTask(
                  "backup",
                  () ->
                      operator.createBackup(
                          getLocation(), BackupOptions.getDefaultInstance(), _ -> {}));
      while (!isUploading.get()) {
        fixture.simulation.runFor(Duration.ofMillis(10));
      }

      // These loads make every file of the cut obsolete.
      for (int load = 0; load < 20; load++) {
        String city = "city of load " + load;
        fixture.loadRows(
            List.of("id", "city"),
            IntStream.range(0, 5 * GROUP_COUNT)
                .mapToObj(row -> List.of(Integer.toString(row), city))
                .toList());
      }
      fixture.simulation.runFor(Duration.ofSeconds(75));
      network.setRequestDelays(_ -> Duration.ZERO);
      fixture.client.getEnvironment().scheduler().await(backup);

      restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("copy").build());
      assertThat(readRows(fixture, "copy")).isEqualTo(expectedRows);
    }
  }

  @Test
  void backupTakesAnotherCutIfAllReplicasHaveLostTheirs() {
    try (var fixture = new ClusterFixture(1, 3, /* snapshotInterval= */ 1, 1_000)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.runOnNextRequest(
          "backup.transferShard",
          () -> {
            for (int node = 0; node < 3; node++) {
              fixture.cluster.getProcess(node).kill();
              fixture.cluster.startNode(node);
            }
          });

      createBackup(fixture);
      restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("copy").build());

      assertThat(readRows(fixture, "copy")).isEqualTo(readRows(fixture, TABLE));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "backup.transferShard, true",
    "backup.transferShard, false",
    "shard.appendCommand, true"
  })
  void restoreSurvivesTheLossOfANode(String faultMethod, boolean isControllerLeader) {
    Map<String, String> expectedRows = backUpTwoTables();

    try (var copy = new ClusterFixture(2, 3)) {
      int victim =
          (copy.cluster.getStatus().getControllerLeader() + (isControllerLeader ? 0 : 1)) % 3;
      copy.runOnNextRequest(faultMethod, () -> copy.cluster.getProcess(victim).losePower());

      restoreBackup(copy, LATEST);

      assertThat(readRows(copy, TABLE)).isEqualTo(expectedRows);
      assertThat(copy.admin.listTables()).hasSize(2);
    }
  }

  @Test
  void restoresAnEarlierStateBesideTheLiveTable() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.passes.setSchedule(TABLE, Duration.ofDays(1));
      fixture.simulation.runFor(Duration.ofSeconds(5));
      Map<String, String> earlierRows = readRows(fixture, TABLE);
      String id = createBackup(fixture).getSummary().getId();
      fixture.client.openTable(TABLE).put(Key.of("1"), Map.of("city", "later"));
      createBackup(fixture);
      RestoreOptions.Builder options = RestoreOptions.newBuilder().setBackupId(id);

      assertThatThrownBy(() -> restoreBackup(fixture, options.build()))
          .hasFieldOrPropertyWithValue("code", ErrorCode.TABLE_EXISTS);
      restoreBackup(fixture, options.addTables(TABLE).setNewName("earlier").build());

      assertThat(readRows(fixture, TABLE)).isNotEqualTo(earlierRows);
      fixture.admin.dropTable(TABLE);
      fixture.simulation.runFor(Duration.ofMinutes(3));
      restartNodes(fixture);
      assertThat(readRows(fixture, "earlier")).isEqualTo(earlierRows);
      assertThat(fixture.passes.listPasses("earlier").getScheduleIntervalMillis()).isZero();
    }
  }

  @Test
  void backupLeavesADryRunAndAPinnedVersionValid() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      Pass dryRun = fixture.passes.repairTable(TABLE, REPAIR.toBuilder().setDryRun(true).build());
      try (TableView view = fixture.client.openTable(TABLE).pinVersion()) {
        createBackup(fixture);

        assertThat(view.get(Key.of("0"))).isPresent();
      }
      assertThat(fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun.getNumber())).getState())
          .isEqualTo(Pass.State.COMMITTED);
    }
  }

  @ParameterizedTest
  @CsvSource({".backup, 3", ".group, 3", ".segment, 3", ".segment, 2"})
  void damagedOrIncompleteBackupIsRefusedAndChangesNothing(String suffix, int nodeCount)
      throws IOException {
    var _ = backUpTwoTables();
    Path file =
        listFiles().stream().filter(path -> path.toString().endsWith(suffix)).toList().getLast();
    byte[] content = Files.readAllBytes(file);
    byte[] damagedContent = content.clone();
    damagedContent[content.length / 2] ^= 1;

    try (var copy = new ClusterFixture(2, nodeCount)) {
      for (byte[] bytes : List.of(damagedContent, Arrays.copyOf(content, content.length - 1))) {
        Files.write(file, bytes);
        assertRefused(copy, file + " fails its checksum");
      }
      Files.delete(file);
      assertRefused(
          copy, suffix.equals(".backup") ? "has no complete backup" : file + " is missing");

      Files.write(file, content);
      restoreBackup(copy, LATEST);
      assertThat(copy.admin.listTables()).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void tableKeepsTheShardCountOfItsBackup(int nodeCount) {
    Map<String, String> expectedRows;
    try (var original = new ClusterFixture(1, 3)) {
      original.loadDirtyTable(20);
      expectedRows = readRows(original, ClusterFixture.TABLE);
      createBackup(original);
    }

    try (var copy = new ClusterFixture(2, nodeCount)) {
      FdRepairClient outdatedClient = copy.cluster.connectClient(copy.cluster.startClientProcess());
      restoreBackup(copy, LATEST);
      assertThat(readRows(copy, ClusterFixture.TABLE)).isEqualTo(expectedRows);
      assertThat(copy.admin.getClusterStatus().getShardCount())
          .isEqualTo(Math.max(6, 2 * nodeCount));
      assertThat(copy.client.openTable(TABLE).getShardCount()).isEqualTo(6);
      Table table = outdatedClient.openTable(ClusterFixture.TABLE);
      assertThat(expectedRows.keySet()).allMatch(id -> table.get(Key.of(id)).isPresent());

      IntStream.range(0, nodeCount).forEach(node -> copy.cluster.getProcess(node).losePower());
      IntStream.range(0, nodeCount).forEach(copy.cluster::startNode);
      copy.cluster.awaitReady();
      copy.loadDirtyTable(30);
      assertThat(
              copy.passes
                  .repairTable(ClusterFixture.TABLE, PassOptions.getDefaultInstance())
                  .getStatistics()
                  .getRewrites())
          .isEqualTo(30);
      assertThat(copy.countViolations()).isZero();
      assertThat(readRows(copy, ClusterFixture.TABLE)).hasSize(150);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "4, 2, membership.saveShardMap",
    "4, 3, membership.saveShardMap",
    "6, 5, membership.saveShardMap",
    "4, 2, backup.transferShard",
    "4, 5, backup.transferShard"
  })
  void changeOfTheShardCountSurvivesARestartOfTheControllerLeader(
      int originalNodeCount, int nodeCount, String faultMethod) {
    Map<String, String> expectedRows;
    try (var original = new ClusterFixture(1, originalNodeCount)) {
      original.loadDirtyTable(20);
      expectedRows = readRows(original, TABLE);
      createBackup(original);
    }

    try (var copy = new ClusterFixture(2, nodeCount)) {
      int leader = copy.cluster.getStatus().getControllerLeader();
      var hasRestarted = new AtomicBoolean();
      copy.runOnNextRequest(
          faultMethod,
          () -> {
            copy.cluster.getProcess(leader).losePower();
            copy.cluster.startNode(leader);
            hasRestarted.set(true);
          });

      restoreBackup(copy, LATEST);

      assertThat(hasRestarted).isTrue();
      copy.cluster.awaitReady();
      assertThat(readRows(copy, TABLE)).isEqualTo(expectedRows);
      assertThat(copy.client.openTable(TABLE).getShardCount()).isEqualTo(2 * originalNodeCount);
      assertThat(copy.admin.getClusterStatus().getShardCount())
          .isEqualTo(2 * Math.max(originalNodeCount, nodeCount));
    }
  }

  @Test
  void backupFromBeforeASplitIsRestoredBesideTheLiveTableAndSurvivesAnExpiry() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      Map<String, String> rowsBeforeSplit = readRows(fixture, TABLE);
      createBackup(fixture);
      fixture.splitShards(12);
      assertThat(fixture.passes.repairTable(TABLE, REPAIR).getState())
          .isEqualTo(Pass.State.COMMITTED);
      Map<String, String> rowsAfterSplit = readRows(fixture, TABLE);

      restoreBackup(fixture, RestoreOptions.newBuilder().setNewName("before").build());
      fixture.awaitBalance();
      fixture
          .client
          .getBackupClient()
          .createBackup(getLocation(), BackupOptions.newBuilder().setKeepCount(1).build(), _ -> {});
      restoreBackup(
          fixture, RestoreOptions.newBuilder().addTables("before").setNewName("again").build());

      assertThat(readRows(fixture, TABLE)).isEqualTo(rowsAfterSplit).isNotEqualTo(rowsBeforeSplit);
      for (String copy : List.of("before", "again")) {
        assertThat(fixture.client.openTable(copy).getShardCount()).isEqualTo(12);
        assertThat(readRows(fixture, copy)).isEqualTo(rowsBeforeSplit);
      }
    }
  }

  @Test
  void restoreBesideATableWithFewerShardsSplitsThatTable() {
    var _ = backUpTwoTables();

    try (var fixture = new ClusterFixture(2, 1)) {
      fixture.admin.createTable("existing", Schema.of(List.of("id"), List.of("id"), List.of()));
      Table existing = fixture.client.openTable("existing");
      existing.put(Key.of("1"), Map.of());

      restoreBackup(fixture, LATEST);
      fixture.awaitBalance();

      assertThat(fixture.client.openTable("existing").getShardCount()).isEqualTo(6);
      assertThat(existing.get(Key.of("1"))).isPresent();
      assertThat(readRows(fixture, TABLE)).isNotEmpty();
    }
  }

  @Test
  void backupOfALaterReleaseIsRefused() throws IOException {
    String key = "backups/20300101-000000-000.backup";
    byte[] manifest = BackupManifest.newBuilder().setFormatVersion(99).build().toByteArray();
    Files.createDirectory(directory.resolve("backups"));
    Files.write(
        directory.resolve(key),
        Bytes.concat(
            manifest,
            Hashing.sha256().hashBytes(Bytes.concat(key.getBytes(UTF_8), manifest)).asBytes()));

    try (var fixture = new ClusterFixture(1, 1)) {
      assertRefused(fixture, key + " has format version 99");
    }
  }

  @Test
  void incrementStoresOnlyNewOrMissingFiles() throws IOException {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(2_000);
      fixture.simulation.runFor(Duration.ofSeconds(30));
      long fullBytes = createBackup(fixture).getSummary().getNewBytes();
      fixture.client.openTable(TABLE).put(Key.of("1"), Map.of("city", "later"));

      assertThat(createBackup(fixture).getSummary().getNewBytes()).isBetween(1L, fullBytes / 20);

      Path segment =
          listFiles().stream()
              .filter(path -> path.toString().endsWith(".segment"))
              .findAny()
              .orElseThrow();
      Files.delete(segment);
      createBackup(fixture);
      assertThat(segment).exists();
    }
  }

  @Test
  void scheduleKeepsTheLatestBackupsAndOnlyTheirFiles() throws IOException {
    try (var fixture = new ClusterFixture(1, 3)) {
      BackupClient backups = fixture.client.getBackupClient();
      fixture.loadDirtyTable(GROUP_COUNT);
      createBackup(fixture);
      List<Path> firstFiles = listFiles();
      fixture.admin.dropTable(TABLE);
      fixture.loadDirtyTable(GROUP_COUNT + 1);
      backups.setSchedule(
          BackupSchedule.newBuilder()
              .setLocation(getLocation())
              .setOptions(BackupOptions.newBuilder().setKeepCount(2))
              .setIntervalMillis(10_000)
              .build());
      fixture.cluster.getProcess(fixture.cluster.getStatus().getControllerLeader()).kill();
      fixture.simulation.runFor(Duration.ofSeconds(45));

      assertThat(listFiles()).doesNotContainAnyElementsOf(firstFiles);
      try (var repository = new BackupRepository(getLocation())) {
        List<BackupSummary> kept = repository.verifyBackups(_ -> {});
        assertThat(kept).hasSize(2).allMatch(backup -> backup.getProblem().isEmpty());
        assertThat(backups.getStatus().getLastBackupTimeMillis())
            .isEqualTo(kept.getLast().getTimeMillis());
      }
    }
  }

  @Test
  void abortedRestoreLeavesNoTable() {
    var _ = backUpTwoTables();

    try (var copy = new ClusterFixture(2, 3)) {
      SimulatedProcess process = copy.cluster.startClientProcess();
      BackupClient operator = copy.cluster.connectClient(process).getBackupClient();
      copy.runOnNextRequest(
          "backup.transferShard",
          () -> process.getScheduler().startDetachedTask("abort", operator::abortJob));

      assertRefused(copy, "an operator aborted the job");
    }
  }

  /** Leaves archived passes, an edit, an exception, an index, a schedule and a dry run. */
  private static void createHistory(ClusterFixture fixture) {
    fixture.loadDirtyTable(GROUP_COUNT);
    Table table = fixture.client.openTable(TABLE);
    // The original's log positions and logical time must be far ahead of a new cluster's.
    for (int index = 0; index < 600; index++) {
      table.put(Key.of(Integer.toString(index % 150)), Map.of("zip", "zip" + index % 150 / 5));
    }
    fixture.simulation.runFor(Duration.ofMinutes(2));
    Pass first = fixture.passes.repairTable(TABLE, REPAIR);
    var _ = rejectRow(fixture, first.getNumber(), "0");
    for (int index = 0; index < 12; index++) {
      table.put(Key.of("12"), Map.of("city", "typo" + index));
      var _ = fixture.passes.repairTable(TABLE, REPAIR);
    }
    fixture.admin.createIndex(TABLE, "city", "by_city");
    table.put(Key.of("21"), Map.of("city", "renamed"));
    var _ = fixture.passes.repairTable(TABLE, REPAIR.toBuilder().setDryRun(true).build());
    fixture.passes.setSchedule(TABLE, Duration.ofDays(1));
    fixture.simulation.runFor(Duration.ofSeconds(30));
  }

  /**
   * Returns the results of operations that depend on every part of the table's state. A log is read
   * shard by shard, so its lines are grouped as a split into {@code shardCount} shards would. A
   * count of 1 keeps their order.
   */
  private static List<Object> continueHistory(ClusterFixture fixture, int shardCount) {
    Table table = fixture.client.openTable(TABLE);
    var partitioner = new Partitioner(table.getSchema(), shardCount);
    Comparator<RewriteEntry> shardOrder =
        Comparator.comparingInt(line -> partitioner.getShardOfKey(line.key().values()));
    List<Object> results = new ArrayList<>();
    results.add(readRows(fixture, TABLE));
    results.add(table.getDescriptor().getIndexesMap());
    results.add(table.getDescriptor().getVersion());
    results.add(fixture.passes.listPasses(TABLE).getScheduleIntervalMillis());
    results.add(ImmutableList.copyOf(fixture.passes.readAllPasses(TABLE)));
    results.add(table.getReviewReader().listExceptions());
    table.put(Key.of("22"), Map.of("city", "renamed again"));
    table.put(Key.of("35"), Map.of("city", "city7"));
    int dryRun = fixture.passes.listPasses(TABLE).getPassesList().getLast().getNumber();
    for (Supplier<Pass> step :
        List.<Supplier<Pass>>of(
            () -> fixture.awaitPass(fixture.passes.startApply(TABLE, dryRun)),
            () -> fixture.passes.repairTable(TABLE, REPAIR),
            () -> rejectRow(fixture, 1, "50"),
            () -> fixture.awaitPass(fixture.passes.startUndo(TABLE, 1)),
            () -> fixture.passes.repairTable(TABLE, REPAIR))) {
      Pass pass = step.get();
      assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
      results.add(
          List.of(
              pass.getNumber(),
              pass.getStatistics().getIncremental(),
              pass.getStatistics().getCellsSkipped()));
      results.add(
          ImmutableList.sortedCopyOf(shardOrder, table.getRewriteLog().readPass(pass.getNumber())));
      results.add(readRows(fixture, TABLE));
    }
    return results;
  }

  private static Pass rejectRow(ClusterFixture fixture, int pass, String key) {
    RewriteEntry entry =
        Iterables.find(
            fixture.client.openTable(TABLE).getRewriteLog().readPass(pass),
            rewrite -> rewrite.key().equals(Key.of(key)));
    return fixture.awaitPass(fixture.passes.startReject(TABLE, pass, List.of(entry.decisionId())));
  }

  /** Inserts numbered rows one after the other. Client 0 inserts a twin in the same transaction. */
  private static void startWriter(ClusterFixture fixture, int client, int[] acknowledgedCounts) {
    SimulatedProcess process = fixture.cluster.startClientProcess();
    Table table = fixture.cluster.connectClient(process).openTable(fixture.admin.getTable(TABLE));
    process
        .getScheduler()
        .startDetachedTask(
            "writer",
            () -> {
              while (true) {
                String key = "client" + client + "-" + acknowledgedCounts[client];
                var _ =
                    table.writeAll(
                        Stream.of(key, "twin-" + key)
                            .limit(client == 0 ? 2 : 1)
                            .map(id -> Mutation.put(Key.of(id)).set("zip", id))
                            .toList());
                acknowledgedCounts[client]++;
              }
            });
  }

  private Map<String, String> backUpTwoTables() {
    try (var original = new ClusterFixture(1, 3)) {
      original.loadDirtyTable(GROUP_COUNT);
      var _ = original.admin.createTable("another", original.client.openTable(TABLE).getSchema());
      createBackup(original);
      return readRows(original, TABLE);
    }
  }

  private void assertRefused(ClusterFixture fixture, String expectedMessage) {
    int shardCount = fixture.admin.getClusterStatus().getShardCount();
    assertThatThrownBy(() -> restoreBackup(fixture, LATEST)).hasMessageContaining(expectedMessage);
    assertThat(fixture.admin.getClusterStatus().getShardCount()).isEqualTo(shardCount);
    assertThat(fixture.admin.listTables()).isEmpty();
  }

  @CanIgnoreReturnValue
  private BackupJobStatus createBackup(ClusterFixture fixture) {
    return fixture
        .client
        .getBackupClient()
        .createBackup(getLocation(), BackupOptions.getDefaultInstance(), _ -> {});
  }

  private void restoreBackup(ClusterFixture fixture, RestoreOptions options) {
    fixture.client.getBackupClient().restoreBackup(getLocation(), options, _ -> {});
  }

  private BackupLocation getLocation() {
    return BackupLocation.newBuilder().setUri(directory.toString()).build();
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static Map<String, String> readRows(ClusterFixture fixture, String table) {
    Map<String, String> rows = new TreeMap<>();
    try (RowCursor cursor = fixture.client.openTable(table).scan(Scan.ALL)) {
      cursor.forEach(
          row -> rows.put(row.getText("id"), row.getText("zip") + "," + row.getText("city")));
    }
    return rows;
  }

  private static void restartNodes(ClusterFixture fixture) {
    for (int node = 0; node < fixture.cluster.getNodeCount(); node++) {
      fixture.cluster.getProcess(node).losePower();
    }
    for (int node = 0; node < fixture.cluster.getNodeCount(); node++) {
      fixture.cluster.startNode(node);
    }
    fixture.cluster.awaitReady();
  }
}
