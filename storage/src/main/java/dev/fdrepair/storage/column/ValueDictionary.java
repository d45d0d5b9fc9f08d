package dev.fdrepair.storage.column;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The distinct values of a column, indexed by code. Entry 0 is empty and is NULL. Immutable. */
final class ValueDictionary {
  private static final int BLOCK_SHIFT = 5;
  private static final int BLOCK_ENTRY_COUNT = 1 << BLOCK_SHIFT;
  private static final int BLOCK_BOUND_COUNT = BLOCK_ENTRY_COUNT + 1;
  private static final int CHUNK_ENTRY_COUNT = 128;

  /** This many consecutive codes are read faster as one range than one by one. */
  private static final int MIN_RUN_LENGTH = 16;

  private static final int COPY_STEP_BYTES = 2 * Long.BYTES;
  private static final int MAX_CHUNK_BYTES = 1 << 16;

  /** Decoding in one pass takes 12 bytes for each stored byte, so longer input takes two passes. */
  private static final int MAX_ONE_PASS_BYTES = 1 << 14;

  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final double MAX_COMPRESSED_SHARE = 0.9;

  /** Set in the size if the mean size of a block follows it. */
  private static final int PREDICTED_FLAG = Integer.MIN_VALUE;

  /** Longer entries dwarf their offsets. */
  private static final int MAX_PREDICTED_BLOCK_BYTES = 1 << 16;

  private final int size;

  /** The relative offsets are distances from a line with this slope per block, which may be 0. */
  private final int meanBlockBytes;

  private final SymbolTable symbols;
  private final SectionSlice blockOffsets;
  private final PackedInts relativeOffsets;
  private final SectionSlice entryBytes;

  ValueDictionary(SectionReader input, int rowCount) {
    int header = input.readInt();
    size = header & ~PREDICTED_FLAG;
    input.checkFormat(size > 0, "a dictionary has no entry for NULL");
    input.checkFormat(
        size <= rowCount + 1, "a dictionary has more values than its column has rows");
    meanBlockBytes = header == size ? 0 : input.readCount(MAX_PREDICTED_BLOCK_BYTES);
    symbols = new SymbolTable(input);
    blockOffsets = input.readSlice((long) Math.ceilDiv(size, BLOCK_ENTRY_COUNT) * Integer.BYTES);
    relativeOffsets = new PackedInts(input);
    entryBytes = input.readSlice((long) input.readCount(Integer.MAX_VALUE) + Long.BYTES);
  }

  /** Appends {@code entries}. A dictionary of less than a byte per row is not worth compressing. */
  static void writeEntries(
      ByteStrings entries, int rowCount, Compression compression, SectionBuffer output) {
    if (compression == Compression.SYMBOL_TABLE
        && entries.getByteCount() >= Math.max(rowCount, MIN_COMPRESSED_BYTES)) {
      SymbolEncoder encoder = SymbolTrainer.trainEncoder(entries);
      ByteStrings encoded = encoder.encodeStrings(entries);
      if (encoded.getByteCount() <= MAX_COMPRESSED_SHARE * entries.getByteCount()) {
        writeEncodedEntries(encoded, encoder.getSymbols(), output);
        return;
      }
    }
    writeEncodedEntries(entries, List.of(), output);
  }

  private static void writeEncodedEntries(
      ByteStrings entries, List<Symbol> symbols, SectionBuffer output) {
    int count = entries.getCount();
    long blockBytes = (long) entries.getByteCount() * BLOCK_ENTRY_COUNT / count;
    int meanBlockBytes =
        count > BLOCK_ENTRY_COUNT && blockBytes <= MAX_PREDICTED_BLOCK_BYTES ? (int) blockBytes : 0;
    if (meanBlockBytes == 0) {
      output.appendInt(count);
    } else {
      output.appendInt(count | PREDICTED_FLAG);
      output.appendInt(meanBlockBytes);
    }
    SymbolTable.writeSymbols(symbols, output);
    int[] relativeOffsets = new int[count + Math.ceilDiv(count, BLOCK_ENTRY_COUNT)];
    for (int firstCode = 0; firstCode < count; firstCode += BLOCK_ENTRY_COUNT) {
      int start = firstCode + (firstCode >>> BLOCK_SHIFT);
      int offsetCount = Math.min(count - firstCode, BLOCK_ENTRY_COUNT) + 1;
      int blockOffset = Integer.MAX_VALUE;
      for (int i = 0; i < offsetCount; i++) {
        relativeOffsets[start + i] =
            entries.getOffset(firstCode + i) - predictOffset(i, meanBlockBytes);
        blockOffset = Math.min(blockOffset, relativeOffsets[start + i]);
      }
      int usedBits = 0;
      for (int i = 0; i < offsetCount; i++) {
        relativeOffsets[start + i] -= blockOffset;
        usedBits |= relativeOffsets[start + i];
      }
      checkArgument(usedBits <= PackedInts.MAX_PAIR_VALUE, "cells are too large");
      output.appendInt(blockOffset);
    }
    PackedInts.writeValues(relativeOffsets, relativeOffsets.length, output);
    output.appendInt(entries.getByteCount());
    output.appendBytes(entries.getBytes(), entries.getByteCount());
    output.appendLong(0);
  }

