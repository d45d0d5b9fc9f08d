package dev.fdrepair.formats.csv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches text a word at a time. An array must extend 8 bytes beyond the searched ones. */
final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << (Byte.SIZE - 1);

  private ByteSearch() {}

  /**
   * Returns the index of the first line break or {@code target} from {@code start}. The caller ends
   * the text with a line feed.
   */
  static int findByteOrLineBreak(byte[] text, int start, byte target) {
    int index = start;
    while (true) {
      long word = (long) WORDS.get(text, index);
      long difference = word ^ (LOW_BITS * Byte.toUnsignedInt(target));
      // The lowest bit marks the first byte that is the target or at most a carriage return.
      long matches =
          (((difference - LOW_BITS) & ~difference) | ((word - LOW_BITS * ('\r' + 1)) & ~word))
              & HIGH_BITS;
      if (matches == 0) {
        index += Long.BYTES;
        continue;
      }
      index += Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      if (text[index] == target || isLineBreak(text[index])) {
        return index;
      }
      index++;
    }
  }

  static boolean isLineBreak(byte character) {
    return character == '\n' || character == '\r';
  }

  /** May also return false because of the 7 bytes from {@code end}. */
  static boolean isAscii(byte[] text, int start, int end) {
    long allBits = 0;
    for (int index = start; index < end; index += Long.BYTES) {
      allBits |= (long) WORDS.get(text, index);
    }
    return (allBits & HIGH_BITS) == 0;
  }
}
