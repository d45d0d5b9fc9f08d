package dev.fdrepair.server.controller;

import static dev.fdrepair.server.controller.CatalogFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.ScheduleRequest;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command replays with the result that it had in the release that wrote it. */
class CatalogReplayTest {
  private final CatalogFixture fixture = new CatalogFixture();

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void reviewsReleaseTheSnapshotOfARepairBeforeVersion3(int formatVersion, boolean isRetained) {
    fixture.setFormatVersion(formatVersion);
    fixture.createTableWithRules();
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);

    for (int id = 1; id <= PassHistory.RETAINED_COMMITTED_PASSES; id++) {
      var review = Review.newBuilder().setPass(1).addDecisionIds(id);
      fixture.endOperation(
          fixture.startPass(StartPassRequest.newBuilder().setReview(review)), Outcome.COMMITTED);
    }

    assertThat(fixture.getHistory().getPass(1).getSnapshotRetained()).isEqualTo(isRetained);
    assertThat(fixture.getCatalog().state().getFormatVersion()).isEqualTo(Catalog.FORMAT_VERSION);
  }

  /** 45a04ebf replayed the rejects of 06095eaa without releasing what the shards had released. */
  @ParameterizedTest
  @CsvSource({"0, 4, true", "0, 5, false", "5, 5, true"})
  void checkpointListsNoSnapshotThatTheReleaseOfItsPassReleased(
      int dataVersion, int reviewCount, boolean isRetained) {
    fixture.createTableWithRules();
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);
    for (int id = 1; id <= reviewCount; id++) {
      var review = Review.newBuilder().setPass(1).addDecisionIds(id);
      fixture.endOperation(
          fixture.startPass(StartPassRequest.newBuilder().setReview(review)), Outcome.COMMITTED);
    }
    TableRecord.Builder table = fixture.getHistory().table().toBuilder();
    table.getPassesBuilder(0).getStatisticsBuilder().setDataVersion(dataVersion);
    CatalogState.Builder checkpoint =
        fixture.getCatalog().state().toBuilder()
            .setFormatVersion(3)
            .putTables(TABLE, table.build());

    Catalog catalog = ControllerStateMachine.parseCatalog(checkpoint.build().toByteString());

    assertThat(new PassHistory(catalog.getTable(TABLE)).getPass(1).getSnapshotRetained())
        .isEqualTo(isRetained);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void tableFieldsOfVersion3AreUnsetBeforeIt(int formatVersion, boolean hasFields) {
    fixture.setFormatVersion(formatVersion);
    fixture.createTableWithRules();
    fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setSetSchedule(
                ScheduleRequest.newBuilder().setTable(TABLE).setIntervalMillis(60_000)));
    var request =
        StartPassRequest.newBuilder()
            .setRequestId(-1)
            .setTable(TABLE)
            .setRepair(PassOptions.getDefaultInstance());
    fixture.endOperation(
        fixture.applyCommand(
            CatalogCommand.newBuilder().setTimeMillis(1).setStartScheduledPass(request)),
        Outcome.COMMITTED);
    long snapshotTimeMillis = fixture.getHistory().getPass(1).getSnapshotTimeMillis();
    fixture.endOperation(fixture.startRepair(), Outcome.ABORTED);
    fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setDeletePasses(PassRequest.newBuilder().setTable(TABLE).setPass(2)));

    TableRecord table = fixture.getHistory().table();
    assertThat(
            List.of(
                snapshotTimeMillis != 0,
                table.getVersionStartTimeMillis() != 0,
                table.getScheduledStartMillis() != 0,
                table.getRecentRequestPositionsCount() != 0,
                table.hasDeletedRepair()))
        .containsOnly(hasFields);
  }
}
