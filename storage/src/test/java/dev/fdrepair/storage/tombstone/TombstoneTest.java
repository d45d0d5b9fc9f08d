package dev.fdrepair.storage.tombstone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.load.LoadRecounter;
import dev.fdrepair.storage.load.StagedLoad;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A conditional load does not insert a deleted row again. Column 1 has the sequence values. */
class TombstoneTest {
  private static final long RETENTION_MILLIS = Tombstone.RETENTION.toMillis();
  private static final int ROW_COUNT = 40;

  private final StoreFixture fixture = new StoreFixture();
  private final LoadOptions options =
      new LoadOptions(fixture.allColumns, DuplicatePolicy.ERROR, OptionalInt.of(1));

  @ParameterizedTest
  @CsvSource({
    "none,9,0",
    "none,10,0",
    "none,11,40",
    "restart,10,0",
    "compaction,10,0",
    "compaction,11,40"
  })
  void onlyANewerRowIsInsertedAgain(String event, int sequenceValue, int expectedRowCount) {
    loadRows(10);
    deleteRows();
    if (event.equals("compaction")) {
      compactTable();
    }
    if (!event.equals("none")) {
      fixture.restoreStore(fixture.takeCheckpoint());
    }

    assertThat(loadRows(sequenceValue)).isEqualTo(ROW_COUNT - expectedRowCount);

    assertRowCount(expectedRowCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneHasTheLastWriteWhereverTheMemtableEnds(boolean sealsMemtable) {
    fixture.putCell("0", 1, "10");
    if (sealsMemtable) {
      fixture.restoreStore(fixture.takeCheckpoint());
    }
    deleteRows();

    assertThat(loadRows(10)).isOne();

    assertRowCount(ROW_COUNT - 1);
  }

  @Test
  void unconditionalLoadInsertsADeletedRow() {
    loadRows(10);
    deleteRows();

    fixture.loadRows(createRows(1));

    assertRowCount(ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"-1000,0", "1000,40"})
  void tombstoneExpiresAfterItsRetention(long excessMillis, int expectedRowCount) {
    loadRows(10);
    deleteRows();
    compactTable();
    fixture.position += RETENTION_MILLIS + excessMillis;

    assertThat(loadRows(10)).isEqualTo(ROW_COUNT - expectedRowCount);

    assertRowCount(expectedRowCount);
  }

  @Test
  void compactionDeletesExpiredTombstones() {
    loadRows(10);
    deleteRows();
    compactTable();
    assertThat(fixture.store.getLiveFiles()).anyMatch(FileKind.TOMBSTONES::matchesName);
    fixture.position += 2 * RETENTION_MILLIS;

    loadRows(10);
    compactTable();

    assertThat(fixture.store.openLive().getTombstones().segments()).isEmpty();
  }

  @Test
  void tombstoneKeepsNoText() {
    loadRows(10);
    deleteRows();

    Tombstone tombstone =
        fixture
            .store
            .openLive()
            .getTombstones()
            .findTombstone(PrimaryKey.of(StoreFixture.createKey("1")));

    assertThat(tombstone.getValue(1)).isEqualTo(Value.of("10"));
    assertThat(tombstone.getValue(2)).isNull();
  }

  /** Returns the number of skipped rows. */
  @CanIgnoreReturnValue
  private long loadRows(int sequenceValue) {
    long version = fixture.store.getVersion();
    StagedLoad load = fixture.writeLoad(options, createRows(sequenceValue));
    try (var counter = new LoadRecounter(fixture.store, load)) {
      fixture.commitLoad(load);
      return counter.countAtCommit(version).skippedCount();
    }
  }

  private static List<List<String>> createRows(int sequenceValue) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(id -> List.of(Integer.toString(id), Integer.toString(sequenceValue), "Boston"))
        .toList();
  }

  private void deleteRows() {
    for (int id = 0; id < ROW_COUNT; id++) {
      fixture.store.deleteRow(
          StoreFixture.createKey(Integer.toString(id)), ++fixture.position, fixture.position);
    }
  }

  private void compactTable() {
    fixture.store.requestCompaction();
    fixture.scheduler.runTasks();
  }

  private void assertRowCount(int expectedRowCount) {
    assertThat(IntStream.range(0, ROW_COUNT))
        .filteredOn(
            id -> fixture.store.getRow(StoreFixture.createKey(id.toString()), List.of()) != null)
        .hasSize(expectedRowCount);
    assertThat(fixture.scanLiveRows()).hasSize(expectedRowCount);
  }
}
