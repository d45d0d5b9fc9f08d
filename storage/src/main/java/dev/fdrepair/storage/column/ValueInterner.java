package dev.fdrepair.storage.column;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.ColumnVector;
import java.util.Arrays;

/**
 * Assigns dictionary codes to the cells of one column, a batch at a time.
 *
 * <p>The hash tables of a wide table's columns far exceed the processor's caches. Two measures keep
 * a cell from costing several dependent cache misses: a value of up to 13 bytes is stored in its
 * hash slot, and the slots of a whole batch are prefetched before the first is probed.
 *
 * <p>A slot is two words. The head is a short value's first 8 bytes, or a long value's hash. The
 * tail is, from its high bits down, a short value's other 5 bytes, a 4-bit size class and a 20-bit
 * code. The tail of an empty slot is 0. Confined to one thread.
 */
final class ValueInterner {
  private static final int BATCH_SIZE = 256;
  private static final int MAX_INLINE_LENGTH = 13;
  private static final int CODE_BITS = 20;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final int TAIL_BYTES_SHIFT = 24;
  private static final long NULL_TAIL = 0;
  private static final long LONG_VALUE_TAIL = 15L << CODE_BITS;
  private static final int SLOT_WORDS = 2;

  /** Three times a power of two, so that the table is 2/3 full at a power of two of entries. */
  private static final int INITIAL_SLOT_COUNT = 24;

  /** An entry's offset and its slots at the maximum load factor. */
  private static final int ENTRY_OVERHEAD_BYTES = 28;

  private final ByteStrings entries = new ByteStrings();
  private long[] slots = new long[SLOT_WORDS * INITIAL_SLOT_COUNT];

  private final long[] batchWords = new long[SLOT_WORDS * BATCH_SIZE];
  private final ByteStrings batchLongValues = new ByteStrings();
  private final byte[] inlineBytes = new byte[SLOT_WORDS * Long.BYTES];
  private int batchCellCount;

  /** Consumes the prefetching loads, which the compiler would otherwise remove. */
  private long prefetchSum;

  ValueInterner() {
    entries.endString(0);
  }

  /** Returns the distinct values of all finished batches, indexed by code. */
  ByteStrings getEntries() {
    return entries;
  }

  boolean isBatchFull() {
    return batchCellCount == BATCH_SIZE;
  }

  int getBatchCellCount() {
    return batchCellCount;
  }

  long estimateHeapBytes() {
    return (long) entries.getCount() * ENTRY_OVERHEAD_BYTES
        + entries.getByteCount()
        + batchLongValues.getByteCount();
  }

  void addNull() {
    addWords(0, NULL_TAIL);
  }

  void addBytes(byte[] bytes, int offset, int length) {
    if (length > MAX_INLINE_LENGTH) {
      batchLongValues.addString(bytes, offset, length);
      addWords(Hashes.hashStable(bytes, offset, length), LONG_VALUE_TAIL);
    } else if (offset + inlineBytes.length <= bytes.length) {
      addInlineValue(bytes, offset, length);
    } else {
      System.arraycopy(bytes, offset, inlineBytes, 0, length);
      addInlineValue(inlineBytes, 0, length);
    }
  }

  /**
   * Writes the codes of the batch to {@code codes} from {@code firstRow}, and empties the batch.
   */
  void finishBatch(int[] codes, int firstRow) {
    // The table must not grow once the home indexes, which borrow the codes' elements, are
    // computed.
    while (3 * (entries.getCount() - 1 + batchCellCount) > 2 * (slots.length / SLOT_WORDS)) {
      growSlots();
    }
    for (int i = 0; i < batchCellCount; i++) {
      codes[firstRow + i] =
          getHomeIndex(batchWords[SLOT_WORDS * i], batchWords[SLOT_WORDS * i + 1]);
    }
    prefetchSlots(codes, firstRow);
    int longValueIndex = 0;
    for (int i = 0; i < batchCellCount; i++) {
      long head = batchWords[SLOT_WORDS * i];
      long tail = batchWords[SLOT_WORDS * i + 1];
      codes[firstRow + i] =
          tail == NULL_TAIL
              ? ColumnVector.NULL_CODE
              : findOrAddEntry(codes[firstRow + i], head, tail, longValueIndex);
      longValueIndex += tail == LONG_VALUE_TAIL ? 1 : 0;
    }
    batchCellCount = 0;
    batchLongValues.clear();
  }

