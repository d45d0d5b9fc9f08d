package dev.fdrepair.repair.decision.statistics;

import static dev.fdrepair.repair.decision.statistics.ValueModel.PSEUDOCOUNT;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.ValueFeature;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * The number of sampled majority cells with each trait of one feature, and the cost of any other
 * trait, estimated by leaving out one value at a time. Traits beyond 16 bits are counted by hash.
 * Immutable.
 */
final class TraitCounts {
  private static final int BUCKET_COUNT = 1 << Character.SIZE;
  private static final int LOW_BITS = BUCKET_COUNT - 1;

  private final ValueFeature feature;
  private final double unknownTraitCost;
  private final double novelValueTraitCost;
  private final int traitCount;

  /** Open addressing. A slot has a bucket above its cell count, or 0 if it is empty. */
  private final int[] slots;

  /** Counts the features of one column in turn, in an array that needs no probing. */
  static final class Counter {
    private final SampledValues values;
    private final int maxRareCount;

    /** By bucket, the index of the last value with the trait, above its cell count. */
    private final int[] entries = new int[BUCKET_COUNT];

    private final char[] usedBuckets = new char[BUCKET_COUNT + 1];

    /** A value in more than {@code maxRareCount} cells makes no trait of its own more probable. */
    Counter(SampledValues values, int maxRareCount) {
      this.values = values;
      this.maxRareCount = maxRareCount;
    }

    TraitCounts countTraits(ValueFeature feature) {
      int usedCount = 0;
      for (int index = 0; index < values.getSize(); index++) {
        int count = values.getMajorityCount(index);
        if (count == 0) {
          continue;
        }
        for (int trait : feature.listTraits(values.getValue(index))) {
          int bucket = getBucket(trait);
          int entry = entries[bucket];
          usedBuckets[usedCount] = (char) bucket;
          usedCount += entry == 0 ? 1 : 0;
          int addedCount = entry != 0 && entry >>> Character.SIZE == index ? 0 : count;
          entries[bucket] = (index << Character.SIZE) | ((entry & LOW_BITS) + addedCount);
        }
      }
      return new TraitCounts(feature, this, usedCount);
    }
  }

  /** Takes the entries out of {@code counter}. */
  private TraitCounts(ValueFeature feature, Counter counter, int traitCount) {
    this.feature = feature;
    this.traitCount = traitCount;
    SampledValues values = counter.values;
    slots = new int[4 * Integer.highestOneBit(traitCount + 1)];
    // The indexes of the values that alone have a trait.
    var exceptions = new BitSet();
    for (int index = 0; index < traitCount; index++) {
      int bucket = counter.usedBuckets[index];
      int owner = counter.entries[bucket] >>> Character.SIZE;
      int count = counter.entries[bucket] & LOW_BITS;
      counter.entries[bucket] = 0;
      slots[findSlot(bucket)] = (bucket << Character.SIZE) | count;
      if (count == values.getMajorityCount(owner)) {
        exceptions.set(owner);
      }
    }
    int rareCellCount = 0;
    for (int index = exceptions.nextSetBit(0);
        index >= 0;
        index = exceptions.nextSetBit(index + 1)) {
      int count = values.getMajorityCount(index);
      rareCellCount += count <= counter.maxRareCount ? count : 0;
    }
    unknownTraitCost =
        StrictMath.log(
            (values.getMajorityCellCount() + PSEUDOCOUNT) / (rareCellCount + PSEUDOCOUNT));
    novelValueTraitCost =
        StrictMath.log(
            (values.getMajorityValueCount() + PSEUDOCOUNT)
                / (exceptions.cardinality() + PSEUDOCOUNT));
  }

  /** Returns the cost of an unknown trait in a cell, or in a value that no cell has. */
  double getUnknownTraitCost(boolean isNovel) {
    return isNovel ? novelValueTraitCost : unknownTraitCost;
  }

  int getTraitCount() {
    return traitCount;
  }

  int countCells(int trait) {
    return slots[findSlot(getBucket(trait))] & LOW_BITS;
  }

  /** Counts the traits of {@code value} that no cells have but its own {@code ownCellCount}. */
  int countUnknownTraits(Value value, int ownCellCount) {
    int count = 0;
    for (int trait : feature.listTraits(value)) {
      count += countCells(trait) <= ownCellCount ? 1 : 0;
    }
    return count;
  }

  /** Traits that differ only in their low 16 bits have different buckets. */
  private static int getBucket(int trait) {
    return (trait ^ HashCommon.mix(trait >>> Character.SIZE)) & LOW_BITS;
  }

  private int findSlot(int bucket) {
    int mask = slots.length - 1;
    int slot = HashCommon.mix(bucket) & mask;
    while (slots[slot] != 0 && slots[slot] >>> Character.SIZE != bucket) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
