package dev.fdrepair.repair.spill;

import it.unimi.dsi.fastutil.HashCommon;

/** A hash map between non-negative ints. Any thread may read it while none changes it. */
public final class SpillableIntMap {
  public static final int ABSENT = -1;

  private static final int INITIAL_SLOT_COUNT = 16;

  private final SlabPool pool;

  /** Open addressing. A slot holds a key above its value plus 1, or 0 if it is empty. */
  private SpillableLongList slots;

  private int size;

  public SpillableIntMap(SlabPool pool) {
    this.pool = pool;
    slots = new SpillableLongList(pool, INITIAL_SLOT_COUNT);
  }

  /** Returns the value of {@code key}, or {@link #ABSENT}. */
  public int get(int key) {
    return (int) slots.get(findSlot(key)) - 1;
  }

  /** Returns the previous value of {@code key}, or {@link #ABSENT}. */
  public int put(int key, int value) {
    if (size >= slots.getSize() / 2) {
      doubleSlots();
    }
    int slot = findSlot(key);
    int previousValue = (int) slots.get(slot) - 1;
    size += previousValue == ABSENT ? 1 : 0;
    slots.set(slot, ((long) key << Integer.SIZE) | (value + 1));
    return previousValue;
  }

  /** Returns the slot of {@code key}, or the empty slot in which it belongs. */
  private int findSlot(int key) {
    int mask = slots.getSize() - 1;
    for (int slot = HashCommon.mix(key) & mask; ; slot = (slot + 1) & mask) {
      long entry = slots.get(slot);
      if (entry == 0 || getKey(entry) == key) {
        return slot;
      }
    }
  }

  private void doubleSlots() {
    SpillableLongList oldSlots = slots;
    slots = new SpillableLongList(pool, 2 * oldSlots.getSize());
    for (int oldSlot = 0; oldSlot < oldSlots.getSize(); oldSlot++) {
      long entry = oldSlots.get(oldSlot);
      if (entry != 0) {
        slots.set(findSlot(getKey(entry)), entry);
      }
    }
    oldSlots.releaseMemory();
  }

  private static int getKey(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
