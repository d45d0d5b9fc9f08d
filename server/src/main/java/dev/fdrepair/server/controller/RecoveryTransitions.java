package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.ReconcileTable;
import dev.fdrepair.server.controller.proto.TableRecord;

/**
 * What follows the promotion of a survivor, which may have missed any suffix of its group's log.
 * Each table then accepts only a drop until a RECOVER has committed.
 */
final class RecoveryTransitions {
  /** Exceeds the number of commands, and so of table versions, that a survivor can have missed. */
  private static final long MAX_MISSED_COMMANDS = 10_000_000;

  private RecoveryTransitions() {}

  /**
   * The shards may have operation ids and versions, and the nodes a map, that only the controller's
   * lost replicas had. Reusing such an id would apply a decision to the wrong operation, and a node
   * with such a map would count as abandoned.
   */
  static Catalog resumeAfterPromotion(Catalog catalog, ShardMapChanges newestMap) {
    CatalogState.Builder next = catalog.state().toBuilder();
    next.setPositionOffset(next.getPositionOffset() + MAX_MISSED_COMMANDS);
    if (!Timelines.includesHistory(next.getShardMap(), newestMap)) {
      next.setShardMap(newestMap);
    }
    return requireRecovery(new Catalog(next.build()), MAX_MISSED_COMMANDS);
  }

  /** Aborts the undecided operations, because a survivor may lack what they have staged. */
  static Catalog requireRecovery(Catalog catalog, long versionIncrease) {
    Catalog result = catalog;
    for (OperationRecord operation : catalog.listOpenOperations()) {
      result =
          OperationTransitions.decideOperation(
              result,
              DecideOperation.newBuilder()
                  .setOperationId(operation.getId())
                  .setOutcome(Outcome.ABORTED)
                  .setAbortReason(
                      "a group has lost most of its replicas, and continues from a survivor")
                  .setRetryable(true)
                  .build());
    }
    for (TableRecord table : result.listTables()) {
      long version =
          Math.max(table.getRecoveryVersion(), table.getTable().getVersion() + versionIncrease);
      result = result.withTable(table.toBuilder().setRecoveryVersion(version).build());
    }
    return result;
  }

  static Catalog beginRecovery(Catalog catalog, String tableName) {
    return catalog
        .findTable(tableName)
        .filter(table -> table.getRecoveryVersion() > 0 && table.getLockOperationId() == 0)
        .map(table ->
            OperationTransitions.openOperation(
                catalog,
                table,
                OperationRecord.newBuilder()
                    .setKind(
                        table.getIsDroppedOnShards() ? OperationKind.DROP : OperationKind.RECOVER)
                    .setRestoredVersion(table.getRecoveryVersion())
                    .setScheduled(true)))
        .orElse(catalog);
  }

  /** A shard applies only committed changes, so the catalog adopts them instead of undoing them. */
  static Catalog reconcileTable(Catalog catalog, ReconcileTable change) {
    OperationRecord.Builder recovery = catalog.getOperation(change.getOperationId()).toBuilder();
    PassTransitions.checkPrecondition(!recovery.hasDecision(), "the recovery has ended");
    TableRecord.Builder table = catalog.getTable(recovery.getTable().getName()).toBuilder();
    TableSchema.Builder schema = table.getTableBuilder().getSchemaBuilder();
    change.getTable().getColumnNamesList().stream()
        .skip(schema.getColumnNamesCount())
        .forEach(schema::addColumnNames);
    recovery.getTableBuilder().setSchema(schema.build());
    return catalog
        .withTable(table.setIsDroppedOnShards(change.getTable().getIsDropped()).build())
        .withOperation(recovery.build());
  }
}
