package dev.fdrepair.repair.wire;

import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Arrays;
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
  private int position;

  public MessageReader(byte[] message) {
    this.message = message;
  }

  public boolean hasRemaining() {
    return position < message.length;
  }

  public int getPosition() {
    return position;
  }

  public void skipBytes(int length) {
    position = Objects.checkFromIndexSize(position, length, message.length) + length;
  }

  public long readVarint() {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = message[position++];
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  /** Reads a varint that must fit in an int. */
  public int readInt() {
    return Math.toIntExact(readVarint());
  }

  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public boolean readBoolean() {
    return readVarint() != 0;
  }

  public long readFixedLong() {
    long number = (long) MessageWriter.LONG_VIEW.get(message, position);
    position += Long.BYTES;
    return number;
  }

  public @Nullable Value readValue() {
    int length = readInt() - 1;
    return length < 0 ? null : Value.wrap(readRawBytes(length));
  }

  public Value readNonNullValue() {
    return Objects.requireNonNull(readValue());
  }

  public byte[] readByteString() {
    return readRawBytes(readInt());
  }

  /** Reads a number of elements, then calls {@code elementReader} for each. */
  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = readInt(); remaining > 0; remaining--) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  /** Reads the rest of the message as a bit stream. */
  public BitReader readBitStream() {
    var stream = new BitReader(message, position, message.length);
    position = message.length;
    return stream;
  }

  private byte[] readRawBytes(int length) {
    int start = Objects.checkFromIndexSize(position, length, message.length);
    position += length;
    return Arrays.copyOfRange(message, start, position);
  }
}
