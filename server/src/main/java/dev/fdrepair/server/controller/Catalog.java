package dev.fdrepair.server.controller;

import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.storage.archive.Archive;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The controller's replicated state. Immutable, so any thread may read it.
 *
 * <p>A table has at most one open operation, which holds its lock until every shard has applied the
 * decision, apart from the loads that {@linkplain LoadGroups join} it. Only a decision changes a
 * table's version.
 */
public record Catalog(CatalogState state) {
  /** The lowest version that a catalog has after it was read or changed. */
  static final int FORMAT_VERSION = FormatVersion.CATALOG.getNumber(ClusterVersion.MINIMUM);

  public static final Catalog EMPTY =
      new Catalog(CatalogState.newBuilder().setFormatVersion(FORMAT_VERSION).build());

  /** Returns the catalog after {@code command}, or throws the reason for rejecting it. */
  public Catalog applyCommand(long position, CatalogCommand command) {
    Catalog changed = applyAction(position + state.getPositionOffset(), command);
    if (command.hasGrowthLimits()) {
      CatalogLimits.checkGrowth(this, changed, command);
    }
    return new Catalog(
        changed.state.toBuilder()
            .setFormatVersion(changed.getClusterVersion().getNumber())
            .build());
  }

  /**
   * Returns the version whose formats and features all nodes may use. Commands carry it, and a
   * cluster that has finalized no upgrade learns its founding version from them.
   */
  public ClusterVersion getClusterVersion() {
    return ClusterVersion.toRunnable(
        Math.max(state.getShardMap().getClusterVersion(), state.getFormatVersion()));
  }

  /**
   * Whether the command of the running transition has format version 1 or 2. Its replay must yield
   * the table record of its release, which another member may have in a checkpoint.
   */
  boolean isLegacyReplay() {
    return !FormatVersion.CATALOG
        .findClusterVersion(state.getFormatVersion())
        .hasOperationStartTimes();
  }

  private Catalog applyAction(long position, CatalogCommand command) {
    var base =
        new Catalog(
            state.toBuilder()
                .setFormatVersion(command.getFormatVersion())
                .setPosition(position)
                .setTimeMillis(command.getTimeMillis())
                .build());
    return switch (command.getActionCase()) {
      case CREATE_TABLE ->
          TableTransitions.createTable(
              base, command.getCreateTable(), command.getUsesRandomTableId());
      case DROP_TABLE -> TableTransitions.dropTable(base, command.getDropTable());
      case BEGIN_DROP -> TableTransitions.beginDrop(base, command.getBeginDrop());
      case BEGIN_LOAD ->
          TableTransitions.beginLoad(base, command.getBeginLoad(), command.getUsesRandomTableId());
      case QUEUE_LOAD -> LoadQueue.addLoad(base, command.getQueueLoad());
      case SET_RULES -> TableTransitions.setRules(base, command.getSetRules());
      case RECORD_UNCHANGED_RULES ->
          TableTransitions.recordUnchangedRules(base, command.getRecordUnchangedRules());
      case SET_INDEX -> TableTransitions.setIndex(base, command.getSetIndex());
      case SET_SCHEDULE -> PassTransitions.setSchedule(base, command.getSetSchedule());
      case START_PASS ->
          PassTransitions.runWithReferencedPass(
              base,
              command.getStartPass().getTable(),
              command.getReferencedPass(),
              catalog -> PassTransitions.startPass(catalog, command));
      case START_SCHEDULED_PASS ->
          PassTransitions.startScheduledPass(base, command.getStartScheduledPass());
      case DELETE_PASSES ->
          PassTransitions.runWithReferencedPass(
              base,
              command.getDeletePasses().getTable(),
              command.getReferencedPass(),
              catalog -> PassTransitions.deletePasses(catalog, command));
      case ARCHIVE_PASSES -> PassTransitions.archivePasses(base, command.getArchivePasses());
      case ARCHIVE_RULES -> TableTransitions.archiveRules(base, command.getArchiveRules());
      case START_ATTEMPT -> OperationTransitions.startAttempt(base, command.getStartAttempt());
      case REPLACE_LOST_ATTEMPT ->
          OperationTransitions.replaceLostAttempt(base, command.getReplaceLostAttempt());
      case REQUEST_COMMIT -> OperationTransitions.requestCommit(base, command.getRequestCommit());
      case COMMIT_LOAD -> LoadTransitions.requestCommit(base, command.getCommitLoad());
      case SET_LOAD_POLICY -> LoadTransitions.setPolicy(base, command.getSetLoadPolicy());
      case ACCEPT_DECISIONS ->
          ReviewTransitions.acceptDecisions(base, command.getAcceptDecisions());
      case DECIDE -> OperationTransitions.decideOperation(base, command.getDecide());
      case CLOSE -> OperationTransitions.closeOperation(base, command.getClose());
      case CHANGE_SHARD_MAP -> ShardMapTransitions.applyCommand(base, command.getChangeShardMap());
      case SET_PLACEMENT, SET_ADDRESS -> ShardMapTransitions.applyLegacyCommand(base, command);
      case RESUME_AFTER_PROMOTION ->
          RecoveryTransitions.resumeAfterPromotion(
              base, command.getResumeAfterPromotion(), state.getPosition());
      case BEGIN_RECOVERY -> RecoveryTransitions.beginRecovery(base, command.getBeginRecovery());
      case RECONCILE_TABLE -> RecoveryTransitions.reconcileTable(base, command.getReconcileTable());
      case ADOPT_TABLE -> RecoveryTransitions.adoptTable(base, command.getAdoptTable());
      case ADOPT_CHANGES -> RecoveryTransitions.adoptChanges(base, command.getAdoptChanges());
      case FINISH_PROMOTIONS ->
          RecoveryTransitions.finishPromotions(base, command.getFinishPromotions());
      case BEGIN_SPLIT -> SplitTransitions.beginSplit(base, command.getBeginSplit());
      case BEGIN_PURGE -> PurgeTransitions.beginPurge(base, command.getBeginPurge());
      case REDACT_PASSES -> PurgeTransitions.redactPasses(base, command.getRedactPasses());
      case BACKUP -> BackupTransitions.applyCommand(base, command.getBackup());
      case ACTION_NOT_SET ->
          throw new IllegalStateException("unknown controller command at position " + position);
    };
  }

