package dev.fdrepair.rpc.netty;

import dev.fdrepair.rpc.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.LongAdder;

/** Counts the socket bytes of all connections of one traffic class. It precedes TLS. */
@Sharable
final class TrafficCounter extends ChannelDuplexHandler {
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder writeCount = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();

  Transport.TrafficCount getCount() {
    return new Transport.TrafficCount(sentBytes.sum(), receivedBytes.sum(), writeCount.sum());
  }

  void recordWrite(int byteCount) {
    sentBytes.add(byteCount);
    writeCount.increment();
  }

  /** Adds the bytes that {@code other} has counted. */
  void addCount(TrafficCounter other) {
    writeCount.add(other.writeCount.sum());
    sentBytes.add(other.sentBytes.sum());
    receivedBytes.add(other.receivedBytes.sum());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    receivedBytes.add(((ByteBuf) message).readableBytes());
    super.channelRead(context, message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    recordWrite(((ByteBuf) message).readableBytes());
    super.write(context, message, promise);
  }
}
