package dev.fdrepair.storage.column;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.fdrepair.storage.column.ColumnBuilder.SHORT_VALUE_BYTES;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Assigns dictionary codes to the cells of one column after another, in reused arrays. It works on
 * batches of cells in short loops, which lets their cache misses overlap.
 *
 * <p>A value's <em>signature</em> is two words. Up to 15 bytes, it is those bytes and their count,
 * and so identifies the value. A longer value has its hash and -1, and is compared byte by byte. A
 * hash slot is 12 bits of the signature's hash above a 20-bit code, or 0 if it is empty. Confined
 * to one thread.
 */
final class ValueInterner {
  private static final int BATCH_SIZE = 256;
  private static final int CODE_BITS = 20;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final long LONG_VALUE_TAIL = -1;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long NULL_TAIL = (long) ColumnBuilder.NULL_LENGTH << LENGTH_SHIFT;

  /** Differs from {@link #LONG_VALUE_TAIL}, so that equal hashes alone are no match. */
  private static final long LONG_ENTRY_TAIL = -2;

  private static final long HASH_MULTIPLIER = 0xBF58476D1CE4E5B9L;
  private static final int INITIAL_SLOT_COUNT = 1 << 12;

  private static final long TAIL_MULTIPLIER = 0x9E3779B97F4A7C15L;

  // By a short value's length, the masks of its bytes in the two words.
  private static final long[] HEAD_MASKS = new long[SHORT_VALUE_BYTES];
  private static final long[] TAIL_MASKS = new long[SHORT_VALUE_BYTES];

  static {
    Arrays.setAll(HEAD_MASKS, length -> ByteStrings.getPrefixMask(Math.min(length, Long.BYTES)));
    Arrays.setAll(
        TAIL_MASKS, length -> ByteStrings.getPrefixMask(Math.max(0, length - Long.BYTES)));
  }

  private final ByteStrings entries = new ByteStrings(0, 0);
  private long[] signaturesByCode = LongArrays.EMPTY_ARRAY;
  private int[] slots = IntArrays.EMPTY_ARRAY;
  private int slotMask;

  // The cells of the batch.
  private final int[] offsets = new int[BATCH_SIZE];
  private final int[] lengths = new int[BATCH_SIZE];
  private final long[] heads = new long[BATCH_SIZE];
  private final long[] tails = new long[BATCH_SIZE];
  private final int[] misses = new int[BATCH_SIZE];

  /** Returns the distinct values of the last column, indexed by code. */
  ByteStrings getEntries() {
    return entries;
  }

