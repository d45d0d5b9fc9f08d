package dev.fdrepair.repair.count.aggregate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.count.codec.TallyFormat;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Groups and their variants, both numbered from 0, in primitive arrays. A variant has encoded
 * values, a tally and row addresses. It stays when its rows leave. Not thread-safe.
 */
final class GroupStore {
  static final int NONE = ByteStringInterner.ABSENT;

  private final TallyFormat format;
  private final int width;
  private final ByteStringInterner keys = new ByteStringInterner();
  private final ByteStringInterner values = new ByteStringInterner();
  private final IntArrayList firstVariants = new IntArrayList();
  private final IntArrayList nextVariants = new IntArrayList();
  private final LongArrayList tallies = new LongArrayList();
  private final IntArrayList firstAddresses = new IntArrayList();
  private final IntArrayList nextAddresses = new IntArrayList();
  private final LongArrayList addresses = new LongArrayList();

  GroupStore(TallyFormat format) {
    this.format = format;
    width = format.getWidth();
  }

  int getGroupCount() {
    return firstVariants.size();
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
    if (group == firstVariants.size()) {
      firstVariants.add(NONE);
    }
    return group;
  }

  /** Adds {@code tally} to the variant with {@code encodedValues}, and returns that variant. */
  @CanIgnoreReturnValue
  int addTally(int group, ByteSlice encodedValues, long[] tally) {
    int variant = values.internString(group, encodedValues);
    if (variant == nextVariants.size()) {
      nextVariants.add(firstVariants.set(group, variant));
      firstAddresses.add(NONE);
      for (int measure = 0; measure < width; measure++) {
        tallies.add(tally[measure]);
      }
    } else {
      for (int measure = 0; measure < width; measure++) {
        tallies.set(
            variant * width + measure,
            format.combineMeasures(measure, getMeasure(variant, measure), tally[measure]));
      }
    }
    return variant;
  }

  void addAddress(int variant, long address) {
    nextAddresses.add(firstAddresses.set(variant, addresses.size()));
    addresses.add(address);
  }

  /** Returns a variant of {@code group}, or {@link #NONE}. */
  int getFirstVariant(int group) {
    return firstVariants.getInt(group);
  }

  /** Returns another variant of the same group, or {@link #NONE} after the last. */
  int getNextVariant(int variant) {
    return nextVariants.getInt(variant);
  }

  int countVariants(int group) {
    int count = 0;
    for (int variant = getFirstVariant(group); variant != NONE; variant = getNextVariant(variant)) {
      count++;
    }
    return count;
  }

  void clear() {
    keys.clear();
    values.clear();
    firstVariants.clear();
    nextVariants.clear();
    tallies.clear();
    firstAddresses.clear();
    nextAddresses.clear();
    addresses.clear();
  }

  ByteSlice getValues(int variant) {
    return values.getString(variant);
  }

  long getMeasure(int variant, int measure) {
    return tallies.getLong(variant * width + measure);
  }

  long getRowCount(int variant) {
    return getMeasure(variant, TallyFormat.ROW_COUNT);
  }

  void readTally(int variant, long[] tally) {
    for (int measure = 0; measure < width; measure++) {
      tally[measure] = getMeasure(variant, measure);
    }
  }

  /** Adds the addresses of {@code variant} to {@code list}. */
  void listAddresses(int variant, LongList list) {
    for (int index = firstAddresses.getInt(variant);
        index != NONE;
        index = nextAddresses.getInt(index)) {
      list.add(addresses.getLong(index));
    }
  }
}
