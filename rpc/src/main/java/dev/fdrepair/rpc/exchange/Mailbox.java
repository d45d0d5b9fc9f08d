package dev.fdrepair.rpc.exchange;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles the messages that one worker receives, and discards duplicate chunks. Thread-safe;
 * only the worker's task may call the methods that block.
 */
final class Mailbox {
  private final Scheduler scheduler;
  private final Runnable closeAction;
  private final Map<MessageId, PartialMessage> messages = new HashMap<>();
  private int minimumTag;
  private boolean isOpened;
  private @Nullable FdRepairException closeReason;
  private @Nullable CompletableFuture<?> awaitedFuture;

  private record MessageId(int tag, int senderIndex) {}

  Mailbox(Scheduler scheduler, Runnable closeAction) {
    this.scheduler = scheduler;
    this.closeAction = closeAction;
  }

  void addChunk(ExchangeChunk chunk) {
    PartialMessage message;
    synchronized (this) {
      if (closeReason != null || chunk.getTag() < minimumTag) {
        return;
      }
      message = getMessage(chunk.getTag(), chunk.getSenderIndex());
    }
    if (message.addChunk(chunk)) {
      message.content.complete(message.buffer);
    }
  }

  /** Yields the message of {@code senderIndex} with {@code tag}, once it is complete. */
  CompletableFuture<byte[]> receiveMessage(int tag, int senderIndex) {
    return getMessage(tag, senderIndex).content;
  }

  byte[] awaitMessage(int tag, int senderIndex) {
    return awaitUnlessClosed(receiveMessage(tag, senderIndex));
  }

  /** Releases the messages with a tag below {@code tag}, all of which have been received. */
  synchronized void discardMessagesBefore(int tag) {
    minimumTag = tag;
    messages.keySet().removeIf(id -> id.tag() < tag);
  }

  /** Awaits {@code future}, and fails it if the mailbox closes first. */
  @CanIgnoreReturnValue
  <T> T awaitUnlessClosed(CompletableFuture<T> future) {
    synchronized (this) {
      checkOpen();
      awaitedFuture = future;
    }
    return scheduler.await(future);
  }

  synchronized boolean isClosed() {
    return closeReason != null;
  }

  synchronized void checkOpen() {
    if (closeReason != null) {
      throw closeReason;
    }
  }

  synchronized void markOpened() {
    isOpened = true;
  }

  synchronized void closeIfUnopened() {
    if (!isOpened) {
      close(
          new FdRepairException(ErrorCode.UNAVAILABLE, "the worker joined its exchange too late"));
    }
  }

  /** Makes the current and all later blocking calls throw {@code reason}. */
  synchronized void close(FdRepairException reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    messages.clear();
    if (awaitedFuture != null) {
      awaitedFuture.completeExceptionally(reason);
      awaitedFuture = null;
    }
    closeAction.run();
  }

  private synchronized PartialMessage getMessage(int tag, int senderIndex) {
    checkOpen();
    return messages.computeIfAbsent(new MessageId(tag, senderIndex), _ -> new PartialMessage());
  }

  private static final class PartialMessage {
    final CompletableFuture<byte[]> content = new CompletableFuture<>();
    private final Set<Integer> receivedOffsets = new HashSet<>();
    private byte @Nullable [] buffer;
    private int receivedBytes;

    /** Returns whether {@code chunk} has completed the message, which is true only once. */
    synchronized boolean addChunk(ExchangeChunk chunk) {
      if (!receivedOffsets.add(chunk.getOffset())) {
        return false;
      }
      if (buffer == null) {
        buffer = new byte[chunk.getMessageLength()];
      }
      chunk.getData().copyTo(buffer, chunk.getOffset());
      receivedBytes += chunk.getData().size();
      return receivedBytes == buffer.length;
    }
  }
}
