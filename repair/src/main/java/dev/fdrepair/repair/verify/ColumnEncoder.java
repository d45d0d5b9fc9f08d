package dev.fdrepair.repair.verify;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes one column of a batch, a block of rows at a time. One thread at a time uses it. */
final class ColumnEncoder {
  /**
   * A dictionary is encoded once if it is this small, and has fewer entries than cells to encode.
   */
  private static final int MAX_CACHED_ENTRY_COUNT = 1 << 18;

  private static final int MAX_CACHED_CHUNK_COUNT = 1 << 19;

  /** A block ends early once its long cells have this many chunks. */
  private static final int MAX_BLOCK_CHUNK_COUNT = 1 << 17;

  /**
   * A cell is in the decoder as stored and as decoded bytes, in a tuple and in a round's buffer.
   */
  private static final long CELL_COPY_COUNT = 4;

  private final ColumnVector column;
  private final ValueDecoder decoder;
  private final CellCodec codec;
  private final int[] codes;
  private final long[] cells;
  private final long @Nullable [] cellsByCode;
  private final LongArrayList overflow = new LongArrayList();

  /** Creates an encoder for {@code cellCount} cells, in blocks of up to {@code blockSize}. */
  ColumnEncoder(ColumnVector column, CellCodec codec, int cellCount, int blockSize) {
    this.column = column;
    this.codec = codec;
    decoder = column.createDecoder();
    codes = new int[blockSize];
    cells = new long[blockSize];
    boolean isCached =
        column.getDictionarySize() <= Math.min(cellCount / 2, MAX_CACHED_ENTRY_COUNT);
    cellsByCode = isCached ? encodeDictionary() : null;
  }

  /**
   * Encodes the cells of the first {@code rowCount} of {@code rows}, which ascend, or of fewer if
   * the cells are long. Returns their number.
   */
  int loadBlock(int[] rows, int rowCount) {
    if (rows[rowCount - 1] - rows[0] == rowCount - 1) {
      column.readCodes(rows[0], rowCount, codes);
    } else {
      column.gatherCodes(rows, rowCount, codes);
    }
    if (cellsByCode == null) {
      overflow.clear();
      return encodeEntries(rowCount, MAX_BLOCK_CHUNK_COUNT);
    }
    for (int i = 0; i < rowCount; i++) {
      cells[i] = cellsByCode[codes[i]];
    }
    return rowCount;
  }

  /** Appends the cell of the block's row {@code index} to {@code tuple}. */
  void copyCell(int index, ByteOutput tuple) {
    CellCodec.writeCell(cells[index], overflow, tuple);
  }

  /** Returns the heap that grows with the length of the cells. */
  long estimateHeapBytes() {
    return CELL_COPY_COUNT * decoder.getBytes().length
        + (long) Long.BYTES * overflow.elements().length;
  }

  /** Returns null if the entries are too long. */
  private long @Nullable [] encodeDictionary() {
    long[] dictionaryCells = new long[column.getDictionarySize()];
    for (int start = 0; start < dictionaryCells.length; start += codes.length) {
      int entryCount = Math.min(codes.length, dictionaryCells.length - start);
      for (int i = 0; i < entryCount; i++) {
        codes[i] = start + i;
      }
      if (encodeEntries(entryCount, MAX_CACHED_CHUNK_COUNT) < entryCount) {
        return null;
      }
      System.arraycopy(cells, 0, dictionaryCells, start, entryCount);
    }
    return dictionaryCells;
  }

  private int encodeEntries(int entryCount, int maxChunkCount) {
    int start = 0;
    while (start < entryCount && overflow.size() < maxChunkCount) {
      int count = decoder.decodeChunk(codes, start, entryCount);
      byte[] bytes = decoder.getBytes();
      int[] offsets = decoder.getOffsets();
      for (int i = 0; i < count; i++) {
        cells[start + i] =
            codes[start + i] == ColumnVector.NULL_CODE
                ? codec.encodeNull()
                : codec.encodeValue(bytes, offsets[i], offsets[i + 1], overflow);
      }
      start += count;
    }
    return start;
  }
}
