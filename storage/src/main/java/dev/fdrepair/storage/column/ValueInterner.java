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
  private static final int INITIAL_SLOT_COUNT = 1 << 12;
  private static final int SLOT_GROWTH_FACTOR = 4;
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
  private final int[] hashes = new int[BATCH_SIZE];

  /** Consumes the prefetching loads, which the compiler would otherwise remove. */
  private long prefetchSum;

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
    resizeSlots(INITIAL_SLOT_COUNT);
    byte[] bytes = column.flushAndGetBytes();
    int offset = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, rowCount - firstRow);
      if (2 * (entries.getCount() - 1 + count) > slotMask + 1) {
        resizeSlots(SLOT_GROWTH_FACTOR * (slotMask + 1));
      }
      offset = column.locateCells(offset, count, offsets, lengths);
      hashBatch(bytes, count);
      if (slotMask >= INITIAL_SLOT_COUNT) {
        prefetchBatch(count);
      }
      codeBatch(bytes, count, codes, firstRow);
    }
  }

  private void hashBatch(byte[] bytes, int count) {
    for (int i = 0; i < count; i++) {
      int length = Math.max(0, lengths[i]);
      if (length < SHORT_VALUE_BYTES) {
        heads[i] = ByteStrings.loadWord(bytes, offsets[i]) & HEAD_MASKS[length];
        tails[i] =
            (ByteStrings.loadWord(bytes, offsets[i] + Long.BYTES) & TAIL_MASKS[length])
                | ((long) length << LENGTH_SHIFT);
      } else {
        heads[i] = Hashes.hashStable(bytes, offsets[i], length);
        tails[i] = LONG_VALUE_TAIL;
      }
      hashes[i] = hashSignature(heads[i], tails[i]);
    }
  }

  private static int hashSignature(long head, long tail) {
    return (int) Hashes.mixBits(head + tail * TAIL_MULTIPLIER);
  }

  private void prefetchBatch(int count) {
    long sum = prefetchSum;
    for (int i = 0; i < count; i++) {
      int slot = slots[hashes[i] & slotMask];
      int tagMatchMask = (((slot ^ hashes[i]) >>> CODE_BITS) - 1) >> (Integer.SIZE - 1);
      sum += signaturesByCode[2 * (slot & CODE_MASK & tagMatchMask)];
    }
    prefetchSum = sum;
  }

  private void codeBatch(byte[] bytes, int count, int[] codes, int firstRow) {
    for (int i = 0; i < count; i++) {
      boolean isNull = lengths[i] == ColumnBuilder.NULL_LENGTH;
      codes[firstRow + i] = isNull ? ColumnVector.NULL_CODE : findOrAddEntry(bytes, i);
    }
  }

  private int findOrAddEntry(byte[] bytes, int cell) {
    int hash = hashes[cell];
    for (int index = hash & slotMask; ; index = (index + 1) & slotMask) {
      int slot = slots[index];
      if (slot == 0) {
        return addEntry(bytes, cell, index);
      }
      if ((slot ^ hash) >>> CODE_BITS == 0 && matchesEntry(slot & CODE_MASK, bytes, cell)) {
        return slot & CODE_MASK;
      }
    }
  }

  private boolean matchesEntry(int code, byte[] bytes, int cell) {
    return signaturesByCode[2 * code] == heads[cell]
        && signaturesByCode[2 * code + 1] == tails[cell]
        && (tails[cell] != LONG_VALUE_TAIL
            || entries.matchesString(code, bytes, offsets[cell], lengths[cell]));
  }

  private int addEntry(byte[] bytes, int cell, int slotIndex) {
    int code = entries.getCount();
    entries.addString(bytes, offsets[cell], lengths[cell]);
    signaturesByCode[2 * code] = heads[cell];
    signaturesByCode[2 * code + 1] = tails[cell];
    slots[slotIndex] = (hashes[cell] & ~CODE_MASK) | code;
    return code;
  }

  private void resizeSlots(int slotCount) {
    slots = IntArrays.ensureCapacity(slots, slotCount, 0);
    Arrays.fill(slots, 0, slotCount, 0);
    slotMask = slotCount - 1;
    for (int code = 1; code < entries.getCount(); code++) {
      int hash = hashSignature(signaturesByCode[2 * code], signaturesByCode[2 * code + 1]);
      int index = hash & slotMask;
      while (slots[index] != 0) {
        index = (index + 1) & slotMask;
      }
      slots[index] = (hash & ~CODE_MASK) | code;
    }
  }
}
