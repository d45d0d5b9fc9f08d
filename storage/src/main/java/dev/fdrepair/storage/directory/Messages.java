package dev.fdrepair.storage.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.Value;
import java.util.BitSet;

/** Conversions between in-memory values and the fields of {@code storage.proto}. */
public final class Messages {
  private Messages() {}

  public static ByteString encodeValue(Value value) {
    return ByteString.copyFrom(value.getBytes());
  }

  public static Value decodeValue(ByteString bytes) {
    return Value.wrap(bytes.toByteArray());
  }

  public static ByteString encodeBitmap(BitSet bits) {
    return ByteString.copyFrom(bits.toByteArray());
  }

  public static BitSet decodeBitmap(ByteString bytes) {
    return BitSet.valueOf(bytes.toByteArray());
  }

  /** Returns {@code message} as the cell of a segment. */
  public static Value encodeCell(MessageLite message) {
    return Value.wrap(message.toByteArray());
  }
}
