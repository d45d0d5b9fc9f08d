package dev.fdrepair.server.files;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the files whose leases have expired. Thread-safe.
 *
 * <p>A new file gets a long lease, in which a command or a checkpoint can come to name it. From
 * then on its lease is short, and is renewed while it is referenced or being transferred.
 */
final class GarbageCollector {
  private static final Duration NEW_FILE_LEASE = Duration.ofHours(1);
  private static final Duration SHORT_LEASE = Duration.ofSeconds(20);
  private static final String DELETED_SUFFIX = "~deleted";

  /** The renames run on the Raft executor, which must not miss a heartbeat. */
  private static final int MAX_DELETIONS_PER_CALL = 2_000;

  private final FileContext context;
  private final FileDeleter deleter;
  private final Map<String, Long> expiryNanosByName = new HashMap<>();

  GarbageCollector(FileContext context, FileDeleter deleter) {
    this.deleter = deleter;
    this.context = context;
  }

  /** Keeps {@code name} for at least the short lease. */
  synchronized void renewLease(String name) {
    long expiryNanos = getExpiryNanos(SHORT_LEASE);
    expiryNanosByName.computeIfPresent(name, (_, previous) -> Math.max(previous, expiryNanos));
  }

  /** Gives {@code names} the lease of a new file again. */
  synchronized void extendLeases(List<String> names) {
    long expiryNanos = getExpiryNanos(NEW_FILE_LEASE);
    names.forEach(name -> expiryNanosByName.put(name, expiryNanos));
  }

  /** Gives {@code names} the short lease, whatever lease they had. */
  synchronized void shortenLeases(List<String> names) {
    long expiryNanos = getExpiryNanos(SHORT_LEASE);
    names.forEach(name -> expiryNanosByName.put(name, expiryNanos));
  }

  /** Gives {@code names} at most the short lease. */
  synchronized void limitLeases(List<String> names) {
    long expiryNanos = getExpiryNanos(SHORT_LEASE);
    names.forEach(name -> expiryNanosByName.merge(name, expiryNanos, Math::min));
  }

  synchronized void deleteExpiredFiles(List<String> existingNames, Set<String> referencedNames) {
    expiryNanosByName.keySet().retainAll(new HashSet<>(existingNames));
    long nowNanos = context.scheduler().getNanoTime();
    int deletionCount = 0;
    for (String name : existingNames) {
      if (referencedNames.contains(name)) {
        expiryNanosByName.put(name, getExpiryNanos(SHORT_LEASE));
      } else if (expiryNanosByName.computeIfAbsent(name, _ -> getExpiryNanos(NEW_FILE_LEASE))
              <= nowNanos
          && deletionCount++ < MAX_DELETIONS_PER_CALL) {
        deleteFile(name);
      }
    }
  }

  /** Renames the file at once, so that a download can take its name before it is unlinked. */
  private void deleteFile(String name) {
    Path deletedFile = context.directory().resolve(name + DELETED_SUFFIX);
    context.disk().renameFile(context.directory().resolve(name), deletedFile);
    expiryNanosByName.remove(name);
    deleter.deleteFile(deletedFile);
  }

  private long getExpiryNanos(Duration lease) {
    return context.scheduler().getNanoTime() + lease.toNanos();
  }
}
