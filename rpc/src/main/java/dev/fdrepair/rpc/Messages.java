package dev.fdrepair.rpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** Protobuf parsing and size checks with the project's error codes. */
public final class Messages {
  private Messages() {}

  /** Returns the serialized size of {@code message}, or throws LIMIT_EXCEEDED. */
  @CanIgnoreReturnValue
  public static int checkSize(MessageLite message) {
    int size = message.getSerializedSize();
    if (size > Transport.MAX_MESSAGE_BYTES) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the message has %d bytes; the limit is %d".formatted(size, Transport.MAX_MESSAGE_BYTES));
    }
    return size;
  }

  /** Parses {@code payload}. The message's bytes fields share the payload's memory. */
  public static <M> M parseMessage(Parser<M> parser, ByteString payload) {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "malformed message: " + failure.getMessage(), failure);
    }
  }
}
