package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.RowHasher.RowRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Aggregates rows with few distinct tuples in a hash table that stays in the CPU cache. */
final class HashAggregator {
  static final int MAX_ENTRY_COUNT = 1 << 16;

  private static final int SLOTS_PER_ENTRY = 2;
  private static final int TABLE_FULL = -1;

  private final RowSet sources;
  private final int[] entryNumbersBySlot;
  private final long[] sortKeys;
  private final long[] fingerprints;
  private final long[] rowCounts;
  private final TallyArray tallies;
  private final int[] firstSources;
  private final int[] nextSources;
  private int entryCount;

  HashAggregator(RowSet sources) {
    this.sources = sources;
    int capacity = Math.clamp(sources.rows().length, 1, MAX_ENTRY_COUNT);
    entryNumbersBySlot = new int[SLOTS_PER_ENTRY * Integer.highestOneBit(2 * capacity - 1)];
    sortKeys = new long[capacity];
    fingerprints = new long[capacity];
    rowCounts = new long[capacity];
    tallies = new TallyArray(sources.tallies().getFormat(), capacity);
    firstSources = new int[capacity];
    nextSources = new int[sources.rows().length];
  }

  /** Returns the sorted entries, or null if there are more than {@link #MAX_ENTRY_COUNT}. */
  @Nullable Entries aggregateRows(Worker worker, Projection projection) {
    var hasher = RowHasher.forTuples(worker, projection, RowRange.ofAll(sources.rows()));
    while (hasher.hashNextBlock()) {
      if (!addBlock(hasher)) {
        return null;
      }
    }
    int[] order = new int[entryCount];
    for (int entry = 0; entry < entryCount; entry++) {
      order[entry] = entry;
      tallies.setRowCount(entry, rowCounts[entry]);
    }
    RadixSort.sortPairs(Arrays.copyOf(sortKeys, entryCount), order, entryCount);
    return new Entries(entryCount, sortKeys, fingerprints, tallies, firstSources, nextSources)
        .selectEntries(order, entryCount);
  }

  private boolean addBlock(RowHasher hasher) {
    long[] blockKeyHashes = hasher.getKeyHashes();
    long[] blockFingerprints = hasher.getFingerprints();
    int blockStart = hasher.getBlockStart();
    int blockSize = hasher.getBlockSize();
    TallyArray sourceTallies = sources.tallies();
    for (int i = 0; i < blockSize; i++) {
      if (blockKeyHashes[i] == RowHasher.EXCLUDED) {
        continue;
      }
      long fingerprint = blockFingerprints[i];
      int entry =
          findOrAddEntry(Entries.createSortKey(blockKeyHashes[i], fingerprint), fingerprint);
      if (entry == TABLE_FULL) {
        return false;
      }
      int source = blockStart + i;
      rowCounts[entry] += sourceTallies.getRowCount(source);
      tallies.addWeightAndRecencies(entry, sourceTallies, source);
      nextSources[source] = firstSources[entry];
      firstSources[entry] = source;
    }
    return true;
  }

  private int findOrAddEntry(long sortKey, long fingerprint) {
    int slotMask = entryNumbersBySlot.length - 1;
    for (int slot = (int) fingerprint & slotMask; ; slot = (slot + 1) & slotMask) {
      int entry = entryNumbersBySlot[slot] - 1;
      if (entry < 0) {
        return addEntry(slot, sortKey, fingerprint);
      }
      if (fingerprints[entry] == fingerprint && sortKeys[entry] == sortKey) {
        return entry;
      }
    }
  }

  private int addEntry(int slot, long sortKey, long fingerprint) {
    if (entryCount == sortKeys.length) {
      return TABLE_FULL;
    }
    int entry = entryCount++;
    entryNumbersBySlot[slot] = entry + 1;
    sortKeys[entry] = sortKey;
    fingerprints[entry] = fingerprint;
    firstSources[entry] = Entries.END_OF_LIST;
    return entry;
  }
}
