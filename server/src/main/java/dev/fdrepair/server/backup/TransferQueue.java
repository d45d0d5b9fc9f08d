package dev.fdrepair.server.backup;

import dev.fdrepair.core.env.ByteRateLimiter;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Limits the files that a node transfers at a time, each of which has a buffer, and the rate of its
 * uploads. Thread-safe.
 */
final class TransferQueue {
  private static final long HEAP_BYTES_PER_TRANSFER = 128 << 20;
  private static final int MAX_TRANSFER_COUNT = 8;

  /** Unlimited uploads multiply the requests' p99 by ten; see journal/design/online-backup.md. */
  private static final long UPLOAD_BYTES_PER_SECOND = 128_000_000;

  private final Scheduler scheduler;
  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private final ByteRateLimiter uploadLimiter;
  private int permitCount;

  TransferQueue(Environment environment) {
    scheduler = environment.scheduler();
    uploadLimiter = new ByteRateLimiter(scheduler, UPLOAD_BYTES_PER_SECOND);
    permitCount =
        Math.clamp(
            environment.memory().getHeapBytes() / HEAP_BYTES_PER_TRANSFER, 1, MAX_TRANSFER_COUNT);
  }

  /**
   * Calls {@code transfer} for each of {@code files} in background tasks. Blocks until all calls
   * have ended, and starts no more after a failure.
   */
  <T> void transferAll(List<T> files, Consumer<T> transfer) {
    Queue<T> remainingFiles = new ConcurrentLinkedQueue<>(files);
    Runnable loop =
        () -> {
          try {
            for (T file = remainingFiles.poll(); file != null; file = remainingFiles.poll()) {
              scheduler.await(acquirePermit());
              try {
                transfer.accept(file);
              } finally {
                releasePermit();
              }
            }
          } finally {
            remainingFiles.clear();
          }
        };
    var tasks = new CompletableFuture<?>[Math.min(files.size(), MAX_TRANSFER_COUNT)];
    Arrays.setAll(
        tasks, _ -> scheduler.startBackgroundTask("backup-transfer", Executors.callable(loop)));
    scheduler.await(CompletableFuture.allOf(tasks));
  }

  /** Blocks until this node may upload {@code byteCount} more bytes. */
  void awaitUploadTime(long byteCount) {
    uploadLimiter.acquireBytes(byteCount);
  }

  private synchronized CompletableFuture<Boolean> acquirePermit() {
    var permit = new CompletableFuture<Boolean>();
    if (permitCount > 0) {
      permitCount--;
      permit.complete(true);
    } else {
      waiters.add(permit);
    }
    return permit;
  }

  private void releasePermit() {
    CompletableFuture<Boolean> waiter;
    synchronized (this) {
      waiter = waiters.poll();
      permitCount += waiter == null ? 1 : 0;
    }
    if (waiter != null) {
      waiter.complete(true);
    }
  }
}
