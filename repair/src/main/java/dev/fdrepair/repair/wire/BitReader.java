package dev.fdrepair.repair.wire;

import java.util.Arrays;

/** Reads what a {@link BitWriter} wrote. Not thread-safe. */
public final class BitReader {
  private final byte[] paddedStream;
  private long bitPosition;

  BitReader(byte[] message, int start, int end) {
    paddedStream = Arrays.copyOfRange(message, start, end + Long.BYTES);
  }

  public long readBits(int bitCount) {
    long number = peekBits() & ((1L << bitCount) - 1);
    bitPosition += bitCount;
    return number;
  }

  public boolean readBoolean() {
    return readBits(1) != 0;
  }

  public long readLong() {
    long lowHalf = readBits(Integer.SIZE);
    return lowHalf | (readBits(Integer.SIZE) << Integer.SIZE);
  }

  public long readGamma() {
    long bits = peekBits();
    int lowBitCount = Long.numberOfTrailingZeros(bits);
    if (2 * lowBitCount >= BitWriter.MAX_BIT_COUNT) {
      lowBitCount = (int) readUnary();
      return (1L << lowBitCount) | readBits(lowBitCount);
    }
    bitPosition += 2 * lowBitCount + 1;
    return (1L << lowBitCount) | ((bits >>> (lowBitCount + 1)) & ((1L << lowBitCount) - 1));
  }

  public long readRice(int lowBitCount) {
    long bits = peekBits();
    int zeroCount = Long.numberOfTrailingZeros(bits);
    if (zeroCount + lowBitCount >= BitWriter.MAX_BIT_COUNT) {
      long highBits = readUnary() << lowBitCount;
      return highBits | readBits(lowBitCount);
    }
    bitPosition += zeroCount + 1 + lowBitCount;
    return ((long) zeroCount << lowBitCount)
        | ((bits >>> (zeroCount + 1)) & ((1L << lowBitCount) - 1));
  }

  private long readUnary() {
    long start = bitPosition;
    long bits = peekBits();
    while (bits == 0) {
      bitPosition += BitWriter.MAX_BIT_COUNT;
      bits = peekBits();
    }
    bitPosition += Long.numberOfTrailingZeros(bits) + 1;
    return bitPosition - start - 1;
  }

  private long peekBits() {
    long word = (long) MessageWriter.LONG_VIEW.get(paddedStream, (int) (bitPosition >>> 3));
    return word >>> (bitPosition & 7);
  }
}
