package dev.fdrepair.rpc.netty;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a connection's bytes into frames. An unauthenticated peer may send only small ones. */
final class FrameDecoder extends ByteToMessageDecoder {
  /** Most of it is the caller's address list, which can be longer than this process's. */
  private static final int MAX_HANDSHAKE_BYTES = 1_024 + 8 * ClusterConfig.MAX_NODE_ID_COUNT;

  private static final int MAX_UNRESERVED_BYTES = 16 << 10;

  /** A payload is in a direct buffer, on the heap and in the parsed message. */
  private static final int PAYLOAD_COPY_COUNT = 3;

  private static final List<Frame.Kind> KINDS = List.of(Frame.Kind.values());

  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;

  /** Holds a client's large frame while it arrives. Null between nodes, which are never refused. */
  private @Nullable MemoryAccount memory;

  private int bytesToDiscard;

  /** Makes the decoder answer and discard a large request that does not fit in {@code account}. */
  void setMemory(MemoryAccount account) {
    memory = account;
  }

  void allowLargeFrames() {
    maxPayloadBytes = Transport.MAX_MESSAGE_BYTES;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int discardedBytes = Math.min(bytesToDiscard, input.readableBytes());
    input.skipBytes(discardedBytes);
    bytesToDiscard -= discardedBytes;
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
      reservePayload(context, input, (int) payloadLength);
      return;
    }
    if (memory != null && payloadLength > MAX_UNRESERVED_BYTES) {
      memory.forceResizeTo(0);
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

  private void reservePayload(ChannelHandlerContext context, ByteBuf input, int payloadLength) {
    if (memory == null || payloadLength <= MAX_UNRESERVED_BYTES) {
      return;
    }
    try {
      memory.resizeTo((long) PAYLOAD_COPY_COUNT * payloadLength);
    } catch (FdRepairException refusal) {
      int callId = input.skipBytes(Frame.LENGTH_BYTES + Byte.BYTES).readInt();
      bytesToDiscard = Integer.BYTES + payloadLength;
      if (callId != Frame.NO_CALL_ID) {
        var _ = context.writeAndFlush(Frame.encodeError(callId, refusal));
      }
    }
  }
}
