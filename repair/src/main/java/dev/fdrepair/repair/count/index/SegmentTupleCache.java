package dev.fdrepair.repair.count.index;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.Grouping;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Keeps the {@link SegmentTuples} of a node's segments between passes, until a segment is garbage
 * or is the least recently used one in a full cache. Thread-safe.
 */
public final class SegmentTupleCache {
  /** The cache takes at most one part in this many of a job's memory budget. */
  private static final int BUDGET_DIVISOR = 16;

  private final MemoryAccount memory;

  /** The keys are compared by identity. */
  private final Cache<RowBatch, Entry> entriesByBase;

  private record Entry(Map<Grouping, Optional<SegmentTuples>> tuplesByGrouping) {
    int countBytes() {
      return Ints.saturatedCast(
          tuplesByGrouping.values().stream()
              .flatMap(Optional::stream)
              .mapToLong(SegmentTuples::getHeapBytes)
              .sum());
    }

    Entry mergeWith(Entry other) {
      var merged = new HashMap<>(tuplesByGrouping);
      merged.putAll(other.tuplesByGrouping);
      return new Entry(merged);
    }
  }

  /** Creates an empty cache, whose content {@code memory} pays for. */
  public SegmentTupleCache(MemoryAccount memory, long jobBudgetBytes) {
    this.memory = memory;
    entriesByBase =
        CacheBuilder.newBuilder()
            .weakKeys()
            .concurrencyLevel(1)
            .maximumWeight(jobBudgetBytes / BUDGET_DIVISOR)
            .weigher((RowBatch _, Entry entry) -> entry.countBytes())
            .removalListener((RemovalNotification<RowBatch, Entry> removal) ->
                memory.releaseBytes(Objects.requireNonNull(removal.getValue()).countBytes()))
            .build();
  }

  /** Returns the tuples of {@code base}, unless they are too many. */
  public Optional<SegmentTuples> findTuples(RowBatch base, Grouping grouping) {
    Entry entry = entriesByBase.getIfPresent(base);
    if (entry != null && entry.tuplesByGrouping.containsKey(grouping)) {
      return Objects.requireNonNull(entry.tuplesByGrouping.get(grouping));
    }
    Optional<SegmentTuples> tuples = SegmentTuples.countTuples(base, grouping);
    addEntry(base, new Entry(Map.of(grouping, tuples)));
    return tuples;
  }

  private synchronized void addEntry(RowBatch base, Entry entry) {
    Entry oldEntry = entriesByBase.getIfPresent(base);
    Entry newEntry = oldEntry == null ? entry : oldEntry.mergeWith(entry);
    memory.forceReserveBytes(newEntry.countBytes());
    entriesByBase.put(base, newEntry);
  }
}
