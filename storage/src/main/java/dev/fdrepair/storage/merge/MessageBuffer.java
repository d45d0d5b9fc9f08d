package dev.fdrepair.storage.merge;

import com.google.protobuf.WireFormat;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * The fields of one protobuf message after another. Unlike the generated builders, it allocates
 * nothing per message. Confined to one thread.
 */
final class MessageBuffer {
  private static final int TAG_TYPE_BITS = 3;

  /** A tag and a number. */
  private static final int MAX_HEADER_BYTES = 15;

  private byte[] bytes = ByteArrays.EMPTY_ARRAY;
  private int size;

  void addNumber(int fieldNumber, long value) {
    addHeader(fieldNumber, WireFormat.WIRETYPE_VARINT, value, 0);
  }

  void addBytes(int fieldNumber, Value value) {
    addBytes(fieldNumber, value.getBytes(), value.getLength());
  }

  void addBytes(int fieldNumber, byte[] content) {
    addBytes(fieldNumber, content, content.length);
  }

  void addMessage(int fieldNumber, MessageBuffer message) {
    addBytes(fieldNumber, message.bytes, message.size);
  }

  int getSize() {
    return size;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  void clear() {
    size = 0;
  }

  private void addBytes(int fieldNumber, byte[] content, int length) {
    addHeader(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, length, length);
    System.arraycopy(content, 0, bytes, size, length);
    size += length;
  }

  private void addHeader(int fieldNumber, int wireType, long number, int contentLength) {
    bytes = ByteArrays.grow(bytes, size + MAX_HEADER_BYTES + contentLength, size);
    addVarint((fieldNumber << TAG_TYPE_BITS) | wireType);
    addVarint(number);
  }

  private void addVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7F) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }
}
