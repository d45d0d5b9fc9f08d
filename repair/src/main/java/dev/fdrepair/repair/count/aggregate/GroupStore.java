package dev.fdrepair.repair.count.aggregate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableArena;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.ToLongFunction;

/**
 * Groups, which are numbered from 0, and their variants, in memory that can spill. A variant has
 * encoded values, an aggregate and row addresses. It stays when its rows leave. A group and the
 * variants that arrive with it are adjacent, so that reading them takes few cache misses. Not
 * thread-safe.
 */
final class GroupStore {
  static final int NONE = SlotTable.NO_ID;

  /** The variants of a larger group are found by hash. */
  private static final int MAX_SCANNED_VARIANT_COUNT = 6;

  // The fields of a group's record.
  private static final int KEY_HASH = 0;
  private static final int GROUP_NUMBER = KEY_HASH + Long.BYTES;
  private static final int FIRST_VARIANT = GROUP_NUMBER + Integer.BYTES;
  private static final int VARIANT_COUNT = FIRST_VARIANT + Integer.BYTES;
  private static final int KEY = VARIANT_COUNT + Integer.BYTES;

  // The fields of a variant's record, whose handle is the variant. Its values follow the aggregate.
  private static final int NEXT_VARIANT = 0;
  private static final int FIRST_ADDRESS = NEXT_VARIANT + Integer.BYTES;
  private static final int AGGREGATE = FIRST_ADDRESS + Integer.BYTES;

  // The fields of an address's record.
  private static final int ADDRESS = 0;
  private static final int NEXT_ADDRESS = ADDRESS + Long.BYTES;

  /** Odd, so equal values have equal hashes only in the same group. */
  private static final int GROUP_MULTIPLIER = 0x9E3779B9;

  private final AggregateFormat format;
  private final ToLongFunction<ByteSlice> keyHasher;
  private final int valuesField;
  private final SpillableArena records;
  private final SpillableLongList groupRecords;
  private final SlotTable groupSlots;
  private final SlotTable variantSlots;

  // The last result of findOrAddGroup, whose record the caller usually needs next.
  private int lastGroup = NONE;
  private int lastGroupRecord;

  /** Keeps the compiler from removing loads whose only purpose is to fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  GroupStore(AggregateFormat format, SlabPool pool) {
    this(format, pool, ByteSlice::hashBytes);
  }

  /** Creates a store in which {@link #getKeyHash} is the hash that selects a key's owner. */
  GroupStore(GroupingChannel channel) {
    this(channel.getAggregateFormat(), channel.getContext().slabs(), channel::hashKey);
  }

  private GroupStore(AggregateFormat format, SlabPool pool, ToLongFunction<ByteSlice> keyHasher) {
    this.format = format;
    this.keyHasher = keyHasher;
    valuesField = AGGREGATE + Long.BYTES * format.getWidth();
    records = new SpillableArena(pool);
    groupRecords = new SpillableLongList(pool);
    groupSlots = new SlotTable(pool);
    variantSlots = new SlotTable(pool);
  }

  int getGroupCount() {
    return groupRecords.getSize();
  }

  ByteSlice getKey(int group) {
    return records.getString(getRecord(group), KEY);
  }

  long getKeyHash(int group) {
    return records.getLong(getRecord(group), KEY_HASH);
  }

  /** Returns the group of {@code key}, or {@link #NONE}. */
  int findGroup(ByteSlice key) {
    int record = findRecord(key, keyHasher.applyAsLong(key));
    return record == NONE ? NONE : records.getInt(record, GROUP_NUMBER);
  }

  int findOrAddGroup(ByteSlice key) {
    return findOrAddGroup(key, keyHasher.applyAsLong(key));
  }

  /** {@code keyHash} must be what {@link #getKeyHash} would return for the group. */
  int findOrAddGroup(ByteSlice key, long keyHash) {
    int record = findRecord(key, keyHash);
    lastGroupRecord = record == NONE ? addGroup(key, keyHash) : record;
    lastGroup = records.getInt(lastGroupRecord, GROUP_NUMBER);
    return lastGroup;
  }

