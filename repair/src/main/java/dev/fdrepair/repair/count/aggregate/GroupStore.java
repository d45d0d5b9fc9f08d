package dev.fdrepair.repair.count.aggregate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.count.codec.TallyFormat;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Groups, which are numbered from 0, and their variants, in arrays that can spill. A variant has
 * encoded values, a tally and row addresses. It stays when its rows leave. Not thread-safe.
 */
final class GroupStore {
  static final int NONE = ByteStringInterner.ABSENT;

  // The fields of a variant.
  private static final int NEXT_VARIANT = 0;
  private static final int FIRST_ADDRESS = 1;
  private static final int TALLY = 2;

  private final TallyFormat format;
  private final int fieldCount;
  private final ByteStringInterner keys;
  private final ByteStringInterner values;
  private final SpillableLongList firstVariants;
  private final SpillableLongList variantFields;

  /** Pairs of an address and the offset of its variant's next pair. */
  private final SpillableLongList addresses;

  GroupStore(TallyFormat format, SlabPool pool) {
    this.format = format;
    fieldCount = TALLY + format.getWidth();
    keys = new ByteStringInterner(pool);
    values = new ByteStringInterner(pool);
    firstVariants = new SpillableLongList(pool);
    variantFields = new SpillableLongList(pool);
    addresses = new SpillableLongList(pool);
  }

  int getGroupCount() {
    return firstVariants.getSize();
  }

  ByteSlice getKey(int group) {
    return keys.getString(group);
  }

  /** Returns the group of {@code key}, or {@link #NONE}. */
  int findGroup(ByteSlice key) {
    return keys.findId(key);
  }

  int findOrAddGroup(ByteSlice key) {
    int group = keys.internString(key);
    if (group == firstVariants.getSize()) {
      firstVariants.add(NONE);
    }
    return group;
  }

  /** Adds {@code tally} to the variant with {@code encodedValues}, and returns that variant. */
  @CanIgnoreReturnValue
  int addTally(int group, ByteSlice encodedValues, long[] tally) {
    int variant = values.internString(group, encodedValues);
    int offset = variant * fieldCount;
    if (offset == variantFields.getSize()) {
      variantFields.add(firstVariants.get(group));
      variantFields.add(NONE);
      firstVariants.set(group, variant);
      for (long measure : tally) {
        variantFields.add(measure);
      }
    } else {
      for (int measure = 0; measure < tally.length; measure++) {
        variantFields.set(
            offset + TALLY + measure,
            format.combineMeasures(measure, getMeasure(variant, measure), tally[measure]));
      }
    }
    return variant;
  }

  void addAddress(int variant, long address) {
    int field = variant * fieldCount + FIRST_ADDRESS;
    long next = variantFields.get(field);
    variantFields.set(field, addresses.getSize());
    addresses.add(address);
    addresses.add(next);
  }

  /** Returns a variant of {@code group}, or {@link #NONE}. */
  int getFirstVariant(int group) {
    return (int) firstVariants.get(group);
  }

  /** Returns another variant of the same group, or {@link #NONE} after the last. */
  int getNextVariant(int variant) {
    return (int) variantFields.get(variant * fieldCount + NEXT_VARIANT);
  }

  int countVariants(int group) {
    int count = 0;
    for (int variant = getFirstVariant(group); variant != NONE; variant = getNextVariant(variant)) {
      count++;
    }
    return count;
  }

  ByteSlice getValues(int variant) {
    return values.getString(variant);
  }

  long getMeasure(int variant, int measure) {
    return variantFields.get(variant * fieldCount + TALLY + measure);
  }

  long getRowCount(int variant) {
    return getMeasure(variant, TallyFormat.ROW_COUNT);
  }

  void readTally(int variant, long[] tally) {
    for (int measure = 0; measure < tally.length; measure++) {
      tally[measure] = getMeasure(variant, measure);
    }
  }

  /** Adds the addresses of {@code variant} to {@code list}. */
  void listAddresses(int variant, LongList list) {
    int offset = (int) variantFields.get(variant * fieldCount + FIRST_ADDRESS);
    for (; offset != NONE; offset = (int) addresses.get(offset + 1)) {
      list.add(addresses.get(offset));
    }
  }

  /** Ends the reservation of a store that is about to become unreachable. */
  void releaseMemory() {
    keys.releaseMemory();
    values.releaseMemory();
    firstVariants.releaseMemory();
    variantFields.releaseMemory();
    addresses.releaseMemory();
  }

  void clear() {
    keys.clear();
    values.clear();
    firstVariants.clear();
    variantFields.clear();
    addresses.clear();
  }
}
