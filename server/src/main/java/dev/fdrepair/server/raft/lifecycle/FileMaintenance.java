package dev.fdrepair.server.raft.lifecycle;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.instance.RaftInstance;
import dev.fdrepair.server.raft.log.EntryCodec;
import dev.fdrepair.server.raft.log.LogFile;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.SealedLog;
import dev.fdrepair.server.raft.proto.Snapshot;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which of a replica's files are garbage and which are corrupt. */
final class FileMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileMaintenance.class);
  private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(5);

  /** How often a group drops the references of its log to obsolete files. */
  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(30);

  private static final long MIN_OBSOLETE_BYTES = 1 << 20;

  private final ReplicaParts<?> parts;
  private final Supplier<Snapshot> currentSnapshot;
  private final GroupContext context;
  private final FileScrubber scrubber;
  private long lastCollectionNanos;
  private long lastReleaseNanos;

  /** The end of the log at {@link #lastReleaseNanos}. */
  private long lastReleasePosition;

  /** {@code currentSnapshot} must be thread-safe. */
  FileMaintenance(ReplicaParts<?> parts, Supplier<Snapshot> currentSnapshot) {
    this.currentSnapshot = currentSnapshot;
    this.parts = parts;
    this.context = parts.context();
    this.scrubber = new FileScrubber(parts);
    this.lastCollectionNanos = context.getNanoTime();
    this.lastReleaseNanos = lastCollectionNanos;
  }

  /**
   * Until the replica is active, its old files may save it a transfer, and stay if there is space.
   */
  void collectGarbage(RaftInstance<?> instance, LogStore log) {
    if (!context.hasElapsed(lastCollectionNanos, COLLECTION_INTERVAL)
        || !(instance.isActive() || instance.hasDiskFailure() || isDiskNearlyFull())) {
      return;
    }
    lastCollectionNanos = context.getNanoTime();
    if (!instance.isActive()) {
      deleteUnreferencedFiles(log);
      return;
    }
    Set<String> names = new HashSet<>(parts.stateMachine().getLiveFiles());
    if (context.hasElapsed(lastReleaseNanos, RELEASE_INTERVAL)) {
      lastReleaseNanos = lastCollectionNanos;
      compactLog(instance, log, name -> !isLog(name) && !names.contains(name));
    }
    deleteUnreferencedFiles(log);
    scrubber.verifyNextFile(log.getReferencedFiles());
  }

  /** {@code log} must not have failed since it was opened, or the disk may have a newer one. */
  void deleteUnreferencedFiles(LogStore log) {
    Set<String> names = new HashSet<>(parts.stateMachine().getLiveFiles());
    names.addAll(parts.stateMachine().getCheckpointFiles());
    names.addAll(log.getReferencedFiles());
    parts.files().collectGarbage(names);
  }

  /**
   * Whether replacing {@code log} with {@code snapshot} would free a useful amount of space, or
   * remove purged values.
   */
  boolean hasObsoleteData(LogStore log, Snapshot snapshot) {
    if (log.getLogEnd().getPosition() > 0
        && parts.stateMachine().hasMissedPurge(snapshot.getCheckpointManifest())) {
      return true;
    }
    Set<String> names = log.getReferencedFiles();
    EntryCodec.listFiles(snapshot).forEach(names::remove);
    return names.stream()
            .map(parts.files().getDirectory()::resolve)
            .filter(context.disk()::exists)
            .mapToLong(context.disk()::getFileSize)
            .sum()
        >= MIN_OBSOLETE_BYTES;
  }

  private boolean isDiskNearlyFull() {
    return DiskReserve.isNearlyFull(context.disk(), parts.files().getDirectory());
  }

  /** Verifies {@code names} in a task, and returns those of the corrupt files. */
  CompletableFuture<List<String>> findCorruptFiles(List<String> names) {
    return context
        .environment()
        .scheduler()
        .startBackgroundTask(
            "verify-files", () -> names.stream().filter(this::isPresentAndCorrupt).toList());
  }

  /** Reads a whole file, which may have become garbage since it was chosen. Thread-safe. */
  boolean isFileCorrupt(String name) {
    try {
      if (name.endsWith("." + LogFile.SEALED_EXTENSION)) {
        verifySealedLog(name);
      } else if (!isLog(name)) {
        parts.stateMachine().verifyFile(name);
      }
      return false;
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      if (!context.disk().exists(parts.files().getDirectory().resolve(name))) {
        return false;
      }
      LOGGER.warn("{} has a corrupt file: {}", context.group(), failure.getMessage());
      return true;
    }
  }

  /**
   * The file's writer may have deleted it since it was listed. An I/O error on an existing file
   * shows neither that it is intact nor that it is corrupt, so it is thrown.
   */
  private boolean isPresentAndCorrupt(String name) {
    Path file = parts.files().getDirectory().resolve(name);
    try {
      return isFileCorrupt(name);
    } catch (UncheckedIOException failure) {
      if (context.disk().exists(file)) {
        throw failure;
      }
      return false;
    }
  }

  /**
   * A snapshot replaces the checkpoint and the entries that name obsolete files. MicroRaft keeps
   * the entries for followers that lag, which is allowed for one more release interval. A snapshot
   * also replaces a long log, because a restart replays it and the steps of passes are slow to
   * apply.
   */
  private void compactLog(RaftInstance<?> instance, LogStore log, Predicate<String> isObsolete) {
    long releasablePosition = Math.min(lastReleasePosition, log.getSnapshot().getPosition());
    log.findLastEntryWithFile(releasablePosition, isObsolete)
        .ifPresent(instance::dropEntriesThrough);
    // A follower that cannot store a purge's files discards its data only for a later snapshot.
    long purgePosition = parts.stateMachine().getPurgePosition();
    if (purgePosition > log.getTruncatedPosition() && purgePosition <= releasablePosition) {
      instance.dropEntriesThrough(purgePosition);
    }
    lastReleasePosition = log.getLogEnd().getPosition();
    if (log.getEntries().size() > context.options().getRetainedEntryCount()
        || hasPurgedValues(log.getSnapshot())
        || parts.stateMachine().hasShrunkSinceCheckpoint()
        || log.getReferencedFiles().stream().anyMatch(isObsolete)
        || parts.stateMachine().getCheckpointFiles().stream().anyMatch(isObsolete)) {
      instance.refreshSnapshot();
    }
  }

  /** A log file has no command or checkpoint from before the checkpoint in its first frame. */
  private boolean hasPurgedValues(Snapshot snapshot) {
    long purgePosition = parts.stateMachine().getPurgePosition();
    return snapshot.getCheckpointPosition() < purgePosition
        || snapshot.getSealedLogsList().stream()
            .anyMatch(sealedLog -> sealedLog.getCheckpointPosition() < purgePosition);
  }

  /** A file that is cut between two frames has only valid frames. */
  private void verifySealedLog(String name) {
    Path file = parts.files().getDirectory().resolve(name);
    long lastPosition =
        Iterables.getLast(
                LogFile.readSealedEntries(context.disk(), file), Entry.getDefaultInstance())
            .getPosition();
    for (SealedLog expected : currentSnapshot.get().getSealedLogsList()) {
      if (expected.getName().equals(name) && lastPosition < expected.getLastPosition()) {
        throw new FdRepairException(
            ErrorCode.CORRUPT_DATA,
            "expected entries up to position %d in %s, but they end at %d"
                .formatted(expected.getLastPosition(), file, lastPosition));
      }
    }
  }

  private static boolean isLog(String name) {
    return name.endsWith("." + LogFile.ACTIVE_EXTENSION)
        || name.endsWith("." + LogFile.SEALED_EXTENSION);
  }
}
