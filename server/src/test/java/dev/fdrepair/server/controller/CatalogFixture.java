package dev.fdrepair.server.controller;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.CloseOperation;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.RulesChange;
import java.util.List;

/** Applies commands to a catalog, without Raft. */
final class CatalogFixture {
  static final String TABLE = "contacts";

  private static final TableSchema SCHEMA =
      Schemas.toMessage(Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of()));

  private Catalog catalog = Catalog.EMPTY;
  private long position;
  private int formatVersion = FormatVersion.CATALOG.getCurrent();

  /** Sets the format version of the following commands. */
  void setFormatVersion(int version) {
    formatVersion = version;
  }

  Catalog getCatalog() {
    return catalog;
  }

  PassHistory getHistory() {
    return new PassHistory(catalog.getTable(TABLE));
  }

  /** Returns the command's position, which is the id of an operation that it opens. */
  @CanIgnoreReturnValue
  long applyCommand(CatalogCommand.Builder command) {
    catalog = catalog.applyCommand(++position, command.setFormatVersion(formatVersion).build());
    return position;
  }

  long beginLoad() {
    var request =
        BeginLoadRequest.newBuilder().setRequestId(position).setTable(TABLE).setSchema(SCHEMA);
    return applyCommand(CatalogCommand.newBuilder().setBeginLoad(request));
  }

  void createTableWithRules() {
    endOperation(beginLoad(), Outcome.COMMITTED);
    setRules();
  }

  void setRules() {
    var change =
        RulesChange.newBuilder().setTableId(catalog.getTable(TABLE).getTable().getTableId());
    change.getRequestBuilder().setRequestId(position).setTable(TABLE).setText("zip -> city");
    applyCommand(CatalogCommand.newBuilder().setSetRules(change));
  }

  @CanIgnoreReturnValue
  long startPass(StartPassRequest.Builder request) {
    return applyCommand(
        CatalogCommand.newBuilder().setStartPass(request.setRequestId(position).setTable(TABLE)));
  }

  @CanIgnoreReturnValue
  long startRepair() {
    return startPass(StartPassRequest.newBuilder().setRepair(PassOptions.getDefaultInstance()));
  }

  void startAttempt(long operationId) {
    applyCommand(CatalogCommand.newBuilder().setStartAttempt(operationId));
  }

  void decideOperation(long operationId, Outcome outcome, int attempt) {
    var decision =
        DecideOperation.newBuilder()
            .setOperationId(operationId)
            .setOutcome(outcome)
            .setAttempt(attempt);
    decision.getStatisticsBuilder().setDataVersion(FormatVersion.DATA_DIRECTORY.getCurrent());
    applyCommand(CatalogCommand.newBuilder().setDecide(decision));
  }

  void closeOperation(long operationId) {
    applyCommand(
        CatalogCommand.newBuilder()
            .setClose(CloseOperation.newBuilder().setOperationId(operationId)));
  }

  void endOperation(long operationId, Outcome outcome) {
    startAttempt(operationId);
    decideOperation(operationId, outcome, 1);
    closeOperation(operationId);
  }
}
