package dev.fdrepair.server.shard.state;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.handler.RecentPurges;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.PurgeRecord;
import dev.fdrepair.server.shard.proto.StoredRetention;
import dev.fdrepair.storage.TableStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * Releases one table's old versions, snapshots and rewrite logs as the controller directs.
 *
 * <p>An operation becomes subject to retention only together with a {@link Retention} that was
 * computed after its decision, so a delayed older one cannot release it. Runs on the shard's Raft
 * executor.
 */
public final class RetainedOperations {
  private final TableStore store;

  private final NavigableSet<Long> snapshotOperationIds;
  private final Map<Long, Long> replacementVersions;
  private final Map<Long, Long> startTimesByVersion;
  private final Map<Long, Long> startTimesByOperationId;
  private long sequence;
  private volatile long purgeOperationId;
  private List<PurgeRecord> recentPurges;
  private volatile List<GlobalIndexKey> globalIndexes;

  /** Other shards may use a dropped index until the version ends. */
  private volatile List<GlobalIndexKey> announcedIndexes;

  RetainedOperations(TableStore store, StoredRetention stored) {
    this.store = store;

    this.snapshotOperationIds = new TreeSet<>(stored.getSnapshotOperationIdsList());
    this.replacementVersions = new TreeMap<>(stored.getReplacementVersionsMap());
    this.sequence = stored.getSequence();
    this.purgeOperationId = stored.getPurgeOperationId();
    this.recentPurges = stored.getRecentPurgesList();
    this.globalIndexes = stored.getGlobalIndexesList();
    this.announcedIndexes = stored.getAnnouncedIndexesList();
    this.startTimesByVersion = new ConcurrentSkipListMap<>(stored.getStartTimesByVersionMap());
    this.startTimesByOperationId =
        new ConcurrentSkipListMap<>(stored.getStartTimesByOperationIdMap());
    stored.getLoggedOperationIdsList().stream()
        .filter(operationId -> !snapshotOperationIds.contains(operationId))
        .forEach(store::finalizeLog);
  }

  /**
   * Records when an operation began that has left a version or, if {@code hasSnapshot}, a snapshot.
   */
  void recordStartTime(
      OperationAttempt operation, OperationDecision decision, boolean hasSnapshot) {
    long startTimeMillis = operation.getStartTimeMillis();
    if (startTimeMillis == 0 || decision.getOutcome() == Outcome.ABORTED) {
      return;
    }
    if (decision.getOutcome() == Outcome.COMMITTED) {
      startTimesByVersion.put(decision.getTableVersion(), startTimeMillis);
      announcedIndexes = globalIndexes;
      if (operation.getKind() == OperationKind.PURGE) {
        purgeOperationId = operation.getOperationId();
      }
    }
    if (hasSnapshot) {
      startTimesByOperationId.put(operation.getOperationId(), startTimeMillis);
    }
  }

  /**
   * Returns when the operation began from which {@code view} comes, or 0 if unknown. Thread-safe.
   */
  long getStartTimeMillis(ViewSelector view, OperationAttempt latest) {
    if (view.hasVersion()) {
      return startTimesByVersion.getOrDefault(view.getVersion(), 0L);
    }
    long operationId = Math.max(view.getBeforeOperationId(), view.getAfterOperationId());
    return operationId == latest.getOperationId()
        ? latest.getStartTimeMillis()
        : startTimesByOperationId.getOrDefault(operationId, 0L);
  }

  /** Returns the last committed purge, or 0. Thread-safe. */
  public long getPurgeOperationId() {
    return purgeOperationId;
  }

  /** Returns the latest purges of the table's rows on any shard, in order. */
  public List<PurgeRecord> getRecentPurges() {
    return recentPurges;
  }

  void recordPurge(long operationId, List<ByteString> key) {
    recentPurges =
        RecentPurges.appendPurge(
            recentPurges,
            PurgeRecord.newBuilder().setOperationId(operationId).addAllKey(key).build());
  }

  /** Returns the global indexes. Thread-safe. */
  public List<GlobalIndexKey> getGlobalIndexes() {
    return globalIndexes;
  }

  /**
   * Returns those to which this shard announces its writes, at least until the version ends.
   * Thread-safe.
   */
  public List<GlobalIndexKey> getAnnouncedIndexes() {
    return announcedIndexes;
  }

  void addOperation(long operationId) {

    snapshotOperationIds.add(operationId);
  }

  /** Records that the reject that committed {@code version} has replaced a dry run's patch. */
  void recordReplacement(long dryRunOperationId, long version) {
    replacementVersions.put(dryRunOperationId, version);
  }

  /**
   * Throws VERSION_EXPIRED if the patch was replaced after {@code openedVersion}, unless that is 0.
   */
  public void checkPatchUnchanged(long operationId, long openedVersion) {
    if (openedVersion != 0 && replacementVersions.getOrDefault(operationId, 0L) > openedVersion) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "a reject has changed the dry run since this read began; read it again");
    }
  }

  /**
   * Applies {@code retention}, but keeps the snapshot of {@code usedOperationId}, which an open
   * operation reads. Its log is safe, because a deletion needs the table's lock.
   */
  void applyRetention(Retention retention, long usedOperationId) {
    if (retention.getSequence() < sequence) {
      return;
    }
    sequence = retention.getSequence();
    globalIndexes = retention.getGlobalIndexesList();
    announcedIndexes =
        Stream.concat(announcedIndexes.stream(), globalIndexes.stream()).distinct().toList();
    // A promoted survivor may lack a column until its RECOVER, whose decision repeats the
    // retention.
    int columnCount = store.getFiles().getSchema().getColumnCount();
    store.setIndexedColumns(
        retention.getIndexedColumnsList().stream().filter(column -> column < columnCount).toList());
    store.releaseVersionsBefore(
        retention.getOldestVersion(), Longs.toArray(retention.getPinnedVersionsList()));
    startTimesByVersion
        .keySet()
        .removeIf(version ->
            version < Math.min(retention.getOldestVersion(), store.getVersion())
                && !retention.getPinnedVersionsList().contains(version));
    for (long operationId : List.copyOf(snapshotOperationIds)) {
      if (operationId != usedOperationId
          && !retention.getSnapshotOperationIdsList().contains(operationId)) {
        store.finalizeLog(operationId);
        snapshotOperationIds.remove(operationId);
        startTimesByOperationId.remove(operationId);
        replacementVersions.remove(operationId);
      }
    }
    store.discardOperationsBefore(retention.getOldestLoggedOperationId());
  }

  StoredRetention toMessage() {
    return StoredRetention.newBuilder()
        .setSequence(sequence)
        .setPurgeOperationId(purgeOperationId)
        .addAllRecentPurges(recentPurges)
        .addAllGlobalIndexes(globalIndexes)
        .addAllAnnouncedIndexes(announcedIndexes)
        .putAllReplacementVersions(replacementVersions)
        .addAllSnapshotOperationIds(snapshotOperationIds)
        .putAllStartTimesByVersion(startTimesByVersion)
        .putAllStartTimesByOperationId(startTimesByOperationId)
        .build();
  }
}
