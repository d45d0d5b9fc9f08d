package dev.fdrepair.repair.count.index;

import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.spill.SpillableLongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's two-way associative table from a key to its usual tuple. Once a tuple has occurred
 * several times in succession, it occupies its slot, and its further sources are only counted. All
 * other sources become records.
 */
final class PartialAggregator {
  private static final int SLOTS_PER_KEY = 2;
  private static final int MIN_SLOT_COUNT = 1 << 8;
  private static final int MIN_FEW_KEYS_SLOT_COUNT = 1 << 14;
  private static final int MAX_SLOT_COUNT = 1 << 18;

  /** The table pays only if a thread has this many sources for each key. */
  private static final int MIN_SOURCES_PER_KEY = 8;

  private static final int MIN_RUN_LENGTH = 2;

  /** Among many keys the table has the least size, and only protects the sort from a hot tuple. */
  private static final int MAX_RUN_LENGTH = 64;

  /** A sample of the misses is enough to find a hot tuple. */
  private static final int MANY_KEYS_MISS_STRIDE = 16;

  /** A run is about this fraction of a key's sources, which a mistyped key rarely reaches. */
  private static final int SOURCES_PER_RUN_ELEMENT = 64;

  /**
   * An occupied slot has the sum of its tuple's hashes and then the counted rows above the last
   * counted source. Any other has the complement of that sum for its latest tuple, and then the
   * negated length of that tuple's run.
   */
  private static final int SLOT_LENGTH = 2;

  private static final int SOURCE_BITS = 27;

  /** Ends a list of counted sources, and exceeds every source in one. */
  static final int NO_SOURCE = (1 << SOURCE_BITS) - 1;

  private final IndexSpec spec;
  private final int slotMask;
  private final int runLength;
  private final int missStride;
  private final long[] slots;

  /** By slot, the other measures than the row count. */
  private final long[] otherMeasures;

  /** The key hash of each occupied slot. */
  private final long[] keyHashesBySlot;

  private final int @Nullable [] previousSources;
  private final boolean needsSources;

  private final long[] rowCounts = new long[RowHasher.MAX_CHUNK_SIZE];
  private final int[] misses = new int[RowHasher.MAX_CHUNK_SIZE];
  private boolean hasOccupiedSlot;
  private long checksum;

  PartialAggregator(ScanOutput output, int threadSourceCount, MemoryAccount memory) {
    spec = output.getSpec();
    previousSources = output.getPreviousSources();
    long keyCount = spec.statistics().keyCount();
    boolean hasFewKeys = hasFewKeys(keyCount, threadSourceCount);
    int slotCount = countSlots(spec, threadSourceCount);
    slotMask = slotCount - 1;
    missStride = hasFewKeys ? 1 : MANY_KEYS_MISS_STRIDE;
    runLength =
        hasFewKeys
            ? Math.clamp(
                threadSourceCount / (keyCount + 1) / SOURCES_PER_RUN_ELEMENT,
                MIN_RUN_LENGTH,
                MAX_RUN_LENGTH)
            : MAX_RUN_LENGTH;
    memory.reserveBytes(countBytes(spec, threadSourceCount));
    slots = new long[slotCount * SLOT_LENGTH];
    otherMeasures = new long[slotCount * (spec.aggregateFormat().getWidth() - 1)];
    for (int slot = 0; slot < slots.length; slot += SLOT_LENGTH) {
      slots[slot] = 1;
      slots[slot + 1] = -1;
    }
    needsSources = previousSources != null || otherMeasures.length > 0;
    keyHashesBySlot = new long[slotCount];
    Arrays.fill(rowCounts, 1);
  }

  /** Returns the heap of an instance. */
  static long countBytes(IndexSpec spec, int threadSourceCount) {
    return (long) Long.BYTES
        * countSlots(spec, threadSourceCount)
        * (SLOT_LENGTH + spec.aggregateFormat().getWidth());
  }

  private static int countSlots(IndexSpec spec, int threadSourceCount) {
    long keyCount = spec.statistics().keyCount();
    return hasFewKeys(keyCount, threadSourceCount)
        ? IntMath.ceilingPowerOfTwo(
            Math.clamp(
                SLOTS_PER_KEY * keyCount,
                Math.clamp(threadSourceCount, 2, MIN_FEW_KEYS_SLOT_COUNT),
                MAX_SLOT_COUNT))
        : MIN_SLOT_COUNT;
  }

  /** Whether the table counts most of {@code sourceCount} sources that have so many keys. */
  static boolean hasFewKeys(long keyCount, long sourceCount) {
    return keyCount <= Math.min(MAX_SLOT_COUNT / 2, sourceCount / MIN_SOURCES_PER_KEY);
  }

  /** Whether runs are so short that wrong tuples will occupy slots, and their rows be needed. */
  static boolean mayCountWrongTuples(long keyCount, int sourceCount) {
    return hasFewKeys(keyCount, sourceCount)
        && keyCount * SOURCES_PER_RUN_ELEMENT * 2 * MIN_RUN_LENGTH > sourceCount;
  }

