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
    long number = loadBits(bitPosition) & ((1L << bitCount) - 1);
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
    int lowBitCount = (int) readUnary();
    return (1L << lowBitCount) | readBits(lowBitCount);
  }

  public long readRice(int lowBitCount) {
    long highBits = readUnary() << lowBitCount;
    return highBits | readBits(lowBitCount);
  }

  /** Like {@link #readGamma} for each of {@code numbers[start..end)}, and faster. */
  public void readGammaCodes(long[] numbers, int start, int end) {
    for (int i = readShortGammaCodes(numbers, start, end);
        i < end;
        i = readShortGammaCodes(numbers, i + 1, end)) {
      numbers[i] = readGamma();
    }
  }

  /** Like {@link #readRice} for each of {@code numbers[start..end)}, and faster. */
  public void readRiceCodes(long[] numbers, int start, int end, int lowBitCount) {
    for (int i = readShortRiceCodes(numbers, start, end, lowBitCount);
        i < end;
        i = readShortRiceCodes(numbers, i + 1, end, lowBitCount)) {
      numbers[i] = readRice(lowBitCount);
    }
  }

  /** Returns the index of the first code that one load does not cover. */
  private int readShortGammaCodes(long[] numbers, int start, int end) {
    long position = bitPosition;
    int i = start;
    for (; i < end; i++) {
      long bits = loadBits(position);
      int lowBitCount = Long.numberOfTrailingZeros(bits);
      if (lowBitCount >= BitWriter.MAX_BIT_COUNT / 2) {
        break;
      }
      position += 2 * lowBitCount + 1;
      long highBit = Long.lowestOneBit(bits);
      numbers[i] = highBit | ((bits >>> (lowBitCount + 1)) & (highBit - 1));
    }
    bitPosition = position;
    return i;
  }

  /** Returns the index of the first code that one load does not cover. */
  private int readShortRiceCodes(long[] numbers, int start, int end, int lowBitCount) {
    long position = bitPosition;
    int i = start;
    for (; i < end; i++) {
      long bits = loadBits(position);
      int zeroCount = Long.numberOfTrailingZeros(bits);
      if (zeroCount >= BitWriter.MAX_BIT_COUNT - lowBitCount) {
        break;
      }
      position += zeroCount + (lowBitCount + 1);
      numbers[i] =
          ((long) zeroCount << lowBitCount)
              | ((bits >>> (zeroCount + 1)) & ((1L << lowBitCount) - 1));
    }
    bitPosition = position;
    return i;
  }

  private long readUnary() {
    long start = bitPosition;
    long bits = loadBits(bitPosition);
    while (bits == 0) {
      bitPosition += BitWriter.MAX_BIT_COUNT;
      bits = loadBits(bitPosition);
    }
    bitPosition += Long.numberOfTrailingZeros(bits) + 1;
    return bitPosition - start - 1;
  }

  private long loadBits(long position) {
    return (long) MessageWriter.LONG_VIEW.get(paddedStream, (int) (position >>> 3))
        >>> (position & 7);
  }
}
