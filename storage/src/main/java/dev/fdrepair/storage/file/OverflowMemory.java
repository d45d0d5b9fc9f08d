package dev.fdrepair.storage.file;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.core.env.Scheduler;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/** Counts native memory that a node uses in place of temporary files. Thread-safe. */
public final class OverflowMemory {
  /** The interval between requested collections is this multiple of the last one's duration. */
  private static final int COLLECTION_INTERVAL_FACTOR = 50;

  private final Map<Reference<?>, Long> bytesByOwner = new HashMap<>();
  private final ReferenceQueue<Object> freedOwners = new ReferenceQueue<>();
  private long totalBytes;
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
      // Another thread fills the queue, and may not have run yet.
      bytesByOwner.keySet().stream()
          .filter(owner -> owner.refersTo(null))
          .toList()
          .forEach(this::removeOwner);
      collectionEndNanos = scheduler.getNanoTime();
      collectionDurationNanos = collectionEndNanos - startNanos;
    }
    return getByteCount() <= maxBytes;
  }

  private long getByteCount() {
    for (Reference<?> owner = freedOwners.poll(); owner != null; owner = freedOwners.poll()) {
      removeOwner(owner);
    }
    return totalBytes;
  }

  private void removeOwner(Reference<?> owner) {
    totalBytes -= requireNonNullElse(bytesByOwner.remove(owner), 0L);
  }

  /** Counts {@code byteCount} until the garbage collector frees {@code owner}. */
  public synchronized void addOwner(Object owner, long byteCount) {
    bytesByOwner.put(new WeakReference<>(owner, freedOwners), byteCount);
    totalBytes += byteCount;
  }
}
