package dev.fdrepair.repair.screen;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Aggregates rows with few distinct tuples in a hash table that stays in the CPU cache. */
final class HashAggregator {
  static final int MAX_ENTRY_COUNT = Character.MAX_VALUE;

  private static final int MIN_SLOTS_PER_ENTRY = 4;
  private static final int INITIAL_SLOT_COUNT = 1 << 13;
  private static final int TABLE_FULL = -1;

  // The offsets of an entry's fields in its record. A record is half a cache line.
  private static final int FINGERPRINT = 0;
  private static final int KEY_HASH = 1;
  private static final int ROW_COUNT = 2;
  private static final int FIRST_SOURCE = 3;
  private static final int RECORD_LENGTH = 4;

  private final RowSet sources;
  private final TallyArray tallies;
  private final int[] nextSources;

  /** Open addressing by fingerprint. A slot holds an entry's index plus 1, or 0 if it is empty. */
  private char[] slots = new char[INITIAL_SLOT_COUNT];

  private long[] records = new long[INITIAL_SLOT_COUNT / MIN_SLOTS_PER_ENTRY * RECORD_LENGTH];
  private int entryCount;

  HashAggregator(RowSet sources) {
    this.sources = sources;
    int sourceCount = sources.rows().length;
    tallies = new TallyArray(sources.tallies().getFormat(), Math.min(sourceCount, MAX_ENTRY_COUNT));
    nextSources = new int[sourceCount];
  }

  /** Returns the sorted entries, or null if there are more than {@link #MAX_ENTRY_COUNT}. */
  @Nullable Entries aggregateRows(Worker worker, Projection projection) {
    for (RowRange range : RowRange.splitByBatch(worker.table().getSnapshot(), sources.rows())) {
      var hasher = RowHasher.forTuples(worker, projection, range);
      while (hasher.hashNextBlock()) {
        if (!addBlock(hasher)) {
          return null;
        }
      }
    }
    return sortEntries();
  }

  private boolean addBlock(RowHasher hasher) {
    long[] keyHashes = hasher.getKeyHashes();
    long[] fingerprints = hasher.getFingerprints();
    int blockStart = hasher.getBlockStart();
    int blockSize = hasher.getBlockSize();
    TallyArray sourceTallies = sources.tallies();
    boolean hasOnlyRowCounts = sourceTallies.hasOnlyRowCounts();
    for (int i = 0; i < blockSize; i++) {
      if (keyHashes[i] == RowHasher.EXCLUDED) {
        continue;
      }
      int entry = findOrAddEntry(keyHashes[i], fingerprints[i]);
      if (entry == TABLE_FULL) {
        return false;
      }
      int source = blockStart + i;
      int offset = entry * RECORD_LENGTH;
      records[offset + ROW_COUNT] += sourceTallies.getRowCount(source);
      nextSources[source] = (int) records[offset + FIRST_SOURCE];
      records[offset + FIRST_SOURCE] = source;
      if (!hasOnlyRowCounts) {
        tallies.addWeightAndRecencies(entry, sourceTallies, source);
      }
    }
    return true;
  }

  private int findOrAddEntry(long keyHash, long fingerprint) {
    int slot = findSlot(keyHash, fingerprint);
    return slots[slot] == 0 ? addEntry(keyHash, fingerprint) : slots[slot] - 1;
  }

  /** Returns the slot of this tuple, or the empty slot in which it belongs. */
  private int findSlot(long keyHash, long fingerprint) {
    int slotMask = slots.length - 1;
    for (int slot = (int) fingerprint & slotMask; ; slot = (slot + 1) & slotMask) {
      int offset = (slots[slot] - 1) * RECORD_LENGTH;
      if (offset < 0
          || (records[offset + FINGERPRINT] == fingerprint
              && records[offset + KEY_HASH] == keyHash)) {
        return slot;
      }
    }
  }

  private int addEntry(long keyHash, long fingerprint) {
    if (entryCount == MAX_ENTRY_COUNT) {
      return TABLE_FULL;
    }
    int offset = entryCount * RECORD_LENGTH;
    if (offset == records.length) {
      records = Arrays.copyOf(records, 2 * records.length);
      slots = new char[2 * slots.length];
      for (int entry = 0; entry < entryCount; entry++) {
        occupySlot(entry);
      }
    }
    records[offset + FINGERPRINT] = fingerprint;
    records[offset + KEY_HASH] = keyHash;
    records[offset + FIRST_SOURCE] = Entries.END_OF_LIST;
    occupySlot(entryCount);
    return entryCount++;
  }

  private void occupySlot(int entry) {
    int offset = entry * RECORD_LENGTH;
    slots[findSlot(records[offset + KEY_HASH], records[offset + FINGERPRINT])] = (char) (entry + 1);
  }

  private Entries sortEntries() {
    long[] sortKeys = new long[entryCount];
    long[] fingerprints = new long[entryCount];
    int[] firstSources = new int[entryCount];
    int[] order = new int[entryCount];
    for (int entry = 0; entry < entryCount; entry++) {
      int offset = entry * RECORD_LENGTH;
      fingerprints[entry] = records[offset + FINGERPRINT];
      sortKeys[entry] = Entries.createSortKey(records[offset + KEY_HASH], fingerprints[entry]);
      firstSources[entry] = (int) records[offset + FIRST_SOURCE];
      tallies.setRowCount(entry, records[offset + ROW_COUNT]);
      order[entry] = entry;
    }
    RadixSort.sortPairs(sortKeys.clone(), order, entryCount);
    return new Entries(entryCount, sortKeys, fingerprints, tallies, firstSources, nextSources)
        .selectEntries(order, entryCount);
  }
}
