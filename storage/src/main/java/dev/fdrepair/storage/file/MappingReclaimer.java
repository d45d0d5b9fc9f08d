package dev.fdrepair.storage.file;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Unmaps a node's unused files, by epoch-based reclamation. A reader opens a {@link Lease} before
 * it obtains a snapshot or a log, and no file that was in use at that time or later is unmapped
 * until the lease is closed. A reader without a bounded duration pins its files instead.
 * Thread-safe.
 */
public final class MappingReclaimer {
  @GuardedBy("this")
  private final SequencedSet<Lease> openLeases = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Set<FileCache> caches = new LinkedHashSet<>();

  @GuardedBy("this")
  private long epoch;

  private final OverflowMemory overflowMemory = new OverflowMemory();
  private final OverflowMemory mergeMemory = new OverflowMemory();

  /** Keeps files mapped until it is closed, on any thread. */
  public final class Lease implements AutoCloseable {
    private final long startEpoch;

    private Lease(long startEpoch) {
      this.startEpoch = startEpoch;
    }

    @Override
    public void close() {
      synchronized (MappingReclaimer.this) {
        openLeases.remove(this);
      }
    }
  }

  /** Returns the count of the small results of merges. */
  public OverflowMemory getMergeMemory() {
    return mergeMemory;
  }

  /** Returns the count of the results that a nearly full disk has kept in memory. */
  public OverflowMemory getOverflowMemory() {
    return overflowMemory;
  }

  public synchronized Lease openLease() {
    var lease = new Lease(epoch);
    openLeases.add(lease);
    return lease;
  }

  /**
   * Does one sweep, which belongs in a task. A file is unmapped by the second sweep after its last
   * use, unless a lease delays that. Sweeps must not overlap.
   */
  public void unmapUnusedFiles() {
    List<FileCache> sweptCaches;
    synchronized (this) {
      sweptCaches = List.copyOf(caches);
    }
    sweptCaches.forEach(FileCache::unmapUnusedFiles);
  }

  synchronized void addCache(FileCache cache) {
    caches.add(cache);
  }

  synchronized void removeCache(FileCache cache) {
    caches.remove(cache);
  }

  /** Returns an epoch that is later than that of every open lease. */
  synchronized long startEpoch() {
    return ++epoch;
  }

  synchronized boolean hasLeaseBefore(long laterEpoch) {
    return !openLeases.isEmpty() && openLeases.getFirst().startEpoch < laterEpoch;
  }
}
