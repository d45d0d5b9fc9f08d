package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.storage.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Flips bits in the files of a running node, under writes, loads, passes, undos and compactions.
 * Every response, every rewrite log and the rows of the other replicas must equal a model.
 */
class LiveCorruptionTest {
  private static final int POSITION_COUNT = Integer.getInteger("corruption.positionCount", 10);
  private static final long FIRST_SEED = Long.getLong("corruption.seed", 1);
  private static final int POSITIONS_PER_CLUSTER = 5;
  private static final int NODE_COUNT = 3;
  private static final int GROUP_COUNT = 300;
  private static final int GROUP_SIZE = 8;
  private static final int ROW_COUNT = GROUP_COUNT * GROUP_SIZE;
  private static final List<String> COLUMNS = List.of("id", "zip", "city", "state", "note");
  private static final int CITY = 2;
  private static final int NOTE = 4;

  /** Each step adds at least three overlays, and 16 make a compaction due. */
  private static final int STEPS_PER_POSITION = 6;

  private final Map<String, List<String>> expectedRows = new TreeMap<>();
  private final Set<String> plans = new TreeSet<>();
  private ClusterFixture fixture;
  private Table table;
  private SplittableRandom random;
  private int lastWrittenGroup;

  static IntStream listClusters() {
    return IntStream.range(0, Math.ceilDiv(POSITION_COUNT, POSITIONS_PER_CLUSTER));
  }

  @ParameterizedTest
  @MethodSource("listClusters")
  void flippedBitNeverLeavesItsReplica(int clusterIndex) {
    long seed = FIRST_SEED + clusterIndex;
    random = new SplittableRandom(seed);
    List<String> loggedErrors = new ArrayList<>();
    try (var newFixture = new ClusterFixture(seed, NODE_COUNT);
        var _ = new ErrorLogCollector(loggedErrors)) {
      fixture = newFixture;
      createTables();
      for (int position = 0; position < POSITIONS_PER_CLUSTER; position++) {
        runWithFlippedBit(random.nextInt(NODE_COUNT));
      }
    }
    assertThat(plans).contains("full", "broadcast", "indexed");
    assertThat(loggedErrors).noneMatch(error -> error.contains("unmapped"));
  }

  @Test
  void conditionalLoadOutlastsADamagedLeader() {
    try (var cluster = new ClusterFixture(1, NODE_COUNT)) {
      List<String> columns = List.of("id", "version");
      cluster.loadRows(columns, createVersions(1));
      cluster.simulation.runFor(Duration.ofSeconds(7));
      SimulatedDisk disk = cluster.cluster.getDisk(0);
      for (Path file : disk.listFiles()) {
        if (FileKind.SEGMENT.matchesName(file.toString())) {
          disk.flipBit(file, 1_000);
        }
      }

      var _ =
          cluster
              .client
              .getLoader()
              .loadRows(
                  LoadRequest.of(TABLE, List.of("id"), List.of()).withIfNewerColumn("version"),
                  new ListRowSource(columns, createVersions(2)),
                  _ -> {});

      assertThat(cluster.client.openTable(TABLE).count(Filter.equalTo("version", "2")))
          .isEqualTo(ROW_COUNT);
    }
  }

