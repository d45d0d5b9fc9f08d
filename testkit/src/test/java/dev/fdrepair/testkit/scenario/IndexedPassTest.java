package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Key;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every kind of change is followed by a pass whose index lacks it, and whose log must equal a full
 * pass's.
 */
class IndexedPassTest extends IndexedTableFixture {
  private static final int NODE_COUNT = 3;
  private static final int WORKER_NODE = 0;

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
    assertThat(getBuildCount()).isOne();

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
  void splitKeyOfOneWorkerLosesAllOfItsRows() {
    random = new SplittableRandom(1);
    fixture = new ClusterFixture(1, NODE_COUNT);
    loadRows(0, 10 * ROW_COUNT);
    table = fixture.client.openTable(TABLE);
    List<Key> keys =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> Key.of("skewed" + number))
            .filter(key -> table.getShard(key) == 0)
            .limit(60)
            .toList();
    keys.forEach(key -> table.put(key, Map.of("a", "placeholder", "b", key.toString())));
    fixture.admin.setRules(TABLE, "a -> b");
    fixture.awaitRetainedIndex();

    keys.forEach(key -> assertThat(table.delete(key)).isTrue());

    assertPassEqualsFullPass("indexed");
  }

  @Test
  void indexSurvivesAPowerLossOfAllNodesAndEndsWithItsTable() {
    startIndexedTable(new ClusterFixture(1, NODE_COUNT));
    compactTable();

    for (int node = 0; node < NODE_COUNT; node++) {
      fixture.cluster.getProcess(node).losePower();
    }
    IntStream.range(0, NODE_COUNT).forEach(fixture.cluster::startNode);
    fixture.cluster.awaitReady();

    assertPassEqualsFullPass("indexed");
    fixture.awaitRetainedIndex();
    assertThat(getBuildCount()).isZero();
    fixture.admin.dropTable(TABLE);
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(listIndexFiles(WORKER_NODE, "")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"/index, false", "/index, true", ".segment, false", ".segment, true", ".list, true"})
  void damagedIndexIsRebuilt(String suffix, boolean restartsNode) {
    startIndexedTable(new ClusterFixture(1, NODE_COUNT));
    List<Path> damagedFiles = listIndexFiles(WORKER_NODE, suffix);
    for (Path file : damagedFiles) {
      long byteCount = fixture.cluster.getDisk(WORKER_NODE).mount().getFileSize(file);
      for (long offset = 0; offset < byteCount; offset += 16) {
        fixture.cluster.getDisk(WORKER_NODE).flipBit(file, Byte.SIZE * offset);
      }
    }
    if (restartsNode) {
      fixture.cluster.getProcess(WORKER_NODE).kill();
      fixture.cluster.startNode(WORKER_NODE);
      fixture.cluster.awaitReady();
    }
    loadRows(0, ROW_COUNT);

    // The periodic check may find the damage before the pass.
    assertPassEqualsFullPass("full", "indexed");
    assertThat(listIndexFiles(WORKER_NODE, suffix)).doesNotContainAnyElementsOf(damagedFiles);
    // The pass may have noticed the damage first in its recheck.
    loggedErrors.clear();
    editRows();
    commitRepair();
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertPassEqualsFullPass("indexed");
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
}
