package dev.fdrepair.rpc.netty;

import com.google.common.base.Enums;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.proto.RpcError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** One received frame, and the encoders of outgoing ones. */
record Frame(Kind kind, int callId, int methodId, ByteString payload) {
  static final int LENGTH_BYTES = Integer.BYTES;
  static final int HEADER_BYTES = Byte.BYTES + 2 * Integer.BYTES;

  /** The call id of a request that gets no response, and of frames that belong to no call. */
  static final int NO_CALL_ID = 0;

  /** A frame's kind travels as its ordinal. */
  enum Kind {
    HANDSHAKE,
    REQUEST,
    RESPONSE,
    ERROR,
    /** A liveness probe, which the node echoes. */
    PING
  }

  static ByteBuf encodeHandshake(MessageLite message) {
    return encode(Kind.HANDSHAKE, NO_CALL_ID, 0, message);
  }

  static ByteBuf encodeRequest(int callId, int methodId, MessageLite request) {
    return encode(Kind.REQUEST, callId, methodId, request);
  }

  static ByteBuf encodeResponse(int callId, MessageLite response) {
    return encode(Kind.RESPONSE, callId, 0, response);
  }

  static ByteBuf encodeError(int callId, FdRepairException failure) {
    var error =
        RpcError.newBuilder().setCode(failure.getCode().name()).setMessage(failure.getMessage());
    return encode(Kind.ERROR, callId, 0, error.build());
  }

  static ByteBuf encodePing() {
    return encode(Kind.PING, NO_CALL_ID, 0, Empty.getDefaultInstance());
  }

  /** Parses the payload, or throws the failure that an ERROR frame carries. */
  <M> M parsePayload(Parser<M> parser) {
    if (kind == Kind.ERROR) {
      RpcError error = Messages.parseMessage(RpcError.parser(), payload);
      throw new FdRepairException(
          Enums.getIfPresent(ErrorCode.class, error.getCode()).or(ErrorCode.INTERNAL),
          error.getMessage());
    }
    return Messages.parseMessage(parser, payload);
  }

  @SuppressWarnings("EnumOrdinal") // The wire format defines the kind as the ordinal.
  private static ByteBuf encode(Kind kind, int callId, int methodId, MessageLite message) {
    int payloadLength = Messages.checkSize(message);
    ByteBuffer buffer = ByteBuffer.allocate(LENGTH_BYTES + HEADER_BYTES + payloadLength);
    buffer
        .putInt(HEADER_BYTES + payloadLength)
        .put((byte) kind.ordinal())
        .putInt(callId)
        .putInt(methodId);
    try {
      message.writeTo(
          CodedOutputStream.newInstance(buffer.array(), buffer.position(), payloadLength));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Unpooled.wrappedBuffer(buffer.array());
  }
}
