package dev.fdrepair.server.raft;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.files.FileStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which of a replica's files are garbage and which are corrupt. */
final class FileMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileMaintenance.class);
  private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(5);

  /** How often an idle group takes a snapshot in order to drop its references to obsolete files. */
  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(30);

  private final ReplicaParts<?> parts;
  private final GroupContext context;
  private final FileScrubber scrubber;
  private long lastCollectionNanos;
  private long lastReleaseNanos;

  FileMaintenance(ReplicaParts<?> parts) {
    this.parts = parts;
    this.context = parts.context();
    this.scrubber = new FileScrubber(parts);
    this.lastCollectionNanos = context.getNanoTime();
    this.lastReleaseNanos = lastCollectionNanos;
  }

  /** Does nothing until the replica is active, because its old files may save it a transfer. */
  void collectGarbage(RaftInstance<?> instance, LogStore log) {
    if (!context.hasElapsed(lastCollectionNanos, COLLECTION_INTERVAL) || !instance.isActive()) {
      return;
    }
    lastCollectionNanos = context.getNanoTime();
    Set<String> names = new HashSet<>(parts.stateMachine().getLiveFiles());
    if (context.hasElapsed(lastReleaseNanos, RELEASE_INTERVAL)) {
      lastReleaseNanos = lastCollectionNanos;
      if (!log.getReferencedFiles().stream()
          .allMatch(name -> isLog(name) || names.contains(name))) {
        instance.takeSnapshot();
        return;
      }
    }
    names.addAll(log.getReferencedFiles());
    parts.files().collectGarbage(names);
    scrubber.verifyNextFile(log.getReferencedFiles());
  }

  /**
   * Verifies all immutable files in a task, and quarantines the corrupt ones. Unreferenced files
   * are included, because a later snapshot from the leader can name them again.
   */
  CompletableFuture<?> quarantineCorruptFiles() {
    FileStore files = parts.files();
    Runnable task =
        () ->
            files.listCompleteFiles().stream()
                .filter(this::isFileCorrupt)
                .forEach(files::quarantineFile);
    return context.environment().scheduler().startTask("verify-files", Executors.callable(task));
  }

  /** Reads a whole file. Thread-safe. */
  boolean isFileCorrupt(String name) {
    try {
      if (name.endsWith("." + LogFile.SEALED_EXTENSION)) {
        var _ =
            LogFile.readSealedEntries(context.disk(), parts.files().getDirectory().resolve(name));
      } else if (!isLog(name)) {
        parts.stateMachine().verifyFile(name);
      }
      return false;
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      LOGGER.warn("{} has a corrupt file: {}", context.group(), failure.getMessage());
      return true;
    }
  }

  private static boolean isLog(String name) {
    return name.endsWith("." + LogFile.ACTIVE_EXTENSION)
        || name.endsWith("." + LogFile.SEALED_EXTENSION);
  }
}
