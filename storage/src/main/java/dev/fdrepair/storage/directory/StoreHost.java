package dev.fdrepair.storage.directory;

import dev.fdrepair.storage.file.CorruptFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The shard replica of a {@link TableStore}, which owns its log and its directory. Called on any
 * thread, and never blocks.
 */
public interface StoreHost {
  /** Reports that a read has found the file to be corrupt. */
  void reportCorruptFile(String name);

  /** Calls {@link #reportCorruptFile} if a file is the cause of {@code failure}. */
  default void reportReadFailure(RuntimeException failure) {
    CorruptFileException.findFileName(failure).ifPresent(this::reportCorruptFile);
  }

  /** Permits the deletion of files that the store wrote, as soon as nothing references them. */
  void releaseFiles(List<String> names);

  /** Whether this replica compacts for all. A new leader calls {@link TableStore#startDueWork}. */
  boolean isLeader();

  /**
   * Completes when a compaction that uses several cores may start on this node. It keeps its slot
   * until {@code end} completes.
   */
  default CompletableFuture<?> acquireCompactionSlot(CompletableFuture<?> end) {
    return CompletableFuture.completedFuture(true);
  }

  /** Has every replica call {@link TableStore#beginCompaction}. Completes once this one has. */
  CompletableFuture<?> proposeCompactionBegin();

  /**
   * Has every replica fsync {@code fileNames} and then call {@link TableStore#finishCompaction}.
   * Completes once this one has.
   */
  CompletableFuture<?> proposeCompactionFinish(
      long beginPosition, String baseFileName, List<String> fileNames);
}
