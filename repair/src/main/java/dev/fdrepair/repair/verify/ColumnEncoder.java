package dev.fdrepair.repair.verify;

import dev.fdrepair.core.table.ColumnVector;
import java.util.stream.IntStream;

/** Encodes one column of a batch, a block of rows at a time. One thread at a time uses it. */
final class ColumnEncoder {
  /**
   * A dictionary is encoded once if it is this small, and has fewer entries than cells to encode.
   */
  private static final int MAX_CACHED_ENTRY_COUNT = 1 << 16;

  private final ColumnVector column;
  private final CellCodec codec;
  private final boolean isDictionaryCached;

  /** The cells of the whole dictionary or of the block, between the {@link #offsets}. */
  private final ByteOutput cells = new ByteOutput();

  private final int[] offsets;
  private final int[] codes;
  private final int[] starts;
  private final int[] lengths;

  /** Creates an encoder for {@code cellCount} cells, in blocks of up to {@code blockSize}. */
  ColumnEncoder(ColumnVector column, CellCodec codec, int cellCount, int blockSize) {
    this.column = column;
    this.codec = codec;
    int entryCount = column.getDictionarySize();
    isDictionaryCached = entryCount <= Math.min(cellCount / 2, MAX_CACHED_ENTRY_COUNT);
    offsets = new int[(isDictionaryCached ? entryCount : blockSize) + 1];
    codes = new int[blockSize];
    starts = new int[blockSize];
    lengths = new int[blockSize];
    if (isDictionaryCached) {
      encodeEntries(IntStream.range(0, entryCount).toArray(), entryCount);
    }
  }

  void loadBlock(int[] rows, int rowCount) {
    column.gatherCodes(rows, rowCount, codes);
    if (!isDictionaryCached) {
      encodeEntries(codes, rowCount);
    }
    for (int i = 0; i < rowCount; i++) {
      int entry = isDictionaryCached ? codes[i] : i;
      starts[i] = offsets[entry];
      lengths[i] = offsets[entry + 1] - offsets[entry];
    }
  }

  /** Appends the cell of the block's row {@code index} to {@code tuple}. */
  void copyCell(int index, ByteOutput tuple) {
    tuple.writeBytes(cells.getBytes(), starts[index], lengths[index]);
  }

  private void encodeEntries(int[] entryCodes, int entryCount) {
    cells.clear();
    column.visitValues(
        entryCodes,
        entryCount,
        (i, bytes, offset, length) -> {
          if (entryCodes[i] == ColumnVector.NULL_CODE) {
            CellCodec.writeNull(cells);
          } else {
            codec.writeValue(bytes, offset, length, cells);
          }
          offsets[i + 1] = cells.getSize();
        });
  }
}
