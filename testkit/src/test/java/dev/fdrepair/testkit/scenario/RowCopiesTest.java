package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RowCopiesTest {
  /** Each of the two shards gets a segment that no compaction joins. */
  private static final int ROW_COUNT = 18_000;

  private static final Duration UPDATE_DELAY = Duration.ofSeconds(10);

  private final ClusterFixture fixture = new ClusterFixture(1, 1);
  private final SimulatedDisk disk = fixture.cluster.getDisk(0);

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void onlyATableThatIsReadAndExceedsTheCacheGetsCopies() {
    loadRows();
    readRows();
    assertThat(listCopies()).isEmpty();

    restartNode(1);
    assertThat(listCopies()).isEmpty();
    readRows();
    assertThat(listCopies()).hasSize(2);

    fixture.admin.dropTable(TABLE);
    fixture.simulation.runFor(Duration.ofMinutes(11));
    assertThat(listCopies()).isEmpty();
  }

  @Test
  void copiesSurviveARestartAndDamagedOnesAreWrittenAgain() {
    restartNode(1);
    loadRows();
    readRows();
    List<Path> copies = listCopies();
    byte[] content = disk.mount().readFile(copies.getFirst());

    restartNode(1);
    assertThat(listCopies()).hasSize(2).isEqualTo(copies);
    for (long offset = content.length / 4; offset < content.length / 2; offset += 16) {
      disk.flipBit(copies.getFirst(), Byte.SIZE * offset);
    }
    readRows();

    assertThat(disk.mount().readFile(copies.getFirst())).isEqualTo(content);
  }

  @Test
  void copyOfAPurgedRowsSegmentIsDeletedWithinTheStatedTime() {
    restartNode(1);
    loadRows();
    readRows();
    List<Path> copies = listCopies();

    fixture.admin.purgeRow(TABLE, Key.of("id1").values());
    fixture.simulation.runFor(Duration.ofMinutes(5));

    assertThat(copies).hasSize(2).filteredOn(listCopies()::contains).hasSize(1);
  }

  @Test
  void copiesGiveWayToOtherFiles() {
    restartNode(1);
    loadRows();
    readRows();
    assertThat(listCopies()).hasSize(2);

    disk.setCapacityBytes(disk.getUsedBytes());
    readRows();
    assertThat(listCopies()).isEmpty();

    disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    readRows();
    assertThat(listCopies()).hasSize(2);
  }

  private void restartNode(long pageCacheBytes) {
    fixture.cluster.getProcess(0).losePower();
    fixture.cluster.setPageCacheBytes(pageCacheBytes);
    fixture.cluster.startNode(0);
    fixture.simulation.runFor(UPDATE_DELAY);
  }

  private void loadRows() {
    fixture.loadRows(
        List.of("id", "phone"),
        IntStream.range(0, ROW_COUNT).mapToObj(row -> List.of("id" + row, "phone" + row)).toList());
  }

  private void readRows() {
    Table table = fixture.client.openTable(TABLE);
    List<Key> keys = IntStream.range(0, ROW_COUNT / 6).mapToObj(i -> Key.of("id" + 6 * i)).toList();
    assertThat(table.getAll(keys).values())
        .hasSameSizeAs(keys)
        .allMatch(row -> row.getText("phone").equals(row.getText("id").replace("id", "phone")));
    fixture.simulation.runFor(UPDATE_DELAY);
  }

  private List<Path> listCopies() {
    return disk.listFiles().stream()
        .filter(file -> FileKind.ROW_COPY.matchesName(file.toString()))
        .toList();
  }
}
