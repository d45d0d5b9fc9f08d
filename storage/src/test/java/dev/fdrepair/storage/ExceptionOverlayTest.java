package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.proto.StoredManifest;
import dev.fdrepair.storage.review.DecisionSelector;
import dev.fdrepair.storage.review.ReviewPatches;
import dev.fdrepair.storage.row.Cell;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How unmerged writes, loads and patches of each format version affect an exception. */
class ExceptionOverlayTest {
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final List<Value> KEY = StoreFixture.createKey("1");

  private StoreFixture fixture = new StoreFixture();

  @ParameterizedTest
  @CsvSource({
    "4,1,02134,false",
    "4,2,Bostn,false",
    "4,0,1,true",
    "5,1,02134,true",
    "5,2,Bostn,true"
  })
  void writeOfTheStoredValueKeepsTheEffectOfItsVersion(
      int version, int column, String value, boolean isInForce) {
    loadRow("02134");
    fixture.commitOperation(stageReject(List.of(ZIP)));

    fixture.store.putRow(
        KEY, List.of(new Cell(column, Value.of(value))), ++fixture.position, 1, version);
    fixture.putCell("1", CITY, "Bostn");

    assertThat(findMark() != null).isEqualTo(isInForce);
    fixture.restoreStore(fixture.takeCheckpoint());
    assertThat(findMark() != null).isEqualTo(isInForce);
  }

  @ParameterizedTest
  @CsvSource({"4,5,false", "5,5,true", "5,600,false", "6,600,true"})
  void repeatedLoadKeepsTheEffectOfItsVersion(int version, int zipLength, boolean isInForce)
      throws InvalidProtocolBufferException {
    loadRow("9".repeat(zipLength));
    fixture.runPass(ZIP, "02134");
    fixture.commitOperation(stageReject(List.of(ZIP)));

    loadRow("9".repeat(zipLength));
    restoreWithLastOverlayVersion(version);

    assertThat(findMark() != null).isEqualTo(isInForce);
  }

  @ParameterizedTest
  @CsvSource({"4,1,02134,false", "5,1,02134,true", "5,2,Bostn,false", "6,2,Bostn,true"})
  void rejectWithAConcurrentWriteKeepsTheEffectOfItsVersion(
      int version, int column, String value, boolean isInForce)
      throws InvalidProtocolBufferException {
    loadRow("02134");
    long rejectId = stageReject(List.of(ZIP));

    fixture.putCell("1", column, value);
    fixture.commitOperation(rejectId);
    restoreWithLastOverlayVersion(version);

    assertThat(findMark() != null).isEqualTo(isInForce);
  }

  @ParameterizedTest
  @CsvSource({"6,true", "7,false"})
  void rejectWithTwoConcurrentChangesKeepsTheEffectOfItsVersion(int version, boolean isInForce)
      throws InvalidProtocolBufferException {
    loadRow("02134");
    long rejectId = stageReject(List.of(ZIP));

    fixture.putCell("1", CITY, "Austin");
    fixture.putCell("1", CITY, "Bostn");
    fixture.commitOperation(rejectId);
    restoreWithLastOverlayVersion(version);

    assertThat(findMark() != null).isEqualTo(isInForce);
  }

  @ParameterizedTest
  @CsvSource({"Bostn,1,true", "Boston,1,false", "Austin,1,false", "Austin,100,false"})
  void replacedWriteDuringARejectIsComparedWithTheRestoredValue(
      String text, int repeatCount, boolean isInForce) {
    for (boolean isLoad : List.of(false, true)) {
      fixture = new StoreFixture();
      loadRow("02134");
      long rejectId = stageReject(List.of(ZIP));

      fixture.putCell("1", CITY, text.repeat(repeatCount));
      if (isLoad) {
        loadRow("02134");
      } else {
        fixture.putCell("1", CITY, "Bostn");
      }
      fixture.commitOperation(rejectId);

      assertThat(findMark() != null).as("isLoad = %s", isLoad).isEqualTo(isInForce);
    }
  }

  @Test
  void writeBeforeARejectDoesNotEndItsException() {
    loadRow("02134");
    fixture.putCell("1", CITY, "Austin");
    fixture.putCell("1", CITY, "Bostn");
    long rejectId = stageReject(List.of(ZIP));

    fixture.putCell("1", CITY, "Bostn");
    fixture.commitOperation(rejectId);

    assertThat(findMark()).isNotNull();
  }

  @Test
  void markRecordsAColumnThatChangedDuringTheReject() {
    loadRow("02134");
    long rejectId = stageReject(List.of());

    fixture.putCell("1", ZIP, "10001");
    fixture.commitOperation(rejectId);

    assertThat(findMark().changedColumns()).containsExactly(ZIP);
  }

  @Test
  void laterWriteOfALowerColumnDoesNotUpdateAnEndedMark() {
    fixture =
        new StoreFixture(
            Schema.of(List.of("id", "zip", "city", "phone"), List.of("id"), List.of()), 1 << 20);
    fixture.loadRows(List.of(List.of("1", "02134", "Bostn", "555-1000")));
    fixture.commitOperation(stageReject(List.of(3)));
    fixture.putCell("1", 3, "555-2000");
    long baseline = fixture.position;

    fixture.putCell("1", ZIP, "10001");

    assertThat(fixture.store.openLive().getCellsWrittenAfter(baseline))
        .map(rows -> rows.get(CITY))
        .containsOnly(new BitSet());
  }

  private void loadRow(String zip) {
    fixture.loadRows(List.of(List.of("1", zip, "Bostn")));
  }

  /** Rewrites the city, and returns the id of the staged reject of that pass. */
  private long stageReject(List<Integer> determinants) {
    RewriteLog log = fixture.store.findRewriteLog(fixture.runPass(CITY, "Boston")).orElseThrow();
    long rejectId = fixture.addMarker();
    UndoPatch patch =
        new ReviewPatches(
                fixture.files,
                DecisionSelector.ofIds(List.of(log.getDecisionId(0))),
                _ -> determinants)
            .writeRejection(fixture.store.openBeforePatch(rejectId), log, /* isDryRun= */ false);
    fixture.store.stagePatch(rejectId, patch.fileName());
    return rejectId;
  }

  private void restoreWithLastOverlayVersion(int version) throws InvalidProtocolBufferException {
    StoredManifest.Builder manifest =
        StoredManifest.parseFrom(fixture.takeCheckpoint()).toBuilder();
    manifest.getLiveBuilder().getOverlaysBuilderList().getLast().setFormatVersion(version);
    fixture.restoreStore(manifest.build().toByteString());
  }

  private ExemptionMark findMark() {
    return fixture.store.openLive().findRowWithHistory(KEY).getCellHistory(CITY).exception();
  }
}
