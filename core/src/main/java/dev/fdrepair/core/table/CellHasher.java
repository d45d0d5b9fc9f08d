package dev.fdrepair.core.table;

import dev.fdrepair.core.Hashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The seeded 64-bit hash of the cells of one column. Columns have unrelated functions and NULL
 * counts as 0, so a plain sum of cell hashes identifies a tuple. Stored {@link RowHashes} depend on
 * the results. Immutable.
 *
 * <p>Like wyhash, it folds a 128-bit product for every 16 bytes. Unlike the library's hashers, it
 * masks whole words, so that no branch depends on the length of a cell of up to 16 bytes.
 */
public final class CellHasher {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int STEP_BYTES = 2 * Long.BYTES;

  private final long initialState;
  private final long wordKey;
  private final long lengthKey;

  public CellHasher(long seed, int column) {
    initialState = Hashes.mixBits(Hashes.combineHashes(~seed, column));
    wordKey = Hashes.mixBits(initialState + 1);
    lengthKey = Hashes.mixBits(initialState + 2) | 1;
  }

  /** Hashes a cell that is not NULL. */
  public long hashBytes(byte[] bytes, int offset, int length) {
    long state = initialState;
    int position = offset;
    int remaining = length;
    for (; remaining > STEP_BYTES; position += STEP_BYTES, remaining -= STEP_BYTES) {
      state = foldWords(state, loadWord(bytes, position), loadWord(bytes, position + Long.BYTES));
    }
    int firstLength = Math.min(remaining, Long.BYTES);
    long first = loadWord(bytes, position) & getPrefixMask(firstLength);
    long second = loadWord(bytes, position + Long.BYTES) & getPrefixMask(remaining - firstLength);
    return Hashes.mixBits(foldWords(state, first, second) + length * lengthKey);
  }

  /**
   * Sets {@code hashes[start..end)} to the hashes of {@code codes[start..end)}, which {@code
   * decoder} has just decoded as one chunk.
   */
  public void hashChunk(ValueDecoder decoder, int[] codes, int start, int end, long[] hashes) {
    byte[] bytes = decoder.getBytes();
    int[] offsets = decoder.getOffsets();
    for (int i = 0; i < end - start; i++) {
      long nonNullMask = -codes[start + i] >> (Integer.SIZE - 1);
      hashes[start + i] = nonNullMask & hashBytes(bytes, offsets[i], offsets[i + 1] - offsets[i]);
    }
  }

  private long foldWords(long state, long firstWord, long secondWord) {
    long left = firstWord ^ wordKey;
    long right = secondWord ^ state;
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }

  /** Bytes beyond the end of the array count as 0. */
  private static long loadWord(byte[] bytes, int offset) {
    if (offset <= bytes.length - Long.BYTES) {
      return (long) WORDS.get(bytes, offset);
    }
    return loadPartialWord(bytes, offset);
  }

  private static long loadPartialWord(byte[] bytes, int offset) {
    long word = 0;
    for (int i = bytes.length - 1; i >= offset; i--) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[i]);
    }
    return word;
  }

  private static long getPrefixMask(int byteCount) {
    int halfShift = byteCount * (Byte.SIZE / 2); // A single shift by 64 bits would do nothing.
    return ~(-1L << halfShift << halfShift);
  }
}
