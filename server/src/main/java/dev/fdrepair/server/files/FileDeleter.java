package dev.fdrepair.server.files;

import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Unlinks a node's files one at a time in the background, because unlinking gigabytes is slow, and
 * frees the space that their mappings still hold. Thread-safe; the executor owns the fields.
 */
final class FileDeleter {
  /** Releasing mappings costs a heap collection, so it must gain this much and is rate-limited. */
  private static final long MIN_RELEASE_BYTES = 8 << 20;

  private static final Duration MIN_RELEASE_INTERVAL = Duration.ofSeconds(20);

  private final Disk disk;
  private final Scheduler scheduler;
  private final Executor executor;
  private long unreleasedBytes;
  private long nextReleaseNanos;

  FileDeleter(Environment environment) {
    this.disk = environment.disk();
    this.scheduler = environment.scheduler();
    this.executor = scheduler.createSerialExecutor("delete-files");
    this.nextReleaseNanos = scheduler.getNanoTime();
  }

  void deleteFile(Path file) {
    Runnable deletion =
        () -> {
          unreleasedBytes += disk.getFileSize(file);
          disk.deleteRecursively(file);
        };
    Futures.logFailure("The deletion of " + file, CompletableFuture.runAsync(deletion, executor));
  }

  void releaseMappingsIfDue() {
    executor.execute(() -> {
      if (unreleasedBytes >= MIN_RELEASE_BYTES && scheduler.getNanoTime() >= nextReleaseNanos) {
        unreleasedBytes = 0;
        nextReleaseNanos = scheduler.getNanoTime() + MIN_RELEASE_INTERVAL.toNanos();
        disk.releaseUnreachableMappings();
      }
    });
  }
}
