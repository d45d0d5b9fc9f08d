package dev.fdrepair.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.core.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] DIGITS = "0123456789abcdefghijklmnopqrstuvwxyz".getBytes(UTF_8);
  private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;

  /** The least number whose decimal digits do not fit in an 8-byte word. */
  private static final int WORD_LIMIT = 100_000_000;

  private final byte[] radixDigits = new byte[Long.SIZE];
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
    Arrays.setAll(cells, this::getText);
    return cells;
  }

  /** Returns the cell as text, which is empty for NULL. */
  public String getText(int column) {
    return new String(bytes, getOffset(column), getLength(column), UTF_8);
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

  /** Appends the low {@code byteCount} bytes of {@code word}, the lowest first. */
  public RowBuffer appendWord(long word, int byteCount) {
    reserve(Long.BYTES);
    LONG_VIEW.set(bytes, size, word);
    size += byteCount;
    return this;
  }

  /** Appends a non-negative decimal number, padded with zeros to at least {@code minWidth}. */
  public RowBuffer appendDecimal(long number, int minWidth) {
    if (number >= WORD_LIMIT || minWidth > Long.BYTES) {
      return appendDecimal(number / WORD_LIMIT, minWidth - Long.BYTES)
          .appendDigits((int) (number % WORD_LIMIT), Long.BYTES);
    }
    return appendDigits((int) number, Math.max(1, minWidth));
  }

  private RowBuffer appendDigits(int number, int minWidth) {
    long digits = splitDigits(number);
    int width = Math.max(minWidth, Long.BYTES - Long.numberOfTrailingZeros(digits) / Byte.SIZE);
    return appendWord((digits | ASCII_ZEROS) >>> (Long.SIZE - Byte.SIZE * width), width);
  }

  /**
   * Returns the eight decimal digits of {@code number}, the first in the lowest byte. Each step
   * divides all parts of the word at once, by 100 and then by 10, with a reciprocal.
   */
  private static long splitDigits(int number) {
    long halves = (number / 10_000) | ((long) (number % 10_000) << 32);
    long hundreds = ((halves * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
    long pairs = hundreds | ((halves - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return tens | ((pairs - 10 * tens) << 8);
  }

  /** Appends a non-negative number in {@code radix}, with lower-case digits. */
  public RowBuffer appendInRadix(long number, int radix) {
    int start = radixDigits.length;
    long rest = number;
    do {
      radixDigits[--start] = DIGITS[(int) (rest % radix)];
      rest /= radix;
    } while (rest > 0);
    reserve(radixDigits.length);
    System.arraycopy(radixDigits, start, bytes, size, radixDigits.length - start);
    size += radixDigits.length - start;
    return this;
  }

  /** Ends the current cell and starts the next one. */
  public void endCell() {
    if (++cellCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * cellCount);
    }
    offsets[cellCount] = size;
  }

  /** Appends {@code count} complete cells of {@code source}. The current cell must be empty. */
  public void appendCells(RowBuffer source, int firstCell, int count) {
    int start = source.offsets[firstCell];
    int length = source.offsets[firstCell + count] - start;
    reserve(length);
    System.arraycopy(source.bytes, start, bytes, size, length);
    if (cellCount + count >= offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * (cellCount + count));
    }
    for (int i = 1; i <= count; i++) {
      offsets[cellCount + i] = size + source.offsets[firstCell + i] - start;
    }
    cellCount += count;
    size += length;
  }

  private void reserve(int byteCount) {
    if (size + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + byteCount));
    }
  }
}
