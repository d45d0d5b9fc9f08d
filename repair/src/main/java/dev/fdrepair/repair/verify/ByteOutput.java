package dev.fdrepair.repair.verify;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A growing byte array that extends at least two 8-byte words beyond its content, so that short
 * strings can be written and read in whole words. One thread owns an instance.
 */
final class ByteOutput {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int COPY_STEP_BYTES = 2 * Long.BYTES;

  private byte[] bytes = new byte[COPY_STEP_BYTES];
  private int size;

  static long loadWord(byte[] source, int offset) {
    return (long) WORDS.get(source, offset);
  }

  /** Returns the array, which is valid until the next write. */
  byte[] getBytes() {
    return bytes;
  }

  int getSize() {
    return size;
  }

  void clear() {
    size = 0;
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
