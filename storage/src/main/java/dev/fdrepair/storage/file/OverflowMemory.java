package dev.fdrepair.storage.file;

import dev.fdrepair.core.env.Scheduler;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Counts a node's native memory that replaces temporary files on a nearly full disk. Thread-safe.
 */
public final class OverflowMemory {
  /** The interval between requested collections is this multiple of the last one's duration. */
  private static final int COLLECTION_INTERVAL_FACTOR = 50;

  private final Map<Object, Long> bytesByOwner = new WeakHashMap<>();
  private long collectionEndNanos;
  private long collectionDurationNanos;

  /**
   * Whether the reachable owners have at most {@code maxBytes}. Only a garbage collection frees the
   * others, and an idle node runs none, so this requests one before it returns false.
   */
  public synchronized boolean tryReclaimMemory(long maxBytes, Scheduler scheduler) {
    long startNanos = scheduler.getNanoTime();
    boolean mayCollect =
        collectionDurationNanos == 0
            || startNanos - collectionEndNanos
                >= COLLECTION_INTERVAL_FACTOR * collectionDurationNanos;
    if (mayCollect && getByteCount() > maxBytes) {
      System.gc();
      collectionEndNanos = scheduler.getNanoTime();
      collectionDurationNanos = collectionEndNanos - startNanos;
    }
    return getByteCount() <= maxBytes;
  }

  private long getByteCount() {
    return bytesByOwner.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts {@code byteCount} until the garbage collector frees {@code owner}. */
  public synchronized void addOwner(Object owner, long byteCount) {
    bytesByOwner.put(owner, byteCount);
  }
}
