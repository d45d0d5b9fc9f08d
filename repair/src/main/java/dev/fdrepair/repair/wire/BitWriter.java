package dev.fdrepair.repair.wire;

import it.unimi.dsi.fastutil.bytes.ByteArrays;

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
    reserveCodes(1);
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

  /** Like {@link #writeGamma} for each of {@code numbers[start..end)}, and faster. */
  public void writeGammaCodes(long[] numbers, int start, int end) {
    for (int i = appendShortGammaCodes(numbers, start, end);
        i < end;
        i = appendShortGammaCodes(numbers, i + 1, end)) {
      writeGamma(numbers[i]);
    }
  }

  /** Like {@link #writeRice} for each of {@code numbers[start..end)}, and faster. */
  public void writeRiceCodes(long[] numbers, int start, int end, int lowBitCount) {
    for (int i = appendShortRiceCodes(numbers, start, end, lowBitCount);
        i < end;
        i = appendShortRiceCodes(numbers, i + 1, end, lowBitCount)) {
      writeRice(numbers[i], lowBitCount);
    }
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

  /** Returns the index of the first code over MAX_BIT_COUNT bits. The state stays in registers. */
  private int appendShortGammaCodes(long[] numbers, int start, int end) {
    reserveCodes(end - start);
    byte[] bytes = buffer;
    int offset = completeByteCount;
    long bits = pendingBits;
    int bitCount = pendingBitCount;
    int i = start;
    for (; i < end && numbers[i] > 0 && numbers[i] < 1L << (MAX_BIT_COUNT / 2); i++) {
      int lowBitCount = Long.SIZE - 1 - Long.numberOfLeadingZeros(numbers[i]);
      bits |= (2 * (numbers[i] ^ (1L << lowBitCount)) + 1) << (bitCount + lowBitCount);
      bitCount += 2 * lowBitCount + 1;
      MessageWriter.LONG_VIEW.set(bytes, offset, bits);
      offset += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    setPosition(offset, bits, bitCount);
    return i;
  }

  /** Returns the index of the first code over MAX_BIT_COUNT bits. The state stays in registers. */
  private int appendShortRiceCodes(long[] numbers, int start, int end, int lowBitCount) {
    long limit = (long) (MAX_BIT_COUNT - lowBitCount) << lowBitCount;
    reserveCodes(end - start);
    byte[] bytes = buffer;
    int offset = completeByteCount;
    long bits = pendingBits;
    int bitCount = pendingBitCount;
    int i = start;
    for (; i < end && numbers[i] < limit; i++) {
      bitCount += (int) (numbers[i] >>> lowBitCount);
      bits |= (2 * (numbers[i] & ((1L << lowBitCount) - 1)) + 1) << bitCount;
      bitCount += lowBitCount + 1;
      MessageWriter.LONG_VIEW.set(bytes, offset, bits);
      offset += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    setPosition(offset, bits, bitCount);
    return i;
  }

  private void reserveCodes(int codeCount) {
    buffer =
        ByteArrays.grow(buffer, Math.toIntExact(completeByteCount + (long) Long.BYTES * codeCount));
  }

  private void setPosition(int byteCount, long bits, int bitCount) {
    completeByteCount = byteCount;
    pendingBits = bits;
    pendingBitCount = bitCount;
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
