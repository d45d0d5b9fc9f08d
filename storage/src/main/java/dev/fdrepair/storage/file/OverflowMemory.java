package dev.fdrepair.storage.file;

import java.util.Map;
import java.util.WeakHashMap;

/**
 * Counts a node's native memory that replaces temporary files on a nearly full disk. Thread-safe.
 */
public final class OverflowMemory {
  private final Map<Object, Long> bytesByOwner = new WeakHashMap<>();

  public synchronized long getByteCount() {
    return bytesByOwner.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts {@code byteCount} until the garbage collector frees {@code owner}. */
  public synchronized void addOwner(Object owner, long byteCount) {
    bytesByOwner.put(owner, byteCount);
  }
}
