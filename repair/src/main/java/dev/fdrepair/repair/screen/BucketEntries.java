package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The entries of one bucket at their owner, grouped into variants. Its arrays fit in the CPU cache,
 * and are reused for the next bucket. It belongs to one thread.
 *
 * <p>An entry's <em>index</em> numbers it in order of holder and ordinal, and its <em>position</em>
 * in order of prefix and fingerprint. A variant is a range of positions.
 */
final class BucketEntries {
  private final EntryFormat format;
  private final RadixSort radixSort = new RadixSort();
  private int size;
  private int variantCount;

  // By index.
  private int[] arrivals = IntArrays.EMPTY_ARRAY;
  private long[] rowCounts = LongArrays.EMPTY_ARRAY;
  private long[] fingerprints = LongArrays.EMPTY_ARRAY;
  private int[] ranks = IntArrays.EMPTY_ARRAY;
  private TallyArray weightsAndRecencies;

  // By position.
  private long[] sortKeys = LongArrays.EMPTY_ARRAY;

  // By variant, with one more element: the numbers of entries and of rows in all earlier variants.
  private int[] variantBounds = new int[1];
  private long[] rowBounds = new long[1];

  /** By variant, the index of its entry with the lowest rank. */
  private int[] leaders = IntArrays.EMPTY_ARRAY;

  BucketEntries(EntryFormat format) {
    this.format = format;
    weightsAndRecencies = new TallyArray(format.tallyFormat(), 0);
  }

  /** Starts a bucket whose sections have {@code entryCount} entries in all. */
  void startBucket(int entryCount) {
    size = entryCount;
    if (size > arrivals.length) {
      arrivals = IntArrays.grow(arrivals, size, 0);
      rowCounts = new long[arrivals.length];
      weightsAndRecencies = new TallyArray(format.tallyFormat(), arrivals.length);
      ranks = new int[arrivals.length];
      leaders = new int[arrivals.length];
      sortKeys = new long[arrivals.length];
      variantBounds = new int[arrivals.length + 1];
      rowBounds = new long[arrivals.length + 1];
    }
  }

  /** Reads the entries of a section, after its count, into the indexes {@code [start, end)}. */
  void readSection(BitReader stream, int start, int end, int firstArrival) {
    stream.readRiceCodes(sortKeys, start, end, format.chooseRiceBitCount(end - start));
    stream.readGammaCodes(rowCounts, start, end);
    int shift = RadixSort.KEY_BITS - format.getOffsetBitCount() - format.shortFingerprintBits();
    long offsetMask = -1L << format.shortFingerprintBits();
    // The index may displace short fingerprint bits. That only makes a failed checksum more likely.
    long codeMask = ~RadixSort.getIndexMask(size);
    long code = 0;
    for (int index = start; index < end; index++) {
      code = (code & offsetMask) + sortKeys[index];
      sortKeys[index] = ((code << shift) & codeMask) | index;
      arrivals[index] = firstArrival + index - start;
    }
    if (!weightsAndRecencies.hasOnlyRowCounts()) {
      for (int index = start; index < end; index++) {
        weightsAndRecencies.readWeightAndRecencies(index, stream);
      }
    }
  }

  /** Ranks the entries of the section just read as candidates for leader. */
  void rankEntries(int start, int end, int holderCost) {
    for (int index = start; index < end; index++) {
      ranks[index] = LeaderRanks.drawRank(sortKeys[index], holderCost);
    }
  }

  /** Reads the whole fingerprints that follow a repeated section. */
  void readFingerprints(BitReader stream, int start, int end) {
    fingerprints = LongArrays.ensureCapacity(fingerprints, size);
    for (int index = start; index < end; index++) {
      fingerprints[index] = stream.readLong();
    }
  }

