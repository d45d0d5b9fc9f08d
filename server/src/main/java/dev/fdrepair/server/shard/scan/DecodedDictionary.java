package dev.fdrepair.server.shard.scan;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.ShortCopies;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column's dictionary on the heap, for a scan that reads most of its entries. Decoding them in
 * order, and verifying their blocks once, is several times as fast as decoding each row's. Codes
 * are in order of first occurrence, so it grows with the scan. Not thread-safe.
 *
 * <p>Each code has a slot of one or two words, so that a row costs one cache miss. A slot holds its
 * entry as an element of a cell list, or else {@link #OVERFLOW_FLAG} and the range of that element
 * in {@link #overflowCells}.
 */
final class DecodedDictionary {
  private static final int MAX_SLOT_WORDS = 2;

  /** A multiple of the blocks that the decoder copies whole. */
  private static final int STEP_ENTRY_COUNT = 1_024;

  /** Longer entries gain nothing, because copying them takes most of the time. */
  private static final int MAX_MEAN_ENTRY_BYTES = 64;

  private static final int MAX_CELL_OVERHEAD_BYTES = 5;

  /** Slots have two words if only these fit more than one in so many of the first entries. */
  private static final int WIDE_SLOT_SHARE_DIVISOR = 16;

  /** No header of a cell that fits in a slot has this bit. */
  private static final int OVERFLOW_FLAG = 0x80;

  private static final int MAX_OVERFLOW_CELL_BYTES = -1 >>> Byte.SIZE;

  private final ColumnVector vector;
  private final MemoryAccount memory;
  private long[] slots = LongArrays.EMPTY_ARRAY;
  private int slotWordCount;
  private CellWriter overflowCells = new CellWriter(0);
  private int entryCount;
  private boolean isAbandoned;

  /** What {@link #gatherCells} reuses for the chunks and columns of one page. */
  static final class Buffers {
    private long[] words = LongArrays.EMPTY_ARRAY;
    private byte[] cells = ByteArrays.EMPTY_ARRAY;
  }

  DecodedDictionary(ColumnVector vector, MemoryAccount memory) {
    this.vector = vector;
    this.memory = memory;
  }

  /**
   * Decodes the entries of the first {@code codeCount} codes, and returns false if they do not fit.
   */
  boolean tryDecode(int[] codes, int codeCount) {
    int maxCode = 0;
    for (int index = 0; index < codeCount; index++) {
      maxCode = Math.max(maxCode, codes[index]);
    }
    if (!isAbandoned && maxCode >= entryCount && !tryExtend(maxCode)) {
      isAbandoned = true;
      slots = LongArrays.EMPTY_ARRAY;
      overflowCells = new CellWriter(0);
      memory.close();
    }
    return !isAbandoned;
  }

  /** Returns the cell list of decoded {@code codes}, or null if that exceeds {@code maxBytes}. */
  @Nullable ByteString gatherCells(int[] codes, int codeCount, Buffers buffers, int maxBytes) {
    buffers.words = LongArrays.grow(buffers.words, codeCount, 0);
    gatherFirstWords(codes, codeCount, buffers.words);
    int maxSlotBytes = MAX_SLOT_WORDS * Long.BYTES * codeCount;
    long overflowBytes =
        overflowCells.getByteCount() == 0 ? 0 : countOverflowBytes(buffers.words, codeCount);
    if (overflowBytes > maxBytes) {
      return null;
    }
    buffers.cells = ByteArrays.grow(buffers.cells, maxSlotBytes + (int) overflowBytes, 0);
    int byteCount = copyCells(codes, buffers.words, codeCount, buffers.cells);
    return byteCount > maxBytes ? null : ByteString.copyFrom(buffers.cells, 0, byteCount);
  }

  /** The shorter this loop is, the more of its cache misses overlap. */
  private void gatherFirstWords(int[] codes, int codeCount, long[] words) {
    for (int index = 0; index < codeCount; index++) {
      words[index] = slots[slotWordCount * codes[index]];
    }
  }

  private static long countOverflowBytes(long[] words, int cellCount) {
    long byteCount = 0;
    for (int index = 0; index < cellCount; index++) {
      long word = words[index];
      byteCount += (word & OVERFLOW_FLAG) == 0 ? 0 : (int) word >>> Byte.SIZE;
    }
    return byteCount;
  }

  private int copyCells(int[] codes, long[] words, int cellCount, byte[] target) {
    byte[] overflowBytes = overflowCells.getBuffer();
    int end = 0;
    for (int index = 0; index < cellCount; index++) {
      long word = words[index];
      if ((word & OVERFLOW_FLAG) == 0) {
        ShortCopies.storeWord(target, end, word);
        if (slotWordCount > 1) {
          ShortCopies.storeWord(target, end + Long.BYTES, slots[MAX_SLOT_WORDS * codes[index] + 1]);
        }
        // A short cell's header is its size in the list, except that NULL's is 0.
        end += Math.max(1, (byte) word);
      } else {
        int cellBytes = (int) word >>> Byte.SIZE;
        System.arraycopy(overflowBytes, (int) (word >>> Integer.SIZE), target, end, cellBytes);
        end += cellBytes;
      }
    }
    return end;
  }

  private boolean tryExtend(int maxCode) {
    int size = vector.getDictionarySize();
    ValueDecoder decoder = vector.createDecoder();
    int[] codes = new int[STEP_ENTRY_COUNT];
    while (entryCount <= maxCode) {
      int firstCode = entryCount;
      int codeCount = Math.min(STEP_ENTRY_COUNT, size - firstCode);
      for (int index = 0; index < codeCount; index++) {
        codes[index] = firstCode + index;
      }
      if (firstCode == 0 && !tryAllocateSlots(decoder, codes, codeCount)) {
        return false;
      }
      for (int start = 0; start < codeCount; ) {
        int decodedCount = decoder.decodeChunk(codes, start, codeCount);
        if (!tryAppend(decoder.getBytes(), decoder.getOffsets(), decodedCount)) {
          return false;
        }
        start += decodedCount;
      }
    }
    slots[ColumnVector.NULL_CODE] = 0;
    return true;
  }

  private boolean tryAllocateSlots(ValueDecoder decoder, int[] sampleCodes, int sampleCount) {
    int[] wideCount = {0};
    decoder.visitValues(
        sampleCodes,
        sampleCount,
        (_, _, _, length) -> wideCount[0] += length / Long.BYTES == 1 ? 1 : 0);
    slotWordCount = wideCount[0] * WIDE_SLOT_SHARE_DIVISOR > sampleCount ? MAX_SLOT_WORDS : 1;
    int wordCount = slotWordCount * vector.getDictionarySize();
    if (!memory.tryReserveBytes((long) wordCount * Long.BYTES)) {
      return false;
    }
    slots = new long[wordCount];
    return true;
  }

  private boolean tryAppend(byte[] decoded, int[] offsets, int count) {
    int paddedLength = offsets[count] + ShortCopies.PADDING_BYTES;
    byte[] bytes = paddedLength <= decoded.length ? decoded : Arrays.copyOf(decoded, paddedLength);
    int maxLength = fillSlots(bytes, offsets, count);
    int slotBytes = slotWordCount * Long.BYTES;
    for (int index = 0; index < count && maxLength >= slotBytes; index++) {
      int length = offsets[index + 1] - offsets[index];
      if (length >= slotBytes
          && !tryWriteOverflow(entryCount + index, bytes, offsets[index], length)) {
        return false;
      }
    }
    entryCount += count;
    return true;
  }

  /** Returns the greatest length. The slot of an entry that does not fit is not yet valid. */
  private int fillSlots(byte[] bytes, int[] offsets, int count) {
    int maxLength = 0;
    for (int index = 0; index < count; index++) {
      int offset = offsets[index];
      int length = offsets[index + 1] - offset;
      long firstWord = ShortCopies.loadWord(bytes, offset) << Byte.SIZE | (length + 1);
      if (slotWordCount == 1) {
        slots[entryCount + index] = firstWord;
      } else {
        int slot = MAX_SLOT_WORDS * (entryCount + index);
        slots[slot] = firstWord;
        slots[slot + 1] = ShortCopies.loadWord(bytes, offset + Long.BYTES - 1);
      }
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  private boolean tryWriteOverflow(int code, byte[] bytes, int offset, int length) {
    int start = overflowCells.getByteCount();
    if (length > MAX_OVERFLOW_CELL_BYTES - MAX_CELL_OVERHEAD_BYTES
        || !tryEnsureCapacity((long) start + length, code)) {
      return false;
    }
    overflowCells.writeBytes(bytes, offset, length);
    long cellBytes = (long) overflowCells.getByteCount() - start;
    slots[slotWordCount * code] =
        (long) start << Integer.SIZE | cellBytes << Byte.SIZE | OVERFLOW_FLAG;
    return true;
  }

  /** Grows to the size that the bytes of the entries up to {@code code} predict. */
  private boolean tryEnsureCapacity(long byteCount, int code) {
    long requiredBytes = byteCount + MAX_CELL_OVERHEAD_BYTES + ShortCopies.PADDING_BYTES;
    if (requiredBytes <= overflowCells.getCapacity()) {
      return true;
    }
    int size = vector.getDictionarySize();
    // The few entries at the start of the first step predict too little to abandon it.
    long meanBytes = byteCount / Math.max(code + 1, Math.min(size, STEP_ENTRY_COUNT)) + 1;
    long capacity =
        requiredBytes
            + (code < STEP_ENTRY_COUNT
                ? byteCount
                : Math.max(byteCount / 8, meanBytes * (size - code)));
    if (meanBytes > MAX_MEAN_ENTRY_BYTES || !memory.tryReserveBytes(capacity)) {
      return false;
    }
    memory.releaseBytes(overflowCells.getCapacity());
    overflowCells.setCapacity(Math.toIntExact(capacity));
    return true;
  }
}
