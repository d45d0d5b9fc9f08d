package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every kind of change is followed by a pass whose index lacks it, and whose log must equal a full
 * pass's.
 */
class IndexedPassTest {
  private static final List<String> COLUMNS = List.of("id", "a", "b", "c", "d");
  private static final String RULES =
      "a -> b\nb -> c where d != 'v1'\nc ~> d\nignore a = 'v2'\ntrust d = 'v3' weight 3";
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 90;
  private static final int GROUP_COUNT = 15;

  /** So many overlays make a compaction due. */
  private static final int COMPACTED_LOAD_COUNT = 17;

  private static final PassOptions OPTIONS = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  /** A pass logs an error, and repeats its work without the index, if that fails the recheck. */
  private final List<String> loggedErrors = new ArrayList<>();

  private final ErrorLogCollector errorCollector = new ErrorLogCollector(loggedErrors);
  private ClusterFixture fixture;
  private SplittableRandom random;
  private Table table;

  /** A node that has a part of the index. */
  private int workerNode;

  @AfterEach
  void stopCluster() {
    fixture.close();
    errorCollector.close();
    assertThat(loggedErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void passWithAStaleOrMissingIndexEqualsAFullPass(int nodeCount) {
    random = new SplittableRandom(nodeCount);
    fixture = new ClusterFixture(nodeCount, nodeCount);
    loadRows(0, ROW_COUNT);
    fixture.admin.setRules(TABLE, RULES);
    table = fixture.client.openTable(TABLE);
    fixture.awaitRetainedIndex();

    List<Runnable> steps =
        Arrays.asList(
            this::editRows,
            this::deleteAndInsertRows,
            () -> loadRows(ROW_COUNT - 10, 20),
            this::compactTable,
            this::repairAndUndo,
            this::repairAndReject);
    Collections.shuffle(steps, random);
    for (Runnable step : steps) {
      step.run();
      assertPassEqualsFullPass("indexed");
    }
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isOne();

    fixture.admin.setRules(TABLE, RULES + "\nb -> a");
    assertPassEqualsFullPass("full");
    fixture.awaitRetainedIndex();
    editRows();
    assertPassEqualsFullPass("indexed");

    fixture.cluster.getProcess(0).kill();
    fixture.cluster.startNode(0);
    fixture.cluster.awaitReady();
    assertPassEqualsFullPass("indexed");
    deleteAndInsertRows();
    compactTable();
    assertPassEqualsFullPass("indexed");
  }

  @Test
  void indexSurvivesAPowerLossOfAllNodesAndEndsWithItsTable() {
    startIndexedTable();
    compactTable();

    for (int node = 0; node < NODE_COUNT; node++) {
      fixture.cluster.getProcess(node).losePower();
    }
    IntStream.range(0, NODE_COUNT).forEach(fixture.cluster::startNode);
    fixture.cluster.awaitReady();

    assertPassEqualsFullPass("indexed");
    fixture.awaitRetainedIndex();
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isZero();
    fixture.admin.dropTable(TABLE);
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(listIndexFiles("")).isEmpty();
  }

  /** The periodic check runs while the worker is down. */
  @ParameterizedTest
  @CsvSource({"90, true", "400, false"})
  void indexIsRebuiltOnlyAfterALongAbsence(int absenceSeconds, boolean keepsIndex) {
    startIndexedTable();
    List<Path> files = listIndexFiles("/index");

    fixture.cluster.getProcess(workerNode).kill();
    fixture.simulation.runFor(Duration.ofSeconds(absenceSeconds));
    fixture.cluster.startNode(workerNode);
    fixture.cluster.awaitReady();
    fixture.simulation.runFor(Duration.ofMinutes(2));

    assertThat(listIndexFiles("/index").equals(files)).isEqualTo(keepsIndex);
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getState())
        .isEqualTo(RetainedIndexStatus.State.CURRENT);
    assertPassEqualsFullPass("indexed");
  }

  @ParameterizedTest
  @CsvSource({"/index, false", "/index, true", ".segment, false", ".segment, true", ".list, true"})
  void damagedIndexIsRebuilt(String suffix, boolean restartsNode) {
    startIndexedTable();
    List<Path> damagedFiles = listIndexFiles(suffix);
    for (Path file : damagedFiles) {
      long byteCount = fixture.cluster.getDisk(workerNode).mount().getFileSize(file);
      for (long offset = 0; offset < byteCount; offset += 16) {
        fixture.cluster.getDisk(workerNode).flipBit(file, Byte.SIZE * offset);
      }
    }
    if (restartsNode) {
      fixture.cluster.getProcess(workerNode).kill();
      fixture.cluster.startNode(workerNode);
      fixture.cluster.awaitReady();
    }
    loadRows(0, ROW_COUNT);

    // The periodic check may find the damage before the pass.
    assertPassEqualsFullPass("full", "indexed");
    assertThat(listIndexFiles(suffix)).doesNotContainAnyElementsOf(damagedFiles);
    // The pass may have noticed the damage first in its recheck.
    loggedErrors.clear();
    editRows();
    commitRepair();
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertPassEqualsFullPass("indexed");
  }

  /** The indexed rows include inserts, changes and deletions that no compaction has written. */
  private void startIndexedTable() {
    random = new SplittableRandom(1);
    fixture = new ClusterFixture(1, NODE_COUNT);
    loadRows(0, ROW_COUNT);
    table = fixture.client.openTable(TABLE);
    compactTable();
    editRows();
    deleteAndInsertRows();
    fixture.admin.setRules(TABLE, RULES);
    fixture.awaitRetainedIndex();
    while (listIndexFiles("/index").isEmpty()) {
      workerNode++;
    }
  }

  private List<Path> listIndexFiles(String suffix) {
    return fixture.cluster.getDisk(workerNode).listFiles().stream()
        .filter(file -> file.toString().contains("retained-index"))
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  /** The checksums of the columns cannot show these changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passFindsSwappedCells(boolean isLoad) {
    fixture = new ClusterFixture(1, 1);
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id ->
                List.of(
                    Integer.toString(id), "a" + id % GROUP_COUNT, "b" + id % GROUP_COUNT, "c", "d"))
            .toList());
    fixture.admin.setRules(TABLE, "a -> b");
    table = fixture.client.openTable(TABLE);
    awaitCommit(fixture.passes.startRepair(TABLE, OPTIONS));
    fixture.awaitRetainedIndex();

    if (isLoad) {
      fixture.loadRows(List.of("id", "b"), List.of(List.of("0", "b1"), List.of("1", "b0")));
    } else {
      table.put(Key.of("0"), Map.of("b", "b1"));
      table.put(Key.of("1"), Map.of("b", "b0"));
    }

    assertPassEqualsFullPass("indexed");
    assertThat(fixture.passes.repairTable(TABLE, OPTIONS).getStatistics().getPlan())
        .isEqualTo("broadcast");
    assertThat(fixture.countViolations()).isZero();
  }

  private void editRows() {
    for (int count = 0; count < 8; count++) {
      table.put(drawKey(), Map.of(COLUMNS.get(random.nextInt(1, COLUMNS.size())), drawValue()));
    }
  }

  /** One deleted row comes back with other cells. */
  private void deleteAndInsertRows() {
    List<Key> keys = List.of(drawKey(), drawKey(), drawKey());
    for (Key key : keys) {
      var _ = table.delete(key);
    }
    for (Key key : List.of(keys.getFirst(), Key.of("new" + random.nextInt()))) {
      table.put(key, Map.of("a", drawValue(), "b", drawValue(), "d", drawValue()));
    }
  }

  private void compactTable() {
    for (int count = 0; count < COMPACTED_LOAD_COUNT; count++) {
      loadRows(random.nextInt(ROW_COUNT), 6);
    }
  }

  private void repairAndUndo() {
    int number = commitRepair();
    assertPassEqualsFullPass("indexed");
    awaitCommit(fixture.passes.startUndo(TABLE, number));
  }

  /** A rejection restores cells and marks them as excepted. */
  private void repairAndReject() {
    int number = commitRepair();
    List<Long> decisionIds =
        readLog(number).stream().map(RewriteEntry::decisionId).distinct().limit(3).toList();
    awaitCommit(fixture.passes.startReject(TABLE, number, decisionIds));
    assertThat(table.getReviewReader().listExceptions()).isNotEmpty();
  }

  private int commitRepair() {
    int number = fixture.passes.startRepair(TABLE, OPTIONS);
    awaitCommit(number);
    editRows();
    return number;
  }

  private void awaitCommit(int number) {
    assertThat(fixture.awaitPass(number).getState()).isEqualTo(Pass.State.COMMITTED);
  }

  private void assertPassEqualsFullPass(String... expectedPlans) {
    Pass pass = runDryRun(OPTIONS.toBuilder().putTuning("broadcast", "false"));
    List<List<Object>> rewrites = describeRewrites(pass);
    assertThat(pass.getStatistics().getPlan()).isIn((Object[]) expectedPlans);
    assertThat(rewrites)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            describeRewrites(runDryRun(OPTIONS.toBuilder().setFull(true))));
  }

  private Pass runDryRun(PassOptions.Builder options) {
    Pass pass = fixture.passes.repairTable(TABLE, options.setDryRun(true).build());
    assertThat(pass.getAbortReason()).isEmpty();
    return pass;
  }

  private List<List<Object>> describeRewrites(Pass pass) {
    return readLog(pass.getNumber()).stream()
        .map(entry ->
            Arrays.<Object>asList(
                entry.key(),
                entry.column(),
                entry.newValue(),
                entry.reason(),
                entry.explanation(),
                entry.confidence()))
        .toList();
  }

  private List<RewriteEntry> readLog(int number) {
    return Streams.stream(table.getRewriteLog().readPass(number)).toList();
  }

  private void loadRows(int firstId, int rowCount) {
    fixture.loadRows(
        COLUMNS, IntStream.range(firstId, firstId + rowCount).mapToObj(this::generateRow).toList());
  }

  /** Returns a row that satisfies the rules, apart from one random cell in ten. */
  private List<String> generateRow(int id) {
    List<String> row = new ArrayList<>(List.of(Integer.toString(id)));
    while (row.size() < COLUMNS.size()) {
      row.add(random.nextInt(10) == 0 ? drawValue() : "v" + id % GROUP_COUNT);
    }
    return row;
  }

  private Key drawKey() {
    return Key.of(Integer.toString(random.nextInt(ROW_COUNT)));
  }

  private String drawValue() {
    return "v" + random.nextInt(GROUP_COUNT);
  }
}
