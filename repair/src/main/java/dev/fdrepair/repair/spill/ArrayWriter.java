package dev.fdrepair.repair.spill;

import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/**
 * Writes numbers and arrays so that an {@link ArrayReader} can use the arrays in place. A number
 * takes 8 bytes in native order. An array is its byte count and its elements, padded to a multiple
 * of 8 bytes. The last number is the CRC-32C of all earlier bytes. Not thread-safe.
 */
public final class ArrayWriter {
  private static final int BUFFER_BYTES = 1 << 20;

  private final Consumer<ByteBuffer> output;
  private final ByteBuffer buffer =
      ByteBuffer.allocate(BUFFER_BYTES).order(ByteOrder.nativeOrder());
  private final CRC32C checksum = new CRC32C();

  /** Creates a writer whose {@code output} consumes each buffer before it returns. */
  public ArrayWriter(Consumer<ByteBuffer> output) {
    this.output = output;
  }

  public void writeNumber(long value) {
    flushIfFull();
    buffer.putLong(value);
  }

  public void writeBytes(byte[] values) {
    writeArray(ByteBuffer.wrap(values));
  }

  public void writeInts(int[] values) {
    writeNumber((long) Integer.BYTES * values.length);
    for (int value : values) {
      flushIfFull();
      buffer.putInt(value);
    }
    padBuffer();
  }

  public void writeLongs(long[] values) {
    writeLongs(values.length, index -> values[index]);
  }

  public void writeLongs(int count, IntToLongFunction values) {
    writeNumber((long) Long.BYTES * count);
    for (int index = 0; index < count; index++) {
      writeNumber(values.applyAsLong(index));
    }
  }

  /** Writes an array whose elements have {@code elementBytes}. */
  public void writeStoredArray(StoredArray array, int elementBytes) {
    writeArray(array.sliceBytes(elementBytes));
  }

  /** Writes the buffered bytes and the checksum. */
  public void finish() {
    flushBuffer();
    output.accept(buffer.putLong(checksum.getValue()).flip());
  }

  private void writeArray(ByteBuffer bytes) {
    writeNumber(bytes.capacity());
    for (int offset = 0; offset < bytes.capacity(); ) {
      flushIfFull();
      int length = Math.min(buffer.remaining(), bytes.capacity() - offset);
      buffer.put(bytes.slice(offset, length));
      offset += length;
    }
    padBuffer();
  }

  private void padBuffer() {
    while (buffer.position() % Long.BYTES != 0) {
      buffer.put((byte) 0);
    }
  }

  private void flushIfFull() {
    if (!buffer.hasRemaining()) {
      flushBuffer();
    }
  }

  private void flushBuffer() {
    checksum.update(buffer.array(), 0, buffer.position());
    output.accept(buffer.flip());
    buffer.clear();
  }
}
