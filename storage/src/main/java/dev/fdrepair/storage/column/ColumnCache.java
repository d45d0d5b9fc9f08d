package dev.fdrepair.storage.column;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds the open columns of one segment or delta, which can be opened again at any time. An open
 * column takes 0.4 to 3 kB whatever its rows, so all instances share one bound, above which the
 * oldest are evicted. Evicted columns stay usable until a garbage collection. Thread-safe.
 *
 * @param <T> the container of the columns
 */
public final class ColumnCache<T> {
  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final int ENTRY_BYTES = 160;
  private static final NavigableSet<Entry<?>> ENTRIES =
      new ConcurrentSkipListSet<>(Comparator.comparingLong(entry -> entry.sequenceNumber));
  private static final ReferenceQueue<ColumnCache<?>> COLLECTED_CACHES = new ReferenceQueue<>();
  private static final AtomicLong NEXT_SEQUENCE_NUMBER = new AtomicLong();
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private final Supplier<T> factory;
  private final ToLongFunction<T> sizeEstimator;
  private volatile @Nullable T retainedColumns;
  private volatile @Nullable Entry<T> latestEntry;

  /** Has only weak references, so that it retains nothing of a replaced segment. */
  private static final class Entry<T> extends WeakReference<ColumnCache<T>> {
    final long sequenceNumber = NEXT_SEQUENCE_NUMBER.getAndIncrement();
    final WeakReference<T> columns;

    /** Negative after the eviction. */
    final AtomicLong byteCount = new AtomicLong();

    Entry(ColumnCache<T> cache, T columns) {
      super(cache, COLLECTED_CACHES);
      this.columns = new WeakReference<>(columns);
    }

    /** Called by the thread that has removed this entry from {@link #ENTRIES}. */
    void evictColumns() {
      ColumnCache<T> cache = get();
      if (cache != null) {
        cache.retainedColumns = null;
      }
      TOTAL_BYTES.addAndGet(-byteCount.getAndSet(Long.MIN_VALUE));
    }
  }

  /** {@code sizeEstimator} returns the bytes of a container that {@code factory} has just made. */
  public ColumnCache(Supplier<T> factory, ToLongFunction<T> sizeEstimator) {
    this.factory = factory;
    this.sizeEstimator = sizeEstimator;
  }

  public T getColumns() {
    T columns = retainedColumns;
    if (columns == null) {
      columns = findUncollectedColumns();
    }
    return columns == null ? createColumns() : columns;
  }

  /** Records that the result of {@link #getColumns} has grown by {@code byteCount}. */
  public void addBytes(long byteCount) {
    Entry<T> entry = latestEntry;
    if (entry == null || entry.byteCount.getAndAdd(byteCount) < 0) {
      return;
    }
    TOTAL_BYTES.addAndGet(byteCount);
    while (TOTAL_BYTES.get() > MAX_TOTAL_BYTES) {
      Entry<?> oldest = ENTRIES.pollFirst();
      if (oldest == null) {
        return;
      }
      oldest.evictColumns();
    }
  }

  private static void removeCollectedEntries() {
    while (COLLECTED_CACHES.poll() instanceof Entry<?> entry) {
      if (ENTRIES.remove(entry)) {
        entry.evictColumns();
      }
    }
  }

  private @Nullable T findUncollectedColumns() {
    Entry<T> entry = latestEntry;
    return entry == null ? null : entry.columns.get();
  }

  private synchronized T createColumns() {
    T columns = findUncollectedColumns();
    if (columns == null) {
      columns = factory.get();
      removeCollectedEntries();
      var entry = new Entry<>(this, columns);
      latestEntry = entry;
      retainedColumns = columns;
      ENTRIES.add(entry);
      addBytes(ENTRY_BYTES + sizeEstimator.applyAsLong(columns));
    }
    return columns;
  }
}
