package dev.fdrepair.sql.wire;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes messages from the Netty thread to the session's thread. It stops reading from the socket
 * while the session is behind. After the last message it yields Terminate.
 */
final class MessageQueue extends SimpleChannelInboundHandler<Message> {
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /** The approximate heap size of an empty message. */
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  private final Channel channel;
  private final MemoryAccount memory;
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();

  /** Held back until the end of the socket read, so that the session's thread wakes up once. */
  private final List<Message> receivedMessages = new ArrayList<>();

  private volatile @Nullable SqlException inputError;
  private @Nullable Message peekedMessage;
  private Duration timeout;
  private volatile boolean isAwaitingInput;

  MessageQueue(Channel channel, Duration timeout, MemoryAccount memory) {
    super(Message.class);
    this.memory = memory;
    this.channel = channel;
    this.timeout = timeout;
  }

  /** Sets the time without a message after which the connection ends. Zero means no limit. */
  void setTimeout(Duration newTimeout) {
    timeout = newTimeout;
  }

  /** Blocks until there is a next message, and returns it without removing it. */
  Message peekMessage() {
    if (peekedMessage == null) {
      isAwaitingInput = true;
      peekedMessage = awaitMessage();
      isAwaitingInput = false;
    }
    return peekedMessage;
  }

  /** Terminate is never removed, so that every enclosing loop sees it. */
  Message takeMessage() {
    Message message = peekMessage();
    if (message.type() != Message.TERMINATE) {
      peekedMessage = null;
    }
    return message;
  }

  boolean isAwaitingInput() {
    return isAwaitingInput;
  }

  /** Returns why the input has ended, unless the client ended it. */
  Optional<SqlException> findInputError() {
    return Optional.ofNullable(inputError);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message message) {
    queuedBytes.addAndGet(getWeight(message));
    memory.forceReserveBytes(getWeight(message));
    receivedMessages.add(message);
    updateAutoRead();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    messages.addAll(receivedMessages);
    receivedMessages.clear();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    receivedMessages.add(createTerminate());
    channelReadComplete(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof SqlException error) {
      inputError = error;
      receivedMessages.add(createTerminate());
      channelReadComplete(context);
    } else {
      var _ = context.close();
    }
  }

  private Message awaitMessage() {
    try {
      Message message =
          timeout.isZero()
              ? messages.take()
              : messages.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (message == null) {
        inputError =
            new SqlException(
                SqlState.CONNECTION_FAILURE,
                "terminating the connection after %d s without a message",
                timeout.toSeconds());
        return createTerminate();
      }
      memory.releaseBytes(message.type() == Message.TERMINATE ? 0 : getWeight(message));
      int oldBytes = queuedBytes.getAndAdd(-getWeight(message));
      if (oldBytes > MAX_QUEUED_BYTES && oldBytes - getWeight(message) <= MAX_QUEUED_BYTES) {
        channel.eventLoop().execute(this::updateAutoRead);
      }
      return message;
    } catch (InterruptedException _) {
      throw SqlException.ofCancellation();
    }
  }

  private void updateAutoRead() {
    channel.config().setAutoRead(queuedBytes.get() <= MAX_QUEUED_BYTES);
  }

  private static int getWeight(Message message) {
    return MESSAGE_OVERHEAD_BYTES + message.getSize();
  }

  private static Message createTerminate() {
    return new Message(Message.TERMINATE, ByteBuffer.allocate(0));
  }
}
