package dev.fdrepair.server.shard.index;

import dev.fdrepair.core.memory.MemoryAccount;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The shards of each fingerprint in one range of hashes. It only grows, so it may name a shard that
 * no longer has the value. An entry is a fingerprint above a shard number. Thread-safe.
 */
final class GlobalIndexPart implements AutoCloseable {
  private static final long ADDED_ENTRY_BYTES = 40;
  private static final int MIN_ADDED_ENTRY_LIMIT = 65_536;

  private final MemoryAccount memory;
  private final LongSortedSet addedEntries = new LongRBTreeSet();

  /** Ascending. */
  private long @Nullable [] builtEntries;

  private boolean isClosed;

  GlobalIndexPart(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Completes the part. {@code fingerprintsByShard} were requested after its construction. */
  void setShardValues(List<int[]> fingerprintsByShard) {
    int entryCount =
        fingerprintsByShard.stream().mapToInt(fingerprints -> fingerprints.length).sum();
    memory.reserveBytes((long) Long.BYTES * entryCount);
    long[] entries = new long[entryCount];
    int index = 0;
    for (int shard = 0; shard < fingerprintsByShard.size(); shard++) {
      for (int fingerprint : fingerprintsByShard.get(shard)) {
        entries[index++] = encodeEntry(fingerprint, shard);
      }
    }
    Arrays.sort(entries);
    synchronized (this) {
      builtEntries = isClosed ? null : entries;
    }
  }

  /** Closes the part once a new build would be much smaller, or once the entries do not fit. */
  synchronized void addValues(List<Long> hashes, int shard) {
    for (long hash : hashes) {
      if (!isClosed && addedEntries.add(encodeEntry((int) hash, shard))) {
        int limit =
            Math.max(MIN_ADDED_ENTRY_LIMIT, builtEntries == null ? 0 : builtEntries.length / 8);
        if (addedEntries.size() > limit || !memory.tryReserveBytes(ADDED_ENTRY_BYTES)) {
          close();
        }
      }
    }
  }

  /** Returns nothing unless the part is complete. */
  synchronized Optional<SortedSet<Integer>> findShards(List<Long> hashes) {
    if (builtEntries == null) {
      return Optional.empty();
    }
    SortedSet<Integer> shards = new TreeSet<>();
    for (long hash : hashes) {
      // Shard numbers start at 1 in an entry, so no entry equals either bound.
      long start = encodeEntry((int) hash, -1);
      long end = start | Integer.MAX_VALUE;
      for (int index = -Arrays.binarySearch(builtEntries, start) - 1;
          index < builtEntries.length && builtEntries[index] < end;
          index++) {
        shards.add((int) builtEntries[index] - 1);
      }
      for (LongIterator added = addedEntries.subSet(start, end).iterator(); added.hasNext(); ) {
        shards.add((int) added.nextLong() - 1);
      }
    }
    return Optional.of(shards);
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    builtEntries = null;
    addedEntries.clear();
    memory.close();
  }

  private static long encodeEntry(int fingerprint, int shard) {
    return (long) fingerprint << Integer.SIZE | (shard + 1);
  }
}
