package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;

/**
 * Numbers distinct byte strings from 0, without an object per string. Equal strings in different
 * <em>scopes</em> get different ids. Not thread-safe.
 */
final class ByteStringInterner {
  static final int ABSENT = SlotTable.NO_ID;

  private static final int DEFAULT_SCOPE = 0;

  /** Odd, so equal strings have equal hashes only in the same scope, which is then not stored. */
  private static final int SCOPE_MULTIPLIER = 0x9E3779B9;

  private final SpillableStringList strings;

  private final SlotTable slots;

  ByteStringInterner(SlabPool pool) {
    strings = new SpillableStringList(pool);
    slots = new SlotTable(pool);
  }

  int getSize() {
    return strings.getSize();
  }

  ByteSlice getString(int id) {
    return strings.getString(id);
  }

  /** Returns the id of {@code string} in the default scope, or {@link #ABSENT}. */
  int findId(ByteSlice string) {
    return findId(hashString(DEFAULT_SCOPE, string), string);
  }

  int internString(ByteSlice string) {
    return internString(DEFAULT_SCOPE, string);
  }

  /** Returns the id of {@code string}. A new string is copied, and gets the next unused id. */
  int internString(int scope, ByteSlice string) {
    int hash = hashString(scope, string);
    int id = findId(hash, string);
    if (id == ABSENT) {
      id = getSize();
      strings.addString(string);
      slots.addId(hash, id);
    }
    return id;
  }

  void clear() {
    slots.clear();
    strings.clear();
  }

  /** Ends the reservation of an interner that is about to become unreachable. */
  void releaseMemory() {
    strings.releaseMemory();
    slots.releaseMemory();
  }

  private int findId(int hash, ByteSlice string) {
    for (int slot = slots.findFirstSlot(hash); ; slot = slots.findNextSlot(hash, slot)) {
      int id = slots.getId(slot);
      if (id == ABSENT || getString(id).hasSameBytes(string)) {
        return id;
      }
    }
  }

  private static int hashString(int scope, ByteSlice string) {
    return (int) string.hashBytes() + scope * SCOPE_MULTIPLIER;
  }
}
