package dev.fdrepair.sql.wire;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.TextDecoding;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message from the client. Its body is read once, from left to right.
 *
 * @param refusal why the body was cut to {@link #PREFIX_BYTES}, if it did not fit in the memory
 *     budget
 */
record Message(char type, ByteBuffer body, @Nullable FdRepairException refusal) {
  /** Stands for the missing type of a startup message or a cancel request. */
  static final char STARTUP = '\0';

  static final char BIND = 'B';
  static final char CLOSE = 'C';
  static final char DESCRIBE = 'D';
  static final char EXECUTE = 'E';
  static final char FLUSH = 'H';
  static final char PARSE = 'P';
  static final char QUERY = 'Q';
  static final char SYNC = 'S';
  static final char TERMINATE = 'X';
  static final char COPY_DONE = 'c';
  static final char COPY_DATA = 'd';
  static final char COPY_FAIL = 'f';
  static final char SASL_RESPONSE = 'p';

  static final int NULL_LENGTH = -1;

  /** How much of a message is examined if there is no memory for it. */
  static final int PREFIX_BYTES = 4_096;

  Message(char type, ByteBuffer body) {
    this(type, body, null);
  }

  /** Returns the body, or throws the refusal. */
  @Override
  public ByteBuffer body() {
    if (refusal != null) {
      throw refusal;
    }
    return body;
  }

  int getSize() {
    return body.capacity();
  }

  /** Whether this is an Execute message for the portal {@code name}. It stays unread. */
  boolean executesPortal(String name) {
    ByteBuffer prefix = StandardCharsets.UTF_8.encode(name + '\0');
    return type == EXECUTE
        && body.remaining() >= prefix.remaining()
        && body.slice(body.position(), prefix.remaining()).equals(prefix);
  }

  /** Returns up to {@code maxByteCount} bytes from the start of the body, one per character. */
  String decodePrefix(int maxByteCount) {
    return StandardCharsets.ISO_8859_1
        .decode(body.slice(0, Math.min(maxByteCount, getSize())))
        .toString();
  }

  byte readByte() {
    return readBytes(Byte.BYTES).get();
  }

  int readUnsignedShort() {
    return Short.toUnsignedInt(readBytes(Short.BYTES).getShort());
  }

  int readInt() {
    return readBytes(Integer.BYTES).getInt();
  }

  /** Reads a string that a zero byte terminates. */
  String readString() {
    int length = 0;
    while (length < body.remaining() && body.get(body.position() + length) != 0) {
      length++;
    }
    return TextDecoding.decodeUtf8(readBytes(length + 1).limit(length));
  }

  /** Reads a length and that many bytes, or NULL. */
  @Nullable ByteBuffer readValue() {
    int length = readInt();
    return length == NULL_LENGTH ? null : readBytes(length);
  }

  ByteBuffer readBytes(int length) {
    if (length < 0 || length > body.remaining()) {
      throw createFormatError();
    }
    ByteBuffer bytes = body.slice(body.position(), length);
    body.position(body.position() + length);
    return bytes;
  }

  /** Reads a 16-bit count and that many elements. */
  <T extends @Nullable Object> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int count = readUnsignedShort(); count > 0; count--) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  void expectEnd() {
    if (body.hasRemaining()) {
      throw createFormatError();
    }
  }

  SqlException createFormatError() {
    return new SqlException(
        SqlState.PROTOCOL_VIOLATION,
        "invalid format of a message of type 0x%02X at offset %d",
        (int) type,
        body.position());
  }

  SqlException createTypeError() {
    return new SqlException(
        SqlState.PROTOCOL_VIOLATION, "unexpected message of type 0x%02X", (int) type);
  }
}
