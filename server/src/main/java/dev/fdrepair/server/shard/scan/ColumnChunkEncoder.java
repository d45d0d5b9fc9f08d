package dev.fdrepair.server.shard.scan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.table.ColumnVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes some rows of one column. Cells of a small dictionary are sent once. Not thread-safe. */
final class ColumnChunkEncoder {
  private static final int MAX_INDEXED_DICTIONARY_SIZE = 1 << Byte.SIZE;
  private static final int NO_INDEX = -1;

  private final int[] codes;
  private DecodedDictionary.Buffers buffers = new DecodedDictionary.Buffers();
  private final int[] cellIndexesByCode = new int[MAX_INDEXED_DICTIONARY_SIZE];

  ColumnChunkEncoder(int maxRowCount) {
    // Rows that are at least half of their range are read as the whole range.
    this.codes = new int[2 * maxRowCount];
  }

  /** Encodes ascending {@code rows}, or returns null if their cells exceed {@code maxBytes}. */
  @Nullable ColumnChunk encodeColumn(
      ColumnVector vector,
      @Nullable DecodedDictionary dictionary,
      int[] rows,
      int rowCount,
      int maxBytes) {
    readCodes(vector, rows, rowCount);
    ColumnChunk.Builder chunk = ColumnChunk.newBuilder().setCellCount(rowCount);
    if (vector.getDictionarySize() <= MAX_INDEXED_DICTIONARY_SIZE) {
      byte[] cellIndexes = new byte[rowCount];
      chunk
          .setCellCount(deduplicateCodes(cellIndexes))
          .setCellIndexes(UnsafeByteOperations.unsafeWrap(cellIndexes));
    }
    if (dictionary != null && dictionary.tryDecode(codes, chunk.getCellCount())) {
      ByteString gathered = dictionary.gatherCells(codes, chunk.getCellCount(), buffers, maxBytes);
      return gathered == null ? null : chunk.setCells(gathered).build();
    }
    var cells = new CellWriter();
    vector.visitValues(
        codes,
        chunk.getCellCount(),
        (index, bytes, offset, length) -> {
          if (codes[index] == ColumnVector.NULL_CODE) {
            cells.writeCell(null);
          } else if (cells.getByteCount() <= maxBytes) {
            cells.writeBytes(bytes, offset, length);
          }
        });
    return cells.getByteCount() > maxBytes ? null : chunk.setCells(cells.finish()).build();
  }

  /** An idle cursor has reserved no memory for the buffers. */
  void releaseBuffers() {
    buffers = new DecodedDictionary.Buffers();
  }

  private void readCodes(ColumnVector vector, int[] rows, int rowCount) {
    int rangeLength = rows[rowCount - 1] - rows[0] + 1;
    boolean isDense = rangeLength <= codes.length;
    if (isDense) {
      vector.readCodes(rows[0], rangeLength, codes);
    }
    for (int i = 0; i < rowCount && rangeLength > rowCount; i++) {
      codes[i] = isDense ? codes[rows[i] - rows[0]] : vector.getCode(rows[i]);
    }
  }

  /**
   * Moves the distinct codes to the front, sets each row's index among them and returns their
   * count.
   */
  private int deduplicateCodes(byte[] cellIndexes) {
    Arrays.fill(cellIndexesByCode, NO_INDEX);
    int distinctCount = 0;
    for (int row = 0; row < cellIndexes.length; row++) {
      int code = codes[row];
      if (cellIndexesByCode[code] == NO_INDEX) {
        cellIndexesByCode[code] = distinctCount;
        codes[distinctCount++] = code;
      }
      cellIndexes[row] = (byte) cellIndexesByCode[code];
    }
    return distinctCount;
  }
}
