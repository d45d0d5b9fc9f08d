package dev.fdrepair.repair.wire;

import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a {@link MessageWriter} wrote. A read beyond the end of the message throws
 * IndexOutOfBoundsException before it allocates anything. Not thread-safe.
 */
public final class MessageReader {
  private final byte[] message;
  private final int end;
  private int position;

  public MessageReader(byte[] message) {
    this(message, 0, message.length);
  }

  MessageReader(byte[] message, int start, int end) {
    this.message = message;
    this.position = start;
    this.end = end;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Returns the index of the next byte in the underlying array. */
  public int getPosition() {
    return position;
  }

  public void skipBytes(int length) {
    position = Objects.checkFromIndexSize(position, length, end) + length;
  }

  /** The slow path is static, so that the compiler can keep a reader's fields in registers. */
  public long readVarint() {
    int start = position;
    byte first = message[Objects.checkIndex(start, end)];
    if (first >= 0) {
      position = start + 1;
      return first;
    }
    position = findVarintEnd(message, start, end);
    return decodeVarint(message, start, position);
  }

  private static int findVarintEnd(byte[] bytes, int start, int end) {
    int index = start + 1;
    while (bytes[Objects.checkIndex(index, end)] < 0) {
      index++;
    }
    return index + 1;
  }

  private static long decodeVarint(byte[] bytes, int start, int end) {
    long number = 0;
    for (int index = end - 1; index >= start; index--) {
      number = (number << 7) | (bytes[index] & 0x7F);
    }
    return number;
  }

  /** Reads a varint that must fit in an int. */
  public int readInt() {
    return Math.toIntExact(readVarint());
  }

  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads the number of the elements that follow, each of which occupies at least one bit. */
  public int readElementCount() {
    return (int) Objects.checkIndex(readInt(), (long) Byte.SIZE * (end - position) + 1);
  }

  public boolean readBoolean() {
    return readVarint() != 0;
  }

  public int readFixedInt() {
    skipBytes(Integer.BYTES);
    return (int) MessageWriter.INT_VIEW.get(message, position - Integer.BYTES);
  }

  public long readFixedLong() {
    skipBytes(Long.BYTES);
    return (long) MessageWriter.LONG_VIEW.get(message, position - Long.BYTES);
  }

  public @Nullable Value readValue() {
    int length = readInt() - 1;
    return length < 0 ? null : Value.wrap(readRawBytes(length).toByteArray());
  }

  public Value readNonNullValue() {
    return Objects.requireNonNull(readValue());
  }

  public byte[] readByteString() {
    return readSlice().toByteArray();
  }

  /** Reads a byte string without copying it. */
  public ByteSlice readSlice() {
    return readRawBytes(readInt());
  }

  /** Reads the rest of the message without copying it. */
  public ByteSlice readRemainingBytes() {
    return readRawBytes(end - position);
  }

  /** Reads the bytes of a non-NULL value without copying them. */
  public ByteSlice readValueBytes() {
    return readRawBytes(readInt() - 1);
  }

  /** Reads a value without decoding it. Two such slices are equal exactly if their values are. */
  public ByteSlice readEncodedValue() {
    int start = position;
    skipValue();
    return new ByteSlice(message, start, position);
  }

  public boolean isNextValueNull() {
    return message[Objects.checkIndex(position, end)] == 0;
  }

  public void skipValues(int valueCount) {
    for (int i = 0; i < valueCount; i++) {
      skipValue();
    }
  }

  /** Reads a number of elements, then calls {@code elementReader} for each. */
  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = readInt(); remaining > 0; remaining--) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  /** Reads the header of an encoded value, and returns the number of bytes that follow it. */
  public int readValueLength() {
    return Math.max(0, readInt() - 1);
  }

  private void skipValue() {
    skipBytes(readValueLength());
  }

  /** Reads {@code length} bytes without copying them. */
  public ByteSlice readRawBytes(int length) {
    skipBytes(length);
    return new ByteSlice(message, position - length, position);
  }
}
