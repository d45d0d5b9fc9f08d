package dev.fdrepair.storage;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rejects a pass in a row whose history was compacted without value and rewrite positions. */
class LegacyHistoryRejectTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final List<Value> KEY = StoreFixture.createKey("1");

  private final StoreFixture fixture = new StoreFixture();

  @ParameterizedTest
  @ValueSource(ints = {5, 600})
  void endOfTheDeterminantsExceptionIsNoChange(int zipLength) {
    String zip = "9".repeat(zipLength);
    RewriteLog log = loadAndRepairRow(zip);
    long rejectId = fixture.addMarker();
    fixture.store.stagePatch(rejectId, writeRejection(log).fileName());
    fixture.commitOperation(rejectId);

    fixture.store.putRow(
        KEY,
        List.of(new Cell(ZIP, Value.of(zip))),
        ++fixture.position,
        1,
        HistoryRecord.LEGACY_EXCEPTION_VERSION);

    assertThat(writeRejection(log).skippedCellCount()).isZero();
  }

  @Test
  void repeatedLoadOfTheDeterminantIsNoChange() {
    RewriteLog log = loadAndRepairRow("99999");

    fixture.loadRows(List.of(List.of("1", "99999", "Boston")));

    assertThat(writeRejection(log).skippedCellCount()).isOne();
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    assertThat(writeRejection(log).skippedCellCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"10001", "99999"})
  void editOfTheDeterminantIsAChange(String zip) {
    RewriteLog log = loadAndRepairRow("99999");

    fixture.putCell("1", ZIP, zip);

    assertThat(writeRejection(log).restoredCellCount()).isZero();
  }

  /** The history does not show whether the last write preceded the second rewrite. */
  @Test
  void repeatedRewriteIsRestoredOnlyThroughItsOwnPass() {
    RewriteLog firstLog = loadAndRepairRow("99999");
    RewriteLog secondLog = loadAndRepairRow("99999");

    assertThat(writeRejection(firstLog).skippedCellCount()).isEqualTo(2);
    assertThat(writeRejection(secondLog).restoredCellCount()).isEqualTo(2);
  }

  @Test
  void repeatedRewriteIsRestoredThroughTheFirstPass() {
    RewriteLog firstLog = loadAndRepairRow("99999");
    var _ = loadAndRepairRow("99999");
    assertThat(writeRejection(fixture.store.openLive(), firstLog).restoredCellCount())
        .as("restored cells with the complete history")
        .isEqualTo(2);

    UndoPatch patch = writeRejection(firstLog);

    expectFailure(
        "restored cells with the legacy history",
        () ->
            assertThat(patch.restoredCellCount())
                .as("restored cells with the legacy history")
                .isEqualTo(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterRewriteOfTheDeterminantIsAChange(boolean isRepeatedAfterUndo) {
    RewriteLog log = loadAndRepairRow("99999");
    if (isRepeatedAfterUndo) {
      var _ = fixture.runUndo(log.getOperationId());
      var _ = loadAndRepairRow("99999");
      fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    } else {
      var _ = fixture.runPass(ZIP, "99999");
    }
    assertThat(writeRejection(fixture.store.openLive(), log).skippedCellCount()).isOne();

    UndoPatch patch = writeRejection(log);

    String description = "skipped cells with the legacy history";
    expectFailure(description, () -> assertThat(patch.skippedCellCount()).as(description).isOne());
  }

  @Test
  void repeatedCorrectionOfAnotherPassIsNoChange() {
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    var _ = fixture.runPass(ZIP, "02134");
    RewriteLog log = fixture.store.findRewriteLog(fixture.runPass(CITY, "Boston")).orElseThrow();
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    var _ = fixture.runPass(ZIP, "02134");
    var patches =
        new ReviewPatches(
            fixture.files,
            List.of(log.getDecisionId(0)),
            column -> column == CITY ? List.of(ZIP) : List.of());
    assertThat(
            patches
                .writeRejection(fixture.store.openLive(), log, /* isDryRun= */ false)
                .skippedCellCount())
        .isZero();

    UndoPatch patch = patches.writeRejection(createLegacySnapshot(), log, /* isDryRun= */ false);

    String description = "skipped cells with the legacy history";
    expectFailure(description, () -> assertThat(patch.skippedCellCount()).as(description).isZero());
  }

  private RewriteLog loadAndRepairRow(String zip) {
    fixture.loadRows(List.of(List.of("1", zip, "Bostn")));
    long passId = fixture.addMarker();
    try (var writer = new PatchWriter(fixture.files)) {
      for (RowBatch batch : fixture.store.openBeforePatch(passId).getBatches()) {
        StoreFixture.streamLiveRows(batch)
            .forEach(row ->
                writer.addRewrites(
                    batch,
                    List.of(createRewrite(row, ZIP, "02134"), createRewrite(row, CITY, "Boston"))));
      }
      fixture.store.stagePatch(passId, writer.finish());
    }
    fixture.commitOperation(passId);
    return fixture.store.findRewriteLog(passId).orElseThrow();
  }

  private static Rewrite createRewrite(int row, int column, String value) {
    return new Rewrite(
        row, column, Value.of(value), 7, 0, RewriteReason.VOTE, StoreFixture.EXPLANATION);
  }

  private UndoPatch writeRejection(RewriteLog log) {
    return writeRejection(createLegacySnapshot(), log);
  }

  private UndoPatch writeRejection(TableSnapshot snapshot, RewriteLog log) {
    return new ReviewPatches(
            fixture.files,
            List.of(log.getDecisionId(0), log.getDecisionId(1)),
            column -> column == CITY ? List.of(ZIP) : List.of())
        .writeRejection(snapshot, log, /* isDryRun= */ false);
  }

  /** Returns the live row with only the history fields of storage format version 4. */
  private TableSnapshot createLegacySnapshot() {
    MergedRow row = fixture.store.openLive().findRowWithHistory(KEY);
    StoredRowHistory.Builder history = row.getHistory().encodeHistory().toBuilder();
    history
        .getCellsBuilderList()
        .forEach(cell ->
            cell.clearExceptionChangedColumns()
                .clearRewritePosition()
                .clearValuePosition()
                .clearReplacedValuePositions()
                .clearUndoneBounds()
                .clearRewriteDigest());

    var builder =
        new SegmentBuilder(fixture.files.getRowLayout(), fixture.files.getLimits().otherSegments());
    fixture.allColumns.forEach(column -> builder.getColumn(column).addValue(row.getValue(column)));
    builder.getColumn(fixture.allColumns.size()).addValue(Messages.encodeCell(history.build()));
    var segment =
        new TableSegment(
            new BaseSegment(fixture.files, "", builder.buildInMemory(Compression.NONE)),
            new WriteStamp(fixture.position, 0));
    return new TableSnapshot(
        fixture.files,
        LayerStack.of(SegmentList.EMPTY.withSegments(List.of(segment)), List.of(), List.of()));
  }
}
