package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableSchema;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.controller.proto.AdoptChanges;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.Promotions;
import dev.fdrepair.server.controller.proto.ReconcileTable;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.handler.RecentPurges;
import dev.fdrepair.server.shard.proto.PurgeRecord;
import java.util.List;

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
  static Catalog resumeAfterPromotion(
      Catalog catalog, ShardMapChanges newestMap, long lastKnownPosition) {
    CatalogState.Builder next = catalog.state().toBuilder();
    next.setPositionOffset(next.getPositionOffset() + MAX_MISSED_COMMANDS);
    if (!Timelines.includesHistory(next.getShardMap(), newestMap)) {
      next.setShardMap(newestMap);
    }
    Catalog result = requireRecovery(new Catalog(next.build()), MAX_MISSED_COMMANDS);
    return result.state().hasPromotions()
        ? recordLoss(abortJob(result), catalog, lastKnownPosition)
        : result;
  }

  /**
   * The lost replicas may have completed the running job. Repeating a restore would hide the later
   * writes of its tables, and repeating a backup would expire the one that has the lost rows.
   */
  private static Catalog abortJob(Catalog catalog) {
    String reason = "the controller has lost most of its replicas, and continues from a survivor";
    BackupJob job = catalog.state().getBackup().getRunningJob();
    if (job.getRequest().hasBackup()) {
      BackupCommand.Builder finish = BackupCommand.newBuilder();
      finish.getFinishJobBuilder().setErrorCode(ErrorCode.ABORTED.name()).setErrorMessage(reason);
      return BackupTransitions.applyCommand(catalog, finish.build());
    }
    return job.getRequest().hasRestore() && !job.hasCommittedTableCount() && !job.hasAbortReason()
        ? JointDecisions.abortMembers(catalog, reason)
        : catalog;
  }

  /**
   * The shards may have committed a creation that is undecided in {@code survivor}, and its abort
   * would drop the table. So the catalog forgets it, and treats it like one that it has missed
   * entirely. It forgets an undecided split too, whose abort would discard the rows that a prepared
   * shard has received from a parent that has already committed.
   */
  private static Catalog recordLoss(Catalog recovering, Catalog survivor, long lastKnownPosition) {
    CatalogState.Builder state = recovering.state().toBuilder();
    long lostAfterPosition =
        state.getPromotions().hasLostAfterPosition()
            ? state.getPromotions().getLostAfterPosition()
            : lastKnownPosition;
    if (!state.getPromotions().hasLostAfterPosition()) {
      state.clearAdoptedTableIds();
    }
    for (OperationRecord operation : survivor.listOpenOperations()) {
      if (!operation.hasDecision() && operation.getTable().getVersion() == 0) {
        state.removeOperations(operation.getId());
        lostAfterPosition = Math.min(lostAfterPosition, operation.getId() - 1);
      } else if (!operation.hasDecision() && operation.getKind() == OperationKind.SPLIT) {
        String name = operation.getTable().getName();
        state
            .removeOperations(operation.getId())
            .putTables(
                name, state.getTablesOrThrow(name).toBuilder().clearLockOperationId().build());
      }
    }
    state.getPromotionsBuilder().setLostAfterPosition(lostAfterPosition);
    return new Catalog(state.build());
  }

  /** Aborts the undecided operations, because a survivor may lack what they have staged. */
  static Catalog requireRecovery(Catalog catalog, long versionIncrease) {
    CatalogState.Builder state = catalog.state().toBuilder();
    if (catalog.getClusterVersion().tracksCommittedColumns()) {
      state.getPromotionsBuilder().setLastPosition(state.getPosition());
    }
    Catalog result = new Catalog(state.build());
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
    table.getRecentPurgesList().stream()
        .filter(purge -> change.getMissedPurgeIdsList().contains(purge.getOperationId()))
        .filter(purge -> !table.getMissedPurgesList().contains(purge))
        .toList()
        .forEach(table::addMissedPurges);
    return catalog
        .withTable(table.setIsDroppedOnShards(change.getTable().getIsDropped()).build())
        .withOperation(recovery.build());
  }

  /** The table has no rules and no history, and accepts operations after its RECOVER. */
  static Catalog adoptTable(Catalog catalog, TableDescriptor table) {
    if (catalog.findTable(table.getName()).isPresent()
        || catalog.state().getTablesMap().values().stream()
            .anyMatch(listed -> listed.getTable().getTableId() == table.getTableId())) {
      return catalog;
    }
    return new Catalog(catalog.state().toBuilder().addAdoptedTableIds(table.getTableId()).build())
        .withTable(
            TableRecord.newBuilder()
                .setTable(table)
                .setCreationPosition(catalog.state().getPosition())
                .setRecoveryVersion(table.getVersion() + 1)
                .build());
  }

  /** The marker of a RECOVER has the shard count, so this needs the table's lock to be free. */
  static Catalog adoptChanges(Catalog catalog, AdoptChanges command) {
    TableRecord current = catalog.getTable(command.getTable(), command.getTableId());
    PassTransitions.checkPrecondition(current.getRecoveryVersion() > 0, "the recovery has ended");
    catalog.checkUnlocked(current);
    TableRecord.Builder table = current.toBuilder();
    table
        .getTableBuilder()
        .setShardCount(
            Math.max(current.getTable().getShardCount(), command.getChanges().getShardCount()));
    for (PurgeRecord purge : command.getChanges().getPurgesList()) {
      if (purge.getOperationId() > table.getTable().getPurgeOperationId()) {
        table.getTableBuilder().setPurgeOperationId(purge.getOperationId());
        addRecentPurge(table, purge);
      }
    }
    return catalog.withTable(table.build());
  }

  static Catalog finishPromotions(Catalog catalog, Promotions finished) {
    return finished.equals(catalog.state().getPromotions())
        ? new Catalog(catalog.state().toBuilder().clearPromotions().build())
        : catalog;
  }

  /** Keeps the key of a committed purge. A missed one is repeated until its row is gone. */
  static void recordPurge(TableRecord.Builder table, OperationRecord purge) {
    boolean isCommitted = purge.getDecision().getOutcome() == Outcome.COMMITTED;
    if (isCommitted || purge.getAbortReason().equals(AdminMethods.UNKNOWN_KEY_REASON)) {
      List<PurgeRecord> missed =
          table.getMissedPurgesList().stream()
              .filter(record -> !record.getKeyList().equals(purge.getPurgedKeyList()))
              .toList();
      table.clearMissedPurges().addAllMissedPurges(missed);
    }
    if (isCommitted) {
      addRecentPurge(
          table,
          PurgeRecord.newBuilder()
              .setOperationId(purge.getId())
              .addAllKey(purge.getPurgedKeyList())
              .build());
    }
  }

  private static void addRecentPurge(TableRecord.Builder table, PurgeRecord purge) {
    List<PurgeRecord> purges = RecentPurges.appendPurge(table.getRecentPurgesList(), purge);
    table.clearRecentPurges().addAllRecentPurges(purges);
  }
}