  /** Counts the hasher's current chunk, and adds the other sources to {@code records}. */
  void aggregateChunk(RowHasher hasher, RecordBuffer records) {
    int[] sources = hasher.getBlock().getSources();
    int start = hasher.getChunkStart();
    int size = hasher.getChunkSize();
    SpillableLongList rowCountsBySource = spec.sourceMeasures()[AggregateFormat.ROW_COUNT];
    if (rowCountsBySource != null) {
      gatherRowCounts(rowCountsBySource, sources, start, size);
    }
    long[] keyHashes = hasher.getKeyHashes();
    long[] fingerprints = hasher.getFingerprints();
    checksum += sumChecksums(fingerprints, rowCounts, size);
    if (slotMask >= MIN_FEW_KEYS_SLOT_COUNT) {
      prefetchSlots(keyHashes, size);
    }
    int missCount =
        hasOccupiedSlot || Longs.contains(keyHashes, RowHasher.EXCLUDED)
            ? countHits(keyHashes, fingerprints, sources, start, size)
            : missAllRows(size);
    trackRuns(keyHashes, fingerprints, missCount);
    records.addRecords(hasher, misses, missCount);
  }

  /** Adds the counted tuples and the checksum of all sources to {@code output}. */
  void finishScan(ScanOutput output) {
    output.addChecksum(checksum);
    long[] aggregate = new long[spec.aggregateFormat().getWidth()];
    for (int slot = 0; slot < keyHashesBySlot.length; slot++) {
      long word = slots[SLOT_LENGTH * slot + 1];
      aggregate[AggregateFormat.ROW_COUNT] = word >> SOURCE_BITS;
      if (aggregate[AggregateFormat.ROW_COUNT] > 0) {
        System.arraycopy(
            otherMeasures, slot * (aggregate.length - 1), aggregate, 1, aggregate.length - 1);
        output.addCountedTuple(
            keyHashesBySlot[slot],
            slots[SLOT_LENGTH * slot] - keyHashesBySlot[slot],
            aggregate,
            (int) word & NO_SOURCE);
      }
    }
  }

  private void gatherRowCounts(
      SpillableLongList rowCountsBySource, int[] sources, int start, int size) {
    for (int i = 0; i < size; i++) {
      rowCounts[i] = rowCountsBySource.get(sources[start + i]);
    }
  }

  private static long sumChecksums(long[] fingerprints, long[] rowCounts, int size) {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += TupleHasher.computeChecksum(fingerprints[i], rowCounts[i]);
    }
    return sum;
  }

  /** Loads each row's slot in a loop without branches, so that the cache misses overlap. */
  private void prefetchSlots(long[] keyHashes, int size) {
    for (int i = 0; i < size; i++) {
      misses[i] = (int) slots[SLOT_LENGTH * ((int) keyHashes[i] & slotMask)];
    }
  }

  private int missAllRows(int size) {
    for (int i = 0; i < size; i++) {
      misses[i] = i;
    }
    return size;
  }

  /** Lists the rows that are neither counted nor excluded, and returns their number. */
  private int countHits(long[] keyHashes, long[] fingerprints, int[] sources, int start, int size) {
    long[] table = slots;
    int missCount = 0;
    for (int i = 0; i < size; i++) {
      long keyHash = keyHashes[i];
      long tag = keyHash + fingerprints[i];
      int offset = SLOT_LENGTH * ((int) keyHash & slotMask);
      if (table[offset] != tag) {
        offset ^= SLOT_LENGTH;
      }
      if (table[offset] == tag) {
        long word = table[offset + 1] + (rowCounts[i] << SOURCE_BITS);
        table[offset + 1] = needsSources ? addSource(offset, word, sources[start + i]) : word;
      } else if (keyHash == RowHasher.EXCLUDED) {
        checksum -= TupleHasher.computeChecksum(fingerprints[i], rowCounts[i]);
      } else {
        misses[missCount++] = i;
      }
    }
    return missCount;
  }

  /**
   * Finds the majority tuple of a free slot by the vote of Boyer and Moore. A key gets one slot.
   */
  private void trackRuns(long[] keyHashes, long[] fingerprints, int missCount) {
    for (int miss = 0; miss < missCount; miss += missStride) {
      long keyHash = keyHashes[misses[miss]];
      long tag = keyHash + fingerprints[misses[miss]];
      int slot = (int) keyHash & slotMask;
      if (slots[SLOT_LENGTH * slot + 1] >= 0 && keyHashesBySlot[slot] != keyHash) {
        slot ^= 1;
      }
      int offset = SLOT_LENGTH * slot;
      long word = slots[offset + 1];
      if (slots[offset] == ~tag && word == 1 - runLength) {
        slots[offset] = tag;
        slots[offset + 1] = NO_SOURCE;
        keyHashesBySlot[slot] = keyHash;
        hasOccupiedSlot = true;
      } else if (slots[offset] == ~tag) {
        slots[offset + 1]--;
      } else if (word == -1) {
        slots[offset] = ~tag;
      } else if (word < 0) {
        slots[offset + 1]++;
      }
    }
  }

  /** Adds the other measures of a counted source, links it, and returns its slot's new word. */
  private long addSource(int offset, long word, int source) {
    AggregateFormat format = spec.aggregateFormat();
    for (int measure = 1; measure < format.getWidth(); measure++) {
      int index = offset / SLOT_LENGTH * (format.getWidth() - 1) + measure - 1;
      otherMeasures[index] =
          format.combineMeasures(
              measure, otherMeasures[index], spec.getSourceMeasure(measure, source));
    }
    if (previousSources == null) {
      return word;
    }
    previousSources[source] = (int) word & NO_SOURCE;
    return (word & ~NO_SOURCE) | source;
  }
}
