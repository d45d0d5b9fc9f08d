package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.ReconcileTable;
import dev.fdrepair.server.shard.proto.RecoveredTable;

/** Makes the catalog agree with the shards, which may have applied commands that it has lost. */
public record RecoveryStager(Controller controller, Participants participants) implements Stager {
  @Override
  public Result stageChange(StagingAttempt attempt) {
    OperationRecord recovery = attempt.operation();
    RecoveredTable table = participants.readRecoveredTable(recovery, attempt.cancellation());
    if (table.getIsDropped()
        || table.getColumnNamesCount() > recovery.getTable().getSchema().getColumnNamesCount()) {
      recovery = reconcileTable(attempt, table);
      if (table.getIsDropped()) {
        return new Result(
            Outcome.ABORTED, PassStatistics.getDefaultInstance(), "the table has been dropped");
      }
      participants.beginAll(recovery, attempt.cancellation());
    }
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  private OperationRecord reconcileTable(StagingAttempt attempt, RecoveredTable table) {
    if (!controller.getLocalCatalog().getClusterVersion().tracksCommittedColumns()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the controller has lost a change of the table; run `cluster upgrade finalize`");
    }
    long operationId = attempt.operation().getId();
    var command =
        CatalogCommand.newBuilder()
            .setReconcileTable(
                ReconcileTable.newBuilder().setOperationId(operationId).setTable(table));
    return attempt
        .cancellation()
        .await(controller.executeCommand(command))
        .getOperation(operationId);
  }
}
