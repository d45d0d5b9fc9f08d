package dev.fdrepair.repair.verify;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growing byte array that extends at least two 8-byte words beyond its content, so that short
 * strings can be written and read in whole words. Only bits can follow an incomplete byte. One
 * thread owns an instance.
 */
final class ByteOutput {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int COPY_STEP_BYTES = 2 * Long.BYTES;

  private byte[] bytes = new byte[COPY_STEP_BYTES];
  private int size;

  /** The bits after the last whole byte, which the array holds too. */
  private long pendingBits;

  private int pendingBitCount;

  static long loadWord(byte[] source, int offset) {
    return (long) WORDS.get(source, offset);
  }

  /** Returns the array, which is valid until the next write. */
  byte[] getBytes() {
    return bytes;
  }

  /** Returns the number of whole bytes. */
  int getSize() {
    return size;
  }

  int getBitCount() {
    return size * Byte.SIZE + pendingBitCount;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  void clear() {
    padToByte();
    size = 0;
  }

  /** Appends the bits of a {@linkplain Bits chunk}. */
  void writeChunk(long chunk) {
    long bits = pendingBits | (Bits.getBits(chunk) << pendingBitCount);
    int bitCount = pendingBitCount + Bits.getBitCount(chunk);
    writeWord(bits, bitCount >>> 3);
    pendingBits = bits >>> (bitCount & -Byte.SIZE);
    pendingBitCount = bitCount & 7;
  }

  /** Appends the bits {@code [start, end)} of {@code source}. */
  void writeBits(byte[] source, int start, int end) {
    for (int offset = start; offset < end; offset += Bits.MAX_CHUNK_BITS) {
      int bitCount = Math.min(Bits.MAX_CHUNK_BITS, end - offset);
      writeChunk(Bits.createChunk(Bits.loadBits(source, offset, bitCount), bitCount));
    }
  }

  /** Completes an incomplete byte with zero bits. */
  void padToByte() {
    size += (pendingBitCount + 7) >>> 3;
    pendingBits = 0;
    pendingBitCount = 0;
  }

  /** Writes the low {@code byteCount} bytes of {@code word}, the lowest first. */
  void writeWord(long word, int byteCount) {
    reserveBytes(byteCount);
    WORDS.set(bytes, size, word);
    size += byteCount;
  }

  void writeVarint(long number) {
    long rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      writeWord(rest | 0x80, 1);
    }
    writeWord(rest, 1);
  }

  void writeBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    if (length <= COPY_STEP_BYTES && offset <= source.length - COPY_STEP_BYTES) {
      WORDS.set(bytes, size, loadWord(source, offset));
      WORDS.set(bytes, size + Long.BYTES, loadWord(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, bytes, size, length);
    }
    size += length;
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - COPY_STEP_BYTES - size) {
      bytes = ByteArrays.grow(bytes, Math.addExact(size, byteCount + COPY_STEP_BYTES));
    }
  }
}