  /** Replaces the entries with those of {@code column}, and writes each row's code. */
  void internCells(ColumnBuilder column, int[] codes) {
    int rowCount = column.getRowCount();
    checkArgument(rowCount <= CODE_MASK, "too many rows: %s", rowCount);
    entries.clear();
    entries.endString(0);
    signaturesByCode = LongArrays.grow(signaturesByCode, 2 * (rowCount + 1), 0);
    signaturesByCode[2 * ColumnVector.NULL_CODE + 1] = NULL_TAIL;
    resizeSlots(INITIAL_SLOT_COUNT);
    byte[] bytes = column.flushAndGetBytes();
    int offset = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, rowCount - firstRow);
      if (2 * (entries.getCount() - 1 + count) > slotMask + 1) {
        boolean isNearlyUnique = entries.getCount() > firstRow - firstRow / 64;
        resizeSlots(
            Math.max(
                2 * (slotMask + 1), isNearlyUnique ? Integer.highestOneBit(4 * rowCount - 1) : 0));
      }
      offset = hashBatch(bytes, offset, count);
      int missCount = lookUpBatch(count, codes, firstRow);
      codeMisses(bytes, missCount, codes, firstRow);
    }
  }

  /** Reads {@code count} cells from {@code firstOffset}, and returns the offset after them. */
  private int hashBatch(byte[] bytes, int firstOffset, int count) {
    int offset = firstOffset;
    for (int i = 0; i < count; i++) {
      int length = bytes[offset++];
      long head;
      long tail = LONG_VALUE_TAIL;
      if (length < SHORT_VALUE_BYTES) {
        tail = (long) length << LENGTH_SHIFT;
        length &= ~(length >> (Integer.SIZE - 1)) & (SHORT_VALUE_BYTES - 1);
        head = ByteStrings.loadWord(bytes, offset) & HEAD_MASKS[length];
        tail |= ByteStrings.loadWord(bytes, offset + Long.BYTES) & TAIL_MASKS[length];
      } else {
        if (length == ColumnBuilder.LONG_VALUE_MARKER) {
          length = (int) ByteStrings.loadWord(bytes, offset);
          offset += Integer.BYTES;
        }
        head = Hashes.hashStable(bytes, offset, length);
      }
      offsets[i] = offset;
      lengths[i] = length;
      heads[i] = head;
      tails[i] = tail;
      offset += length;
    }
    return offset;
  }

  private static int hashSignature(long head, long tail) {
    long sum = head + tail * TAIL_MULTIPLIER;
    return (int) (((sum ^ (sum >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE);
  }

  /**
   * Codes the short cells whose value is in its first slot, without a branch. Lists the other cells
   * in {@link #misses}, and returns their number.
   */
  private int lookUpBatch(int count, int[] codes, int firstRow) {
    int[] table = slots;
    long[] signatures = signaturesByCode;
    int mask = slotMask;
    for (int i = 0; i < count; i++) {
      int hash = hashSignature(heads[i], tails[i]);
      int slot = table[hash & mask];
      int tagMatchMask = (((slot ^ hash) >>> CODE_BITS) - 1) >> (Integer.SIZE - 1);
      codes[firstRow + i] = slot & CODE_MASK & tagMatchMask;
    }
    int missCount = 0;
    for (int i = 0; i < count; i++) {
      int code = codes[firstRow + i];
      long difference = (signatures[2 * code] ^ heads[i]) | (signatures[2 * code + 1] ^ tails[i]);
      misses[missCount] = i;
      missCount += (int) ((difference | -difference) >>> (Long.SIZE - 1));
    }
    return missCount;
  }

  private void codeMisses(byte[] bytes, int missCount, int[] codes, int firstRow) {
    for (int i = 0; i < missCount; i++) {
      int cell = misses[i];
      codes[firstRow + cell] =
          tails[cell] == NULL_TAIL ? ColumnVector.NULL_CODE : findOrAddEntry(bytes, cell);
    }
  }

  private int findOrAddEntry(byte[] bytes, int cell) {
    int hash = hashSignature(heads[cell], tails[cell]);
    for (int index = hash & slotMask; ; index = (index + 1) & slotMask) {
      int slot = slots[index];
      if (slot == 0) {
        int code = addEntry(bytes, cell);
        slots[index] = (hash & ~CODE_MASK) | code;
        return code;
      }
      if ((slot ^ hash) >>> CODE_BITS == 0 && matchesEntry(slot & CODE_MASK, bytes, cell)) {
        return slot & CODE_MASK;
      }
    }
  }

  private boolean matchesEntry(int code, byte[] bytes, int cell) {
    long tail = signaturesByCode[2 * code + 1];
    return signaturesByCode[2 * code] == heads[cell]
        && (tail == tails[cell]
            || (tail == LONG_ENTRY_TAIL
                && entries.matchesString(code, bytes, offsets[cell], lengths[cell])));
  }

  private int addEntry(byte[] bytes, int cell) {
    int code = entries.getCount();
    signaturesByCode[2 * code] = heads[cell];
    if (tails[cell] == LONG_VALUE_TAIL) {
      signaturesByCode[2 * code + 1] = LONG_ENTRY_TAIL;
      entries.addString(bytes, offsets[cell], lengths[cell]);
    } else {
      signaturesByCode[2 * code + 1] = tails[cell];
      byte[] entryBytes = entries.reserveBytes(SHORT_VALUE_BYTES);
      int start = entries.getByteCount();
      ByteStrings.storeWord(entryBytes, start, heads[cell]);
      ByteStrings.storeWord(entryBytes, start + Long.BYTES, tails[cell]);
      entries.endString(start + lengths[cell]);
    }
    return code;
  }

  private void resizeSlots(int slotCount) {
    slots = IntArrays.ensureCapacity(slots, slotCount, 0);
    Arrays.fill(slots, 0, slotCount, 0);
    slotMask = slotCount - 1;
    for (int code = 1; code < entries.getCount(); code++) {
      long tail = signaturesByCode[2 * code + 1];
      int hash =
          hashSignature(
              signaturesByCode[2 * code], tail == LONG_ENTRY_TAIL ? LONG_VALUE_TAIL : tail);
      int index = hash & slotMask;
      while (slots[index] != 0) {
        index = (index + 1) & slotMask;
      }
      slots[index] = (hash & ~CODE_MASK) | code;
    }
  }
}
