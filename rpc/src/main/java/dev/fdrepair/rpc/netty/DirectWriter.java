package dev.fdrepair.rpc.netty;

import dev.fdrepair.core.env.ThreadPriorities;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a small frame of a quiet connection to the socket, on the calling thread. Netty would wake
 * its event loop for that, which costs more than the write; see journal/design/request-wake-ups.md.
 *
 * <p>TLS records must reach the socket in the order of their encryption. So this handler directly
 * follows TLS in the pipeline, and writes only while no write of the pipeline is incomplete.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class DirectWriter extends ChannelOutboundHandlerAdapter {
  /** A frame of this size fits one TLS record. */
  private static final int MAX_FRAME_BYTES = 16_000;

  /** The JDK's TLS engine demands space for its largest record. */
  private static final int MAX_RECORD_BYTES = 17 << 10;

  /** The event loop combines frames that follow each other more closely into one packet. */
  static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(1);

  /** Has at most one element for each thread that has written at the same time. */
  private static final Deque<Buffers> FREE_BUFFERS = new ConcurrentLinkedDeque<>();

  /** Holds the time of each thread's last frame, to any connection. */
  private static final ThreadLocal<long[]> LAST_FRAME_NANOS =
      ThreadLocal.withInitial(() -> new long[] {System.nanoTime() - MIN_WRITE_INTERVAL.toNanos()});

  private final long minIntervalNanos;
  private @Nullable Output output;
  private int incompleteWriteCount;
  private long lastWriteNanos;

  /** The end of a direct write that the socket has not accepted. It precedes all later bytes. */
  private @Nullable ByteBuf remainder;

  private record Buffers(ByteBuffer frame, ByteBuffer record) {}

  /**
   * @param socketContext passes its writes to the socket without encrypting them
   */
  private record Output(
      ChannelHandlerContext socketContext,
      WritableByteChannel socket,
      @Nullable SSLEngine engine,
      TrafficCounter counter) {}

  DirectWriter(Duration minInterval) {
    this.minIntervalNanos = minInterval.toNanos();
    this.lastWriteNanos = System.nanoTime() - minIntervalNanos;
  }

  /** Permits direct writes. It runs on the event loop, after the connection's handshakes. */
  synchronized void start(Channel channel) {
    ChannelPipeline pipeline = channel.pipeline();
    SslHandler tls = pipeline.get(SslHandler.class);
    output =
        new Output(
            pipeline.context(tls == null ? this : tls),
            (WritableByteChannel) ((AbstractNioChannel) channel).unsafe().ch(),
            tls == null ? null : tls.engine(),
            pipeline.get(TrafficCounter.class));
  }

  /**
   * Returns false if the caller must pass {@code frame} to the pipeline. A failure closes the
   * connection. Thread-safe, and never waits for the socket.
   */
  boolean tryWriteFrame(ByteBuf frame) {
    // The event loop must not wait for a lock whose holder has a low priority.
    if (frame.readableBytes() > MAX_FRAME_BYTES || ThreadPriorities.isBackgroundThread()) {
      return false;
    }
    // A thread that sends to many connections would otherwise make all of their system calls.
    long[] lastFrameNanos = LAST_FRAME_NANOS.get();
    long nowNanos = System.nanoTime();
    boolean isBusyThread = nowNanos - lastFrameNanos[0] < minIntervalNanos;
    lastFrameNanos[0] = nowNanos;
    Output target;
    IOException failure = null;
    synchronized (this) {
      target = output;
      boolean isBusy = isBusyThread || nowNanos - lastWriteNanos < minIntervalNanos;
      lastWriteNanos = nowNanos;
      if (target == null || incompleteWriteCount > 0 || isBusy) {
        return false;
      }
      try {
        if (writeFrame(target, frame)) {
          return true;
        }
      } catch (IOException writeFailure) {
        output = null;
        failure = writeFailure;
      }
    }
    ChannelHandlerContext context = target.socketContext();
    if (failure != null) {
      context.fireExceptionCaught(failure);
    } else {
      context.executor().execute(() -> writeRemainder(context));
    }
    return true;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    Output target;
    synchronized (this) {
      incompleteWriteCount++;
      target = output;
    }
    if (target != null) {
      writeRemainder(target.socketContext());
    }
    context.write(message, promise.unvoid().addListener(_ -> completeWrite()));
  }

  /** TLS sends a last record when it is closed. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    Output target;
    synchronized (this) {
      target = output;
      output = null;
    }
    if (target != null) {
      writeRemainder(target.socketContext());
    }
    context.close(promise);
  }

  /** Returns false if there is a {@link #remainder}. */
  private boolean writeFrame(Output target, ByteBuf frame) throws IOException {
    Buffers buffers =
        Objects.requireNonNullElseGet(FREE_BUFFERS.pollFirst(), DirectWriter::allocateBuffers);
    try {
      ByteBuffer bytes = buffers.frame().clear().put(frame.nioBuffer()).flip();
      SSLEngine engine = target.engine();
      if (engine != null) {
        SSLEngineResult result = engine.wrap(bytes, buffers.record().clear());
        if (result.getStatus() != SSLEngineResult.Status.OK || bytes.hasRemaining()) {
          throw new SSLException("cannot encrypt a frame: " + result);
        }
        bytes = buffers.record().flip();
      }
      target.counter().recordWrite(target.socket().write(bytes));
      if (!bytes.hasRemaining()) {
        return true;
      }
      remainder = Unpooled.buffer(bytes.remaining()).writeBytes(bytes);
      incompleteWriteCount++;
      return false;
    } finally {
      FREE_BUFFERS.addFirst(buffers);
    }
  }

  private void writeRemainder(ChannelHandlerContext socketContext) {
    ByteBuf bytes;
    synchronized (this) {
      bytes = remainder;
      remainder = null;
    }
    if (bytes != null) {
      socketContext.writeAndFlush(bytes).addListener(_ -> completeWrite());
    }
  }

  private synchronized void completeWrite() {
    incompleteWriteCount--;
  }

  private static Buffers allocateBuffers() {
    return new Buffers(
        ByteBuffer.allocateDirect(MAX_FRAME_BYTES), ByteBuffer.allocateDirect(MAX_RECORD_BYTES));
  }
}