  private static List<List<String>> createVersions(int version) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(id -> List.of(Integer.toString(id), Integer.toString(version)))
        .toList();
  }

  private void createTables() {
    var _ =
        fixture
            .client
            .getLoader()
            .loadRows(
                LoadRequest.of("states", List.of("zip"), List.of()),
                new ListRowSource(
                    List.of("zip", "state"),
                    IntStream.range(0, GROUP_COUNT)
                        .mapToObj(group -> List.of("zip" + group, "state" + group % 7))
                        .toList()),
                _ -> {});
    loadRows(IntStream.range(0, ROW_COUNT));
    fixture.admin.setRules(
        TABLE, "zip -> city\nzip -> state from states\nprotect zip\nprefer majority for city");
    table = fixture.client.openTable(TABLE);
  }

  /** The first step has every section verified once, which alone would not find later damage. */
  private void runWithFlippedBit(int nodeId) {
    fixture.awaitRetainedIndex();
    runStep();
    fixture.simulation.schedule(
        Duration.ofMillis(random.nextInt(300)), () -> flipBit(fixture.cluster.getDisk(nodeId)));
    for (int step = 0; step < STEPS_PER_POSITION; step++) {
      runStep();
    }
    fixture.cluster.awaitReady();
    fixture.cluster.getProcess(nodeId).kill();
    assertRows();
    IntStream.range(0, NODE_COUNT).filter(other -> other != nodeId).forEach(this::verifyFiles);

    fixture.cluster.replaceDisk(nodeId, fixture.simulation.createDisk());
    fixture.cluster.startNode(nodeId);
    fixture.cluster.awaitReady();
  }

  /** Most files are small and obsolete, so half of the positions are drawn from the segments. */
  private void flipBit(SimulatedDisk disk) {
    boolean selectsSegment = random.nextBoolean();
    List<Path> files =
        disk.listFiles().stream()
            .filter(file -> !selectsSegment || FileKind.SEGMENT.matchesName(file.toString()))
            .toList();
    long bitIndex =
        random.nextLong(Byte.SIZE * files.stream().mapToLong(disk.mount()::getFileSize).sum());
    for (Path file : files) {
      long bitCount = Byte.SIZE * disk.mount().getFileSize(file);
      if (bitIndex >= 0 && bitIndex < bitCount) {
        disk.flipBit(file, bitIndex);
      }
      bitIndex -= bitCount;
    }
  }

  private void runStep() {
    List<String> expectedRewrites = IntStream.range(0, 4).mapToObj(_ -> writeTypo()).toList();
    writeConditionally();
    loadRows(random.ints(60, 0, ROW_COUNT).distinct().filter(row -> row % GROUP_SIZE > 1));
    Pass pass = runPass(random.nextInt(3) == 0, expectedRewrites);
    if (random.nextInt(4) == 0) {
      Pass undo = fixture.awaitPass(fixture.passes.startUndo(TABLE, pass.getNumber()));
      assertThat(undo.getStatistics().getRewrites()).isEqualTo(expectedRewrites.size());
      var _ = runPass(true, expectedRewrites);
    }
    String zip = "zip" + random.nextInt(GROUP_COUNT);
    assertThat(scanRows(Scan.ALL.withFilter(Filter.equalTo("zip", zip))))
        .containsExactlyElementsOf(
            expectedRows.values().stream().filter(row -> row.contains(zip)).toList());
  }

  /** Returns the rewrite that the next pass must make. No group gets two typos in one step. */
  private String writeTypo() {
    lastWrittenGroup = (lastWrittenGroup + 7) % GROUP_COUNT;
    String id = Integer.toString(lastWrittenGroup * GROUP_SIZE);
    String city = expectedRows.get(id).get(CITY);
    String typo = city + (char) random.nextInt('a', 'z' + 1);
    table.put(Key.of(id), Map.of("city", typo));
    return describeRewrite(Key.of(id), CITY, typo, city);
  }

  /** Every replica evaluates the conditions on its own files. */
  private void writeConditionally() {
    for (int write = 0; write < 10; write++) {
      String id = Integer.toString(random.nextInt(GROUP_COUNT) * GROUP_SIZE + 1);
      List<String> row = expectedRows.get(id);
      if (row == null) {
        row = createRow(Integer.parseInt(id));
        Mutation insert = Mutation.insert(Key.of(id));
        for (int column = 1; column < COLUMNS.size(); column++) {
          insert.set(COLUMNS.get(column), row.get(column));
        }
        assertThat(table.write(insert)).isTrue();
        expectedRows.put(id, row);
      } else {
        assertThat(table.get(Key.of(id)).map(LiveCorruptionTest::listCells)).contains(row);
        assertThat(
                table.write(
                    Mutation.delete(Key.of(id)).onlyIf(Filter.equalTo("note", row.get(NOTE)))))
            .isTrue();
        expectedRows.remove(id);
      }
    }
  }

  private Pass runPass(boolean isFull, List<String> expectedRewrites) {
    PassOptions.Builder options = PassOptions.newBuilder().setFull(isFull);
    if (random.nextBoolean()) {
      options.putTuning("broadcast", "false");
    }
    Pass pass = fixture.passes.repairTable(TABLE, options.build());
    plans.add(pass.getStatistics().getPlan());
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    assertThat(table.getRewriteLog().readPass(pass.getNumber()))
        .map(entry ->
            describeRewrite(entry.key(), entry.column(), entry.oldValue(), entry.newValue()))
        .containsExactlyInAnyOrderElementsOf(expectedRewrites);
    return pass;
  }

  private static String describeRewrite(Key key, int column, Object oldValue, Object newValue) {
    return "%s, column %d: %s to %s".formatted(key, column, oldValue, newValue);
  }

  private void loadRows(IntStream ids) {
    List<List<String>> rows = ids.mapToObj(this::createRow).toList();
    fixture.loadRows(COLUMNS, rows);
    rows.forEach(row -> expectedRows.put(row.getFirst(), row));
  }

  private List<String> createRow(int id) {
    int group = id / GROUP_SIZE;
    return List.of(
        Integer.toString(id),
        "zip" + group,
        "Springfield " + group,
        "state" + group % 7,
        "n" + random.nextInt(1_000));
  }

  private void assertRows() {
    assertThat(scanRows(Scan.ALL)).isEqualTo(List.copyOf(expectedRows.values()));
  }

  private List<List<String>> scanRows(Scan scan) {
    return table.scan(scan).toList().stream()
        .map(LiveCorruptionTest::listCells)
        .sorted(Comparator.comparing(List::getFirst))
        .toList();
  }

  private static List<String> listCells(Row row) {
    return COLUMNS.stream().map(row::getText).toList();
  }

  private void verifyFiles(int nodeId) {
    SimulatedDisk disk = fixture.cluster.getDisk(nodeId);
    disk.listFiles().stream()
        .filter(file ->
            Stream.of(FileKind.values()).anyMatch(kind -> kind.matchesName(file.toString())))
        .forEach(file -> TableFiles.verifyFile(disk.mount(), file));
  }
}
