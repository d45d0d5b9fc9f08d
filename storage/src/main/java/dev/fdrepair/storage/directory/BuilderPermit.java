package dev.fdrepair.storage.directory;

import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Bounds the number of tasks whose builders are large, because any request can start such a task. A
 * task that stays small never waits. Confined to one thread, which must wait for nothing else while
 * the permit is open. A nested permit shares the outer one, because waiting for it could deadlock.
 */
public final class BuilderPermit implements AutoCloseable {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /**
   * The limit on tasks whose duration follows the size of a load or a patch. The full builders of
   * one and the buffers that encode them take a tenth of the heap, or at most 410 MiB. On a small
   * heap, so can those of a memtable.
   */
  static final int MAX_LONG_TASK_COUNT =
      (int) Math.max(HEAP_BYTES < (400L << 20) ? 2 : 3, HEAP_BYTES / (1_400L << 20));

  private static final Semaphore LONG_TASK_PERMITS =
      new Semaphore(MAX_LONG_TASK_COUNT, /* fair= */ true);

  /** Writes are refused while their memtables wait for a merge, so long tasks leave one permit. */
  private static final Semaphore PERMITS = new Semaphore(MAX_LONG_TASK_COUNT + 1, /* fair= */ true);

  private static final int SMALL_BUILDERS_PER_FULL_BUILDER = 8;

  private static final ThreadLocal<Integer> THREAD_PERMIT_COUNT = ThreadLocal.withInitial(() -> 0);

  private final long maxSmallBytes;
  private final List<Semaphore> semaphores;
  private boolean isAcquired;

  /** Creates the permit of a long task. */
  public BuilderPermit(StorageLimits limits) {
    this(limits, List.of(LONG_TASK_PERMITS, PERMITS));
  }

  private BuilderPermit(StorageLimits limits, List<Semaphore> semaphores) {
    this.semaphores = semaphores;
    maxSmallBytes = limits.otherSegments().maxHeapBytes() / SMALL_BUILDERS_PER_FULL_BUILDER;
  }

  public static BuilderPermit createForMemtableMerge(StorageLimits limits) {
    return new BuilderPermit(limits, List.of(PERMITS));
  }

  public boolean isAcquired() {
    return isAcquired;
  }

  /** Lets builders grow to their full size, if that needs no wait. */
  public boolean tryAcquire() {
    for (int index = 0; index < semaphores.size(); index++) {
      Semaphore semaphore = semaphores.get(index);
      if (semaphore.hasQueuedThreads() || !semaphore.tryAcquire()) {
        semaphores.subList(0, index).forEach(Semaphore::release);
        return false;
      }
    }
    recordAcquisition();
    return true;
  }

  /** Blocks while builders of {@code byteCount} may not grow further. */
  public void awaitGrowth(long byteCount) {
    if (!isAcquired && byteCount > maxSmallBytes && THREAD_PERMIT_COUNT.get() == 0) {
      semaphores.forEach(Semaphore::acquireUninterruptibly);
      recordAcquisition();
    }
  }

  @Override
  public void close() {
    if (isAcquired) {
      isAcquired = false;
      THREAD_PERMIT_COUNT.set(THREAD_PERMIT_COUNT.get() - 1);
      semaphores.forEach(Semaphore::release);
    }
  }

  private void recordAcquisition() {
    isAcquired = true;
    THREAD_PERMIT_COUNT.set(THREAD_PERMIT_COUNT.get() + 1);
  }
}
