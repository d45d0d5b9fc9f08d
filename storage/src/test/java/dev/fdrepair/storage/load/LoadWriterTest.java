package dev.fdrepair.storage.load;

import static dev.fdrepair.storage.StoreFixture.createKey;
import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.merge.IfNewerCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadWriterTest {
  private final StoreFixture fixture = new StoreFixture();

  @ParameterizedTest(name = "duplicate at row {0}")
  @ValueSource(ints = {5, 50})
  void duplicateKeyIsReportedWithBothSourceTags(int duplicateRow) {
    List<List<String>> rows = new ArrayList<>(createRows(0, 60));
    rows.set(duplicateRow, createRow("0", "other", null));

    assertThatThrownBy(() -> fixture.loadRows(rows))
        .isInstanceOf(DuplicateKeyException.class)
        .extracting("key", "firstSourceTag", "secondSourceTag")
        .containsExactly(createKey("0"), 0L, (long) duplicateRow);
  }

  @ParameterizedTest
  @CsvSource({"FIRST, 0", "LAST, 99"})
  void sourceTagSelectsTheWinnerWhateverTheArrivalOrder(
      DuplicatePolicy policy, String expectedTag) {
    var writer = new LoadWriter(fixture.files, fixture.createOptions(policy), _ -> {});
    for (int i = 0; i < 100; i++) {
      int sourceTag = (37 * i + 50) % 100;
      StoreFixture.addRow(writer, createRow("key", Integer.toString(sourceTag), ""), sourceTag);
    }
    fixture.commitLoad(writer.finish());

    assertThat(fixture.scanLiveRows()).containsExactly(createRow("key", expectedTag, ""));
  }

  @ParameterizedTest
  @CsvSource({"FIRST, 9", "LAST, 89", "NEWEST, 89"})
  void ifNewerKeepsTheNewestDuplicateUnderEveryPolicy(DuplicatePolicy policy, String expectedTag) {
    List<List<String>> rows =
        IntStream.range(0, 95)
            .mapToObj(tag -> createRow("key", Integer.toString(tag), "2027-01-1" + tag % 10))
            .toList();

    fixture.commitLoad(
        fixture.writeLoad(new LoadOptions(fixture.allColumns, policy, OptionalInt.of(2)), rows));

    assertThat(fixture.scanLiveRows()).containsExactly(createRow("key", expectedTag, "2027-01-19"));
  }

  @ParameterizedTest
  @CsvSource({
    "1767225600000000001, 1767225600000000002",
    "2020-01-01T00:00:00Z, 2026-03-01 10:00:00 UTC",
    "0000-00-00 00:00:00, 1970-01-01",
    "F/FF, 10/0"
  })
  void ifNewerComparesExactlyWithStoredAndWithDuplicateRows(String older, String newer) {
    fixture.loadRows(List.of(createRow("a", "stored", older), createRow("b", "stored", newer)));

    fixture.commitLoad(
        fixture.writeLoad(
            createIfNewerOptions(),
            List.of(
                createRow("a", "new", newer),
                createRow("a", "old", older),
                createRow("b", "old", older))));

    assertThat(fixture.scanLiveRows())
        .containsExactly(createRow("a", "new", newer), createRow("b", "stored", newer));
  }

  @ParameterizedTest
  @ValueSource(strings = {"soon", "1767225600000"})
  void storedCellWithoutAnOrderFailsTheCheckAndSurvivesALoadThatPassedIt(String stored) {
    fixture.loadRows(List.of(createRow("a", "stored", "2026-01-02")));
    try (var writer = new LoadWriter(fixture.files, createIfNewerOptions(), _ -> {})) {
      StoreFixture.addRow(writer, createRow("a", "loaded", "2026-01-01"), 0);
      StoreFixture.addRow(writer, createRow("b", "loaded", "2026-01-01"), 1);
      assertThat(writer.computeEffect(new StagingBase(fixture.store), 0, false).skippedCount())
          .isEqualTo(1);

      fixture.putCell("a", 2, stored);

      assertThatThrownBy(
              () -> writer.computeEffect(new StagingBase(fixture.store), 0, false).skippedCount())
          .hasMessageContaining("'" + stored + "' of the stored row with the key [a]");
      fixture.commitLoad(writer.finish());
    }
    assertThat(fixture.scanLiveRows()).contains(createRow("a", "stored", stored));
  }

  @Test
  void loadOfAnEarlierFormatKeepsItsOrder() {
    var condition = new IfNewerCondition(0, false);

    assertThat(condition.isNewer(Value.of("1"), Value.of("2026-03-01 10:00:00 UTC"))).isTrue();
    assertThat(condition.isNewer(Value.of("1767225600000000002"), Value.of("1767225600000000001")))
        .isFalse();
  }

  private LoadOptions createIfNewerOptions() {
    return new LoadOptions(fixture.allColumns, DuplicatePolicy.NEWEST, OptionalInt.of(2));
  }

  @Test
  void smallLoadIsOneFileThatKeepsItsOptionsAcrossARestart() {
    fixture.loadRows(List.of(createRow("a", "stored", "2"), createRow("b", "stored", "2")));
    StagedLoad load =
        fixture.writeLoad(
            createIfNewerOptions(),
            List.of(createRow("a", "old", "1"), createRow("b", "new", "3")));
    fixture.store.stageLoad(9, load.fileName());
    fixture.restoreStore(fixture.takeCheckpoint());

    fixture.commitOperation(9);

    assertThat(load.files()).hasSize(Release.getActiveVersion().embedsLoadLists() ? 1 : 2);
    assertThat(fixture.scanLiveRows())
        .containsExactly(createRow("a", "stored", "2"), createRow("b", "new", "3"));
  }

  @Test
  void stagedLoadSurvivesARestartAndIsInvisibleUntilTheCommit() {
    StagedLoad load =
        fixture.writeLoad(fixture.createOptions(DuplicatePolicy.ERROR), createRows(0, 40));
    assertThat(fixture.disk.contents.keySet()).containsExactlyInAnyOrderElementsOf(load.files());
    fixture.store.stageLoad(9, load.fileName());
    fixture.restoreStore(fixture.takeCheckpoint());
    assertThat(fixture.scanLiveRows()).isEmpty();

    fixture.commitOperation(9);

    assertThat(fixture.scanLiveRows()).isEqualTo(createRows(0, 40));
  }

  @Test
  void compactionDoesNotCopyLoadedRowsThatReplaceWholeRows() {
    fixture.loadRows(createRows(0, 32));
    fixture.loadRows(createRows(16, 64));
    List<String> loadedSegments = listSegmentFiles();
    List<String> filesBefore = fixture.store.getLiveFiles();

    fixture.scheduler.runTasks();

    assertThat(fixture.store.getLiveFiles()).isNotEqualTo(filesBefore);
    assertThat(listSegmentFiles()).isEqualTo(loadedSegments);
    assertThat(fixture.scanLiveRows()).isEqualTo(createRows(0, 64));
  }

  @Test
  void compactionJoinsTheSegmentsOfManySmallLoads() {
    for (int id = 0; id < 120; id += 2) {
      fixture.loadRows(createRows(id, id + 2));
      fixture.scheduler.runTasks();
    }

    assertThat(fixture.store.openLive().getBatches()).hasSizeLessThan(20);
    assertThat(fixture.scanLiveRows()).containsExactlyInAnyOrderElementsOf(createRows(0, 120));
  }

  @Test
  void segmentEndsAtTheRowThatReachesItsByteLimit() {
    fixture.loadRows(
        IntStream.range(0, 8)
            .mapToObj(id -> createRow(Integer.toString(id), "x".repeat(300_000), ""))
            .toList());

    assertThat(fixture.store.openLive().getBatches()).map(RowBatch::getRowCount).containsOnly(2);
  }

  @Test
  void nullKeyIsRejected() {
    assertThatThrownBy(() -> fixture.loadRows(List.of(createRow(null, "10001", "New York"))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
  }

  @Test
  void columnsWithoutTheKeyAreRejected() {
    var options = new LoadOptions(List.of(1, 2), DuplicatePolicy.ERROR, OptionalInt.empty());

    assertThatThrownBy(() -> fixture.writeLoad(options, List.of()))
        .hasMessageContaining("primary key");
  }

  private List<String> listSegmentFiles() {
    return fixture.disk.contents.keySet().stream().filter(FileKind.SEGMENT::matchesName).toList();
  }

  private static List<List<String>> createRows(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> createRow(Integer.toString(id), "zip", null))
        .toList();
  }

  @Test
  void siblingsResolveTheirDuplicatesTogether() {
    var options = fixture.createOptions(DuplicatePolicy.LAST);
    try (var writer = new LoadWriter(fixture.files, options, _ -> {})) {
      List<LoadWriter> writers = List.of(writer, writer.createSibling(), writer.createSibling());
      for (int tag = 0; tag < 200; tag++) {
        StoreFixture.addRow(
            writers.get(tag % 3),
            List.of(Integer.toString(tag % 50), "zip", "city" + tag / 50),
            tag);
      }
      writers.forEach(LoadWriter::flushSegment);

      fixture.commitLoad(writer.finish());
    }

    assertThat(fixture.scanLiveRows()).hasSize(50).allMatch(row -> row.contains("city3"));
  }
}
