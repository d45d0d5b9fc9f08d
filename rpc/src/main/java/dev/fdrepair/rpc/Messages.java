package dev.fdrepair.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** Protobuf parsing with the project's error codes. */
public final class Messages {
  private Messages() {}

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