  /**
   * Appends a dictionary with the same symbols, and the first {@code entryCount} entries. The
   * caller calls {@link #recordAllEntries}.
   */
  void writeCopy(int entryCount, SectionBuffer output) {
    var entries = new ByteStrings(entryCount, 0);
    for (int code = 0; code < entryCount; code++) {
      long range = locateUnrecordedEntry(code);
      int start = entries.getByteCount();
      entries.endString(
          start + copyEntry(range, entries.reserveBytes(getCheckedLength(range)), start));
    }
    writeEncodedEntries(entries, symbols.listSymbols(), output);
  }

  /**
   * Copies the stored bytes of a located entry over zeros, and returns their number. The caller
   * calls {@link #recordAllEntries}.
   *
   * @param target has 8 more bytes after the entry's end
   */
  int copyEntry(long range, byte[] target, int targetOffset) {
    int length = getLength(range);
    for (int copied = 0; copied < length; copied += Long.BYTES) {
      long word =
          entryBytes.readUnrecordedLong((long) getOffset(range) + copied)
              & (-1L >>> (Byte.SIZE * Math.max(0, copied + Long.BYTES - length)));
      int offset = targetOffset + copied;
      ByteStrings.storeWord(target, offset, ByteStrings.loadWord(target, offset) | word);
    }
    return length;
  }

  /** Has the current {@code ReadScope} verify every entry and its location. */
  void recordAllEntries() {
    ReadBlocks reads = getReads();
    reads.expectAccesses(size);
    blockOffsets.recordRange(0, blockOffsets.getByteCount(), reads);
    relativeOffsets.recordAllReads(reads);
    entryBytes.recordRange(0, entryBytes.getByteCount(), reads);
  }

  long getStoredByteCount() {
    return entryBytes.getByteCount();
  }

  /** The caller calls {@link #recordAllEntries}. */
  int findMaxStoredLength() {
    int maxLength = 0;
    for (int code = 0; code < size; code++) {
      maxLength = Math.max(maxLength, getLength(locateUnrecordedEntry(code)));
    }
    return maxLength;
  }

  int estimateSymbolBytes() {
    return symbols.estimateHeapBytes();
  }

  int getSize() {
    return size;
  }

  /** Returns an upper bound on the length of an entry. */
  long getMaxEntryBytes() {
    long maxStoredLength =
        (long) relativeOffsets.getMaxValue() + Math.ceilDiv(meanBlockBytes, BLOCK_ENTRY_COUNT);
    return maxStoredLength * (symbols.isEmpty() ? 1 : Symbol.MAX_LENGTH);
  }

  byte[] decodeEntry(int code) {
    return decodeEntry(code, getReads());
  }

  byte[] decodeEntry(int code, ReadBlocks reads) {
    long range = locateEntry(Objects.checkIndex(code, size), reads);
    return decodeEntry(range, loadFirstWord(range, reads), reads);
  }

  /** See {@link SectionSlice#getReads}. */
  ReadBlocks getReads() {
    return entryBytes.getReads();
  }

  /** Returns the first 8 stored bytes of the entry that {@link #locateEntry} has located. */
  long loadFirstWord(long range, ReadBlocks reads) {
    return entryBytes.readLong(getOffset(range), reads);
  }

  byte[] decodeEntry(long range, long firstWord, ReadBlocks reads) {
    int length = getCheckedLength(range);
    byte[] stored = new byte[length];
    if (length <= Long.BYTES) {
      for (int i = 0; i < length; i++) {
        stored[i] = (byte) (firstWord >>> (Byte.SIZE * i));
      }
    } else {
      entryBytes.copyBytes(getOffset(range), stored, length, reads);
    }
    return expandEntry(stored);
  }

  /** Returns the value that an entry's {@code stored} bytes stand for. */
  byte[] expandEntry(byte[] stored) {
    if (symbols.isEmpty()) {
      return stored;
    }
    int length = stored.length;
    int capacity =
        length > MAX_ONE_PASS_BYTES
            ? symbols.computeDecodedLength(stored, length) + Symbol.MAX_LENGTH
            : length * Symbol.MAX_LENGTH;
    byte[] text = new byte[capacity];
    return Arrays.copyOf(text, symbols.decodeString(stored, 0, length, text, 0));
  }

