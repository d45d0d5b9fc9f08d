package dev.fdrepair.formats.parquet;

import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Hashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The distinct strings of a column chunk, numbered in the order of their first occurrence. */
final class StringDictionary {
  private static final int INITIAL_SLOT_COUNT = 4;

  private final PlainStrings entries = new PlainStrings(0);
  private final IntArrayList entryOffsets = new IntArrayList();

  /**
   * A hash table with linear probing, at most half full. A slot has an entry's hash in its high
   * half, and its code plus 1 in the low half.
   */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  PlainStrings getEntries() {
    return entries;
  }

  /** Returns the code of the string, which it adds if it is new. */
  int internString(byte[] bytes, int offset, int length) {
    return internString(bytes, offset, length, (int) Hashes.hashStable(bytes, offset, length));
  }

  /**
   * Returns the code of each entry of {@code cells} that is not NULL. A lookup takes three
   * dependent cache misses, so each has a short loop of its own, in which the misses overlap.
   */
  int[] internEntries(ColumnCells cells) {
    int count = cells.getEntryCount();
    byte[] bytes = cells.getBytes();
    int[] hashes = new int[count];
    int[] codes = new int[count];
    int[] offsets = new int[count];
    for (int i = 0; i < count; i++) {
      hashes[i] =
          (int) Hashes.hashStable(bytes, cells.getOffset(i), Math.max(0, cells.getLength(i)));
    }
    for (int i = 0; i < count; i++) {
      codes[i] = (int) slots[findSlot(hashes[i], hashes[i])] - 1;
    }
    for (int i = 0; i < count; i++) {
      offsets[i] = codes[i] < 0 ? 0 : entryOffsets.getInt(codes[i]);
    }
    for (int i = 0; i < count; i++) {
      if (codes[i] >= 0 && entries.getLength(offsets[i]) != cells.getLength(i)) {
        codes[i] = -1;
      }
    }
    for (int i = 0; i < count; i++) {
      int offset = cells.getOffset(i);
      int length = cells.getLength(i);
      if (length != ColumnCells.NULL_LENGTH
          && (codes[i] < 0 || !entries.equalsString(offsets[i], bytes, offset, length))) {
        codes[i] = internString(bytes, offset, length, hashes[i]);
      }
    }
    return codes;
  }

  void copyString(int code, PlainStrings target) {
    entries.copyString(entryOffsets.getInt(code), target);
  }

  private int internString(byte[] bytes, int offset, int length, int hash) {
    int slot = findSlot(hash, hash);
    for (; slots[slot] != 0; slot = findSlot(hash, slot + 1)) {
      int code = (int) slots[slot] - 1;
      if (entries.equalsString(entryOffsets.getInt(code), bytes, offset, length)) {
        return code;
      }
    }
    entryOffsets.add(entries.getByteCount());
    entries.addString(bytes, offset, length);
    slots[slot] = ((long) hash << Integer.SIZE) | entries.getCount();
    if (2 * entries.getCount() > slots.length) {
      growSlots();
    }
    return entries.getCount() - 1;
  }

  /** Returns the first slot from {@code start} on that is empty or has {@code hash}. */
  private int findSlot(int hash, int start) {
    int mask = slots.length - 1;
    int slot = start & mask;
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    int mask = slots.length - 1;
    for (long entry : oldSlots) {
      int slot = (int) (entry >>> Integer.SIZE) & mask;
      while (entry != 0 && slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] |= entry;
    }
  }
}
