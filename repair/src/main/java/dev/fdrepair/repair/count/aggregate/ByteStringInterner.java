package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;

/**
 * Numbers distinct byte strings from 0, without an object per string. Equal strings in different
 * <em>scopes</em> get different ids. Not thread-safe.
 */
final class ByteStringInterner {
  static final int ABSENT = -1;

  private static final int DEFAULT_SCOPE = 0;
  private static final int INITIAL_SLOT_COUNT = 16;

  /** Odd, so equal strings have equal hashes only in the same scope, which is then not stored. */
  private static final int SCOPE_MULTIPLIER = 0x9E3779B9;

  private final SlabPool pool;
  private final SpillableStringList strings;

  /** Open addressing. A slot holds a hash in its high half and the id plus 1 in its low half. */
  private SpillableLongList slots;

  ByteStringInterner(SlabPool pool) {
    this.pool = pool;
    strings = new SpillableStringList(pool);
    slots = new SpillableLongList(pool);
  }

  int getSize() {
    return strings.getSize();
  }

  ByteSlice getString(int id) {
    return strings.getString(id);
  }

  /** Returns the id of {@code string} in the default scope, or {@link #ABSENT}. */
  int findId(ByteSlice string) {
    return getSize() == 0
        ? ABSENT
        : (int) slots.get(findSlot(hashString(DEFAULT_SCOPE, string), string)) - 1;
  }

  int internString(ByteSlice string) {
    return internString(DEFAULT_SCOPE, string);
  }

  /** Returns the id of {@code string}. A new string is copied, and gets the next unused id. */
  int internString(int scope, ByteSlice string) {
    if (getSize() >= slots.getSize() / 4 * 3) {
      doubleSlots();
    }
    int hash = hashString(scope, string);
    int slot = findSlot(hash, string);
    if (slots.get(slot) != 0) {
      return (int) slots.get(slot) - 1;
    }
    strings.addString(string);
    slots.set(slot, ((long) hash << Integer.SIZE) | getSize());
    return getSize() - 1;
  }

  void clear() {
    for (int slot = 0; getSize() > 0 && slot < slots.getSize(); slot++) {
      slots.set(slot, 0);
    }
    strings.clear();
  }

  /** Ends the reservation of an interner that is about to become unreachable. */
  void releaseMemory() {
    strings.releaseMemory();
    slots.releaseMemory();
  }

  /** Returns the slot of {@code string}, or the empty slot in which it belongs. */
  private int findSlot(int hash, ByteSlice string) {
    int mask = slots.getSize() - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots.get(slot);
      if (entry == 0
          || (getHash(entry) == hash && getString((int) entry - 1).hasSameBytes(string))) {
        return slot;
      }
    }
  }

  private void doubleSlots() {
    SpillableLongList oldSlots = slots;
    oldSlots.releaseMemory();
    slots = new SpillableLongList(pool, Math.max(INITIAL_SLOT_COUNT, 2 * oldSlots.getSize()));
    int mask = slots.getSize() - 1;
    for (int oldSlot = 0; oldSlot < oldSlots.getSize(); oldSlot++) {
      long entry = oldSlots.get(oldSlot);
      if (entry != 0) {
        int slot = getHash(entry) & mask;
        while (slots.get(slot) != 0) {
          slot = (slot + 1) & mask;
        }
        slots.set(slot, entry);
      }
    }
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int hashString(int scope, ByteSlice string) {
    return (int) string.hashBytes() + scope * SCOPE_MULTIPLIER;
  }
}
