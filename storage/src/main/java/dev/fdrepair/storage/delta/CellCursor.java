package dev.fdrepair.storage.delta;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.storage.column.ColumnBuilder;

/**
 * Reads the cells of one delta's column in row order, a chunk at a time. Confined to one thread.
 */
final class CellCursor {
  private static final int CODE_BATCH_SIZE = 512;

  private final ChangedCells cells;
  private final ValueDecoder decoder;
  private final int[] codes;
  private int cell;
  private int row;

  // The ranges of cells that `codes` and the decoder hold.
  private int batchStart;
  private int batchEnd;
  private int chunkStart;
  private int chunkEnd;

  CellCursor(ChangedCells cells) {
    this.cells = cells;
    decoder = cells.getValues().createDecoder();
    codes = new int[Math.min(CODE_BATCH_SIZE, cells.getCount())];
    row = cells.getRow(0);
  }

  /** Returns {@link Integer#MAX_VALUE} after the last cell. */
  int getRow() {
    return row;
  }

  void advance() {
    row = cells.getRow(++cell);
  }

  /** Adds the current cell to {@code target}, and returns its length. */
  int copyValue(ColumnBuilder target) {
    if (cell >= batchEnd) {
      batchStart = cell;
      batchEnd = Math.min(cells.getCount(), cell + codes.length);
      cells.getValues().readCodes(batchStart, batchEnd - batchStart, codes);
    }
    if (codes[cell - batchStart] == ColumnVector.NULL_CODE) {
      target.addNull();
      return 0;
    }
    if (cell >= chunkEnd) {
      chunkStart = cell;
      chunkEnd = cell + decoder.decodeChunk(codes, cell - batchStart, batchEnd - batchStart);
    }
    int offset = decoder.getOffsets()[cell - chunkStart];
    int length = decoder.getOffsets()[cell - chunkStart + 1] - offset;
    target.addBytes(decoder.getBytes(), offset, length);
    return length;
  }
}
