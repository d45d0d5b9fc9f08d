package dev.fdrepair.storage;

import java.util.concurrent.Semaphore;

/**
 * Bounds the number of tasks whose builders are large, because any request can start such a task. A
 * task that stays small never waits. Confined to one thread, which must wait for nothing else while
 * the permit is open.
 */
final class BuilderPermit implements AutoCloseable {
  /**
   * Full builders and the buffers that encode them take a tenth of the heap, or at most 410 MiB.
   */
  private static final Semaphore PERMITS =
      new Semaphore(
          (int) Math.max(3, Runtime.getRuntime().maxMemory() / (1_400L << 20)), /* fair= */ true);

  private static final int SMALL_BUILDERS_PER_FULL_BUILDER = 8;

  private final long maxSmallBytes;
  private boolean isAcquired;

  BuilderPermit(StorageLimits limits) {
    maxSmallBytes = limits.otherSegments().maxHeapBytes() / SMALL_BUILDERS_PER_FULL_BUILDER;
  }

  /** Blocks while builders of {@code byteCount} may not grow further. */
  void awaitGrowth(long byteCount) {
    if (!isAcquired && byteCount > maxSmallBytes) {
      PERMITS.acquireUninterruptibly();
      isAcquired = true;
    }
  }

  @Override
  public void close() {
    if (isAcquired) {
      isAcquired = false;
      PERMITS.release();
    }
  }
}