  ValueDecoder createDecoder() {
    return new ChunkDecoder();
  }

  /** Returns an entry's offset in the high half and its stored length in the low half. */
  long locateEntry(int code, ReadBlocks reads) {
    long range = locateUnrecordedEntry(code);
    recordLocation(code, reads);
    return range;
  }

  /** Starts to read from the disk what {@link #locateEntry} reads. */
  void prefetchLocation(int code) {
    int block = code >>> BLOCK_SHIFT;
    relativeOffsets.prefetch(code + block);
    blockOffsets.prefetchBlock((long) block * Integer.BYTES);
  }

  void prefetchEntry(long range) {
    entryBytes.prefetchBlock(getOffset(range));
  }

  private void recordLocation(int code, ReadBlocks reads) {
    int block = code >>> BLOCK_SHIFT;
    relativeOffsets.recordRead(code + block, reads);
    blockOffsets.recordWord((long) block * Integer.BYTES, reads);
  }

  long locateUnrecordedEntry(int code) {
    int block = code >>> BLOCK_SHIFT;
    long bounds = relativeOffsets.getUnrecordedPair(code + block);
    int index = code & (BLOCK_ENTRY_COUNT - 1);
    int start = (int) bounds + predictOffset(index, meanBlockBytes);
    int end = (int) (bounds >>> Integer.SIZE) + predictOffset(index + 1, meanBlockBytes);
    int offset = blockOffsets.readUnrecordedInt((long) block * Integer.BYTES) + start;
    return ((long) offset << Integer.SIZE) | (end - start);
  }

  private static int predictOffset(int indexInBlock, int meanBlockBytes) {
    return (indexInBlock * meanBlockBytes) >>> BLOCK_SHIFT;
  }

  /** Returns a length that may size an allocation. */
  int getCheckedLength(long range) {
    return Objects.checkIndex(getLength(range), (int) entryBytes.getByteCount());
  }

  private int getBlockOffset(int block, ReadBlocks reads) {
    return blockOffsets.readInt((long) block * Integer.BYTES, reads);
  }

