package dev.fdrepair.repair.wire;

import java.util.Arrays;

/** Appends codes of any bit length to a growing byte array. Not thread-safe. */
public final class BitWriter {
  /** One 8-byte access at a byte boundary covers this many bits from any bit offset. */
  public static final int MAX_BIT_COUNT = Long.SIZE - Byte.SIZE;

  private byte[] buffer = new byte[64];
  private int completeByteCount;
  private long pendingBits;
  private int pendingBitCount;

  /** Writes {@code number}, which must fit in {@code bitCount <= MAX_BIT_COUNT} bits. */
  public void writeBits(long number, int bitCount) {
    if (completeByteCount > buffer.length - Long.BYTES) {
      buffer = Arrays.copyOf(buffer, Math.multiplyExact(buffer.length, 2));
    }
    long bits = pendingBits | (number << pendingBitCount);
    int totalBitCount = pendingBitCount + bitCount;
    MessageWriter.LONG_VIEW.set(buffer, completeByteCount, bits);
    completeByteCount += totalBitCount >>> 3;
    pendingBits = bits >>> (totalBitCount & ~7);
    pendingBitCount = totalBitCount & 7;
  }

  public void writeBoolean(boolean flag) {
    writeBits(flag ? 1 : 0, 1);
  }

  public void writeLong(long number) {
    writeBits(number & 0xFFFF_FFFFL, Integer.SIZE);
    writeBits(number >>> Integer.SIZE, Integer.SIZE);
  }

  /** Writes the Elias gamma code of a positive {@code number} below 2<sup>57</sup>. */
  public void writeGamma(long number) {
    int lowBitCount = Long.SIZE - 1 - Long.numberOfLeadingZeros(number);
    if (lowBitCount < 0 || lowBitCount > MAX_BIT_COUNT) {
      throw new IllegalArgumentException("number " + number + " has no gamma code");
    }
    writeUnaryAndBits(lowBitCount, number ^ (1L << lowBitCount), lowBitCount);
  }

  /** Writes the Golomb-Rice code of a non-negative {@code number}. */
  public void writeRice(long number, int lowBitCount) {
    writeUnaryAndBits(number >>> lowBitCount, number & ((1L << lowBitCount) - 1), lowBitCount);
  }

  /** Returns the Rice parameter for the gaps between {@code count} uniform numbers in a range. */
  public static int chooseRiceBitCount(long rangeSize, int count) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, rangeSize / (count + 1L)));
  }

  /** Appends the stream, padded to whole bytes, to {@code message} and starts a new stream. */
  public void drainTo(MessageWriter message) {
    message.writeRawBytes(buffer, 0, completeByteCount + Integer.signum(pendingBitCount));
    completeByteCount = 0;
    pendingBits = 0;
    pendingBitCount = 0;
  }

  private void writeUnaryAndBits(long zeroCount, long lowBits, int lowBitCount) {
    if (zeroCount + 1 + lowBitCount <= MAX_BIT_COUNT) {
      writeBits(((lowBits << 1) | 1) << zeroCount, (int) zeroCount + 1 + lowBitCount);
      return;
    }
    for (long remaining = zeroCount; remaining > 0; remaining -= MAX_BIT_COUNT) {
      writeBits(0, (int) Math.min(remaining, MAX_BIT_COUNT));
    }
    writeBoolean(true);
    writeBits(lowBits, lowBitCount);
  }
}
