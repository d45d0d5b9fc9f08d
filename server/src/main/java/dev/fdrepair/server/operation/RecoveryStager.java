package dev.fdrepair.server.operation;

import com.google.common.collect.Lists;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.ReconcileTable;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.shard.proto.PurgeRecord;
import dev.fdrepair.server.shard.proto.RecoveredTable;
import dev.fdrepair.storage.directory.Messages;
import java.util.List;

/** Makes the catalog agree with the shards, which may have applied commands that it has lost. */
public record RecoveryStager(Controller controller, Participants participants) implements Stager {
  @Override
  public Result stageChange(StagingAttempt attempt) {
    OperationRecord recovery = attempt.operation();
    RecoveredTable table = participants.readRecoveredTable(recovery, attempt.cancellation());
    List<Long> missedPurgeIds = listMissedPurges(attempt.table(), table);
    if (table.getIsDropped()
        || !missedPurgeIds.isEmpty()
        || table.getColumnNamesCount() > recovery.getTable().getSchema().getColumnNamesCount()) {
      recovery = reconcileTable(attempt, table, missedPurgeIds);
      if (table.getIsDropped()) {
        return new Result(
            Outcome.ABORTED, PassStatistics.getDefaultInstance(), "the table has been dropped");
      }
      participants.beginAll(recovery, attempt.cancellation());
    }
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  /** Returns the purges whose rows are back, because their shards have missed them. */
  private List<Long> listMissedPurges(TableRecord record, RecoveredTable table) {
    var partitioner =
        new Partitioner(
            Schemas.fromTable(record.getTable()),
            controller.getShardMap().getShardCount(record.getTable()));
    // An earlier recovery has dealt with the purges before it, and their keys may have new rows.
    return record.getRecentPurgesList().stream()
        .filter(purge -> purge.getOperationId() > record.getTable().getRecoveryOperationId())
        .filter(purge -> {
          int shard =
              partitioner.getShardOfKey(Lists.transform(purge.getKeyList(), Messages::decodeValue));
          return purge.getOperationId()
              > table.getPurgeOperationIdsByShardOrDefault(shard, Long.MAX_VALUE);
        })
        .map(PurgeRecord::getOperationId)
        .toList();
  }

  private OperationRecord reconcileTable(
      StagingAttempt attempt, RecoveredTable table, List<Long> missedPurgeIds) {
    if (!controller.getLocalCatalog().getClusterVersion().tracksCommittedColumns()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the controller has lost a change of the table; run `cluster upgrade finalize`");
    }
    long operationId = attempt.operation().getId();
    var command =
        CatalogCommand.newBuilder()
            .setReconcileTable(
                ReconcileTable.newBuilder()
                    .setOperationId(operationId)
                    .setTable(table)
                    .addAllMissedPurgeIds(missedPurgeIds));
    return attempt
        .cancellation()
        .await(controller.executeCommand(command))
        .getOperation(operationId);
  }
}
