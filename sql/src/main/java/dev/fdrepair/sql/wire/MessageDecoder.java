package dev.fdrepair.sql.wire;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.netty.Listeners;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;

/** Splits the input into messages and answers encryption requests. Runs on the Netty thread. */
final class MessageDecoder extends ByteToMessageDecoder {
  private static final int MAX_UNAUTHENTICATED_BYTES = 10_000;
  private static final int MAX_MESSAGE_BYTES = 4 << 20;
  private static final int TLS_REQUEST_CODE = 80_877_103;
  private static final int GSS_REQUEST_CODE = 80_877_104;

  private final Listeners listeners;

  /** Holds a large message while it arrives. */
  private final MemoryAccount memory;

  private int bytesToDiscard;
  private volatile int maxMessageBytes = MAX_UNAUTHENTICATED_BYTES;
  private boolean isBeforeStartup = true;
  private int encryptionRequestCount;
  private boolean hasFailed;

  MessageDecoder(Listeners listeners, MemoryAccount memory) {
    this.memory = memory;
    this.listeners = listeners;
  }

  void allowLargeMessages() {
    maxMessageBytes = MAX_MESSAGE_BYTES;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    try {
      if (hasFailed) {
        input.skipBytes(input.readableBytes());
      } else if (bytesToDiscard > 0) {
        int byteCount = Math.min(bytesToDiscard, input.readableBytes());
        input.skipBytes(byteCount);
        bytesToDiscard -= byteCount;
      } else {
        decodeMessage(context.channel(), input, output);
      }
    } catch (SqlException failure) {
      hasFailed = true;
      input.skipBytes(input.readableBytes());
      context.fireExceptionCaught(failure);
    }
  }

  private void decodeMessage(Channel channel, ByteBuf input, List<Object> output) {
    int typeBytes = isBeforeStartup ? 0 : 1;
    if (!input.isReadable(typeBytes + Integer.BYTES)) {
      return;
    }
    int length = input.getInt(input.readerIndex() + typeBytes);
    checkLength(length);
    if (!input.isReadable(typeBytes + length)) {
      try {
        memory.resizeTo(length > MAX_UNAUTHENTICATED_BYTES ? 2L * length : 0);
      } catch (FdRepairException refusal) {
        refuseMessage(input, refusal, output);
      }
      return;
    }
    memory.forceResizeTo(0);
    char type = isBeforeStartup ? Message.STARTUP : (char) input.readUnsignedByte();
    byte[] body = new byte[length - Integer.BYTES];
    input.skipBytes(Integer.BYTES).readBytes(body);
    int code = isBeforeStartup && body.length == Integer.BYTES ? Ints.fromByteArray(body) : 0;
    if (code == TLS_REQUEST_CODE || code == GSS_REQUEST_CODE) {
      answerEncryptionRequest(channel, code, input);
    } else {
      isBeforeStartup = false;
      output.add(new Message(type, ByteBuffer.wrap(body)));
    }
  }

  /** Does nothing until the message's prefix has arrived. */
  private void refuseMessage(ByteBuf input, FdRepairException refusal, List<Object> output) {
    if (input.isReadable(1 + Integer.BYTES + Message.PREFIX_BYTES)) {
      char type = (char) input.readUnsignedByte();
      byte[] prefix = new byte[Message.PREFIX_BYTES];
      bytesToDiscard = input.readInt() - Integer.BYTES - prefix.length;
      input.readBytes(prefix);
      output.add(new Message(type, ByteBuffer.wrap(prefix), refusal));
    }
  }

  private void checkLength(int length) {
    if (length < Integer.BYTES || length > maxMessageBytes) {
      throw new SqlException(
          length < Integer.BYTES || isBeforeStartup
              ? SqlState.PROTOCOL_VIOLATION
              : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "expected a message length from 4 to %d bytes, but got %d",
          maxMessageBytes,
          length);
    }
  }

  private void answerEncryptionRequest(Channel channel, int code, ByteBuf remainingInput) {
    // Bytes that precede the handshake must not be taken for encrypted ones.
    if (remainingInput.isReadable()
        || ++encryptionRequestCount > 2
        || channel.pipeline().get(SslHandler.class) != null) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "unexpected data after an encryption request");
    }
    var _ =
        channel.writeAndFlush(
            channel.alloc().buffer(1).writeByte(code == TLS_REQUEST_CODE ? 'S' : 'N'));
    if (code == TLS_REQUEST_CODE) {
      listeners.startTls(channel);
    }
  }
}