  /** Returns the tables that clients can see, in order of name. */
  public List<TableRecord> listTables() {
    return new TreeMap<>(state.getTablesMap())
        .values().stream().filter(Catalog::isVisible).toList();
  }

  /** Returns the table, even one that is still being created. */
  public Optional<TableRecord> findTable(String name) {
    return Optional.ofNullable(state.getTablesMap().get(name));
  }

  /** Returns a table that clients can see, or throws TABLE_NOT_FOUND. */
  public TableRecord getTable(String name) {
    return findTable(name)
        .filter(Catalog::isVisible)
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.TABLE_NOT_FOUND, "table \"" + name + "\" does not exist"));
  }

  /** Like {@link #getTable(String)}, but the table must have {@code tableId} unless that is 0. */
  public TableRecord getTable(String name, long tableId) {
    TableRecord table = getTable(name);
    if (tableId != 0 && tableId != table.getTable().getTableId()) {
      throw new FdRepairException(
          ErrorCode.TABLE_NOT_FOUND,
          "table \"" + name + "\" was dropped and created again after the request was made");
    }
    return table;
  }

  /** Includes those of a table that is being restored. */
  List<String> listArchiveFiles() {
    return new TreeMap<>(state.getTablesMap())
        .values().stream().flatMap(table -> listArchiveFiles(table).stream()).toList();
  }

  /** Returns the controller's files that {@code table} references. */
  public static List<String> listArchiveFiles(TableRecord table) {
    return Stream.of(
            table.getPassArchive(), table.getExpiringPassArchive(), table.getRulesArchive())
        .flatMap(archive -> Archive.listFileNames(archive).stream())
        .toList();
  }

  /** Returns the operations that some shard may not have finished, in order of id. */
  public List<OperationRecord> listOpenOperations() {
    return state.getOperationsMap().values().stream()
        .filter(operation -> !operation.hasClosePosition())
        .sorted(Comparator.comparingLong(OperationRecord::getId))
        .toList();
  }

  /** Returns an open or recently closed operation, or throws NOT_FOUND. */
  public OperationRecord getOperation(long operationId) {
    OperationRecord operation = state.getOperationsMap().get(operationId);
    if (operation == null) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND, "the controller has no record of operation " + operationId);
    }
    return operation;
  }

  public Optional<OperationRecord> findOperationByRequest(long requestId) {
    return state.getOperationsMap().values().stream()
        .filter(operation -> operation.getRequestId() == requestId)
        .findAny();
  }

  public boolean isLocked(String tableName) {
    return findTable(tableName).filter(table -> table.getLockOperationId() != 0).isPresent();
  }

  void checkUnlocked(TableRecord table) {
    if (table.getLockOperationId() != 0) {
      OperationRecord holder = getOperation(table.getLockOperationId());
      String description =
          holder.getPassNumber() > 0
              ? "pass " + holder.getPassNumber()
              : "a " + holder.getKind().name().toLowerCase(Locale.ROOT) + " operation";
      throw new FdRepairException(
          ErrorCode.TABLE_LOCKED,
          "table \"%s\" is locked by %s".formatted(table.getTable().getName(), description));
    }
  }

  Catalog withTable(TableRecord table) {
    return new Catalog(state.toBuilder().putTables(table.getTable().getName(), table).build());
  }

  Catalog withoutTable(String name) {
    return new Catalog(state.toBuilder().removeTables(name).build());
  }

  Catalog withOperation(OperationRecord operation) {
    return new Catalog(state.toBuilder().putOperations(operation.getId(), operation).build());
  }

  private static boolean isVisible(TableRecord table) {
    return table.getTable().getVersion() > 0;
  }
}
