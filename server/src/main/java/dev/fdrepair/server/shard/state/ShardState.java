package dev.fdrepair.server.shard.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.handler.OperationHandler;
import dev.fdrepair.server.raft.Checkpoint;
import dev.fdrepair.server.shard.proto.CompactionCommand;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.RetainCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.ShardManifest;
import dev.fdrepair.server.shard.proto.SplitCut;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.server.shard.proto.TableCut;
import dev.fdrepair.server.shard.state.CommandResult.Rejected;
import dev.fdrepair.storage.TableCheckpoint;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.directory.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The replicated state of one shard: a deterministic function of its commands. It knows nothing of
 * Raft. Only {@link #findTable}, {@link #getTransactions} and {@link #getAnnouncements} may be
 * called outside the shard's Raft executor.
 */
final class ShardState implements AutoCloseable {

  static final ShardManifest EMPTY_MANIFEST =
      ShardManifest.newBuilder()
          .setFormatVersion(FormatVersion.SHARD_STATE.getNumber(ClusterVersion.MINIMUM))
          .build();

  private final Function<StoredTable, ShardTable> tableOpener;
  private final NavigableMap<Long, ShardTable> tables = new ConcurrentSkipListMap<>();
  private final NavigableSet<Long> droppedTableIds;
  private final WriteDeduplicator deduplicator;
  private final ShardTransactions transactions;
  private final Announcements announcements;
  private final WriteExecutor writes;
  private final BackupCuts backupCuts = new BackupCuts();
  private final BackupCuts splitCuts = new BackupCuts();
  private long latestTime;

  /**
   * Added to each Raft position, so that the shard's positions follow those in the histories of a
   * restored or split table, and so that each load of a shared commit has a position.
   */
  private long positionOffset;

  private long purgePosition;

  /** A checkpoint that may be used once {@code durable} has completed. */
  record StartedCheckpoint(Checkpoint checkpoint, CompletableFuture<Void> durable) {}

  ShardState(Function<StoredTable, ShardTable> tableOpener, ShardManifest manifest) {
    FormatVersion.SHARD_STATE.checkReadable(manifest.getFormatVersion(), "a shard's checkpoint");
    Release.raiseActiveVersion(
        FormatVersion.SHARD_STATE.findClusterVersion(manifest.getFormatVersion()));
    this.tableOpener = tableOpener;
    this.droppedTableIds = new TreeSet<>(manifest.getDroppedTableIdsList());
    this.deduplicator = new WriteDeduplicator(manifest.getSessions());
    this.positionOffset = manifest.getPositionOffset();
    this.purgePosition = manifest.getPurgePosition();
    for (StoredTable table : manifest.getTablesList()) {
      tables.put(table.getTableId(), tableOpener.apply(table));
    }
    this.transactions =
        new ShardTransactions(manifest.getTransactions(), tableId -> getTable(tableId).getSchema());
    this.announcements = new Announcements(manifest.getAnnouncementsList());
    this.writes = new WriteExecutor(this::findTable, deduplicator, transactions, announcements);
    latestTime =
        manifest.hasLatestTime()
            ? manifest.getLatestTime()
            : tables.values().stream()
                .mapToLong(table -> table.store().findLatestWallClockEditTime())
                .max()
                .orElse(0);
  }

  /** Returns the latest logical time of any command. */
  long getLatestTime() {
    return latestTime;
  }

  /** Returns the Raft position of the last commit of a purge, or 0. */
  long getPurgePosition() {
    return purgePosition;
  }

  CommandResult applyCommand(long raftPosition, ShardCommand command) {
    long position = toShardPosition(raftPosition);
    FormatVersion.SHARD_STATE.checkReadable(command.getFormatVersion(), "a shard's log entry");
    OperationDecision decision = command.getOperation().getFinish().getDecision();
    latestTime =
        Longs.max(
            latestTime,
            command.getWrite().getTimeMillis(),
            command.getTransaction().getFinish().getCommitTime(),
            decision.getLogicalTime() + decision.getMemberOperationIdsCount());
    ClusterVersion version =
        FormatVersion.SHARD_STATE.findClusterVersion(command.getFormatVersion());
    // The leader can learn of a finalized upgrade first, and a checkpoint must have the version of
    // its content.
    Release.raiseActiveVersion(version);
    return switch (command.getCommandCase()) {
      case WRITE -> writes.applyWrite(position, command.getWrite(), version);
      case TRANSACTION -> writes.applyTransactionStep(position, command.getTransaction(), version);
      case ANNOUNCED -> {
        announcements.removeAnnouncements(command.getAnnounced().getPositionsList());
        yield CommandResult.ACCEPTED;
      }
      case OPERATION -> {
        CommandResult result = applyOperationStep(position, command.getOperation(), version);
        yield command.getOperation().getFinish().getPrecedesRecovery()
            ? CommandResult.ACCEPTED
            : result;
      }
      case COMPACTION -> applyCompaction(position, command.getCompaction());
      case PROMOTED -> {
        tables.values().forEach(table -> table.participant().recordPromotion());
        yield CommandResult.ACCEPTED;
      }
      case RETAIN -> applyRetention(command.getRetain());
      case COMMAND_NOT_SET -> new Rejected(ErrorCode.INVALID_INPUT, "the shard command is empty");
    };
  }

  /** Returns the position that the tables record for the command at {@code raftPosition}. */
  long toShardPosition(long raftPosition) {
    return raftPosition + positionOffset;
  }

  /** Returns the table, or throws TABLE_NOT_FOUND. */
  ShardTable getTable(long tableId) {
    ShardTable table = tables.get(tableId);
    if (table == null) {
      throw rejectMissingTable(tableId).toException();
    }
    return table;
  }

  Optional<ShardTable> findTable(long tableId) {
    return Optional.ofNullable(tables.get(tableId));
  }

  Announcements getAnnouncements() {
    return announcements;
  }

  WriteDeduplicator getDeduplicator() {
    return deduplicator;
  }

  ShardTransactions getTransactions() {
    return transactions;
  }

  BackupCuts getBackupCuts() {
    return backupCuts;
  }

  /** Captures the table, and keeps its files until the next call or the end of {@code split}. */
  BackupCuts.Cut captureSplitCut(OperationAttempt split, long position) {
    splitCuts.captureCut(split, getTable(split.getTableId()), position, latestTime);
    return splitCuts.getCut(split);
  }

  /** Returns a view. Thread-safe. */
  Map<Long, TableStore> getStoresByTableId() {
    return Maps.transformValues(tables, ShardTable::store);
  }

  void startDueWork() {
    tables.values().forEach(table -> table.store().startDueWork());
  }

  long estimateMaxRowCount() {
    return tables.values().stream()
        .mapToLong(table -> table.store().estimateRowCount())
        .max()
        .orElse(0);
  }

  List<TableStore> listStores() {
    return tables.values().stream().map(ShardTable::store).toList();
  }

  boolean isCompacting() {
    return tables.values().stream().anyMatch(table -> table.store().isCompacting());
  }

  boolean hasRunningLoads() {
    return Iterables.any(tables.values(), table -> table.store().hasRunningLoads());
  }

  boolean isAnyOperationOpen(Predicate<OperationKind> kindFilter) {
    return Iterables.any(
        tables.values(),
        table ->
            table.participant().isOperationOpen()
                && kindFilter.test(table.participant().getLatest().getOperation().getKind()));
  }

  void limitMemtables() {
    TableStore.limitMemtables(tables.values().stream().map(ShardTable::store).toList());
  }

  long getMemtableBytes() {
    return tables.values().stream().mapToLong(table -> table.store().getMemtableBytes()).sum();
  }

  boolean isCompactionBehind() {
    return Iterables.any(tables.values(), table -> table.store().isWriteBacklogFull());
  }

  List<String> getLiveFiles() {
    Stream<String> tableFiles =
        tables.values().stream()
            .flatMap(table ->
                Stream.concat(
                    table.store().getLiveFiles().stream(),
                    table.participant().listStagedFiles().stream()));
    return Streams.concat(tableFiles, backupCuts.streamFiles(), splitCuts.streamFiles()).toList();
  }

  /** Captures the state, which includes the command at {@code position}, without I/O. */
  StartedCheckpoint startCheckpoint(long position) {
    ShardManifest.Builder manifest =
        ShardManifest.newBuilder()
            .setFormatVersion(FormatVersion.SHARD_STATE.getCurrent())
            .addAllDroppedTableIds(droppedTableIds)
            .setLatestTime(latestTime)
            .setPositionOffset(positionOffset)
            .setPurgePosition(purgePosition)
            .setTransactions(transactions.toMessage())
            .addAllAnnouncements(announcements.listAnnouncements())
            .setSessions(deduplicator.toMessage());
    List<String> files = new ArrayList<>();
    List<CompletableFuture<Void>> flushes = new ArrayList<>();
    tables.forEach((tableId, table) -> {
      TableCheckpoint checkpoint = table.store().startCheckpoint();
      manifest.addTables(table.toMessage(tableId, checkpoint.manifest()));
      files.addAll(checkpoint.files());
      files.addAll(table.participant().listStagedFiles());
      flushes.add(checkpoint.durable());
    });
    return new StartedCheckpoint(
        new Checkpoint(position, manifest.build().toByteString(), files),
        CompletableFuture.allOf(flushes.toArray(CompletableFuture<?>[]::new)));
  }

  @Override
  public void close() {
    transactions.failWaiters();
    tables.values().forEach(table -> table.store().close());
  }

  private CommandResult applyOperationStep(
      long position, OperationCommand command, ClusterVersion version) {
    long tableId = command.getOperation().getTableId();
    if (isTableRemoval(command)) {
      dropTable(tableId);
      return CommandResult.ACCEPTED;
    }
    if (droppedTableIds.contains(tableId)) {
      return command.hasFinish()
              || OperationHandler.of(command.getOperation()).acceptsLaggingShards()
          ? CommandResult.ACCEPTED
          : new Rejected(ErrorCode.FENCED, "table " + tableId + " has been dropped");
    }
    int shardCountOrder = compareShardCountOfRecovery(command);
    if (shardCountOrder < 0) {
      return new Rejected(
          ErrorCode.FAILED_PRECONDITION, "the controller has lost a split of the table");
    } else if (shardCountOrder > 0 && !version.hasProvisionalSplits()) {
      // This shard has missed a split, so its rows belong to other shards.
      removeTable(tableId);
    }
    if (command.hasBegin() && !tables.containsKey(tableId)) {
      tables.put(
          tableId,
          tableOpener.apply(
              StoredTable.newBuilder().setTableId(tableId).setSchema(command.getBegin()).build()));
    }
    ShardTable table = tables.get(tableId);
    boolean endsSplit =
        command.hasFinish() && OperationHandler.of(command.getOperation()).replacesStore();
    if (table == null) {
      return endsSplit && command.getFinish().getDecision().getOutcome() == Outcome.ABORTED
          ? CommandResult.ACCEPTED
          : rejectMissingTable(tableId);
    }
    if (endsSplit) {
      return finishSplit(table, command, position);
    }
    List<ShardTransactions.Part> preparedParts = transactions.listParts(tableId);
    if (!preparedParts.isEmpty() && (command.hasBegin() || command.hasPrepare())) {
      return new CommandResult.Blocked(ShardTransactions.combineReleases(preparedParts));
    }
    if (command.hasBegin() && table.participant().hasMissedSplit(command.getOperation())) {
      table = dropRowsOfOtherShards(table, command, position);
    }
    boolean wasOpen = table.participant().isCurrent(command.getOperation());
    Schema committedSchema = table.getCommittedSchema();
    CommandResult result = table.participant().applyStep(command, position);
    if (command.hasBegin() && !(result instanceof Rejected)) {
      splitCuts.releaseCutBefore(tableId, command.getOperation().getOperationId());
      adoptSchema(table, command, committedSchema, wasOpen);
    }
    if (wasOpen && !(result instanceof Rejected)) {
      positionOffset += command.getFinish().getDecision().getMemberOperationIdsCount();
      if (command.hasRestore() && table.store().getVersion() == 0) {
        restoreTable(tableId, table, command.getRestore(), position);
      } else if (command.getOperation().getKind() == OperationKind.BACKUP
          && command.getFinish().getDecision().getOutcome() == Outcome.COMMITTED) {
        backupCuts.captureCut(command.getOperation(), table, position, latestTime);
      }
    }
    return result;
  }

  /**
   * A load that adds columns begins with them. Clients learn of them only from its commit, so after
   * an abort they are NULL, and the next operation removes them again. A marker that was based on
   * an earlier version, or that is repeated, may lack committed columns, so it removes none of
   * those.
   */
  private void adoptSchema(
      ShardTable table, OperationCommand begin, Schema committedSchema, boolean isRepeated) {
    Schema schema = Schemas.fromMessage(begin.getBegin());
    boolean mayBeOutdated =
        isRepeated || begin.getOperation().getBaseVersion() < table.store().getVersion();
    if (mayBeOutdated && schema.getColumnCount() < committedSchema.getColumnCount()) {
      schema = committedSchema;
    }
    // A new store also ends the global indexes, which lack the values that a promotion brings back.
    boolean beginsRecovery = !isRepeated && begin.getOperation().getKind() == OperationKind.RECOVER;
    if (beginsRecovery || !schema.equals(table.getSchema())) {
      tables.put(begin.getOperation().getTableId(), table.reopenWithSchema(schema));
      table.store().close();
    }
  }

  /**
   * If {@code command} begins a RECOVER, compares its shard count with the table's. Otherwise 0.
   */
  private int compareShardCountOfRecovery(OperationCommand command) {
    OperationAttempt operation = command.getOperation();
    return findTable(operation.getTableId())
        .map(ShardTable::participant)
        .filter(participant ->
            command.hasBegin()
                && operation.getKind() == OperationKind.RECOVER
                && !participant.hasBegun(operation.getOperationId())
                && participant.hasOtherShardCount(operation.getShardCount()))
        .map(participant ->
            Integer.compare(operation.getShardCount(), participant.getLatest().getShardCount()))
        .orElse(0);
  }

  private CommandResult finishSplit(ShardTable oldTable, OperationCommand command, long position) {
    long tableId = command.getOperation().getTableId();
    splitCuts.releaseCutBefore(tableId, command.getOperation().getOperationId() + 1);
    TableCut cut = oldTable.participant().findCommittedSplit(command).orElse(null);
    if (cut == null) {
      return oldTable.participant().applyStep(command, position);
    }
    ShardTable table =
        oldTable.reopenWithSplit(
            cut.getTable(), command.getFinish().getDecision().getTableVersion());
    SplitCut split = oldTable.participant().getLatest().getSplit();
    if (split.getPurgedKeyCount() > 0) {
      table
          .participant()
          .getRetained()
          .recordPurge(command.getOperation().getOperationId(), split.getPurgedKeyList());
    }
    List<ByteString> deletedKey = split.getDeletedKeyList();
    if (!deletedKey.isEmpty()) {
      // The new files lack the row, so this only records the change.
      table
          .store()
          .deleteRow(
              deletedKey.stream().map(Messages::decodeValue).toList(),
              position,
              table.participant().toTableTime(latestTime));
    }
    if (command.getOperation().getKind() == OperationKind.PURGE) {
      purgePosition = position - positionOffset;
    }
    CommandResult result = table.participant().applyStep(command, position);
    tables.put(tableId, table);
    oldTable.store().close();
    continueAfter(cut, position);
    oldTable.participant().endPause();
    return result;
  }

  /**
   * The rows of a survivor that has missed a split are now those of other shards. It keeps only
   * what it has staged, finally or provisionally.
   */
  private ShardTable dropRowsOfOtherShards(
      ShardTable oldTable, OperationCommand begin, long position) {
    long tableId = begin.getOperation().getTableId();
    OperationProgress latest = oldTable.participant().getLatest();
    SplitCut split = latest.hasSplit() ? latest.getSplit() : latest.getProvisionalSplit();
    ShardTable table;
    if (split.hasCut()
        && latest.getOperation().getNewShardCount() == begin.getOperation().getShardCount()) {
      table =
          oldTable.reopenWithSplit(split.getCut().getTable(), oldTable.store().getVersion() + 1);
      continueAfter(split.getCut(), position);
    } else {
      table =
          tableOpener.apply(
              StoredTable.newBuilder().setTableId(tableId).setSchema(begin.getBegin()).build());
    }
    tables.put(tableId, table);
    oldTable.store().close();
    oldTable.participant().endPause();
    return table;
  }

  /** Gives the commands after {@code position} later positions and times than {@code cut} has. */
  private void continueAfter(TableCut cut, long position) {
    positionOffset += Math.max(0, cut.getPosition() - position);
    latestTime = Math.max(latestTime, cut.getLogicalTime());
  }

  /** Replaces {@code emptyTable}, which a RESTORE has begun, with {@code cut}. */
  private void restoreTable(long tableId, ShardTable emptyTable, TableCut cut, long position) {
    StoredTable.Builder stored =
        cut.getTable().toBuilder()
            .setTableId(tableId)
            .setLatestOperation(emptyTable.participant().getLatest());
    stored.getSchemaBuilder().setRowHashSeed(emptyTable.schemaSeed());
    tables.put(tableId, tableOpener.apply(stored.build()));
    emptyTable.store().close();
    long offsetChange =
        emptyTable.participant().getLatest().getTimeOffsetMillis()
            - cut.getTable().getLatestOperation().getTimeOffsetMillis();
    continueAfter(
        cut.toBuilder().setLogicalTime(cut.getLogicalTime() - offsetChange).build(), position);
  }

  /** Whether the command commits a drop, or aborts the operation that was to create the table. */
  private boolean isTableRemoval(OperationCommand command) {
    Outcome outcome = command.getFinish().getDecision().getOutcome();
    if (outcome == Outcome.COMMITTED) {
      return OperationHandler.of(command.getOperation()).removesTable();
    }
    ShardTable table = tables.get(command.getOperation().getTableId());
    OperationAttempt operation = command.getOperation();
    // A survivor can lack a table that exists on the other shards.
    boolean isNewTable =
        operation.getBaseVersion() == 0 && !command.getFinish().getPrecedesRecovery();
    return outcome == Outcome.ABORTED
        && isNewTable
        && (table == null
            || table.store().getVersion() == 0
            || operation.getKind() == OperationKind.RESTORE);
  }

  private void dropTable(long tableId) {
    droppedTableIds.add(tableId);
    removeTable(tableId);
  }

  private void removeTable(long tableId) {
    transactions.removeTable(tableId);
    splitCuts.releaseCutBefore(tableId, Long.MAX_VALUE);
    ShardTable table = tables.remove(tableId);
    if (table != null) {
      table.store().close();
    }
  }

  private CommandResult applyCompaction(long position, CompactionCommand command) {
    ShardTable table = tables.get(command.getTableId());
    if (table == null) {
      return rejectMissingTable(command.getTableId());
    }
    if (command.getBeginPosition() == 0) {
      table.store().beginCompaction(position);
    } else {
      table.store().finishCompaction(command.getBeginPosition(), command.getBaseFileName());
    }
    return CommandResult.ACCEPTED;
  }

  private CommandResult applyRetention(RetainCommand command) {
    ShardTable table = tables.get(command.getTableId());
    if (table != null) {
      table.participant().applyRetention(command.getRetention());
    }
    backupCuts.releaseCutsBefore(command.getRetention().getOldestBackupOperationId());
    return CommandResult.ACCEPTED;
  }

  static Rejected rejectMissingTable(long tableId) {
    return new Rejected(
        ErrorCode.TABLE_NOT_FOUND,
        "the table with id " + tableId + " does not exist; it may have been dropped");
  }
}
