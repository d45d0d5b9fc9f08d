package dev.fdrepair.rpc.netty;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.rpc.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/** Splits a connection's bytes into frames. An unauthenticated peer may send only small ones. */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_BYTES = 1_024;
  private static final List<Frame.Kind> KINDS = List.of(Frame.Kind.values());

  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;

  void allowLargeFrames() {
    maxPayloadBytes = Transport.MAX_MESSAGE_BYTES;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < Frame.LENGTH_BYTES + Frame.HEADER_BYTES) {
      return;
    }
    long payloadLength = input.getUnsignedInt(input.readerIndex()) - Frame.HEADER_BYTES;
    int kindIndex = input.getUnsignedByte(input.readerIndex() + Frame.LENGTH_BYTES);
    if (payloadLength < 0 || payloadLength > maxPayloadBytes || kindIndex >= KINDS.size()) {
      input.skipBytes(input.readableBytes());
      throw new CorruptedFrameException(
          "invalid frame: kind " + kindIndex + ", payload length " + payloadLength);
    }
    if (input.readableBytes() < Frame.LENGTH_BYTES + Frame.HEADER_BYTES + payloadLength) {
      return;
    }
    input.skipBytes(Frame.LENGTH_BYTES + Byte.BYTES);
    int callId = input.readInt();
    int methodId = input.readInt();
    byte[] payload = new byte[(int) payloadLength];
    input.readBytes(payload);
    output.add(
        new Frame(
            KINDS.get(kindIndex), callId, methodId, UnsafeByteOperations.unsafeWrap(payload)));
  }
}