  /** Brings the groups with the first {@code count} of {@code keyHashes} into the CPU cache. */
  void prefetchGroups(long[] keyHashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += groupSlots.getLikelyId((int) keyHashes[i]);
    }
    for (int i = 0; i < count; i++) {
      int record = groupSlots.getLikelyId((int) keyHashes[i]);
      int variant = record == NONE ? NONE : records.getInt(record, FIRST_VARIANT);
      sum += variant == NONE ? 0 : records.getInt(variant, valuesField);
    }
    prefetchedSum += sum;
  }

  /** Adds {@code aggregate} to the variant with {@code encodedValues}, and returns that variant. */
  @CanIgnoreReturnValue
  int addAggregate(int group, ByteSlice encodedValues, long[] aggregate) {
    int groupRecord = getRecord(group);
    int variant = findVariant(groupRecord, encodedValues);
    if (variant == NONE) {
      return addVariant(groupRecord, encodedValues, aggregate);
    }
    addToAggregate(variant, aggregate);
    return variant;
  }

  void addToAggregate(int variant, long[] aggregate) {
    for (int measure = 0; measure < aggregate.length; measure++) {
      setMeasure(
          variant,
          measure,
          format.combineMeasures(measure, getMeasure(variant, measure), aggregate[measure]));
    }
  }

  void addAddress(int variant, long address) {
    int record = records.allocateRecord(NEXT_ADDRESS + Integer.BYTES);
    records.setLong(record, ADDRESS, address);
    records.setInt(record, NEXT_ADDRESS, records.getInt(variant, FIRST_ADDRESS));
    records.setInt(variant, FIRST_ADDRESS, record);
  }

  /** Returns a variant of {@code group}, or {@link #NONE}. */
  int getFirstVariant(int group) {
    return records.getInt(getRecord(group), FIRST_VARIANT);
  }

  /** Returns another variant of the same group, or {@link #NONE} after the last. */
  int getNextVariant(int variant) {
    return records.getInt(variant, NEXT_VARIANT);
  }

  ByteSlice getValues(int variant) {
    return records.getString(variant, valuesField);
  }

  /** Returns up to {@code maxLength} bytes of the encoded values, from {@code offset}. */
  ByteSlice getValueBytes(int variant, int offset, int maxLength) {
    return records.getSubstring(variant, valuesField, offset, maxLength);
  }

  long getMeasure(int variant, int measure) {
    return records.getLong(variant, AGGREGATE + Long.BYTES * measure);
  }

  long getRowCount(int variant) {
    return getMeasure(variant, AggregateFormat.ROW_COUNT);
  }

  void readAggregate(int variant, long[] aggregate) {
    for (int measure = 0; measure < aggregate.length; measure++) {
      aggregate[measure] = getMeasure(variant, measure);
    }
  }

  /** Adds the addresses of {@code variant} to {@code list}. */
  void listAddresses(int variant, LongList list) {
    for (int record = records.getInt(variant, FIRST_ADDRESS);
        record != NONE;
        record = records.getInt(record, NEXT_ADDRESS)) {
      list.add(records.getLong(record, ADDRESS));
    }
  }

  /** Ends the reservation of a store that is about to become unreachable. */
  void releaseMemory() {
    records.releaseMemory();
    groupRecords.releaseMemory();
    groupSlots.releaseMemory();
    variantSlots.releaseMemory();
  }

  void clear() {
    records.clear();
    groupRecords.clear();
    groupSlots.clear();
    variantSlots.clear();
    lastGroup = NONE;
  }

  private int getRecord(int group) {
    return group == lastGroup ? lastGroupRecord : (int) groupRecords.get(group);
  }

  private int findRecord(ByteSlice key, long keyHash) {
    return groupSlots.findRecord((int) keyHash, records, KEY, key);
  }

  private int addGroup(ByteSlice key, long keyHash) {
    int record = records.allocateRecord(KEY + Integer.BYTES + key.getLength());
    records.setLong(record, KEY_HASH, keyHash);
    records.setInt(record, GROUP_NUMBER, getGroupCount());
    records.setInt(record, FIRST_VARIANT, NONE);
    records.setInt(record, VARIANT_COUNT, 0);
    records.setString(record, KEY, key);
    groupRecords.add(record);
    groupSlots.addId((int) keyHash, record);
    return record;
  }

  private int findVariant(int groupRecord, ByteSlice values) {
    if (records.getInt(groupRecord, VARIANT_COUNT) <= MAX_SCANNED_VARIANT_COUNT) {
      int variant = records.getInt(groupRecord, FIRST_VARIANT);
      while (variant != NONE && !records.hasString(variant, valuesField, values)) {
        variant = getNextVariant(variant);
      }
      return variant;
    }
    return variantSlots.findRecord(hashValues(groupRecord, values), records, valuesField, values);
  }

  private int addVariant(int groupRecord, ByteSlice values, long[] aggregate) {
    int variant = records.allocateRecord(valuesField + Integer.BYTES + values.getLength());
    records.setInt(variant, NEXT_VARIANT, records.getInt(groupRecord, FIRST_VARIANT));
    records.setInt(variant, FIRST_ADDRESS, NONE);
    for (int measure = 0; measure < aggregate.length; measure++) {
      setMeasure(variant, measure, aggregate[measure]);
    }
    records.setString(variant, valuesField, values);
    int oldCount = records.getInt(groupRecord, VARIANT_COUNT);
    records.setInt(groupRecord, FIRST_VARIANT, variant);
    records.setInt(groupRecord, VARIANT_COUNT, oldCount + 1);
    if (oldCount > MAX_SCANNED_VARIANT_COUNT) {
      variantSlots.addId(hashValues(groupRecord, values), variant);
    } else if (oldCount == MAX_SCANNED_VARIANT_COUNT) {
      for (int other = variant; other != NONE; other = getNextVariant(other)) {
        variantSlots.addId(hashValues(groupRecord, getValues(other)), other);
      }
    }
    return variant;
  }

  private void setMeasure(int variant, int measure, long value) {
    records.setLong(variant, AGGREGATE + Long.BYTES * measure, value);
  }

  private static int hashValues(int groupRecord, ByteSlice values) {
    return (int) values.hashBytes() + groupRecord * GROUP_MULTIPLIER;
  }
}
