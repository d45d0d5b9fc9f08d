package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.ByteStringList;
import java.util.Arrays;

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

  private final ByteStringList strings = new ByteStringList();

  /** Open addressing. A slot holds a hash in its high half and the id plus 1 in its low half. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  int getSize() {
    return strings.getSize();
  }

  ByteSlice getString(int id) {
    return strings.getString(id);
  }

  /** Returns the id of {@code string} in the default scope, or {@link #ABSENT}. */
  int findId(ByteSlice string) {
    return (int) slots[findSlot(hashString(DEFAULT_SCOPE, string), string)] - 1;
  }

  int internString(ByteSlice string) {
    return internString(DEFAULT_SCOPE, string);
  }

  /** Returns the id of {@code string}. A new string is copied, and gets the next unused id. */
  int internString(int scope, ByteSlice string) {
    int hash = hashString(scope, string);
    int slot = findSlot(hash, string);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    strings.addString(string);
    slots[slot] = ((long) hash << Integer.SIZE) | getSize();
    if (getSize() > slots.length / 4 * 3) {
      doubleSlots();
    }
    return getSize() - 1;
  }

  void clear() {
    if (getSize() > 0) {
      strings.clear();
      Arrays.fill(slots, 0);
    }
  }

  /** Returns the slot of {@code string}, or the empty slot in which it belongs. */
  private int findSlot(int hash, ByteSlice string) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots[slot];
      if (entry == 0
          || (getHash(entry) == hash && getString((int) entry - 1).hasSameBytes(string))) {
        return slot;
      }
    }
  }

  private void doubleSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    int mask = slots.length - 1;
    for (long entry : oldSlots) {
      if (entry != 0) {
        int slot = getHash(entry) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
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
