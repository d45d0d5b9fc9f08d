package dev.fdrepair.core.env;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A job's mutable bytes, in native order. If they are direct, they may be in a file, so each write
 * updates a checksum: the sum of a hash of each 8-byte word and its offset. A write subtracts the
 * words that it finds, so damage is still detected after it has been overwritten.
 *
 * <p>Any thread may read it while none writes. Only {@link #updateRange} allows concurrent writers.
 */
public final class ScratchBuffer {
  /** Odd, so that any change of one word changes its hash. */
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final ByteBuffer bytes;
  private long checksum;

  /** Wraps {@code zeros}, which nothing else may write. */
  public ScratchBuffer(ByteBuffer zeros) {
    bytes = zeros.order(ByteOrder.nativeOrder());
  }

  /** Returns the bytes, which the caller may write only in {@link #updateRange}. */
  public ByteBuffer getBytes() {
    return bytes;
  }

  public int getLength() {
    return bytes.capacity();
  }

  public void putInt(int offset, int value) {
    checksum -= hashRange(offset, Integer.BYTES);
    bytes.putInt(offset, value);
    checksum += hashRange(offset, Integer.BYTES);
  }

  public void putLong(int offset, long value) {
    if (offset % Long.BYTES == 0 && bytes.isDirect()) {
      checksum += hashWord(value, offset) - hashWord(bytes.getLong(offset), offset);
      bytes.putLong(offset, value);
    } else {
      checksum -= hashRange(offset, Long.BYTES);
      bytes.putLong(offset, value);
      checksum += hashRange(offset, Long.BYTES);
    }
  }

  public void putBytes(int offset, byte[] source, int sourceStart, int length) {
    checksum -= hashRange(offset, length);
    bytes.put(offset, source, sourceStart, length);
    checksum += hashRange(offset, length);
  }

  /**
   * Runs {@code writer}, which changes at most {@code length} bytes at {@code offset}. Concurrent
   * calls must not share an 8-byte word.
   */
  public void updateRange(int offset, int length, Runnable writer) {
    long oldHash = hashRange(offset, length);
    writer.run();
    long difference = hashRange(offset, length) - oldHash;
    synchronized (this) {
      checksum += difference;
    }
  }

  /** Throws CORRUPT_DATA if anything other than this class has changed a byte. */
  public void verifyChecksum() {
    if (hashRange(0, getLength()) != checksum) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA,
          "a scratch file of %d bytes has a checksum mismatch".formatted(getLength()));
    }
  }

  /** Sums the hashes of the words that overlap the range. */
  private long hashRange(int offset, int length) {
    if (!bytes.isDirect()) {
      return 0;
    }
    int end = offset + length;
    int completeWordsEnd = Math.min(end, getLength() & -Long.BYTES);
    int wordOffset = offset & -Long.BYTES;
    long sum = 0;
    for (; wordOffset < completeWordsEnd; wordOffset += Long.BYTES) {
      sum += hashWord(bytes.getLong(wordOffset), wordOffset);
    }
    return wordOffset < end ? sum + hashWord(readLastBytes(wordOffset), wordOffset) : sum;
  }

  private long readLastBytes(int offset) {
    long word = 0;
    for (int index = offset; index < getLength(); index++) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes.get(index));
    }
    return word;
  }

  /** A word of 0 has the hash 0, so a new buffer has the checksum 0. */
  private static long hashWord(long word, int offset) {
    return (word ^ (word >>> Integer.SIZE)) * (HASH_MULTIPLIER * (offset + 1L));
  }
}
