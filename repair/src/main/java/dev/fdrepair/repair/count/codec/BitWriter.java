package dev.fdrepair.repair.count.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Appends bits, least significant first, to a growing byte array. Not thread-safe. */
public final class BitWriter {
  /** The most bits that one call writes or reads. */
  public static final int MAX_BIT_COUNT = 56;

  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[64];
  private int byteCount;
  private long pendingBits;
  private int pendingBitCount;

  /** Writes {@code bits}, which must be below 2 to the power of {@code bitCount}. */
  public void writeBits(long bits, int bitCount) {
    if (byteCount > bytes.length - Long.BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    long word = pendingBits | (bits << pendingBitCount);
    int wordBitCount = pendingBitCount + bitCount;
    LONG_VIEW.set(bytes, byteCount, word);
    byteCount += wordBitCount >>> 3;
    pendingBits = word >>> (wordBitCount & ~7);
    pendingBitCount = wordBitCount & 7;
  }

  public void writeLong(long bits) {
    writeBits(Integer.toUnsignedLong((int) bits), Integer.SIZE);
    writeBits(bits >>> Integer.SIZE, Integer.SIZE);
  }

  /** Writes the Rice code of {@code number}: its high bits in unary, and then its low bits. */
  public void writeRice(long number, int lowBitCount) {
    writeCode(number >>> lowBitCount, number & ((1L << lowBitCount) - 1), lowBitCount);
  }

  /** Writes the Elias gamma code of the positive {@code number}. */
  public void writeGamma(long number) {
    int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(number);
    writeCode(exponent, number ^ (1L << exponent), exponent);
  }

  /** Pads the last byte with zeros, and returns the number of bytes. */
  public int alignToByte() {
    writeBits(0, -pendingBitCount & 7);
    return byteCount;
  }

  /** Returns the bytes written so far, and starts again in the same buffer. */
  public byte[] drainBytes() {
    int length = alignToByte();
    byteCount = 0;
    return Arrays.copyOf(bytes, length);
  }

  /** Writes {@code zeroCount} zeros, a one and {@code suffix}. */
  private void writeCode(long zeroCount, long suffix, int suffixBitCount) {
    long remaining = zeroCount;
    while (remaining > 0 && remaining + suffixBitCount >= MAX_BIT_COUNT) {
      int bitCount = (int) Math.min(remaining, MAX_BIT_COUNT);
      writeBits(0, bitCount);
      remaining -= bitCount;
    }
    writeBits((2 * suffix + 1) << remaining, (int) remaining + 1 + suffixBitCount);
  }
}
