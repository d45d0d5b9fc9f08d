package dev.fdrepair.storage.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.history.HistoryMessages;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.proto.StoredRowHistory;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rejects a pass in a row that has changed since. A history that was compacted without value and
 * rewrite positions cannot order those changes, so that reject is refused.
 */
class LegacyHistoryRejectTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final List<Value> KEY = StoreFixture.createKey("1");

  private final StoreFixture fixture = new StoreFixture();

  @Test
  void unchangedRowIsRestored() {
    RewriteLog log = loadAndRepairRow("99999");

    assertThat(writeRejection(log).restoredCellCount()).isEqualTo(2);
  }

  @Test
  void writeThatRepeatsAnUnchangedDeterminantIsNoObstacle() {
    fixture.loadRows(List.of(List.of("1", "02134", "Bostn")));
    RewriteLog log = runPass(CITY, "Boston");

    fixture.putCell("1", ZIP, "02134");

    assertThat(writeRejection(log).restoredCellCount()).isOne();
  }

  @Test
  void repeatedLoadOfTheDeterminantIsNoChange() {
    RewriteLog log = loadAndRepairRow("99999");

    fixture.loadRows(List.of(List.of("1", "99999", "Boston")));

    assertCounts(log, 0, 1);
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    assertCounts(log, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10001", "99999"})
  void editOfTheDeterminantIsAChange(String zip) {
    RewriteLog log = loadAndRepairRow("99999");

    fixture.putCell("1", ZIP, zip);

    assertCounts(log, 0, zip.equals("99999") ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 600})
  void repeatedRewriteIsRestoredThroughEitherPass(int zipLength) {
    RewriteLog firstLog = loadAndRepairRow("9".repeat(zipLength));
    RewriteLog secondLog = loadAndRepairRow("9".repeat(zipLength));

    assertCounts(firstLog, 2, 0);
    assertThat(writeRejection(secondLog).restoredCellCount()).isEqualTo(2);
  }

  @Test
  void writeThatConfirmsARepeatedRewriteIsKept() {
    RewriteLog log = loadAndRepairRow("99999");
    var _ = loadAndRepairRow("99999");
    fixture.putCell("1", CITY, "Boston");
    fixture.stagePatch(fixture.addMarker(), CITY, "Salem");

    assertCounts(log, 1, 1);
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

    assertCounts(log, 0, 1);
  }

  @Test
  void rewriteOfAnUncorrectedDeterminantIsAChangeUntilItIsUndone() {
    RewriteLog log = repairRowInTwoPasses().getLast();

    long passId = fixture.runPass(ZIP, "10001");
    assertCounts(log, 0, 1);

    var _ = fixture.runUndo(passId);
    assertCounts(log, 1, 0);
  }

  @Test
  void writeThatConfirmsARevertingPassIsNoRepeatedLoad() {
    RewriteLog log = loadAndRepairRow("99999");
    var _ = fixture.runPass(CITY, "Bostn");
    var _ = loadAndRepairRow("99999");

    assertCounts(log, 1, 1);
  }

  @Test
  void laterDryRunIsNoChange() {
    RewriteLog log = repairRowInTwoPasses().getLast();

    fixture.stagePatch(fixture.addMarker(), ZIP, "10001");

    assertThat(writeRejection(log).restoredCellCount()).isOne();
  }

  @Test
  void undoOfAnEarlierCorrectionIsAChange() {
    List<RewriteLog> logs = repairRowInTwoPasses();

    var _ = fixture.runUndo(logs.getFirst().getOperationId());

    assertCounts(logs.getLast(), 0, 1);
  }

  @Test
  void repeatedCorrectionOfAnotherPassIsNoChange() {
    RewriteLog log = repairRowInTwoPasses().getLast();

    var _ = loadRowAndRepairZip();

    assertCounts(log, 0, 0);
  }

  /** The legacy history and the logs equal those of the next test. */
  @Test
  void determinantThatFeedsHaveReplacedIsAChange() {
    RewriteLog log = repairCityBetweenFeeds("10001");

    assertCounts(log, 0, 1);
  }

  @Test
  void twiceRepeatedCorrectionOfAnotherPassIsNoChange() {
    RewriteLog log = repairCityBetweenFeeds("02134");

    assertCounts(log, 0, 0);
  }

  @Test
  void editThatAPassCorrectedBeforeAFeedIsAChange() {
    RewriteLog log = loadAndRepairRow("99999");
    fixture.putCell("1", ZIP, "99999");
    var _ = fixture.runPass(ZIP, "02134");
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));

    assertCounts(log, 0, 1);
  }

  @Test
  void dryRunThatProposesAnEarlierCorrectionIsNoChange() {
    var _ = loadRowAndRepairZip();
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    RewriteLog log = runPass(CITY, "Boston");
    var _ = fixture.runUndo(log.getOperationId());
    fixture.stagePatch(fixture.addMarker(), ZIP, "02134");

    assertCounts(log, 0, 0);
  }

  /** The counts are those with the complete history. */
  private void assertCounts(RewriteLog log, long restoredCount, long skippedCount) {
    assertThat(writePatch(fixture.store.openLive(), log))
        .extracting(UndoPatch::restoredCellCount, UndoPatch::skippedCellCount)
        .containsExactly(restoredCount, skippedCount);
    assertThatThrownBy(() -> writeRejection(log))
        .hasFieldOrPropertyWithValue("code", ErrorCode.FAILED_PRECONDITION)
        .hasMessageContaining("`undo`");
  }

  private RewriteLog repairCityBetweenFeeds(String zip) {
    var _ = loadRowAndRepairZip();
    fixture.loadRows(List.of(List.of("1", zip, "Bostn")));
    RewriteLog log = runPass(CITY, "Boston");
    var _ = loadRowAndRepairZip();
    var _ = loadRowAndRepairZip();
    return log;
  }

  private List<RewriteLog> repairRowInTwoPasses() {
    return List.of(loadRowAndRepairZip(), runPass(CITY, "Boston"));
  }

  private RewriteLog loadRowAndRepairZip() {
    fixture.loadRows(List.of(List.of("1", "99999", "Bostn")));
    return runPass(ZIP, "02134");
  }

  private RewriteLog runPass(int column, String value) {
    return fixture.store.findRewriteLog(fixture.runPass(column, value)).orElseThrow();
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
    return writePatch(createLegacySnapshot(), createLegacyLog(log));
  }

  private static RewriteLog createLegacyLog(RewriteLog log) {
    Patch patch = log.getPatch();
    return new RewriteLog(
        log.getOperationId(),
        new Patch(
            patch.fileName(),
            patch.segments(),
            patch.decisionBlocks(),
            FormatVersion.STORAGE_FILE.getNumber(ClusterVersion.V4),
            patch.tableColumnCount()),
        log.getMarkerPosition(),
        log::getSupersededEntries);
  }

  private UndoPatch writePatch(TableSnapshot snapshot, RewriteLog log) {
    return new ReviewPatches(
            fixture.files,
            DecisionSelector.ofIds(
                IntStream.range(0, log.getEntryCount()).mapToObj(log::getDecisionId).toList()),
            column -> column == CITY ? List.of(ZIP) : List.of())
        .writeRejection(snapshot, log, /* isDryRun= */ false);
  }

  /** Returns the live row with only the history fields of storage format version 4. */
  private TableSnapshot createLegacySnapshot() {
    MergedRow row = fixture.store.openLive().findRowWithHistory(KEY);
    StoredRowHistory.Builder history = HistoryMessages.toMessage(row.getHistory()).toBuilder();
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
