package dev.fdrepair.repair.wire;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends numbers and values to a growing byte array. Not thread-safe. */
public final class MessageWriter {
  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] EMPTY = {};
  private static final int MAX_VARINT_LENGTH = 10;
  private static final int MIN_CAPACITY = 64;

  private static final int MIN_RESERVED_CAPACITY = 4 << 10;

  /** The heap outside the budget covers the brief copy of a smaller buffer. */
  private static final int LARGE_BUFFERS_PER_LIMIT = 8;

  private @Nullable MemoryAccount memory;
  private byte[] buffer = EMPTY;
  private int size;

  public MessageWriter() {}

  /** Creates a writer that reserves its growth from {@code memory}, which the caller releases. */
  MessageWriter(@Nullable MemoryAccount memory) {
    this.memory = memory;
  }

  /** Creates a writer that holds {@code capacity} bytes before it grows. */
  public MessageWriter(int capacity) {
    buffer = new byte[capacity];
  }

  /** Writes a varint, which is short for a small non-negative {@code number}. */
  public void writeVarint(long number) {
    if ((number & ~0x7FL) == 0 && size < buffer.length) {
      buffer[size++] = (byte) number;
    } else {
      writeLongVarint(number);
    }
  }

  private void writeLongVarint(long number) {
    if (MAX_VARINT_LENGTH > buffer.length - size) {
      reserveBytes(getVarintLength(number));
    }
    long rest = number;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
  }

  /** Returns the number of bytes that {@link #writeVarint} writes. */
  public static int getVarintLength(long number) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number | 1), 7);
  }

  public void writeSignedVarint(long number) {
    writeVarint((number << 1) ^ (number >> 63));
  }

  public void writeBoolean(boolean flag) {
    writeVarint(flag ? 1 : 0);
  }

  public void writeFixedInt(int number) {
    reserveBytes(Integer.BYTES);
    INT_VIEW.set(buffer, size, number);
    size += Integer.BYTES;
  }

  /** Writes 8 bytes, which is shorter than a varint for a hash. */
  public void writeFixedLong(long number) {
    reserveBytes(Long.BYTES);
    LONG_VIEW.set(buffer, size, number);
    size += Long.BYTES;
  }

  public void writeValue(@Nullable Value value) {
    if (value == null) {
      writeVarint(0);
    } else {
      writeValue(value.getBytes(), 0, value.getLength());
    }
  }

  /** Writes a non-NULL value. */
  public void writeValue(byte[] bytes, int offset, int length) {
    writeVarint(length + 1L);
    writeRawBytes(bytes, offset, length);
  }

  /** Appends the wire value that starts at {@code offset}. */
  public void copyValue(byte[] bytes, int offset) {
    if (bytes[offset] >= 0) {
      writeRawBytes(bytes, offset, Math.max(1, bytes[offset]));
    } else {
      writeRawBytes(new MessageReader(bytes, offset, bytes.length).readEncodedValue());
    }
  }

  public void writeByteString(byte[] bytes) {
    writeVarint(bytes.length);
    writeRawBytes(bytes, 0, bytes.length);
  }

  /** Writes the content of {@code nested} as a byte string. */
  public void writeByteString(MessageWriter nested) {
    writeByteString(nested.asSlice());
  }

  public void writeByteString(ByteSlice bytes) {
    writeVarint(bytes.getLength());
    writeRawBytes(bytes);
  }

  /** Writes bytes without their length. */
  public void writeRawBytes(ByteSlice bytes) {
    writeRawBytes(bytes.array(), bytes.start(), bytes.getLength());
  }

  /** Writes bytes without their length. */
  public void writeRawBytes(byte[] bytes, int offset, int length) {
    if (length >= 0
        && length <= 2 * Long.BYTES
        && offset <= bytes.length - 2 * Long.BYTES
        && size <= buffer.length - 2 * Long.BYTES) {
      // Most cells are this short, and System.arraycopy would mispredict a branch on the length.
      LONG_VIEW.set(buffer, size, (long) LONG_VIEW.get(bytes, offset));
      LONG_VIEW.set(buffer, size + Long.BYTES, (long) LONG_VIEW.get(bytes, offset + Long.BYTES));
    } else {
      reserveBytes(length);
      System.arraycopy(bytes, offset, buffer, size, length);
    }
    size += length;
  }

  /** Writes the number of {@code elements}, then calls {@code elementWriter} for each. */
  public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
    writeVarint(elements.size());
    for (T element : elements) {
      elementWriter.accept(element);
    }
  }

  public int getSize() {
    return size;
  }

  public byte getByte(int index) {
    return buffer[index];
  }

  /** Returns a view of the bytes written so far, which is valid until they are overwritten. */
  public ByteSlice asSlice() {
    return getSlice(0, size);
  }

  /** Like {@link #asSlice}, for the bytes {@code [start, end)}. */
  public ByteSlice getSlice(int start, int end) {
    return new ByteSlice(buffer, start, end);
  }

  public byte[] toByteArray() {
    return size == 0 ? EMPTY : Arrays.copyOf(buffer, size);
  }

  /** Returns the bytes written so far and starts a new message in the same buffer. */
  public byte[] drainBytes() {
    byte[] bytes = toByteArray();
    size = 0;
    return bytes;
  }

  /** Starts a new message in the same buffer. */
  public void clear() {
    size = 0;
  }

  /** Starts a new message, and leaves the buffer to the garbage collector. */
  void releaseBuffer() {
    buffer = EMPTY;
    size = 0;
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > buffer.length - size) {
      growBuffer(byteCount);
    }
  }

  private void growBuffer(int byteCount) {
    int requiredSize = Math.addExact(size, byteCount);
    int capacity = Math.max(requiredSize, Math.max(MIN_CAPACITY, 2 * size));
    if (memory != null && capacity >= MIN_RESERVED_CAPACITY) {
      memory.reserveBytes((long) capacity - buffer.length);
      if (buffer.length > memory.getLimitBytes() / LARGE_BUFFERS_PER_LIMIT) {
        // The old and the new buffer must fit together.
        memory.reserveBytes(buffer.length);
        memory.releaseBytes(buffer.length);
      }
    }
    buffer = Arrays.copyOf(buffer, capacity);
  }
}
