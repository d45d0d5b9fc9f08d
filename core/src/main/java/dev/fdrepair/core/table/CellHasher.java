package dev.fdrepair.core.table;

import dev.fdrepair.core.Hashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The seeded 128-bit hash of the cells of one column, as two halves: the <em>value hash</em> and
 * the <em>key hash</em>. Columns have unrelated functions and NULL counts as 0, so a plain sum of
 * cell hashes identifies a tuple. Stored {@link RowHashes} depend on the value hash. Immutable.
 *
 * <p>Like wyhash, it multiplies two keyed words for every 16 bytes. Unlike the library's hashers,
 * it masks whole words, so that no branch depends on the length of a cell of up to 16 bytes.
 */
public final class CellHasher {
  /** The offset of the value hash in a pair of hashes. */
  public static final int VALUE_HASH = 0;

  /** The offset of the key hash in a pair of hashes. */
  public static final int KEY_HASH = 1;

  public static final int PAIR_LENGTH = 2;

  /** The bytes, of any content, that must follow a string in its array. */
  public static final int PADDING_BYTES = 2 * Long.BYTES;

  private static final int STEP_BYTES = 2 * Long.BYTES;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Element i masks a word's first i - 8 bytes, or none or all of them. */
  private static final long[] MASKS =
      IntStream.range(-Long.BYTES, 3 * Long.BYTES)
          .mapToLong(
              count -> count >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, count))) - 1)
          .toArray();

  private final long firstKey;
  private final long secondKey;
  private final long lengthKey;

  public CellHasher(long seed, int column) {
    firstKey = Hashes.mixBits(Hashes.combineHashes(~seed, column + 1L));
    secondKey = Hashes.mixBits(firstKey + 1);
    lengthKey = Hashes.mixBits(firstKey + 2) | 1;
  }

  /** Returns the key hash of a cell that is not NULL. */
  public long hashKey(byte[] bytes, int offset, int length) {
    long[] pair = new long[PAIR_LENGTH];
    int end = offset + length;
    if (end <= bytes.length - PADDING_BYTES) {
      hashStrings(bytes, new int[] {offset, end}, 1, pair, 0);
    } else {
      hashStrings(
          Arrays.copyOfRange(bytes, offset, end + PADDING_BYTES),
          new int[] {0, length},
          1,
          pair,
          0);
    }
    return pair[KEY_HASH];
  }

  /** Stores the hashes of the first {@code codeCount} codes from the pair {@code firstPair} on. */
  public void hashEntries(
      ValueDecoder decoder, int[] codes, int codeCount, long[] pairs, int firstPair) {
    int start = 0;
    while (start < codeCount) {
      int entryCount = decoder.decodeChunk(codes, start, codeCount);
      hashStrings(decoder.getBytes(), decoder.getOffsets(), entryCount, pairs, firstPair + start);
      start += entryCount;
    }
    for (int i = 0; i < codeCount; i++) {
      if (codes[i] == ColumnVector.NULL_CODE) {
        pairs[PAIR_LENGTH * (firstPair + i) + VALUE_HASH] = 0;
        pairs[PAIR_LENGTH * (firstPair + i) + KEY_HASH] = 0;
      }
    }
  }

  /** Hashes the {@code count} strings between successive {@code offsets}, none of which is NULL. */
  public void hashStrings(byte[] bytes, int[] offsets, int count, long[] pairs, int firstPair) {
    for (int i = 0; i < count; i++) {
      int position = offsets[i];
      int remaining = offsets[i + 1] - position;
      long low = firstKey;
      long high = secondKey + remaining * lengthKey;
      do {
        int maskIndex = Math.min(remaining, STEP_BYTES) & (MASKS.length - 1);
        long left =
            low
                ^ (loadWord(bytes, position)
                    & MASKS[(maskIndex + Long.BYTES) & (MASKS.length - 1)]);
        long right = high ^ (loadWord(bytes, position + Long.BYTES) & MASKS[maskIndex]);
        low = left * right + firstKey;
        high = Math.multiplyHigh(left, right) + left;
        position += STEP_BYTES;
        remaining -= STEP_BYTES;
      } while (remaining > 0);
      pairs[PAIR_LENGTH * (firstPair + i) + VALUE_HASH] = foldProduct(low, high);
      pairs[PAIR_LENGTH * (firstPair + i) + KEY_HASH] =
          foldProduct(low ^ secondKey, high ^ lengthKey);
    }
  }

  private static long foldProduct(long left, long right) {
    return (left * right) ^ Math.multiplyHigh(left, right);
  }

  private static long loadWord(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }
}
