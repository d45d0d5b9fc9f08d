package dev.fdrepair.repair.count.index;

import com.google.common.math.IntMath;
import dev.fdrepair.repair.count.codec.TallyFormat;

/**
 * One thread's direct-mapped table from a key to its usual tuple. Once a tuple has occurred several
 * times in succession, it keeps its slot, and its further sources are only counted. All other
 * sources become records.
 */
final class PartialAggregator {
  private static final int SLOTS_PER_KEY = 4;
  private static final int MIN_SLOT_COUNT = 1 << 8;
  private static final int MAX_SLOT_COUNT = 1 << 17;

  /** The table pays only if a thread has this many sources for each key. */
  private static final int MIN_SOURCES_PER_KEY = 12;

  private static final int FEW_KEYS_RUN_LENGTH = 3;

  /** Among many keys the table has the least size, and only protects the sort from a hot tuple. */
  private static final int MANY_KEYS_RUN_LENGTH = 64;

  // The fields of a slot.
  private static final int FINGERPRINT = 0;
  private static final int KEY_HASH = 1;
  private static final int RUN_LENGTH = 2;
  private static final int TALLY = 3;

  private final IndexSpec spec;
  private final int slotLength;
  private final int slotMask;
  private final int minRunLength;
  private final long[] slots;
  private long checksum;

  PartialAggregator(IndexSpec spec, int threadSourceCount) {
    this.spec = spec;
    long keyCount = spec.statistics().keyCount();
    boolean hasFewKeys = hasFewKeys(keyCount, threadSourceCount);
    int slotCount =
        hasFewKeys
            ? IntMath.ceilingPowerOfTwo(
                Math.clamp(SLOTS_PER_KEY * (keyCount + MIN_SLOT_COUNT), 1, MAX_SLOT_COUNT))
            : MIN_SLOT_COUNT;
    slotLength = TALLY + spec.tallyFormat().getWidth();
    slotMask = slotCount - 1;
    minRunLength = hasFewKeys ? FEW_KEYS_RUN_LENGTH : MANY_KEYS_RUN_LENGTH;
    slots = new long[slotCount * slotLength];
  }

  /** Whether the table counts most of {@code sourceCount} sources that have so many keys. */
  static boolean hasFewKeys(long keyCount, long sourceCount) {
    return keyCount <= Math.min(MAX_SLOT_COUNT / 2, sourceCount / MIN_SOURCES_PER_KEY);
  }

  /**
   * Moves the hashes of the sources that become records to the start of the hasher's arrays, and
   * those sources to {@code recordSources}. Returns their number.
   */
  int aggregateBlock(RowHasher hasher, int[] recordSources) {
    long[] keyHashes = hasher.getKeyHashes();
    long[] fingerprints = hasher.getFingerprints();
    int[] sources = hasher.getBlock().getSources();
    int size = hasher.getBlock().getSize();
    long[] rowCounts = spec.sourceMeasures()[TallyFormat.ROW_COUNT];
    long[] table = slots;
    long sum = 0;
    int recordCount = 0;
    for (int i = 0; i < size; i++) {
      long keyHash = keyHashes[i];
      if (keyHash == RowHasher.EXCLUDED) {
        continue;
      }
      long fingerprint = fingerprints[i];
      long rowCount = rowCounts == null ? 1 : rowCounts[sources[i]];
      sum += TupleHasher.computeChecksum(fingerprint, rowCount);
      int slot = ((int) keyHash & slotMask) * slotLength;
      boolean isOccupied = table[slot + RUN_LENGTH] == minRunLength;
      if (((table[slot + FINGERPRINT] ^ fingerprint) | (table[slot + KEY_HASH] ^ keyHash)) == 0) {
        if (isOccupied) {
          table[slot + TALLY] += rowCount;
          if (slotLength > TALLY + 1) {
            addOtherMeasures(slot, sources[i]);
          }
          continue;
        }
        table[slot + RUN_LENGTH]++;
      } else if (!isOccupied) {
        table[slot + FINGERPRINT] = fingerprint;
        table[slot + KEY_HASH] = keyHash;
        table[slot + RUN_LENGTH] = 1;
      }
      keyHashes[recordCount] = keyHash;
      fingerprints[recordCount] = fingerprint;
      recordSources[recordCount++] = sources[i];
    }
    checksum += sum;
    return recordCount;
  }

  /** Adds the counted tuples and the checksum of all sources to {@code output}. */
  void finishScan(ScanOutput output) {
    output.addChecksum(checksum);
    for (int slot = 0; slot < slots.length; slot += slotLength) {
      if (slots[slot + TALLY] > 0) {
        output.addCountedTuple(
            slots[slot + KEY_HASH], slots[slot + FINGERPRINT], slots, slot + TALLY);
      }
    }
  }

  private void addOtherMeasures(int slot, int source) {
    for (int measure = TallyFormat.ROW_COUNT + 1; TALLY + measure < slotLength; measure++) {
      int index = slot + TALLY + measure;
      slots[index] =
          spec.tallyFormat()
              .combineMeasures(measure, slots[index], spec.getSourceMeasure(measure, source));
    }
  }
}
