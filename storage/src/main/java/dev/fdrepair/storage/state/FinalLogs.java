package dev.fdrepair.storage.state;

import com.google.common.collect.Iterables;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.log.LogArchive;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.proto.StoredFinalLogs;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The rewrite logs of a store that can no longer change. An empty one needs no storage at all, and
 * small ones move from {@link TableState#operations} into a {@link LogArchive} in batches, at
 * different times on different replicas. Guarded by the store's lock.
 */
public final class FinalLogs {
  private static final int MIN_BATCH_SIZE = 16;

  /** The two limits matter after an upgrade, when all logs of a table are waiting. */
  private static final int MAX_BATCH_SIZE = 256;

  private static final long MAX_BATCH_BYTES = 4 * LogArchive.MAX_PATCH_BYTES;

  private final TableState state;

  /** The final operations that {@link #archiveBatch} has yet to examine. */
  private final NavigableSet<Long> pendingOperationIds = new TreeSet<>();

  private StoredArchive archive = StoredArchive.getDefaultInstance();
  private long firstKeptOperationId;
  private long lastOperationId;

  FinalLogs(TableState state) {
    this.state = state;
  }

  void restore(StoredFinalLogs stored) {
    pendingOperationIds.addAll(stored.getPendingOperationIdsList());
    archive = stored.getArchive();
    firstKeptOperationId = stored.getFirstKeptOperationId();
    lastOperationId = stored.getLastOperationId();
  }

  StoredFinalLogs toMessage() {
    return StoredFinalLogs.newBuilder()
        .addAllPendingOperationIds(pendingOperationIds)
        .setArchive(archive)
        .setFirstKeptOperationId(firstKeptOperationId)
        .setLastOperationId(lastOperationId)
        .build();
  }

  public StoredArchive getArchive() {
    return archive;
  }

  public long getFirstKeptOperationId() {
    return firstKeptOperationId;
  }

  public void addOperation(long operationId, OperationState operation) {
    lastOperationId = Math.max(lastOperationId, operationId);
    if (operation.hasPatchFile()) {
      pendingOperationIds.add(operationId);
    } else {
      state.operations.remove(operationId);
    }
  }

  public void deleteLogsBefore(long operationId) {
    firstKeptOperationId = Math.max(firstKeptOperationId, operationId);
    state.operations.headMap(operationId).clear();
    pendingOperationIds.headSet(operationId).clear();
  }

  /** Returns the log of an operation that is not in {@link TableState#operations}. */
  public Optional<RewriteLog> findLog(TableFiles files, long operationId) {
    if (operationId < firstKeptOperationId || operationId > lastOperationId) {
      return Optional.empty();
    }
    return new LogArchive(files, archive)
        .findLog(operationId)
        .or(() -> Optional.of(RewriteLog.createEmpty(operationId)));
  }

  public boolean isArchivingDue() {
    return pendingOperationIds.size() >= MIN_BATCH_SIZE
        || Archive.hasRecordsBefore(archive, firstKeptOperationId);
  }

  /** Archives pending logs and frees deleted ones. The caller does not hold the store's lock. */
  public void archiveBatch(TableFiles files, List<String> newFileNames) {
    StoredArchive oldArchive;
    long firstKeptId;
    List<Long> candidateIds = new ArrayList<>();
    synchronized (state) {
      if (!isArchivingDue()) {
        return;
      }
      oldArchive = archive;
      firstKeptId = firstKeptOperationId;
      Iterables.addAll(candidateIds, Iterables.limit(pendingOperationIds, MAX_BATCH_SIZE));
    }
    List<RewriteLog> logs = openBatch(files, candidateIds);
    StoredArchive newArchive =
        ReadScope.readVerified(
            () -> new LogArchive(files, oldArchive).writeChanges(firstKeptId, logs));
    Archive.listFileNames(newArchive).stream()
        .filter(name -> !Archive.listFileNames(oldArchive).contains(name))
        .forEach(newFileNames::add);
    synchronized (state) {
      archive = newArchive;
      for (RewriteLog log : logs) {
        state.operations.remove(log.getOperationId());
        pendingOperationIds.remove(log.getOperationId());
      }
    }
  }

  /** Opens the logs to archive. A log that is too large stops being pending. */
  private List<RewriteLog> openBatch(TableFiles files, List<Long> candidateIds) {
    List<RewriteLog> logs = new ArrayList<>();
    long byteCount = 0;
    for (int i = 0; i < candidateIds.size() && byteCount < MAX_BATCH_BYTES; i++) {
      long operationId = candidateIds.get(i);
      synchronized (state) {
        OperationState operation = state.operations.get(operationId);
        if (operation == null || operation.getPatchBytes(files) > LogArchive.MAX_PATCH_BYTES) {
          pendingOperationIds.remove(operationId);
        } else {
          byteCount += operation.getPatchBytes(files);
          logs.add(operation.openRewriteLog(files, operationId));
        }
      }
    }
    return logs;
  }
}
