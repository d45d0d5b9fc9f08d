package dev.fdrepair.repair.verify;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Merges each record into the first record that has the same key bytes. One thread at a time uses
 * an instance.
 *
 * <p>A slot holds 32 bits of the key hash above the record's address, and is 0 if it is empty.
 */
final class GroupTable {
  private static final int INITIAL_SLOT_COUNT = 4;

  private final boolean keepsVariants;
  private final RecordPages pages = new RecordPages();
  private final GroupRecord stored = new GroupRecord();
  private long[] slots = new long[INITIAL_SLOT_COUNT];
  private int groupCount;

  /** Consumes the prefetching loads, which the compiler would otherwise remove. */
  private long prefetchSum;

  /**
   * @param keepsVariants whether a tuple that differs from its key's first is stored too, as a
   *     record that has only a matching row count
   */
  GroupTable(boolean keepsVariants) {
    this.keepsVariants = keepsVariants;
  }

  int getGroupCount() {
    return groupCount;
  }

  long getHeapBytes() {
    return pages.getHeapBytes() + (long) slots.length * Long.BYTES;
  }

  /** Passes each record to {@code action}, in one reused object and without its key hash. */
  void forEachRecord(Consumer<GroupRecord> action) {
    pages.forEachRecord(action);
  }

  /** Grows the table so that it holds {@code count} more groups at a load factor of 2/3. */
  void reserveGroups(int count) {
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

  /** Adds a record for which {@link #reserveGroups} has been called. */
  void addRecord(GroupRecord record) {
    int tag = getTag(record);
    int index = findSlot(tag, tag);
    for (; slots[index] != 0; index = findSlot(tag, index + 1)) {
      pages.readRecord((int) slots[index], stored);
      if (hasEqualPrefix(record, record.keyLength, stored.keyLength)) {
        mergeRecord(record);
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

  private boolean hasEqualPrefix(GroupRecord record, int length, int storedLength) {
    return Arrays.equals(
        record.bytes,
        record.offset,
        record.offset + length,
        stored.bytes,
        stored.offset,
        stored.offset + storedLength);
  }

  private void mergeRecord(GroupRecord record) {
    stored.rowCount += record.rowCount;
    stored.differingDependents |= record.differingDependents;
    if (hasEqualPrefix(record, record.tupleLength, stored.tupleLength)) {
      stored.matchingRowCount += record.matchingRowCount;
    } else {
      stored.differingDependents |= findDifferingCells(record);
      if (keepsVariants) {
        record.rowCount = 0;
        record.differingDependents = 0;
        pages.appendRecord(record);
      }
    }
    RecordPages.updateCounts(stored);
  }

  /** Compares the first 32 cells after the key, of which the last may be no dependents. */
  private int findDifferingCells(GroupRecord record) {
    int differingCells = 0;
    int start = record.offset + record.keyLength;
    int storedStart = stored.offset + stored.keyLength;
    for (int i = 0; i < Integer.SIZE && start < record.offset + record.tupleLength; i++) {
      int end = CellCodec.skipCell(record.bytes, start);
      int storedEnd = CellCodec.skipCell(stored.bytes, storedStart);
      if (!Arrays.equals(record.bytes, start, end, stored.bytes, storedStart, storedEnd)) {
        differingCells |= 1 << i;
      }
      start = end;
      storedStart = storedEnd;
    }
    return differingCells;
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
