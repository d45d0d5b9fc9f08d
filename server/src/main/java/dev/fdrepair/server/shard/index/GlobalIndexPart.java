package dev.fdrepair.server.shard.index;

import dev.fdrepair.core.memory.MemoryAccount;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;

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
  private long[] sortedEntries = LongArrays.EMPTY_ARRAY;

  /**
   * Beyond this size, a new build would drop so many obsolete entries that it is worth its cost.
   */
  private long maxEntryCount = Long.MAX_VALUE;

  /** The part has all values of the table versions from this one to {@link #lastVersion}. */
  private long firstVersion;

  private OptionalLong lastVersion = OptionalLong.empty();
  private boolean isClosed;

  GlobalIndexPart(MemoryAccount memory) {
    this.memory = memory;
  }

  /**
   * Returns the distinct elements among the first {@code length}, which it reorders, in ascending
   * order.
   */
  static long[] sortDistinct(long[] entries, int length) {
    Arrays.sort(entries, 0, length);
    int distinctCount = 0;
    for (int index = 0; index < length; index++) {
      if (distinctCount == 0 || entries[index] != entries[distinctCount - 1]) {
        entries[distinctCount++] = entries[index];
      }
    }
    return distinctCount == entries.length ? entries : Arrays.copyOf(entries, distinctCount);
  }

  /** Returns nothing before the end of the build. */
  synchronized OptionalLong getLastVersion() {
    return lastVersion;
  }

  /**
   * Extends the part to further versions. One thread at a time calls this.
   *
   * @param fingerprintsByShard what the shards have reported since the part's construction
   */
  void addShardValues(
      Map<Integer, int[]> fingerprintsByShard,
      long newFirstVersion,
      long newLastVersion,
      MemoryAccount updateMemory) {
    int count =
        fingerprintsByShard.values().stream().mapToInt(fingerprints -> fingerprints.length).sum();
    long[] oldEntries;
    long[] movedEntries;
    synchronized (this) {
      oldEntries = sortedEntries;
      if (lastVersion.isPresent()
          && addedEntries.size() + (long) count <= getAddedEntryLimit() / 2) {
        fingerprintsByShard.forEach((shard, fingerprints) ->
            Arrays.stream(fingerprints)
                .forEach(fingerprint -> addEntry(encodeEntry(fingerprint, shard))));
        extendVersions(newFirstVersion, newLastVersion);
        return;
      }
      movedEntries = addedEntries.toLongArray();
    }
    try (MemoryAccount copyMemory = updateMemory.openChild()) {
      int length = oldEntries.length + movedEntries.length + count;
      copyMemory.reserveBytes(2L * Long.BYTES * length);
      var entries = new LongArrayList(length);
      entries.addElements(0, oldEntries);
      entries.addElements(entries.size(), movedEntries);
      int start = entries.size();
      fingerprintsByShard.forEach((shard, fingerprints) ->
          Arrays.stream(fingerprints)
              .forEach(fingerprint -> entries.add(encodeEntry(fingerprint, shard))));
      // The second sort then only merges three runs.
      Arrays.sort(entries.elements(), start, length);
      replaceEntries(
          sortDistinct(entries.elements(), length), movedEntries, newFirstVersion, newLastVersion);
    }
  }

  private synchronized void replaceEntries(
      long[] entries, long[] movedEntries, long newFirstVersion, long newLastVersion) {
    if (isClosed || entries.length > maxEntryCount) {
      close();
      return;
    }
    if (lastVersion.isEmpty()) {
      maxEntryCount = 2L * entries.length + MIN_ADDED_ENTRY_LIMIT;
    }
    sortedEntries = entries;
    Arrays.stream(movedEntries).forEach(addedEntries::remove);
    memory.forceResizeTo(
        (long) Long.BYTES * entries.length + ADDED_ENTRY_BYTES * addedEntries.size());
    extendVersions(newFirstVersion, newLastVersion);
  }

  private void extendVersions(long newFirstVersion, long newLastVersion) {
    firstVersion = Math.max(firstVersion, newFirstVersion);
    lastVersion = OptionalLong.of(newLastVersion);
  }

  private int getAddedEntryLimit() {
    return Math.max(MIN_ADDED_ENTRY_LIMIT, sortedEntries.length / 8);
  }

  synchronized void addValues(List<Long> hashes, int shard) {
    for (long hash : hashes) {
      addEntry(encodeEntry((int) hash, shard));
    }
  }

  /** Closes the part once a new build would be much smaller, or once the entries do not fit. */
  private void addEntry(long entry) {
    if (!isClosed
        && Arrays.binarySearch(sortedEntries, entry) < 0
        && addedEntries.add(entry)
        && (addedEntries.size() > getAddedEntryLimit()
            || !memory.tryReserveBytes(ADDED_ENTRY_BYTES))) {
      close();
    }
  }

  /** Returns nothing unless the part is complete for the table's {@code version}. */
  synchronized Optional<SortedSet<Integer>> findShards(List<Long> hashes, long version) {
    if (isClosed
        || lastVersion.isEmpty()
        || version < firstVersion
        || version > lastVersion.getAsLong()) {
      return Optional.empty();
    }
    SortedSet<Integer> shards = new TreeSet<>();
    for (long hash : hashes) {
      // Shard numbers start at 1 in an entry, so no entry equals either bound.
      long start = encodeEntry((int) hash, -1);
      long end = start | Integer.MAX_VALUE;
      for (int index = -Arrays.binarySearch(sortedEntries, start) - 1;
          index < sortedEntries.length && sortedEntries[index] < end;
          index++) {
        shards.add((int) sortedEntries[index] - 1);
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
    sortedEntries = LongArrays.EMPTY_ARRAY;
    addedEntries.clear();
    memory.close();
  }

  private static long encodeEntry(int fingerprint, int shard) {
    return (long) fingerprint << Integer.SIZE | (shard + 1);
  }
}
