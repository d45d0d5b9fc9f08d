package dev.fdrepair.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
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
  private static final int DIGITS_PER_WORD = Integer.BYTES;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The four ASCII digits of each number below 10,000, as a big-endian int. */
  private static final int[] DIGIT_WORDS =
      IntStream.range(0, 10_000)
          .map(number ->
              Ints.fromByteArray(
                  Strings.padStart(Integer.toString(number), DIGITS_PER_WORD, '0').getBytes(UTF_8)))
          .toArray();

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
    int width = Math.max(minWidth, LongMath.log10(number | 1, RoundingMode.FLOOR) + 1);
    if (width > DIGITS_PER_WORD) {
      return appendDecimal(number / DIGIT_WORDS.length, width - DIGITS_PER_WORD)
          .appendDigits((int) (number % DIGIT_WORDS.length), DIGITS_PER_WORD);
    }
    return appendDigits((int) number, width);
  }

  private RowBuffer appendDigits(int number, int width) {
    reserve(DIGITS_PER_WORD);
    INT_VIEW.set(bytes, size, DIGIT_WORDS[number] << (Byte.SIZE * (DIGITS_PER_WORD - width)));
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
