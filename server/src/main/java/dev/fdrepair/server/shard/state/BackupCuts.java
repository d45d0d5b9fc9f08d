package dev.fdrepair.server.shard.state;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.TableCut;
import dev.fdrepair.storage.TableCheckpoint;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The checkpoint of each table that a BACKUP or a SPLIT operation is copying. Every replica has its
 * own, but only in memory, so one that restarts may lose it. A backup's cut outlives the drop of
 * its table. Thread-safe.
 */
public final class BackupCuts {
  private final Map<Long, Cut> cutsByTableId = new ConcurrentHashMap<>();

  /**
   * One table on one shard.
   *
   * @param durable completes once all of {@code files} exist
   */
  public record Cut(
      long operationId, TableCut content, List<String> files, CompletableFuture<Void> durable) {}

  /** Runs on the shard's Raft executor. */
  void captureCut(OperationAttempt operation, ShardTable table, long position, long logicalTime) {
    TableCheckpoint checkpoint = table.store().startCheckpoint();
    TableCut content =
        TableCut.newBuilder()
            .setTable(table.toMessage(operation.getTableId(), checkpoint.manifest()))
            .setPosition(position)
            .setLogicalTime(logicalTime)
            .build();
    cutsByTableId.put(
        operation.getTableId(),
        new Cut(operation.getOperationId(), content, checkpoint.files(), checkpoint.durable()));
  }

  /** Returns the cut of {@code operation}, or throws VERSION_EXPIRED. */
  Cut getCut(OperationAttempt operation) {
    Cut cut = cutsByTableId.get(operation.getTableId());
    if (cut == null
        || cut.operationId != operation.getOperationId()
        || cut.durable.isCompletedExceptionally()) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "a shard's leader has lost the cut of operation " + operation.getOperationId());
    }
    return cut;
  }

  /** Releases the table's cut if its operation has an id below {@code operationId}. */
  void releaseCutBefore(long tableId, long operationId) {
    cutsByTableId.computeIfPresent(tableId, (_, cut) -> cut.operationId < operationId ? null : cut);
  }

  /** Like {@link #releaseCutBefore}, for all tables. */
  void releaseCutsBefore(long operationId) {
    cutsByTableId.values().removeIf(cut -> cut.operationId < operationId);
  }

  Stream<String> streamFiles() {
    return cutsByTableId.values().stream().flatMap(cut -> cut.files.stream());
  }
}