  /** Removes all entries. The batch must be empty. */
  void clear() {
    entries.clear();
    entries.endString(0);
    Arrays.fill(slots, 0);
  }

  /** Adds a value whose array extends at least two words beyond {@code offset}. */
  private void addInlineValue(byte[] bytes, int offset, int length) {
    long head =
        ByteStrings.loadWord(bytes, offset)
            & ByteStrings.getPrefixMask(Math.min(length, Long.BYTES));
    long rest =
        ByteStrings.loadWord(bytes, offset + Long.BYTES)
            & ByteStrings.getPrefixMask(Math.max(0, length - Long.BYTES));
    addWords(head, (rest << TAIL_BYTES_SHIFT) | ((length + 1L) << CODE_BITS));
  }

  private void addWords(long head, long tail) {
    batchWords[SLOT_WORDS * batchCellCount] = head;
    batchWords[SLOT_WORDS * batchCellCount + 1] = tail;
    batchCellCount++;
  }

  private void prefetchSlots(int[] homeIndexes, int first) {
    long sum = prefetchSum;
    for (int i = first; i < first + batchCellCount; i++) {
      sum += slots[homeIndexes[i] + 1];
    }
    if (batchLongValues.getCount() > 0) {
      for (int i = first; i < first + batchCellCount; i++) {
        sum += entries.getBytes()[entries.getOffset((int) slots[homeIndexes[i] + 1] & CODE_MASK)];
      }
    }
    prefetchSum = sum;
  }

  private int findOrAddEntry(int homeIndex, long head, long tail, int longValueIndex) {
    int index = homeIndex;
    for (; slots[index + 1] != 0; index = getNextIndex(index)) {
      int code = (int) slots[index + 1] & CODE_MASK;
      if (slots[index] == head
          && slots[index + 1] == (tail | code)
          && (tail != LONG_VALUE_TAIL
              || entries.matchesString(code, batchLongValues, longValueIndex))) {
        return code;
      }
    }
    int code = entries.getCount();
    addEntry(head, tail, longValueIndex);
    slots[index] = head;
    slots[index + 1] = tail | code;

    return code;
  }

  private void addEntry(long head, long tail, int longValueIndex) {
    checkState(entries.getCount() <= CODE_MASK, "the dictionary is full");
    if (tail == LONG_VALUE_TAIL) {
      int offset = batchLongValues.getOffset(longValueIndex);
      entries.addString(
          batchLongValues.getBytes(),
          offset,
          batchLongValues.getOffset(longValueIndex + 1) - offset);
      return;
    }
    int offset = entries.getByteCount();
    byte[] bytes = entries.reserveBytes(inlineBytes.length);
    ByteStrings.storeWord(bytes, offset, head);
    ByteStrings.storeWord(bytes, offset + Long.BYTES, tail >>> TAIL_BYTES_SHIFT);
    int length = (int) ((tail & LONG_VALUE_TAIL) >>> CODE_BITS) - 1;
    entries.endString(offset + length);
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (int oldIndex = 0; oldIndex < oldSlots.length; oldIndex += SLOT_WORDS) {
      if (oldSlots[oldIndex + 1] != 0) {
        int index = getHomeIndex(oldSlots[oldIndex], oldSlots[oldIndex + 1] & ~CODE_MASK);
        while (slots[index + 1] != 0) {
          index = getNextIndex(index);
        }
        slots[index] = oldSlots[oldIndex];
        slots[index + 1] = oldSlots[oldIndex + 1];
      }
    }
  }

  private int getHomeIndex(long head, long tail) {
    long hash = Hashes.mixBits(Hashes.combineHashes(head, tail));
    return SLOT_WORDS * Hashes.getBucket(hash, slots.length / SLOT_WORDS);
  }

  private int getNextIndex(int index) {
    return index + SLOT_WORDS == slots.length ? 0 : index + SLOT_WORDS;
  }
}