  /** Groups the entries by prefix and short fingerprint, and on request by whole fingerprint. */
  void findVariants(boolean comparesFingerprints) {
    radixSort.sortKeys(sortKeys, size);
    if (comparesFingerprints) {
      RadixSort.sortTies(sortKeys, size, fingerprints);
    }
    long indexMask = RadixSort.getIndexMask(size);
    long previousKey = -1;
    long previousFingerprint = 0;
    long rowCount = 0;
    long lowestRankAndIndex = 0;
    int count = 0;
    for (int position = 0; position < size; position++) {
      long key = sortKeys[position];
      int index = (int) (key & indexMask);
      long fingerprint = comparesFingerprints ? fingerprints[index] : 0;
      int startCount =
          Bits.countIfNonZero(
              ((key ^ previousKey) & ~indexMask) | (fingerprint ^ previousFingerprint));
      count += startCount;
      long rankAndIndex = ((long) ranks[index] << Integer.SIZE) | index;
      lowestRankAndIndex =
          Bits.chooseMinimum(rankAndIndex, lowestRankAndIndex | (startCount * Long.MAX_VALUE));
      leaders[count - 1] = (int) lowestRankAndIndex;
      rowCount += rowCounts[index];
      variantBounds[count] = position + 1;
      rowBounds[count] = rowCount;
      previousKey = key;
      previousFingerprint = fingerprint;
    }
    variantCount = count;
  }

  /**
   * Stores the variants as those of {@code bucket}, and replaces each row count by the number that
   * encodes its role.
   */
  void electLeaders(int bucket, OwnedVariants variants) {
    int[] nextArrivals = variants.getNextArrivals();
    linkNeighbors(nextArrivals);
    Arrays.fill(rowCounts, 0, size, format.electsRepresentatives() ? 1 : 0);
    long indexMask = RadixSort.getIndexMask(size);
    int firstSlot = variants.allocateSlots(bucket, size, variantCount);
    int firstPrefix = bucket << format.getOffsetBitCount();
    int offsetShift = RadixSort.KEY_BITS - format.getOffsetBitCount();
    for (int variant = 0; variant < variantCount; variant++) {
      int start = variantBounds[variant];
      int end = variantBounds[variant + 1];
      long rowCount = rowBounds[variant + 1] - rowBounds[variant];
      int leader = leaders[variant];
      nextArrivals[arrivals[(int) (sortKeys[end - 1] & indexMask)]] =
          arrivals[(int) (sortKeys[start] & indexMask)];
      if (format.electsRepresentatives()) {
        rowCounts[leader] = rowCount + 1;
      } else {
        rowCounts[leader] = (long) end - start;
        variants.setVariant(
            firstSlot + variant,
            firstPrefix | (int) (sortKeys[start] >>> offsetShift),
            arrivals[leader],
            rowCount);
      }
    }
    if (!weightsAndRecencies.hasOnlyRowCounts()) {
      sumWeightsAndRecencies(variants.getTallies(), firstSlot);
    }
  }

  /** Writes the roles of the entries at the indexes {@code [start, end)}. */
  void writeRoles(BitWriter stream, int start, int end) {
    if (format.electsRepresentatives()) {
      writeVariantTallies(stream, start, end);
    } else {
      stream.writeRiceCodes(rowCounts, start, end, 0);
    }
  }

  private void writeVariantTallies(BitWriter stream, int start, int end) {
    stream.writeGammaCodes(rowCounts, start, end);
    if (!weightsAndRecencies.hasOnlyRowCounts()) {
      for (int index = start; index < end; index++) {
        if (rowCounts[index] > 1) {
          weightsAndRecencies.writeWeightAndRecencies(index, stream);
        }
      }
    }
  }

  /** Links each entry to the next position. The caller corrects the last link of each variant. */
  private void linkNeighbors(int[] nextArrivals) {
    long indexMask = RadixSort.getIndexMask(size);
    int nextArrival = 0;
    for (int position = size - 1; position >= 0; position--) {
      int arrival = arrivals[(int) (sortKeys[position] & indexMask)];
      nextArrivals[arrival] = nextArrival;
      nextArrival = arrival;
    }
  }

  /** Adds each follower's weight and recencies to those of its leader. */
  private void sumWeightsAndRecencies(TallyArray variantTallies, int firstSlot) {
    long indexMask = RadixSort.getIndexMask(size);
    for (int variant = 0; variant < variantCount; variant++) {
      int leader = leaders[variant];
      for (int position = variantBounds[variant];
          position < variantBounds[variant + 1];
          position++) {
        int index = (int) (sortKeys[position] & indexMask);
        if (index != leader) {
          weightsAndRecencies.addWeightAndRecencies(leader, weightsAndRecencies, index);
        }
      }
      if (!format.electsRepresentatives()) {
        variantTallies.copyWeightAndRecencies(firstSlot + variant, weightsAndRecencies, leader);
      }
    }
  }
}
