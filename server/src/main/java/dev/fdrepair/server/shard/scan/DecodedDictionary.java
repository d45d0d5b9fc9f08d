package dev.fdrepair.server.shard.scan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.ShortCopies;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * A column's dictionary as a cell list on the heap, for a scan that reads most of its entries.
 * Decoding them in order, and verifying their blocks once, is several times as fast as decoding
 * each row's. Codes are in order of first occurrence, so it grows with the scan. Not thread-safe.
 */
final class DecodedDictionary {
  /** A multiple of the blocks that the decoder copies whole. */
  private static final int STEP_ENTRY_COUNT = 1_024;

  /** Longer entries gain nothing, because copying them takes most of the time. */
  private static final int MAX_MEAN_ENTRY_BYTES = 64;

  private static final int MAX_CELL_OVERHEAD_BYTES = 5;

  private final ColumnVector vector;
  private final MemoryAccount memory;
  private int[] offsets = IntArrays.EMPTY_ARRAY;
  private CellWriter cells = new CellWriter(0);
  private int entryCount;
  private boolean isAbandoned;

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
      offsets = IntArrays.EMPTY_ARRAY;
      cells = new CellWriter(0);
      memory.close();
    }
    return !isAbandoned;
  }

  /**
   * Returns the cell list of decoded {@code codes}, which it overwrites, or null if that exceeds
   * {@code maxBytes}.
   */
  @Nullable ByteString gatherCells(int[] codes, int codeCount, int[] lengths, int maxBytes) {
    // In a loop of their own, the cache misses of many offsets overlap.
    long byteCount = 0;
    for (int index = 0; index < codeCount; index++) {
      int start = offsets[codes[index]];
      lengths[index] = offsets[codes[index] + 1] - start;
      codes[index] = start;
      byteCount += lengths[index];
    }
    if (byteCount > maxBytes) {
      return null;
    }
    byte[] source = cells.getBuffer();
    byte[] target = new byte[(int) byteCount + ShortCopies.PADDING_BYTES];
    int end = 0;
    for (int index = 0; index < codeCount; index++) {
      ShortCopies.copyBytes(source, codes[index], target, end, lengths[index]);
      end += lengths[index];
    }
    return UnsafeByteOperations.unsafeWrap(target, 0, end);
  }

  private boolean tryExtend(int maxCode) {
    int size = vector.getDictionarySize();
    if (entryCount == 0) {
      if (!memory.tryReserveBytes((size + 1L) * Integer.BYTES)) {
        return false;
      }
      offsets = new int[size + 1];
    }
    ValueDecoder decoder = vector.createDecoder();
    int[] codes = new int[STEP_ENTRY_COUNT];
    while (entryCount <= maxCode) {
      int codeCount = Math.min(STEP_ENTRY_COUNT, size - entryCount);
      for (int index = 0; index < codeCount; index++) {
        codes[index] = entryCount + index;
      }
      for (int start = 0; start < codeCount; ) {
        int decodedCount = decoder.decodeChunk(codes, start, codeCount);
        if (!tryAppend(decoder.getBytes(), decoder.getOffsets(), decodedCount)) {
          return false;
        }
        start += decodedCount;
      }
    }
    return true;
  }

  private boolean tryAppend(byte[] bytes, int[] entryOffsets, int count) {
    long byteCount = (long) cells.getByteCount() + entryOffsets[count] - entryOffsets[0];
    if (!tryEnsureCapacity(byteCount, count)) {
      return false;
    }
    for (int index = 0; index < count; index++) {
      if (entryCount == ColumnVector.NULL_CODE) {
        cells.writeCell(null);
      } else {
        cells.writeBytes(bytes, entryOffsets[index], entryOffsets[index + 1] - entryOffsets[index]);
      }
      offsets[++entryCount] = cells.getByteCount();
    }
    return true;
  }

  /** Grows to the size that the mean length so far predicts. */
  private boolean tryEnsureCapacity(long byteCount, int addedCount) {
    long requiredBytes =
        byteCount + (long) MAX_CELL_OVERHEAD_BYTES * addedCount + ShortCopies.PADDING_BYTES;
    if (requiredBytes <= cells.getCapacity()) {
      return true;
    }
    long meanBytes = byteCount / (entryCount + addedCount) + 2;
    long capacity =
        requiredBytes + meanBytes * (vector.getDictionarySize() - entryCount - addedCount);
    if (meanBytes > MAX_MEAN_ENTRY_BYTES || !memory.tryReserveBytes(capacity)) {
      return false;
    }
    memory.releaseBytes(cells.getCapacity());
    cells.setCapacity(Math.toIntExact(capacity));
    return true;
  }
}
