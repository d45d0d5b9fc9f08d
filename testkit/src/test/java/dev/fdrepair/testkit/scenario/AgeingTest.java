package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.RewriteLogReader;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a cluster keeps and frees after many operations. */
class AgeingTest {
  private static final int NODE_COUNT = 3;
  private static final int GROUP_COUNT = 20;
  private static final int PRODUCTION_SNAPSHOT_INTERVAL = 20_000;
  private static final int RECENT_PASS_COUNT = 10;
  private static final int FIRST_SECTION_OFFSET = 8;
  private static final Duration RELEASE_TIME = Duration.ofSeconds(100);

  private final ClusterFixture fixture =
      new ClusterFixture(
          Long.getLong("fdrepair.ageing.seed", 1),
          NODE_COUNT,
          PRODUCTION_SNAPSHOT_INTERVAL,
          RECENT_PASS_COUNT);
  private final PassClient passes = fixture.passes;

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void idleReplicasDeleteTheFilesOfADroppedTable() {
    loadAndRepair(GROUP_COUNT);
    loadAndRepair(GROUP_COUNT);
    assertThat(listFiles(".segment")).isNotEmpty();

    fixture.admin.dropTable(TABLE);
    fixture.simulation.runFor(RELEASE_TIME);

    assertThat(listFiles(".segment")).isEmpty();
    assertThat(listFiles(".patch")).isEmpty();
    rebuildNode(1);
    restartCluster();
    loadAndRepair(GROUP_COUNT);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void scheduleOnACleanTableAddsNoFiles() {
    loadAndRepair(GROUP_COUNT);
    fixture.simulation.runFor(RELEASE_TIME);
    List<Path> initialFiles = listFiles("");

    passes.setSchedule(TABLE, Duration.ofSeconds(1));
    fixture.simulation.runFor(Duration.ofSeconds(RECENT_PASS_COUNT - 1));

    assertThat(passes.listPasses(TABLE).getPassesCount()).isGreaterThan(RECENT_PASS_COUNT / 2);
    assertThat(listFiles("")).hasSameElementsAs(initialFiles);
  }

  @Test
  void rebuildDoesNotWaitForAHeartbeatPerPatch() {
    for (int count = 0; count < 25; count++) {
      loadAndRepair(GROUP_COUNT);
    }
    long startNanos = fixture.simulation.getNanoTime();

    rebuildNode(1);

    assertThat(Duration.ofNanos(fixture.simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void archivedPassesStayUsableUntilTheyAreDeleted() {
    loadAndRepair(GROUP_COUNT);
    int manualPassCount = 25;
    for (int count = 1; count < manualPassCount; count++) {
      loadAndRepair(GROUP_COUNT / 2);
    }
    passes.setSchedule(TABLE, Duration.ofSeconds(1));
    fixture.simulation.runFor(Duration.ofSeconds(2 * RECENT_PASS_COUNT));
    passes.setSchedule(TABLE, Duration.ZERO);
    fixture.simulation.runFor(RELEASE_TIME);
    IntStream.range(0, NODE_COUNT).forEach(this::rebuildNode);
    restartCluster();
    Table table = fixture.client.openTable(TABLE);

    assertThat(passes.listPasses(TABLE).getPassesList())
        .hasSize(RECENT_PASS_COUNT + PassHistory.RETAINED_COMMITTED_PASSES);
    assertThat(listFiles(".archive")).isNotEmpty();
    assertThat(passes.readAllPasses(TABLE))
        .filteredOn(pass -> !pass.getScheduled())
        .hasSize(manualPassCount);
    assertThatThrownBy(() -> passes.getPass(TABLE, manualPassCount + 1))
        .hasMessageContaining("a scheduled pass that changed nothing");
    assertThat(table.getRewriteLog().findRewrites(Key.of("0")))
        .map(RewriteEntry::pass)
        .isEqualTo(IntStream.rangeClosed(1, manualPassCount).boxed().toList());
    assertThat(table.getRewriteLog().readPass(1)).hasSize(GROUP_COUNT);
    assertThat(fixture.admin.getRules(TABLE, 1).getVersion()).isEqualTo(1);

    Pass undo = fixture.awaitPass(passes.startUndo(TABLE, 1));

    assertThat(undo.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT / 2);
    assertThat(undo.getStatistics().getCellsSkipped()).isEqualTo(GROUP_COUNT / 2);
    assertThat(fixture.countViolations()).isEqualTo(GROUP_COUNT / 2);

    passes.deletePassesBefore(TABLE, 3);
    assertThatThrownBy(() -> passes.startUndo(TABLE, 2)).hasMessageContaining("has no pass 2");
    assertThat(table.getRewriteLog().findRewrites(Key.of("0"))).hasSize(manualPassCount - 2);
    passes.deletePassesBefore(TABLE, manualPassCount + 1);
    fixture.simulation.runFor(RELEASE_TIME);

    assertThat(listFiles(".archive")).isEmpty();
    assertThat(PassLog.openLog(fixture.client, table, undo.getNumber()).rules()).hasSize(1);
  }

  /** After 40 passes each unarchived patch is still an overlay, so a smaller file replaces it. */
  @ParameterizedTest
  @CsvSource({"40,0", "44,1"})
  void deletingManyPassesFreesTheirFilesWithFewConcurrentTasks(
      int passCount, int minFreedFileCount) {
    for (int count = 1; count < passCount; count++) {
      loadAndRepair(GROUP_COUNT);
    }
    List<Path> earlierPatches = listFiles(".patch");
    loadAndRepair(GROUP_COUNT);
    fixture.simulation.runFor(RELEASE_TIME);
    int initialPatchCount = listFiles(".patch").size();
    long initialByteCount = countPatchBytes();
    assertThat(listFiles(".patch")).containsAnyElementsOf(earlierPatches);
    List<SimulatedScheduler> schedulers =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(nodeId -> fixture.cluster.getProcess(nodeId).getScheduler())
            .toList();
    schedulers.forEach(SimulatedScheduler::resetPeakTaskCount);

    passes.deletePassesBefore(TABLE, passCount);
    fixture.simulation.runFor(RELEASE_TIME);

    assertThat(listFiles(".archive")).isEmpty();
    assertThat(listFiles(".patch"))
        .hasSizeLessThanOrEqualTo(initialPatchCount - minFreedFileCount)
        .doesNotContainAnyElementsOf(earlierPatches);
    assertThat(countPatchBytes()).isLessThan(initialByteCount);
    assertThat(schedulers)
        .allSatisfy(scheduler ->
            assertThat(scheduler.getPeakTaskCount()).isBetween(1, 2 * RECENT_PASS_COUNT));
  }

  @Test
  void deletionFreesALogThatALaterSnapshotHasAsAnOverlay() {
    fixture.loadDirtyTable(GROUP_COUNT);
    SplittableRandom random = fixture.simulation.splitRandom();
    String longValue =
        random.longs(2_000).mapToObj(Long::toHexString).collect(Collectors.joining());
    fixture.loadRows(List.of("id", "city"), List.of(List.of("0", longValue)));
    PassOptions options = PassOptions.newBuilder().setMaxRewriteShare(1).build();
    assertThat(passes.repairTable(TABLE, options).getStatistics().getRewrites())
        .isEqualTo(GROUP_COUNT);
    var _ = passes.repairTable(TABLE, options);
    Table table = fixture.client.openTable(TABLE);
    List<Row> expectedRows = table.scan(Scan.ALL).toList();
    long initialByteCount = countPatchBytes();

    passes.deletePassesBefore(TABLE, 2);
    fixture.simulation.runFor(RELEASE_TIME);

    assertThat(countPatchBytes()).isLessThan(initialByteCount / 4);
    rebuildNode(1);
    restartCluster();
    assertThat(table.scan(Scan.ALL).toList()).containsExactlyInAnyOrderElementsOf(expectedRows);
    try (TableView snapshot = table.openBeforePass(2)) {
      assertThat(snapshot.scan(Scan.ALL).toList())
          .containsExactlyInAnyOrderElementsOf(expectedRows);
    }
  }

  @Test
  void archivingLosesNothingToPowerLossesOrCorruptFiles() {
    SplittableRandom random = fixture.simulation.splitRandom();
    fixture.loadDirtyTable(GROUP_COUNT);
    RewriteLogReader logs = fixture.client.openTable(TABLE).getRewriteLog();
    List<List<RewriteEntry>> expectedLogs = new ArrayList<>();
    for (int number = 1; number <= 40; number++) {
      if (number % 3 == 0) {
        int nodeId = random.nextInt(NODE_COUNT);
        fixture.simulation.schedule(
            Duration.ofMillis(random.nextInt(300)), () -> restartNode(nodeId));
      }
      loadAndRepair(GROUP_COUNT);
      expectedLogs.add(Lists.newArrayList(logs.readPass(number)));
      fixture.simulation.runFor(Duration.ofSeconds(1));
      fixture.cluster.awaitReady();
    }
    corruptArchives(fixture.cluster.getStatus().getControllerLeader());

    for (int number = 1; number <= expectedLogs.size(); number++) {
      assertThat(logs.readPass(number)).containsExactlyElementsOf(expectedLogs.get(number - 1));
    }
  }

  @Test
  void onlyAChangedStatementTurnsTheScheduleOff() {
    fixture.loadDirtyTable(1);
    String text = fixture.admin.getRules(TABLE).getText();
    passes.setSchedule(TABLE, Duration.ofHours(1));

    SetRulesResponse identical = fixture.admin.setRules(TABLE, text);
    SetRulesResponse commented = fixture.admin.setRules(TABLE, "# comment\n" + text);

    assertThat(identical.getCurrent().getVersion()).isEqualTo(1);
    assertThat(commented.getCurrent().getVersion()).isEqualTo(2);
    assertThat(passes.listPasses(TABLE).getScheduleIntervalMillis()).isPositive();
    assertThat(fixture.admin.setRules(TABLE, "zip -> city").getScheduleDisabled()).isTrue();
    assertThat(passes.listPasses(TABLE).getScheduleIntervalMillis()).isZero();
  }

  private void loadAndRepair(int groupCount) {
    fixture.loadDirtyTable(groupCount);
    Pass pass = passes.repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(groupCount);
  }

  private void rebuildNode(int nodeId) {
    fixture.cluster.getProcess(nodeId).kill();
    fixture.cluster.replaceDisk(nodeId, fixture.simulation.createDisk());
    fixture.cluster.startNode(nodeId);
    fixture.cluster.awaitReady();
  }

  private void restartNode(int nodeId) {
    fixture.cluster.getProcess(nodeId).kill();
    fixture.cluster.getDisk(nodeId).losePower();
    fixture.cluster.startNode(nodeId);
  }

  private void restartCluster() {
    IntStream.range(0, NODE_COUNT).forEach(this::restartNode);
    fixture.cluster.awaitReady();
  }

  private void corruptArchives(int nodeId) {
    Disk disk = fixture.cluster.getProcess(nodeId).getEnvironment().disk();
    List<Path> files = listFiles(".archive").stream().distinct().filter(disk::exists).toList();
    assertThat(files).hasSizeGreaterThan(NODE_COUNT);
    for (Path file : files) {
      byte[] content = disk.readFile(file);
      content[FIRST_SECTION_OFFSET] ^= 1;
      disk.writeFileAtomically(file, content);
    }
  }

  private long countPatchBytes() {
    Disk disk = fixture.cluster.getProcess(0).getEnvironment().disk();
    return listFiles(".patch").stream()
        .distinct()
        .filter(disk::exists)
        .mapToLong(file -> disk.readFile(file).length)
        .sum();
  }

  private List<Path> listFiles(String suffix) {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(fixture.cluster::getDisk)
        .flatMap(disk -> disk.listFiles().stream())
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }
}
