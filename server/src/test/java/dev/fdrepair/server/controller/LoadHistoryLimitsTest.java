package dev.fdrepair.server.controller;

import static dev.fdrepair.server.controller.CatalogFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.load.proto.CommitLoadRequest;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadHistoryRequest;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The load history of one table among 200. */
class LoadHistoryLimitsTest {
  private static final int OTHER_TABLE_COUNT = 199;

  private final CatalogFixture fixture = new CatalogFixture();

  @Test
  void tableUsesTheSpaceThatTheOthersLeave() {
    createOtherTables(/* loadCount= */ 0);

    IntStream.rangeClosed(1, 100).forEach(number -> commitLoad(TABLE, number, 2_000));

    assertThat(readHistory(createRequest()).getLoadsList())
        .hasSize(100)
        .allMatch(load -> load.getFilesCount() == 1);
  }

  @Test
  void fullHistoriesLoseFileNamesAndThenRecordsButNoLoadId() {
    createOtherTables(/* loadCount= */ 4);

    IntStream.rangeClosed(1, 1_010).forEach(number -> commitLoad(TABLE, number, 2_000));

    assertThat(readHistory(createRequest()).getLoadsCount()).isBetween(20, 999);
    assertThat(readHistory(createRequest().setLoadId(createLoadId(10))).getLoadsList()).isEmpty();
    for (int number = 11; number <= 1_010; number++) {
      assertThat(readHistory(createRequest().setLoadId(createLoadId(number))).getLoadsList())
          .map(LoadRecord::getNumber)
          .containsExactly(number);
    }
    assertThat(
            fixture.getCatalog().listTables().stream()
                .mapToLong(table -> table.getLoadHistory().getSerializedSize())
                .sum())
        .isLessThan(LoadHistoryLimits.MAX_HISTORY_BYTES + (64 << 10));
  }

  private void createOtherTables(int loadCount) {
    for (int index = 0; index < OTHER_TABLE_COUNT; index++) {
      String table = "other" + index;
      fixture.endOperation(beginLoad(table), Outcome.COMMITTED);
      IntStream.rangeClosed(1, loadCount).forEach(number -> commitLoad(table, number, 3_000));
    }
  }

  private long beginLoad(String table) {
    return fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setBeginLoad(
                BeginLoadRequest.newBuilder()
                    .setRequestId(fixture.getCatalog().state().getPosition() + 1)
                    .setTable(table)
                    .setSchema(
                        Schemas.toMessage(Schema.of(List.of("id"), List.of("id"), List.of())))));
  }

  private void commitLoad(String table, int number, int fileNameLength) {
    long operationId = beginLoad(table);
    fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setCommitLoad(
                CommitLoadRequest.newBuilder()
                    .setOperationId(operationId)
                    .setRecord(
                        LoadRecord.newBuilder()
                            .setLoadId(createLoadId(number))
                            .addFiles("f".repeat(fileNameLength))
                            .setFileCount(1))));
    fixture.endOperation(operationId, Outcome.COMMITTED);
  }

  /** With ids of this length, 1,000 records exceed what the other tables leave. */
  private static String createLoadId(int number) {
    return "night".repeat(50) + number;
  }

  private static LoadHistoryRequest.Builder createRequest() {
    return LoadHistoryRequest.newBuilder().setTable(TABLE);
  }

  private LoadHistory readHistory(LoadHistoryRequest.Builder request) {
    return LoadTransitions.readHistory(fixture.getCatalog(), request.build());
  }
}
