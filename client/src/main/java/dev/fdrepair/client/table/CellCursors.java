package dev.fdrepair.client.table;

import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.ShortCopies;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Reads the columns of a batch row by row, with one cursor per column. Locating a cell needs the
 * header of the one before it, and those dependent loads overlap only among different columns. Not
 * thread-safe.
 */
public final class CellCursors {
  /** Neither a control character nor a usual delimiter. */
  private static final byte FILLER_BYTE = Byte.MAX_VALUE;

  private static final int HEADER_PAYLOAD_BITS = 7;

  private final CellWriter cellLists = new CellWriter(0);
  private byte[] bytes = cellLists.getBuffer();
  private int[] positions = IntArrays.EMPTY_ARRAY;
  private int cellCount;

  /** Moves to the first row of {@code batch}, whose cells it copies. */
  public void loadBatch(CellBatch batch) {
    cellCount = batch.getRowCount() * batch.getColumnCount();
    cellLists.clear();
    positions = new int[batch.getColumnCount()];
    for (int column = 0; column < positions.length; column++) {
      positions[column] = cellLists.getByteCount();
      batch.writeCellList(column, cellLists);
    }
    int paddedLength = cellLists.getByteCount() + ShortCopies.PADDING_BYTES;
    if (cellLists.getCapacity() < paddedLength) {
      cellLists.setCapacity(paddedLength);
    }
    bytes = cellLists.getBuffer();
    Arrays.fill(bytes, cellLists.getByteCount(), paddedLength, FILLER_BYTE);
  }

  public int getCellCount() {
    return cellCount;
  }

  public int getColumnCount() {
    return positions.length;
  }

  /**
   * Returns the cell lists. {@link #FILLER_BYTE} replaces the header of each copied cell, and fills
   * {@link ShortCopies#PADDING_BYTES} after {@link #getByteCount}.
   */
  public byte[] getBytes() {
    return bytes;
  }

  public int getByteCount() {
    return cellLists.getByteCount();
  }

  /**
   * Copies the next cell of {@code column} to {@code offset}, and returns its length or {@link
   * ColumnCells#NULL_LENGTH}. It may overwrite the byte before {@code offset}, and {@link
   * ShortCopies#PADDING_BYTES} from there on.
   */
  public int copyCell(int column, byte[] output, int offset) {
    int position = positions[column];
    long firstWord = ShortCopies.loadWord(bytes, position);
    int header = (byte) firstWord;
    if (header < 1 || header > ShortCopies.PADDING_BYTES) {
      return copyAnyCell(column, output, offset);
    }
    long secondWord = ShortCopies.loadWord(bytes, position + Long.BYTES);
    positions[column] = position + header;
    bytes[position] = FILLER_BYTE;
    ShortCopies.storeWord(output, offset - 1, firstWord);
    ShortCopies.storeWord(output, offset - 1 + Long.BYTES, secondWord);
    return header - 1;
  }

  private int copyAnyCell(int column, byte[] output, int offset) {
    int position = positions[column];
    int header = 0;
    int shift = 0;
    byte part;
    do {
      part = bytes[position];
      bytes[position++] = FILLER_BYTE;
      header |= (part & Byte.MAX_VALUE) << shift;
      shift += HEADER_PAYLOAD_BITS;
    } while (part < 0);
    if (header > 0) {
      System.arraycopy(bytes, position, output, offset, header - 1);
      position += header - 1;
    }
    positions[column] = position;
    return header - 1;
  }
}
