package dev.fdrepair.client.load;

import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one row at a time for a {@link RowSink}, in reused arrays. Not thread-safe. */
public final class RowBuilder {
  private static final int INITIAL_BYTES = 1024;
  private static final int ASCII_LIMIT = 0x80;

  private final int[] offsets;
  private final int[] lengths;
  private byte[] buffer = new byte[INITIAL_BYTES];
  private int size;
  private int cellCount;

  public RowBuilder(int columnCount) {
    offsets = new int[columnCount];
    lengths = new int[columnCount];
  }

  /** Copies the cells of a row that a {@link RowSink} received into a mutable list. */
  public static List<@Nullable Value> copyCells(byte[] buffer, int[] offsets, int[] lengths) {
    List<@Nullable Value> cells = new ArrayList<>(lengths.length);
    for (int cell = 0; cell < lengths.length; cell++) {
      int offset = offsets[cell];
      cells.add(
          lengths[cell] < 0
              ? null
              : Value.wrap(Arrays.copyOfRange(buffer, offset, offset + lengths[cell])));
    }
    return cells;
  }

  /** Copies the cells of the current row into a mutable list. */
  public List<@Nullable Value> copyAddedCells() {
    return copyCells(buffer, offsets, Arrays.copyOf(lengths, cellCount));
  }

  public void addCell(@Nullable Value value) {
    if (value == null) {
      lengths[cellCount++] = RowSink.NULL_LENGTH;
    } else {
      addCell(value.getBytes(), 0, value.getLength());
    }
  }

  /** Adds a cell of UTF-8 bytes, or NULL if {@code length} is {@link RowSink#NULL_LENGTH}. */
  public void addCell(byte[] bytes, int offset, int length) {
    if (length == RowSink.NULL_LENGTH) {
      addCell(null);
      return;
    }
    reserveBytes(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    endCell(length);
  }

  /** Adds a cell of text. An ASCII cell allocates nothing. */
  public void addCell(char[] characters, int offset, int length) {
    reserveBytes(length);
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      char character = characters[offset + index];
      allBits |= character;
      buffer[size + index] = (byte) character;
    }
    if (allBits < ASCII_LIMIT) {
      endCell(length);
    } else {
      addCell(Value.of(new String(characters, offset, length)));
    }
  }

  /** Passes the row, which must have a cell per column, to {@code sink} and starts a new one. */
  public void emitRow(RowSink sink, long position) {
    if (cellCount != lengths.length) {
      throw new IllegalStateException(
          "expected " + lengths.length + " cells, but got " + cellCount);
    }
    clear();
    sink.addRow(buffer, offsets, lengths, position);
  }

  /** Discards the cells that have been added to the current row. */
  public void clear() {
    size = 0;
    cellCount = 0;
  }

  private void reserveBytes(int length) {
    if (size + length > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * (size + length));
    }
  }

  private void endCell(int length) {
    offsets[cellCount] = size;
    lengths[cellCount++] = length;
    size += length;
  }
}
