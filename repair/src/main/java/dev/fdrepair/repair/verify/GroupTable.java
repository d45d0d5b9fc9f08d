package dev.fdrepair.repair.verify;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Merges each record into the first record that has the same key bytes. One thread at a time uses
 * an instance.
 *
 * <p>A slot holds 32 bits of the key hash above the record's address, and is 0 if it is empty.
 */
final class GroupTable {
  private static final int INITIAL_SLOT_COUNT = 4;
  private static final int BLOCK_RECORD_COUNT = 64;

  private final IntFunction<TupleLayout> layoutOfScope;
  private final RecordPages pages = new RecordPages();
  private long[] slots = new long[INITIAL_SLOT_COUNT];
  private int groupCount;

  /** Consumes the prefetching loads, which the compiler would otherwise remove. */
  private long prefetchSum;

  GroupTable(IntFunction<TupleLayout> layoutOfScope) {
    this.layoutOfScope = layoutOfScope;
  }

  /** Returns records to fill for {@link #addRecords}. */
  static GroupRecord[] createBlock() {
    return Stream.generate(GroupRecord::new).limit(BLOCK_RECORD_COUNT).toArray(GroupRecord[]::new);
  }

  int getGroupCount() {
    return groupCount;
  }

  long getHeapBytes() {
    return pages.getHeapBytes() + (long) slots.length * Long.BYTES;
  }

  RecordPages getPages() {
    return pages;
  }

  /** Grows the table so that it holds {@code count} more groups at a load factor of 2/3. */
  private void reserveGroups(int count) {
    int slotCount = slots.length;
    while (3L * (groupCount + count) > 2L * slotCount) {
      slotCount *= 2;
    }
    if (slotCount > slots.length) {
      resizeSlots(slotCount);
    }
  }

  /** Adds the first {@code count} records. Separate loops let their cache misses overlap. */
  void addRecords(GroupRecord[] records, int count) {
    reserveGroups(count);
    long sum = prefetchSum;
    for (int i = 0; i < count; i++) {
      sum += slots[getTag(records[i]) & (slots.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      int tag = getTag(records[i]);
      long slot = slots[findSlot(tag, tag)];
      sum += slot == 0 ? 0 : pages.prefetchRecord((int) slot, records[i].tupleLength);
    }
    prefetchSum = sum;
    for (int i = 0; i < count; i++) {
      addRecord(records[i]);
    }
  }

  private void addRecord(GroupRecord record) {
    int tag = getTag(record);
    int index = findSlot(tag, tag);
    for (; slots[index] != 0; index = findSlot(tag, index + 1)) {
      int address = (int) slots[index];
      if (pages.hasTuple(address, record)) {
        pages.addCounts(address, record.rowCount, record.differingDependents);
        return;
      }
      if (tryMergeDifferingRecord(address, record)) {
        return;
      }
    }
    slots[index] =
        ((long) tag << Integer.SIZE) | Integer.toUnsignedLong(pages.appendRecord(record));
    groupCount++;
  }

  private static int getTag(GroupRecord record) {
    return (int) record.keyHash | Integer.MIN_VALUE;
  }

  /** Returns the first slot from {@code start}, modulo the size, that is empty or has the tag. */
  private int findSlot(int tag, int start) {
    int index = start & (slots.length - 1);
    while (slots[index] != 0 && (int) (slots[index] >>> Integer.SIZE) != tag) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  /** Returns false if the record at {@code address} has another key. */
  private boolean tryMergeDifferingRecord(int address, GroupRecord record) {
    var stored = new GroupRecord();
    pages.readRecord(address, stored);
    if (!Arrays.equals(
        record.bytes,
        record.offset,
        record.offset + record.keyLength,
        stored.bytes,
        stored.offset,
        stored.offset + stored.keyLength)) {
      return false;
    }
    int mask = layoutOfScope.apply(record.getScopeIndex()).findDifferingDependents(record, stored);
    pages.addCounts(address, record.rowCount, record.differingDependents | mask);
    return true;
  }

  private void resizeSlots(int slotCount) {
    long[] oldSlots = slots;
    slots = new long[slotCount];
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = (int) (slot >>> Integer.SIZE) & (slotCount - 1);
        while (slots[index] != 0) {
          index = (index + 1) & (slotCount - 1);
        }
        slots[index] = slot;
      }
    }
  }
}
