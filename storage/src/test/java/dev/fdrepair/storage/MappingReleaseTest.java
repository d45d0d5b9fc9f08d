package dev.fdrepair.storage;

import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The builders are so small that every merge of a load writes temporary files. */
class MappingReleaseTest {
  private final StoreFixture fixture = new StoreFixture(StoreFixture.SCHEMA, 1 << 10);

  @BeforeEach
  void createTable() {
    fixture.loadRows(createRows("first"));
    fixture.loadRows(createRows("second"));
  }

  @Test
  void onlyTheLiveFilesStayMapped() {
    for (int round = 0; round < 5; round++) {
      long passId = fixture.runPass(1, "zip" + round);
      fixture.store.finalizeLog(passId);
      replaceAllFiles();
    }

    assertThat(fixture.disk.listMappedNames())
        .isNotEmpty()
        .isSubsetOf(fixture.store.getLiveFiles());
    assertThat(fixture.disk.listMappedNames()).noneMatch(name -> name.endsWith(".patch"));
  }

  @Test
  void closedStoreKeepsNoMappingAndRefusesReads() {
    var _ = fixture.scanLiveRows();
    fixture.store.close();
    fixture.unmapUnusedFiles();

    assertThat(fixture.disk.listMappedNames()).isEmpty();
    assertThatThrownBy(() -> fixture.store.getRow(StoreFixture.createKey("k1"), fixture.allColumns))
        .hasMessageContaining("has restarted");
    assertThatThrownBy(fixture.store::openLive).hasMessageContaining("has restarted");
  }

  @Test
  void mergedLiveRowsStayMappedWithoutAReader() {
    var _ = fixture.scanLiveRows();
    fixture.unmapUnusedFiles();

    assertThat(fixture.disk.listMappedNames())
        .anyMatch(name -> !fixture.disk.contents.containsKey(name));
    assertThat(fixture.scanLiveRows()).containsExactlyInAnyOrderElementsOf(createRows("second"));
  }

  @Test
  void leaseKeepsASnapshotReadable() {
    TableSnapshot snapshot;
    try (var _ = fixture.reclaimer.openLease()) {
      snapshot = fixture.store.openLive();
      var _ = snapshot.getBatches();
      replaceAllFiles();
      assertThat(fixture.scanRows(snapshot))
          .containsExactlyInAnyOrderElementsOf(createRows("second"));
    }

    try (var _ = fixture.reclaimer.openLease()) {
      fixture.unmapUnusedFiles();
    }
    assertThatThrownBy(() -> fixture.scanRows(snapshot)).hasMessageContaining("unmapped");
  }

  @Test
  void pinKeepsOnlyItsSnapshotReadable() {
    TableSnapshot snapshot = fixture.store.openLive();
    FileCache.Pin pin = snapshot.pinFiles();
    replaceAllFiles();
    List<String> laterNames = fixture.store.getLiveFiles();
    fixture.store.close();
    fixture.unmapUnusedFiles();

    assertThat(fixture.scanRows(snapshot))
        .containsExactlyInAnyOrderElementsOf(createRows("second"));
    assertThat(fixture.disk.listMappedNames()).doesNotContainAnyElementsOf(laterNames);
    pin.close();
    fixture.unmapUnusedFiles();
    assertThat(fixture.disk.listMappedNames()).isEmpty();
  }

  @Test
  void retainedSnapshotIsMergedAgainAfterItsTemporaryFilesAreUnmapped() {
    long operationId = fixture.addMarker();
    TableSnapshot firstReader = fixture.store.openBeforePatch(operationId);
    var _ = firstReader.getBatches();
    fixture.stagePatch(operationId, 1, "repaired");
    replaceAllFiles();

    assertThat(fixture.scanRows(fixture.store.openBeforePatch(operationId)))
        .containsExactlyInAnyOrderElementsOf(createRows("second"));
    assertThatThrownBy(() -> fixture.scanRows(firstReader)).hasMessageContaining("unmapped");
  }

  private void replaceAllFiles() {
    IntStream.range(0, 60)
        .forEach(
            id -> fixture.store.deleteRow(StoreFixture.createKey("k" + id), ++fixture.position, 1));
    fixture.scheduler.runTasks();
    fixture.loadRows(createRows("later"));
    fixture.scheduler.runTasks();
    fixture.store.releaseVersionsBefore(Long.MAX_VALUE);
    fixture.deleteUnreferencedFiles();
    fixture.unmapUnusedFiles();
  }

  private static List<List<String>> createRows(String city) {
    return IntStream.range(0, 60).mapToObj(id -> createRow("k" + id, "zip", city + id)).toList();
  }
}