  private static int getOffset(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  private static int getLength(long range) {
    return (int) range;
  }

  /**
   * Locates, copies and decodes a chunk of entries in separate loops. Short loops without
   * unpredictable branches let the cache misses of many entries overlap.
   */
  private final class ChunkDecoder implements ValueDecoder {
    private final long[] ranges = new long[CHUNK_ENTRY_COUNT];
    private final int[] entryOffsets = new int[CHUNK_ENTRY_COUNT + 1];
    private final int[] bounds =
        new int[(CHUNK_ENTRY_COUNT / BLOCK_ENTRY_COUNT + 1) * BLOCK_BOUND_COUNT];
    private byte[] stored = ByteArrays.EMPTY_ARRAY;
    private byte[] decoded = ByteArrays.EMPTY_ARRAY;
    private int[] decodedOffsets = IntArrays.EMPTY_ARRAY;

    @Override
    public int decodeChunk(int[] codes, int start, int end) {
      ReadBlocks reads = entryBytes.getReads();
      reads.expectAccesses(end - start);
      int chunkEnd = Math.min(end, start + CHUNK_ENTRY_COUNT);
      int runLength = measureRun(codes, start, chunkEnd);
      int entryCount = runLength < MIN_RUN_LENGTH ? 0 : copyRun(codes[start], runLength, reads);
      if (entryCount == 0) {
        entryCount =
            locateEntries(codes, start, findRun(codes, start + runLength, chunkEnd), reads);
        copyEntries(entryCount, reads);
      }
      if (!symbols.isEmpty()) {
        expandSymbols(entryCount);
      }
      return entryCount;
    }

    @Override
    public byte[] getBytes() {
      return symbols.isEmpty() ? stored : decoded;
    }

    @Override
    public int[] getOffsets() {
      return entryOffsets;
    }

    /** Returns the number of consecutive codes with which the range starts. */
    private static int measureRun(int[] codes, int start, int end) {
      int length = 1;
      while (start + length < end && codes[start + length] == codes[start] + length) {
        length++;
      }
      return length;
    }

    /** Returns an index at which a run probably starts, or else {@code end}. */
    private static int findRun(int[] codes, int start, int end) {
      for (int index = start; index + MIN_RUN_LENGTH <= end; index += MIN_RUN_LENGTH / 2) {
        if (codes[index + MIN_RUN_LENGTH - 1] - codes[index] == MIN_RUN_LENGTH - 1
            && codes[index + 1] - codes[index] == 1) {
          return index;
        }
      }
      return end;
    }

    /**
     * Copies as many of the entries from {@code firstCode} as fit in one chunk, and returns their
     * number. They are adjacent in the file.
     */
    private int copyRun(int firstCode, int runLength, ReadBlocks reads) {
      Objects.checkFromIndexSize(firstCode, runLength, size);
      int firstBlock = firstCode >>> BLOCK_SHIFT;
      int blockCount = ((firstCode + runLength - 1) >>> BLOCK_SHIFT) - firstBlock + 1;
      relativeOffsets.readRange(firstCode + firstBlock, runLength + blockCount, bounds);
      int firstIndex = firstCode & (BLOCK_ENTRY_COUNT - 1);
      int offset =
          getBlockOffset(firstBlock, reads) + bounds[0] + predictOffset(firstIndex, meanBlockBytes);
      int length = 0;
      int entryCount = 0;
      for (int block = 0; block < blockCount; block++, firstIndex = 0) {
        int count = Math.min(BLOCK_ENTRY_COUNT - firstIndex, runLength - entryCount);
        int first = entryCount + block;
        int base = length - bounds[first] - predictOffset(firstIndex, meanBlockBytes);
        for (int i = 1; i <= count; i++) {
          entryOffsets[entryCount + i] =
              base + bounds[first + i] + predictOffset(firstIndex + i, meanBlockBytes);
        }
        int end = entryOffsets[entryCount + count];
        if (end > (entryCount == 0 ? MAX_CHUNK_BYTES : MAX_ONE_PASS_BYTES)) {
          break;
        }
        length = end;
        entryCount += count;
      }
      Objects.checkFromIndexSize(offset, length, entryBytes.getByteCount());
      stored = ByteArrays.grow(stored, length + COPY_STEP_BYTES, 0);
      entryBytes.copyBytes(offset, stored, length, reads);
      return entryCount;
    }

    /** Returns the number of entries in the chunk. */
    private int locateEntries(int[] codes, int start, int end, ReadBlocks reads) {
      int maxCount = end - start;
      for (int i = 0; i < maxCount; i++) {
        ranges[i] = locateUnrecordedEntry(codes[start + i]);
      }
      for (int i = 0; i < maxCount && !reads.isFull(); i++) {
        recordLocation(codes[start + i], reads);
      }
      int byteCount = 0;
      int count = 0;
      while (count < maxCount && byteCount <= MAX_CHUNK_BYTES) {
        byteCount += getCheckedLength(ranges[count]);
        entryOffsets[++count] = byteCount;
      }
      return count;
    }

    private void copyEntries(int entryCount, ReadBlocks reads) {
      stored = ByteArrays.grow(stored, entryOffsets[entryCount] + COPY_STEP_BYTES, 0);
      long lastWordOffset = entryBytes.getByteCount() - Long.BYTES;
      for (int i = 0; i < entryCount; i++) {
        int source = getOffset(ranges[i]);
        int target = entryOffsets[i];
        do {
          int secondSource = Math.min(source + Long.BYTES, (int) lastWordOffset);
          ByteStrings.storeWord(stored, target, entryBytes.readUnrecordedLong(source));
          ByteStrings.storeWord(
              stored, target + Long.BYTES, entryBytes.readUnrecordedLong(secondSource));
          source += COPY_STEP_BYTES;
          target += COPY_STEP_BYTES;
        } while (target < entryOffsets[i + 1]);
      }
      for (int i = 0; i < entryCount && !reads.isFull(); i++) {
        entryBytes.recordRange(getOffset(ranges[i]), getLength(ranges[i]), reads);
      }
    }

    private void expandSymbols(int entryCount) {
      int length = entryOffsets[entryCount];
      if (length > MAX_ONE_PASS_BYTES) {
        expandLongEntries(entryCount);
        return;
      }
      decoded = ByteArrays.grow(decoded, length * Symbol.MAX_LENGTH + COPY_STEP_BYTES, 0);
      decodedOffsets = IntArrays.grow(decodedOffsets, length + 1, 0);
      symbols.decodeBytes(stored, length, decoded, decodedOffsets);
      for (int i = 0; i <= entryCount; i++) {
        entryOffsets[i] = decodedOffsets[entryOffsets[i]];
      }
    }

    private void expandLongEntries(int entryCount) {
      int decodedLength = symbols.computeDecodedLength(stored, entryOffsets[entryCount]);
      decoded = ByteArrays.ensureCapacity(decoded, decodedLength + COPY_STEP_BYTES, 0);
      int start = 0;
      for (int i = 0; i < entryCount; i++) {
        int end = entryOffsets[i + 1];
        entryOffsets[i + 1] = symbols.decodeString(stored, start, end, decoded, entryOffsets[i]);
        start = end;
      }
    }
  }
}
