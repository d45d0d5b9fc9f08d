package dev.fdrepair.repair.decision.statistics;

import static dev.fdrepair.repair.decision.statistics.ValueModel.PSEUDOCOUNT;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.ValueFeature;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * The number of sampled majority cells with each trait of one feature, and the cost of any other
 * trait, estimated by leaving out one value at a time. Immutable once constructed.
 */
final class TraitCounts {
  private static final int INITIAL_SLOT_COUNT = 64;

  private final ValueFeature feature;
  private final double unknownTraitCost;
  private final double novelValueTraitCost;

  /** Open addressing. A slot has a trait above its cell count, or 0 if it is empty. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int traitCount;

  /** A value in more than {@code maxRareCount} cells makes no trait of its own more probable. */
  TraitCounts(ValueFeature feature, SampledValues values, int maxRareCount) {
    this.feature = feature;
    BitSet exceptions = countTraits(values);
    int rareCellCount = 0;
    for (int index = exceptions.nextSetBit(0);
        index >= 0;
        index = exceptions.nextSetBit(index + 1)) {
      int count = values.getMajorityCount(index);
      rareCellCount += count <= maxRareCount ? count : 0;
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
    return (int) slots[findSlot(trait)];
  }

  /** Counts the traits of {@code value} that no cells have but its own {@code ownCellCount}. */
  int countUnknownTraits(Value value, int ownCellCount) {
    int count = 0;
    for (int trait : feature.listTraits(value)) {
      count += countCells(trait) <= ownCellCount ? 1 : 0;
    }
    return count;
  }

  /** Fills the slots, and returns the indexes of the values that alone have a trait. */
  private BitSet countTraits(SampledValues values) {
    // By slot, the index of the last value with the trait.
    int[] owners = new int[slots.length];
    for (int index = 0; index < values.getSize(); index++) {
      int count = values.getMajorityCount(index);
      if (count == 0) {
        continue;
      }
      for (int trait : feature.listTraits(values.getValue(index))) {
        int slot = findSlot(trait);
        if (slots[slot] == 0) {
          slots[slot] = ((long) trait << Integer.SIZE) | count;
          owners[slot] = index;
          owners = 2 * ++traitCount > slots.length ? growSlots(owners) : owners;
        } else if (owners[slot] != index) {
          slots[slot] += count;
          owners[slot] = index;
        }
      }
    }
    var exceptions = new BitSet();
    for (int slot = 0; slot < slots.length; slot++) {
      if (slots[slot] != 0 && (int) slots[slot] == values.getMajorityCount(owners[slot])) {
        exceptions.set(owners[slot]);
      }
    }
    return exceptions;
  }

  /** Returns {@code owners} by the new slots. */
  private int[] growSlots(int[] owners) {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    int[] newOwners = new int[slots.length];
    for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot++) {
      if (oldSlots[oldSlot] != 0) {
        int slot = findSlot((int) (oldSlots[oldSlot] >> Integer.SIZE));
        slots[slot] = oldSlots[oldSlot];
        newOwners[slot] = owners[oldSlot];
      }
    }
    return newOwners;
  }

  private int findSlot(int trait) {
    int mask = slots.length - 1;
    int slot = HashCommon.mix(trait) & mask;
    while (slots[slot] != 0 && (int) (slots[slot] >> Integer.SIZE) != trait) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
