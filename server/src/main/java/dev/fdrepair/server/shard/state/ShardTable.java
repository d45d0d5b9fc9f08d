package dev.fdrepair.server.shard.state;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One table on one replica. Only the shard's Raft executor may change it.
 *
 * @param schemaSeed the part of the row hash seed that clients can read
 * @param multiRowWriteCount a scan can resume on another replica only while this is unchanged
 */
public record ShardTable(
    TableFiles files,
    long schemaSeed,
    TableStore store,
    OperationParticipant participant,
    AtomicLong multiRowWriteCount) {
  static final CommandResult.Rejected REPLACED_VIEW =
      new CommandResult.Rejected(
          ErrorCode.VERSION_EXPIRED,
          "the cluster has been restored from a backup that precedes the view");

  static final CommandResult.Rejected AWAITS_RECOVERY =
      new CommandResult.Rejected(
          ErrorCode.UNAVAILABLE, "the table is being recovered from the loss of replicas");

  /** Opens a checkpointed table, or an empty one if {@code stored} has no store manifest. */
  public static ShardTable open(TableFiles files, StoreHost host, StoredTable stored) {
    TableStore store =
        stored.getStoreManifest().isEmpty()
            ? TableStore.create(files, host, 0)
            : TableStore.restore(files, host, stored.getStoreManifest());
    return new ShardTable(
        files,
        stored.getSchema().getRowHashSeed(),
        store,
        new OperationParticipant(store, stored.getLatestOperation(), stored.getRetention()),
        new AtomicLong(stored.getMultiRowWriteCount()));
  }

  /** See {@link TableStore#reopenWithSchema}. */
  ShardTable reopenWithSchema(Schema schema) {
    TableStore reopened = store.reopenWithSchema(schema);
    return new ShardTable(
        files.withSchema(schema),
        schemaSeed,
        reopened,
        new OperationParticipant(
            reopened, participant.getLatest(), participant.getRetained().toMessage()),
        multiRowWriteCount);
  }

  /** See {@link TableStore#reopenWithCheckpoint}. */
  ShardTable reopenWithSplit(StoredTable part, long newVersion) {
    TableStore reopened = store.reopenWithCheckpoint(part.getStoreManifest(), newVersion);
    return new ShardTable(
        files,
        schemaSeed,
        reopened,
        new OperationParticipant(reopened, participant.getLatest(), part.getRetention()),
        multiRowWriteCount);
  }

  /**
   * Throws SHARD_SPLIT if the reader of {@code view} is mistaken about the rows that this shard
   * has, and TABLE_NOT_FOUND if it is mistaken about the columns.
   */
  void checkShardCount(ViewSelector view) {
    // Only clients name their columns, and the recovery's own reads must pass.
    if (view.getColumnNamesHash() != 0 && participant.getLatest().getAwaitsRecovery()) {
      throw AWAITS_RECOVERY.toException();
    }
    if (!getSchema().startsWithColumns(view.getColumnNamesHash())) {
      throw new FdRepairException(
          ErrorCode.TABLE_NOT_FOUND,
          "a restore or a recovery has changed the table's columns since it was opened; reopen it");
    }
    if (!view.hasVersion() || view.getVersion() >= store.getVersion()) {
      checkShardCount(view.getShardCount());
    }
  }

  /** Throws SHARD_SPLIT unless the current rows are those of one of {@code shardCount} shards. */
  public void checkShardCount(int shardCount) {
    if (participant.hasOtherShardCount(shardCount)) {
      throw new FdRepairException(
          ErrorCode.SHARD_SPLIT,
          "the table's %d shards were split into %d during the read; repeat it"
              .formatted(shardCount, participant.getLatest().getShardCount()));
    }
  }

  public Schema getSchema() {
    return files.getSchema();
  }

  /** Returns the schema without the columns of a load that is open or has aborted. Thread-safe. */
  public Schema getCommittedSchema() {
    Schema schema = getSchema();
    int columnCount = participant.getLatest().getCommittedColumnCount();
    return columnCount == 0 || columnCount >= schema.getColumnCount()
        ? schema
        : new Schema(
            schema.columnNames().subList(0, columnCount),
            schema.keyColumns(),
            schema.partitionColumns());
  }

  /** Returns the selector of the current version. Thread-safe. */
  public ViewSelector selectCurrentVersion(long tableId) {
    ViewSelector.Builder view =
        ViewSelector.newBuilder()
            .setTableId(tableId)
            .setVersion(store.getVersion())
            .setShardCount(participant.getLatest().getShardCount());
    return view.setStartTimeMillis(
            participant
                .getRetained()
                .getStartTimeMillis(view.build(), participant.getLatest().getOperation()))
        .build();
  }

  /** Whether {@code view} selects the rows that {@link TableStore#getRow} reads. */
  public boolean isLive(ViewSelector view) {
    return view.getStateCase() == ViewSelector.StateCase.STATE_NOT_SET
        || (view.hasVersion()
            && view.getVersion() == store.getVersion()
            && !participant.isReplaced(view));
  }

  /** Returns the operation whose decision could change what a read of {@code view} must see. */
  Optional<OperationAttempt> findInDoubtOperation(ViewSelector view, long undecidedOperationId) {
    boolean hasVersion = view.hasVersion() && view.getVersion() <= store.getVersion();
    return hasVersion
            || (view.hasBeforeOperationId()
                && !participant.hasOtherShardCount(view.getShardCount()))
        ? Optional.empty()
        : participant.findInDoubtOperation(undecidedOperationId);
  }

  /** Like {@link #findInDoubtOperation}, but ignores a backup, whose cut only orders writes. */
  Optional<OperationAttempt> findInDoubtChange(ViewSelector view, long undecidedOperationId) {
    return findInDoubtOperation(view, undecidedOperationId)
        .filter(operation -> operation.getKind() != OperationKind.BACKUP);
  }

  /** Ignores the cut of {@code view}, so only {@link ViewReader} calls it. */
  TableSnapshot openSnapshot(ViewSelector view) {
    checkShardCount(view);
    if (participant.isReplaced(view)) {
      throw REPLACED_VIEW.toException();
    }
    return switch (view.getStateCase()) {
      case STATE_NOT_SET -> store.openLive();
      case VERSION -> store.openVersion(view.getVersion());
      case BEFORE_OPERATION_ID -> store.openBeforePatch(view.getBeforeOperationId());
      case AFTER_OPERATION_ID -> {
        participant
            .getRetained()
            .checkPatchUnchanged(view.getAfterOperationId(), view.getOpenedVersion());
        yield store.openAfterPatch(view.getAfterOperationId());
      }
    };
  }

  /**
   * Returns the log of an operation's patch, or throws NOT_FOUND. Throws VERSION_EXPIRED if the
   * operation's retained start time differs from {@code startTimeMillis}.
   */
  public RewriteLog getRewriteLog(long operationId, long startTimeMillis) {
    if (participant.isReplaced(
        ViewSelector.newBuilder()
            .setAfterOperationId(operationId)
            .setStartTimeMillis(startTimeMillis)
            .build())) {
      throw REPLACED_VIEW.toException();
    }
    return getRewriteLog(operationId);
  }

  /** Whether this shard was promoted without the operation, so that it has none of its rewrites. */
  public boolean hasMissedPass(long operationId) {
    return operationId < participant.getLatest().getRecoveryOperationId()
        && store.findRewriteLog(operationId).isEmpty();
  }

  /** Returns the log of an operation's patch, or throws NOT_FOUND. */
  public RewriteLog getRewriteLog(long operationId) {
    return store
        .findRewriteLog(operationId)
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.NOT_FOUND, "operation " + operationId + " has no rewrite log"));
  }

  StoredTable toMessage(long tableId, ByteString storeManifest) {
    return StoredTable.newBuilder()
        .setTableId(tableId)
        .setSchema(Schemas.toMessage(getSchema()).toBuilder().setRowHashSeed(schemaSeed))
        .setStoreManifest(storeManifest)
        .setLatestOperation(participant.getLatest())
        .setMultiRowWriteCount(multiRowWriteCount.get())
        .setRetention(participant.getRetained().toMessage())
        .build();
  }
}
