package dev.fdrepair.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.core.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one generated row, as adjacent UTF-8 byte ranges of a reusable array.
 *
 * <p>A cell of length 0 is NULL: no workload generates the empty string. Not thread-safe; each
 * generating thread owns one buffer.
 */
public final class RowBuffer {
  private static final int INITIAL_CAPACITY = 1024;
  private static final int INITIAL_CELL_CAPACITY = 128;

  private byte[] bytes = new byte[INITIAL_CAPACITY];
  private int[] offsets = new int[INITIAL_CELL_CAPACITY];
  private int size;
  private int cellCount;

  /** Returns the backing array, which is valid until the next row is generated. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getCellCount() {
    return cellCount;
  }

  public int getOffset(int column) {
    return offsets[column];
  }

  /** Returns the cell's length in bytes, which is 0 for NULL. */
  public int getLength(int column) {
    return offsets[column + 1] - offsets[column];
  }

  /** Returns a copy of the cells. */
  public @Nullable Value[] toValues() {
    @Nullable Value[] values = new Value[cellCount];
    for (int column = 0; column < cellCount; column++) {
      if (getLength(column) > 0) {
        values[column] =
            Value.wrap(Arrays.copyOfRange(bytes, offsets[column], offsets[column + 1]));
      }
    }
    return values;
  }

  /** Returns the cells as text, with the empty string for NULL. */
  public String[] toStrings() {
    String[] cells = new String[cellCount];
    Arrays.setAll(cells, column -> new String(bytes, getOffset(column), getLength(column), UTF_8));
    return cells;
  }

  /** Replaces the content with {@code cells}, in which the empty string is NULL. */
  public void setCells(String[] cells) {
    clear();
    for (String cell : cells) {
      append(cell.getBytes(UTF_8)).endCell();
    }
  }

  public void clear() {
    size = 0;
    cellCount = 0;
  }

  /** Appends {@code text} to the current cell. */
  public RowBuffer append(byte[] text) {
    reserve(text.length);
    System.arraycopy(text, 0, bytes, size, text.length);
    size += text.length;
    return this;
  }

  /** Appends an ASCII character to the current cell. */
  public RowBuffer append(char character) {
    reserve(1);
    bytes[size++] = (byte) character;
    return this;
  }

  /** Appends {@code text}, which has only ASCII characters, to the current cell. */
  public RowBuffer appendAscii(String text) {
    reserve(text.length());
    for (int index = 0; index < text.length(); index++) {
      bytes[size + index] = (byte) text.charAt(index);
    }
    size += text.length();
    return this;
  }

  /** Appends a non-negative decimal number, padded with zeros to at least {@code minWidth}. */
  public RowBuffer appendDecimal(long number, int minWidth) {
    int width = 1;
    for (long limit = 10; limit <= number; limit *= 10) {
      width++;
    }
    width = Math.max(width, minWidth);
    reserve(width);
    long rest = number;
    for (int index = size + width - 1; index >= size; index--) {
      bytes[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    size += width;
    return this;
  }

  /** Appends a non-negative number in {@code radix}, with lower-case digits. */
  public RowBuffer appendInRadix(long number, int radix) {
    if (number >= radix) {
      appendInRadix(number / radix, radix);
    }
    return append(Character.forDigit((int) (number % radix), radix));
  }

  /** Ends the current cell and starts the next one. */
  public void endCell() {
    if (++cellCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * cellCount);
    }
    offsets[cellCount] = size;
  }

  private void reserve(int byteCount) {
    if (size + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + byteCount));
    }
  }
}
