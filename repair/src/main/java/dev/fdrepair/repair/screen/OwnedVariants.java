package dev.fdrepair.repair.screen;

import java.util.Arrays;

/**
 * Collects an owner's variants, bucket by bucket. A bucket has a <em>slot</em> for each of its
 * entries, so that it can be grouped again, into more variants, after its checksum has failed. A
 * screen that elects representatives needs only the rings, and has no slots. One thread uses it at
 * a time.
 */
final class OwnedVariants {
  private final int[] holderBounds;
  private final int[] nextArrivals;
  private final int[] firstSlotsByBucket;
  private final int[] variantCountsByBucket;
  private final int[] prefixes;
  private final int[] leaderArrivals;
  private final TallyArray tallies;

  OwnedVariants(EntryFormat format, int[] holderBounds) {
    this.holderBounds = holderBounds;
    nextArrivals = new int[holderBounds[holderBounds.length - 1]];
    firstSlotsByBucket = new int[format.getBucketCount() + 1];
    variantCountsByBucket = new int[format.getBucketCount()];
    int slotCount = format.electsRepresentatives() ? 0 : nextArrivals.length;
    prefixes = new int[slotCount];
    leaderArrivals = new int[slotCount];
    tallies = new TallyArray(format.tallyFormat(), slotCount);
  }

  /** Returns the bucket's first slot. All earlier buckets must have their slots. */
  int allocateSlots(int bucket, int entryCount, int variantCount) {
    firstSlotsByBucket[bucket + 1] = firstSlotsByBucket[bucket] + entryCount;
    variantCountsByBucket[bucket] = variantCount;
    return firstSlotsByBucket[bucket];
  }

  void setVariant(int slot, int prefix, int leaderArrival, long rowCount) {
    prefixes[slot] = prefix;
    leaderArrivals[slot] = leaderArrival;
    tallies.setRowCount(slot, rowCount);
  }

  /** Returns the tallies by slot. */
  TallyArray getTallies() {
    return tallies;
  }

  /** Returns the links of the {@link VariantRings}, for the caller to fill. */
  int[] getNextArrivals() {
    return nextArrivals;
  }

  VariantRings createRings(ScreenMemory memory) {
    return new VariantRings(holderBounds, memory.storeInts(nextArrivals));
  }

  VariantDirectory createDirectory(ScreenMemory memory) {
    int variantCount = Arrays.stream(variantCountsByBucket).sum();
    int[] densePrefixes = new int[variantCount];
    int[] denseLeaders = new int[variantCount];
    var denseTallies = new TallyArray(tallies.getFormat(), variantCount);
    int variant = 0;
    for (int bucket = 0; bucket < variantCountsByBucket.length; bucket++) {
      int slot = firstSlotsByBucket[bucket];
      int count = variantCountsByBucket[bucket];
      System.arraycopy(prefixes, slot, densePrefixes, variant, count);
      System.arraycopy(leaderArrivals, slot, denseLeaders, variant, count);
      denseTallies.copyTallies(variant, tallies, slot, count);
      variant += count;
    }
    return new VariantDirectory(
        memory.storeInts(densePrefixes),
        memory.storeInts(denseLeaders),
        denseTallies,
        createRings(memory));
  }
}
