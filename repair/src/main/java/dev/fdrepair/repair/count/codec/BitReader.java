package dev.fdrepair.repair.count.codec;

import java.util.Objects;

/**
 * Reads what a {@link BitWriter} wrote. A malformed stream gives wrong numbers or throws
 * IndexOutOfBoundsException. Not thread-safe.
 */
public final class BitReader {
  /** The bytes that must follow a stream in its array. */
  public static final int PADDING_BYTES = Long.BYTES;

  private final byte[] bytes;
  private final long endPosition;
  private long position;

  public BitReader(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    position = (long) start * Byte.SIZE;
    endPosition = (long) end * Byte.SIZE;
  }

  public boolean hasRemaining() {
    return position < endPosition;
  }

  public long readBits(int bitCount) {
    long bits = peekBits() & ((1L << bitCount) - 1);
    position += bitCount;
    return bits;
  }

  public long readLong() {
    long low = readBits(Integer.SIZE);
    return low | (readBits(Integer.SIZE) << Integer.SIZE);
  }

  public long readRice(int lowBitCount) {
    return (readUnary() << lowBitCount) | readBits(lowBitCount);
  }

  public long readGamma() {
    int exponent = (int) readUnary();
    return (1L << exponent) | readBits(exponent);
  }

  /** Reads the gamma code of a number of elements, each of which occupies at least one bit. */
  public int readElementCount() {
    return (int) Objects.checkIndex(readGamma(), endPosition - position + 1);
  }

  private long readUnary() {
    long start = position;
    long bits = peekBits();
    while (bits == 0) {
      position += BitWriter.MAX_BIT_COUNT;
      bits = peekBits();
    }
    position += Long.numberOfTrailingZeros(bits) + 1;
    return position - start - 1;
  }

  private long peekBits() {
    return (long) BitWriter.LONG_VIEW.get(bytes, (int) (position >>> 3)) >>> (position & 7);
  }
}
