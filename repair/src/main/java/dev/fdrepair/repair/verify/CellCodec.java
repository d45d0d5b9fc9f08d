package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the cells of one column. All workers use the same dictionary, so two cells are equal
 * exactly if their encodings are. Immutable.
 *
 * <pre>
 * first byte  followed by
 * 00nnnnnn    the value's n bytes, for n below 63
 * 00111111    a 4-byte length and the value's bytes
 * 01nnnnnn    n bytes: a value that ends in 8 digits, with 4 bits for each of those
 * 10cccccc    nothing: dictionary code c, where 0 is NULL
 * 110ccccc    1 more byte of the code
 * 111ccccc    2 more bytes of the code
 * </pre>
 */
final class CellCodec {
  static final CellCodec WITHOUT_DICTIONARY = new CellCodec(List.of());

  private static final int LONG_LITERAL_TAG = 0x3F;
  private static final int DIGITS_TAG = 0x40;
  private static final int ONE_BYTE_CODE_TAG = 0x80;
  private static final int TWO_BYTE_CODE_TAG = 0xC0;
  private static final int THREE_BYTE_CODE_TAG = 0xE0;
  private static final int TAG_CODE_BITS = 5;
  private static final long LOW_NIBBLES = 0x0F0F_0F0F_0F0F_0F0FL;
  private static final long DIGIT_HIGH_NIBBLES = 0x3030_3030_3030_3030L;

  /** The size of a cell by its first byte, which avoids an unpredictable branch. */
  private static final int[] SIZES = new int[1 << Byte.SIZE];

  static {
    Arrays.setAll(SIZES, tag -> 1 + (tag & LONG_LITERAL_TAG));
    Arrays.fill(SIZES, ONE_BYTE_CODE_TAG, TWO_BYTE_CODE_TAG, 1);
    Arrays.fill(SIZES, TWO_BYTE_CODE_TAG, THREE_BYTE_CODE_TAG, 2);
    Arrays.fill(SIZES, THREE_BYTE_CODE_TAG, SIZES.length, 3);
  }

  private final Object2IntMap<Value> codesByValue = new Object2IntOpenHashMap<>();

  CellCodec(List<Value> dictionary) {
    for (int i = 0; i < dictionary.size(); i++) {
      codesByValue.put(dictionary.get(i), i + 1);
    }
  }

  /** Returns the offset after the cell that starts at {@code offset}. */
  static int skipCell(byte[] bytes, int offset) {
    int tag = Byte.toUnsignedInt(bytes[offset]);
    return tag == LONG_LITERAL_TAG
        ? offset + 1 + Integer.BYTES + (int) ByteOutput.loadWord(bytes, offset + 1)
        : offset + SIZES[tag];
  }

  static boolean isNull(byte[] bytes, int offset) {
    return bytes[offset] == (byte) ONE_BYTE_CODE_TAG;
  }

  static void writeNull(ByteOutput output) {
    writeCode(0, output);
  }

  void writeValue(byte[] bytes, int offset, int length, ByteOutput output) {
    int code =
        codesByValue.isEmpty()
            ? 0
            : codesByValue.getInt(Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
    if (code == 0) {
      writeLiteral(bytes, offset, length, output);
    } else {
      writeCode(code, output);
    }
  }

  byte[] encodeValue(Value value) {
    var output = new ByteOutput();
    writeValue(value.getBytes(), 0, value.getLength(), output);
    return Arrays.copyOf(output.getBytes(), output.getSize());
  }

  private static void writeCode(int code, ByteOutput output) {
    int highBits = code >>> TAG_CODE_BITS;
    int word = (highBits << Byte.SIZE) | (code & ((1 << TAG_CODE_BITS) - 1));
    if (code < TWO_BYTE_CODE_TAG - ONE_BYTE_CODE_TAG) {
      output.writeWord(ONE_BYTE_CODE_TAG | code, 1);
    } else if (highBits < 1 << Byte.SIZE) {
      output.writeWord(TWO_BYTE_CODE_TAG | word, 2);
    } else {
      output.writeWord(THREE_BYTE_CODE_TAG | word, 3);
    }
  }

  private static void writeLiteral(byte[] bytes, int offset, int length, ByteOutput output) {
    int prefixLength = length - Long.BYTES;
    long suffix = prefixLength < 0 ? 0 : ByteOutput.loadWord(bytes, offset + prefixLength);
    if (length >= LONG_LITERAL_TAG) {
      output.writeWord(LONG_LITERAL_TAG | ((long) length << Byte.SIZE), 1 + Integer.BYTES);
      output.writeBytes(bytes, offset, length);
    } else if ((suffix & ~LOW_NIBBLES) == DIGIT_HIGH_NIBBLES) {
      long digits = suffix & LOW_NIBBLES;
      output.writeWord(DIGITS_TAG | (prefixLength + Integer.BYTES), 1);
      output.writeBytes(bytes, offset, prefixLength);
      // The last four digits move into the high nibbles of the first four.
      output.writeWord(digits | (digits >>> (Integer.SIZE - 4)), Integer.BYTES);
    } else {
      output.writeWord(length, 1);
      output.writeBytes(bytes, offset, length);
    }
  }
}
