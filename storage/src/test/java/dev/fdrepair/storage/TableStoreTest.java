package dev.fdrepair.storage;

import static dev.fdrepair.storage.StoreFixture.createKey;
import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableStoreTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;

  private final StoreFixture fixture = new StoreFixture();

  @BeforeEach
  void loadOneRow() {
    fixture.loadRows(List.of(createRow("1", "10001", "Nwe York")));
  }

  @Test
  void writeOfTheOldValueSupersedesTheRewrite() {
    long passId = stageCityPatch();
    fixture.putCell("1", CITY, "Nwe York");
    fixture.commitOperation(passId);

    assertThat(fixture.scanLiveRows()).containsExactly(createRow("1", "10001", "Nwe York"));
    assertThat(fixture.readLog(passId)).extracting(LogEntry::superseded).containsExactly(true);
    assertThat(fixture.scanRows(fixture.store.openAfterPatch(passId)))
        .containsExactly(createRow("1", "10001", "New York"));
  }

  @Test
  void writeOfAnotherCellKeepsTheRewrite() {
    long passId = stageCityPatch();
    fixture.putCell("1", ZIP, "10002");
    fixture.commitOperation(passId);

    assertThat(fixture.scanLiveRows()).containsExactly(createRow("1", "10002", "New York"));
    assertThat(fixture.store.findRewriteLog(passId).orElseThrow().getSupersededCount()).isZero();
  }

  @Test
  void rewriteSkipsARowThatWasDeletedCompactedAndInsertedAgain() {
    long passId = stageCityPatch();
    IntStream.range(0, 20)
        .forEach(
            id -> fixture.store.deleteRow(createKey(Integer.toString(id)), ++fixture.position, 1));
    fixture.scheduler.runTasks();
    fixture.putCell("1", ZIP, "60601");
    fixture.commitOperation(passId);

    assertThat(fixture.scanLiveRows()).containsExactly(createRow("1", "60601", null));
  }

  @Test
  void undoingPassesInReverseOrderRestoresTheClientEdit() {
    fixture.putCell("1", CITY, "Brooklyn");
    long editTime = fixture.position;
    long firstPassId = fixture.runPass(CITY, "Queens");
    long secondPassId = fixture.runPass(CITY, "Bronx");

    assertThat(fixture.runUndo(firstPassId).skippedCellCount()).isEqualTo(1);
    assertThat(fixture.runUndo(secondPassId).restoredCellCount()).isEqualTo(1);
    assertThat(fixture.runUndo(firstPassId).restoredCellCount()).isEqualTo(1);
    assertThat(fixture.scanLiveRows()).containsExactly(createRow("1", "10001", "Brooklyn"));
    assertThat(fixture.store.openLive().getBatches().getFirst().getEditTimeMillis(0, CITY))
        .isEqualTo(editTime);
  }

  @Test
  void retainedSnapshotKeepsItsRowsButNoMemtableOnTheHeap() {
    fixture.putCell("1", CITY, "at the marker");
    long passId = fixture.addMarker();
    fixture.putCell("1", CITY, "x".repeat(20_000));
    fixture.scheduler.runTasks();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(fixture.store.getMemtableBytes()).isZero();
      assertThat(fixture.scanRows(fixture.store.openBeforePatch(passId)))
          .containsExactly(createRow("1", "10001", "at the marker"));
      fixture.restoreStore(fixture.takeCheckpoint());
    }
  }

  @Test
  void manySmallMemtablesOfOneShardAreCompacted() {
    List<StoreFixture> tables = IntStream.range(0, 10).mapToObj(_ -> new StoreFixture()).toList();
    tables.forEach(table -> table.putCell("1", CITY, "x".repeat(10_000)));
    List<TableStore> stores = tables.stream().map(table -> table.store).toList();

    TableStore.limitMemtables(stores.subList(0, 2));
    assertThat(stores).noneMatch(TableStore::isCompacting);
    TableStore.limitMemtables(stores);
    tables.forEach(table -> table.scheduler.runTasks());
    assertThat(stores).allMatch(store -> store.getMemtableBytes() == 0 && !store.isCompacting());
  }

  @Test
  void releasedSnapshotsAndVersionsExpire() {
    long passId = fixture.runPass(CITY, "New York");
    fixture.store.releaseSnapshot(passId);
    fixture.store.releaseVersionsBefore(2);

    assertThatThrownBy(() -> fixture.store.openBeforePatch(passId))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
    assertThatThrownBy(() -> fixture.store.openVersion(1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
    assertThat(fixture.readLog(passId)).hasSize(1);
  }

  @Test
  void diskUsageStaysBoundedOverManyPassesUnderWrites() {
    var random = new SplittableRandom(1);
    List<Long> usedBytes = new ArrayList<>();
    for (int pass = 0; pass < 100; pass++) {
      // The position is also the time, so the record of changes is full after ten passes.
      fixture.position += Duration.ofDays(1).toMillis();
      long passId = fixture.runPass(CITY, "city " + pass);
      for (int i = 0; i < 50; i++) {
        fixture.putCell(Integer.toString(random.nextInt(100)), ZIP, Integer.toString(i));
        fixture.scheduler.runTasks();
      }
      fixture.store.discardOperation(passId);
      fixture.store.releaseVersionsBefore(fixture.store.getVersion());
      fixture.deleteUnreferencedFiles();
      usedBytes.add(fixture.disk.getUsedBytes());
    }

    assertThat(Collections.max(usedBytes)).isLessThan(2 * usedBytes.get(10));
    assertThat(fixture.store.openLive().getBatches()).hasSizeLessThan(15);
  }

  @Test
  void fullDiskKeepsReadsWorkingAndCompactionResumesAfterwards() {
    fixture.disk.beforeCreate =
        () -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        };
    IntStream.range(0, 20)
        .forEach(id -> fixture.putCell(Integer.toString(id), CITY, "x".repeat(10_000)));
    TableCheckpoint checkpoint = fixture.store.startCheckpoint();
    fixture.scheduler.runTasks();

    assertThat(checkpoint.durable()).isCompletedExceptionally();
    assertThat(fixture.store.isWriteBacklogFull()).isTrue();
    assertThat(fixture.store.isCompacting()).isTrue();
    assertThat(fixture.scanLiveRows()).hasSize(20);

    fixture.disk.beforeCreate = () -> {};
    fixture.scheduler.expireTimers();

    assertThat(fixture.store.isWriteBacklogFull()).isFalse();
    assertThat(fixture.store.isCompacting()).isFalse();
    fixture.restoreStore(fixture.takeCheckpoint());
    assertThat(fixture.scanLiveRows()).hasSize(20);
  }

  @Test
  void replicaWithOtherMemtablesAdoptsACompactionAcrossARestart() {
    ByteString loadedManifest = fixture.takeCheckpoint();
    fixture.restoreStore(loadedManifest);
    long loadedPosition = fixture.position;
    IntStream.range(0, 20).forEach(id -> fixture.putCell(Integer.toString(id), ZIP, "before"));
    fixture.scheduler.runTasks();
    List<String> leaderFiles = fixture.store.getLiveFiles();

    fixture.restoreStore(loadedManifest);
    fixture.position = loadedPosition;
    for (int id = 0; id < 20; id++) {
      fixture.putCell(Integer.toString(id), ZIP, "before");
      fixture.store.startCheckpoint();
    }
    fixture.compactionLog.get(0).accept(fixture.store);
    fixture.position++;
    fixture.putCell("1", ZIP, "after");
    TableCheckpoint checkpoint = fixture.store.startCheckpoint();
    fixture.store.close();
    fixture.scheduler.runTasks();
    fixture.restoreStore(checkpoint.manifest());
    fixture.compactionLog.get(1).accept(fixture.store);

    assertThat(fixture.store.getLiveFiles())
        .containsAll(leaderFiles)
        .hasSize(leaderFiles.size() + 1);
    assertThat(fixture.scanLiveRows())
        .hasSize(20)
        .contains(createRow("1", "after", "Nwe York"), createRow("19", "before", null));
  }

  @Test
  void compactionOfAnEmptyTableKeepsALoadThatCommitsMeanwhile() {
    var empty = new StoreFixture();
    long beginPosition = ++empty.position;
    empty.store.beginCompaction(beginPosition);
    empty.loadRows(List.of(createRow("1", "10001", "New York")));

    empty.store.finishCompaction(beginPosition, "");

    assertThat(empty.scanLiveRows()).hasSize(1);
  }

  @Test
  void compactionOfAFormerLeaderIsIgnoredOnceAnotherHasBegun() {
    fixture.store.deleteRow(createKey("1"), ++fixture.position, 1);
    long formerPosition = ++fixture.position;
    fixture.store.beginCompaction(formerPosition);
    fixture.putCell("2", ZIP, "60601");
    fixture.store.beginCompaction(++fixture.position);

    fixture.store.finishCompaction(formerPosition, "");

    assertThat(fixture.scanLiveRows()).containsExactly(createRow("2", "60601", null));
  }

  @Test
  void supersededCompactionDoesNotReportItsDeletedInputAsCorrupt() {
    IntStream.range(0, 20).forEach(id -> fixture.putCell(Integer.toString(id), ZIP, "60601"));
    fixture.disk.beforeCreate =
        () -> {
          fixture.disk.beforeCreate = () -> {};
          IntStream.range(0, 20)
              .forEach(id ->
                  fixture.store.deleteRow(createKey(Integer.toString(id)), ++fixture.position, 1));
          fixture.store.beginCompaction(++fixture.position);
          fixture.store.finishCompaction(fixture.position, "");
          fixture.deleteUnreferencedFiles();
        };

    fixture.scheduler.runTasks();

    assertThat(fixture.corruptFiles).isEmpty();
    assertThat(fixture.store.isCompacting()).isFalse();
    assertThat(fixture.scanLiveRows()).isEmpty();
  }

  @Test
  void compactionWaitsUntilAPassHasCommitted() {
    // The base of a small load has no list file.
    fixture.putCell("0", ZIP, "60600");
    fixture.store.requestCompaction();
    fixture.scheduler.runTasks();
    long passId = fixture.addMarker();
    IntStream.range(0, 20).forEach(id -> fixture.putCell(Integer.toString(id), ZIP, "60601"));
    fixture.store.stagePatch(passId, PatchWriter.NO_FILE);
    assertThat(fixture.store.isCompacting()).isFalse();

    fixture.commitOperation(passId);
    fixture.scheduler.runTasks();

    assertThat(fixture.store.getLiveFiles())
        .as("the lists of the snapshot's base and of the compacted one")
        .filteredOn(FileKind.SEGMENT_LIST::matchesName)
        .hasSize(2);
  }

  @Test
  void compactedChangesSupersedeTheRewritesOfRowsThatWereInAnOverlayAtTheMarker() {
    fixture.loadRows(
        Stream.of("2", "3", "4").map(key -> createRow(key, "10001", "Nwe York")).toList());
    long passId = stageCityPatch();
    fixture.store.deleteRow(createKey("2"), ++fixture.position, 1);
    fixture.putCell("3", CITY, "Nwe York");
    fixture.putCell("4", ZIP, "10002");
    fixture.store.requestCompaction();
    fixture.scheduler.runTasks();
    fixture.commitOperation(passId);

    assertThat(fixture.readLog(passId))
        .filteredOn(LogEntry::superseded)
        .extracting(entry -> entry.rewrite().key())
        .containsExactlyInAnyOrder(createKey("2"), createKey("3"));
  }

  @Test
  void editIsNewAgainWhenTheRepairThatSawItIsUndone() {
    fixture.putCell("1", ZIP, "10002");
    long passId = stageCityPatch();
    fixture.store.recordRepair(passId);
    fixture.commitOperation(passId);
    assertThat(readZipHistory().isNew()).isFalse();

    fixture.store.recordUndo(passId);

    assertThat(readZipHistory().isNew()).isTrue();
  }

  @Test
  void editsAfterALongValueKeepTheirHistoryAcrossARestart() {
    List.of("x".repeat(600), "a", "b", "c", "d", "e")
        .forEach(value -> fixture.putCell("1", ZIP, value));

    fixture.restoreStore(fixture.takeCheckpoint());

    assertThat(readZipHistory().changes())
        .map(change -> change.oldValue() + ">" + change.newValue())
        .containsExactly("d>e", "c>d", "b>c");
  }

  private CellHistory readZipHistory() {
    return fixture.store.openLive().getBatches().getFirst().getHistory(0).getCell(ZIP);
  }

  private long stageCityPatch() {
    long passId = fixture.addMarker();
    fixture.stagePatch(passId, CITY, "New York");
    return passId;
  }

  @Test
  void estimateIgnoresAMergeThatTheGarbageCollectorMayFree() {
    var table = new StoreFixture();
    table.loadRows(IntStream.range(0, 40).mapToObj(id -> createRow("k" + id, "z", "old")).toList());
    table.loadRows(IntStream.range(0, 40).mapToObj(id -> createRow("k" + id, "z", "new")).toList());
    TableSnapshot snapshot = table.store.openLive();
    assertThat(snapshot.getRowCount()).isEqualTo(40);
    assertThat(snapshot.estimateRowCount()).isEqualTo(40);

    table.putCell("k0", CITY, "x");
    table.scheduler.runTasks();

    assertThat(snapshot.estimateRowCount()).isEqualTo(80);
  }

  @Test
  void lookupReadsThroughALargeLoadAndAPatchWithoutMergingThem() {
    var table = new StoreFixture();
    table.loadRows(
        IntStream.range(0, 40).mapToObj(id -> createRow("k" + id, "z" + id, "old")).toList());
    long passId = table.addMarker();
    table.stagePatch(passId, 2, "repaired");
    table.commitOperation(passId);
    table.loadRows(
        IntStream.range(20, 60).mapToObj(id -> createRow("k" + id, "z" + id % 20, "new")).toList());
    table.putCell("k7", 1, "z3");
    table.store.deleteRow(createKey("k43"), ++table.position, 1);
    TableSnapshot snapshot = table.store.openLive();
    long unmergedRowCount = snapshot.estimateRowCount();
    var columns = new BitSet();
    columns.set(1, 3);

    assertThat(
            table.scanRows(
                snapshot.findUnmergedRows(1, Set.of(Value.of("z3")), columns).orElseThrow()))
        .containsExactlyInAnyOrder(
            createRow("k3", "z3", "repaired"),
            createRow("k7", "z3", "repaired"),
            createRow("k23", "z3", "new"));
    assertThat(snapshot.estimateRowCount())
        .isEqualTo(unmergedRowCount)
        .isGreaterThan(snapshot.getRowCount());
    assertThat(snapshot.findUnmergedRows(1, Set.of(Value.of("z3")), columns)).isEmpty();
  }
}
