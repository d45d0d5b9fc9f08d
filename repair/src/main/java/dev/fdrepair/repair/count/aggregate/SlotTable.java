package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableArena;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.wire.ByteSlice;

/**
 * A multimap from 32-bit hashes to non-negative ids, with open addressing. The caller compares the
 * elements that the ids stand for. Not thread-safe.
 */
final class SlotTable {
  static final int NO_ID = -1;

  private static final int INITIAL_SLOT_COUNT = 16;

  private final SlabPool pool;

  /** A slot holds a hash in its high half and the id plus 1 in its low half. */
  private SpillableLongList slots;

  private int size;

  SlotTable(SlabPool pool) {
    this.pool = pool;
    slots = new SpillableLongList(pool);
  }

  /** Returns the first slot that has {@code hash} or is empty. */
  int findFirstSlot(int hash) {
    return size == 0 ? 0 : findNextSlot(hash, hash - 1);
  }

  /** Like {@link #findFirstSlot}, after a {@code slot} that is not empty. */
  int findNextSlot(int hash, int slot) {
    int mask = slots.getSize() - 1;
    for (int next = (slot + 1) & mask; ; next = (next + 1) & mask) {
      long entry = slots.get(next);
      if (entry == 0 || getHash(entry) == hash) {
        return next;
      }
    }
  }

  /** Returns {@link #NO_ID} for an empty slot. */
  int getId(int slot) {
    return size == 0 ? NO_ID : (int) slots.get(slot) - 1;
  }

  /** Returns the id in the slot at which the search for {@code hash} starts, or {@link #NO_ID}. */
  int getLikelyId(int hash) {
    return getId(hash & (slots.getSize() - 1));
  }

  /**
   * Returns the id with {@code hash} that is the handle of a record with {@code string} in {@code
   * field}, or {@link #NO_ID}.
   */
  int findRecord(int hash, SpillableArena records, int field, ByteSlice string) {
    for (int slot = findFirstSlot(hash); ; slot = findNextSlot(hash, slot)) {
      int record = getId(slot);
      if (record == NO_ID || records.hasString(record, field, string)) {
        return record;
      }
    }
  }

  void addId(int hash, int id) {
    if (size >= slots.getSize() / 8 * 5) {
      doubleSlots();
    }
    insertEntry(((long) hash << Integer.SIZE) | (id + 1));
    size++;
  }

  void clear() {
    for (int slot = 0; size > 0 && slot < slots.getSize(); slot++) {
      slots.set(slot, 0);
    }
    size = 0;
  }

  /** Ends the reservation of a table that is about to become unreachable. */
  void releaseMemory() {
    slots.releaseMemory();
  }

  private void insertEntry(long entry) {
    int mask = slots.getSize() - 1;
    int slot = getHash(entry) & mask;
    while (slots.get(slot) != 0) {
      slot = (slot + 1) & mask;
    }
    slots.set(slot, entry);
  }

  private void doubleSlots() {
    SpillableLongList oldSlots = slots;
    oldSlots.releaseMemory();
    slots = new SpillableLongList(pool, Math.max(INITIAL_SLOT_COUNT, 2 * oldSlots.getSize()));
    for (int slot = 0; slot < oldSlots.getSize(); slot++) {
      if (oldSlots.get(slot) != 0) {
        insertEntry(oldSlots.get(slot));
      }
    }
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
