package dev.fdrepair.rpc.exchange;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.RequestServer;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.proto.ExchangeChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles the messages that one worker receives, and discards duplicate chunks. Thread-safe;
 * only the worker's task may call the methods that block, except {@link #awaitConcurrently}.
 */
final class Mailbox {
  private static final int MAX_CHECKS_PER_REPEAT = 8;

  private final Scheduler scheduler;
  private final MemoryAccount memory;
  private final CompletableFuture<FdRepairException> closure = new CompletableFuture<>();
  private final RequestServer server;
  private CompletableFuture<LogicalWorkers> workerHost = new CompletableFuture<>();
  private final Map<MessageId, PartialMessage> messages = new HashMap<>();
  private final Map<Integer, CompletableFuture<Boolean>> firstChunksByTag = new HashMap<>();
  private int minimumTag;
  private boolean isOpened;
  private @Nullable FdRepairException closeReason;
  private final Map<Object, CompletableFuture<?>> awaitedFutures = new LinkedHashMap<>();

  /** Only the worker's task writes it. */
  private volatile long waitNanos;

  record MessageId(int tag, int senderIndex) {}

  /** {@code memory} is the worker's account, which is revoked when the mailbox closes. */
  Mailbox(Scheduler scheduler, MemoryAccount memory) {
    this.memory = memory;
    this.scheduler = scheduler;
    server = new RequestServer(scheduler, this::close);
  }

  RequestServer getRequestServer() {
    return server;
  }

  /** Yields the node's logical workers once they have started, and fails after the close. */
  synchronized CompletableFuture<LogicalWorkers> getWorkerHost() {
    return workerHost;
  }

  /** Calls {@code listener} with the reason, when the mailbox closes. It must not block. */
  void addCloseListener(Consumer<FdRepairException> listener) {
    Futures.onCompletion(closure, (reason, _) -> listener.accept(reason));
  }

  MemoryAccount getMemory() {
    return memory;
  }

  void addChunk(ExchangeChunk chunk) {
    checkBounds(chunk);
    PartialMessage message;
    CompletableFuture<Boolean> firstChunk;
    synchronized (this) {
      if (closeReason != null || chunk.getTag() < minimumTag) {
        return;
      }
      message = getMessage(chunk.getTag(), chunk.getSenderIndex());
      if (!message.receivedOffsets.add(chunk.getOffset())) {
        return;
      }
      try {
        memory.reserveBytes(chunk.getData().size());
      } catch (FdRepairException refusal) {
        close(refusal);
        return;
      }
      message.reservedBytes += chunk.getData().size();
      firstChunk = getFirstChunk(chunk.getTag());
    }
    firstChunk.complete(true);
    byte[] content = message.addChunk(chunk);
    if (content != null) {
      message.content.complete(content);
    }
  }

  /** Yields the message of {@code senderIndex} with {@code tag}, once it is complete. */
  CompletableFuture<byte[]> receiveMessage(int tag, int senderIndex) {
    return getMessage(tag, senderIndex).content;
  }

  /** Completes once any chunk with {@code tag} has arrived. It makes no message overdue. */
  synchronized CompletableFuture<Boolean> getFirstChunk(int tag) {
    return firstChunksByTag.computeIfAbsent(tag, _ -> new CompletableFuture<>());
  }

  /**
   * Returns the expected messages of which nothing has arrived since before the previous call. A
   * message is usually late and not lost, so the intervals at which it is returned double.
   */
  synchronized List<MessageId> listOverdueMessages() {
    List<MessageId> overdueIds = new ArrayList<>();
    messages.forEach((id, message) -> {
      int checkCount = message.checkCount++;
      boolean isDue =
          checkCount < MAX_CHECKS_PER_REPEAT
              ? Integer.bitCount(checkCount) == 1
              : checkCount % MAX_CHECKS_PER_REPEAT == 0;
      if (isDue && message.receivedOffsets.isEmpty()) {
        overdueIds.add(id);
      }
    });
    return overdueIds;
  }

  /** Returns the sender index of each message that is expected but incomplete. */
  synchronized List<Integer> listAwaitedSenders() {
    return messages.entrySet().stream()
        .filter(entry -> !entry.getValue().content.isDone())
        .map(entry -> entry.getKey().senderIndex())
        .toList();
  }

  byte[] awaitMessage(int tag, int senderIndex) {
    return awaitUnlessClosed(receiveMessage(tag, senderIndex));
  }

  /** Releases the messages with a tag below {@code tag}, all of which have been received. */
  synchronized void discardMessagesBefore(int tag) {
    minimumTag = tag;
    messages.forEach(
        (id, message) -> memory.releaseBytes(id.tag() < tag ? message.reservedBytes : 0));
    messages.keySet().removeIf(id -> id.tag() < tag);
    firstChunksByTag.keySet().removeIf(earlierTag -> earlierTag < tag);
  }

  /** Awaits {@code future}, and fails it if the mailbox closes first. */
  @CanIgnoreReturnValue
  <T> T awaitUnlessClosed(CompletableFuture<T> future) {
    long startNanos = scheduler.getNanoTime();
    T result = awaitConcurrently(future);
    waitNanos = getWaitNanos() + scheduler.getNanoTime() - startNanos;
    return result;
  }

  /** Like {@link #awaitUnlessClosed} for any task. It adds nothing to {@link #getWaitNanos}. */
  <T> T awaitConcurrently(CompletableFuture<T> future) {
    var key = new Object();
    synchronized (this) {
      checkOpen();
      awaitedFutures.put(key, future);
    }
    try {
      return scheduler.await(future);
    } finally {
      synchronized (this) {
        awaitedFutures.remove(key);
      }
    }
  }

  long getWaitNanos() {
    return waitNanos;
  }

  synchronized boolean isClosed() {
    return closeReason != null;
  }

  synchronized void checkOpen() {
    if (closeReason != null) {
      throw closeReason;
    }
  }

  synchronized boolean isOpened() {
    return isOpened;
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
    firstChunksByTag.clear();
    server.close();
    var refusal = new FdRepairException(ErrorCode.UNAVAILABLE, "the worker has ended");
    workerHost.completeExceptionally(refusal);
    workerHost = CompletableFuture.failedFuture(refusal);
    memory.revoke(reason);
    List.copyOf(awaitedFutures.values()).forEach(future -> future.completeExceptionally(reason));
    closure.complete(reason);
  }

  private static void checkBounds(ExchangeChunk chunk) {
    int byteCount = chunk.getData().size();
    if (chunk.getOffset() < 0 || (long) chunk.getOffset() + byteCount > chunk.getMessageLength()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "a chunk of %d bytes at offset %d lies outside its message of %d bytes"
              .formatted(byteCount, chunk.getOffset(), chunk.getMessageLength()));
    }
  }

  private synchronized PartialMessage getMessage(int tag, int senderIndex) {
    checkOpen();
    return messages.computeIfAbsent(new MessageId(tag, senderIndex), _ -> new PartialMessage());
  }

  /** Holds only bytes that have arrived, so a wrong message length allocates nothing. */
  private static final class PartialMessage {
    final CompletableFuture<byte[]> content = new CompletableFuture<>();
    private final SortedMap<Integer, byte[]> chunksByOffset = new TreeMap<>();

    /** Guarded by the mailbox. */
    final Set<Integer> receivedOffsets = new TreeSet<>();

    /** Guarded by the mailbox. */
    long reservedBytes;

    /** Guarded by the mailbox. */
    int checkCount;

    private long receivedBytes;
    private boolean isComplete;

    /** Returns the message if {@code chunk} has completed it, which happens only once. */
    synchronized byte @Nullable [] addChunk(ExchangeChunk chunk) {
      if (isComplete) {
        return null;
      }
      chunksByOffset.put(chunk.getOffset(), chunk.getData().toByteArray());
      receivedBytes += chunk.getData().size();
      if (receivedBytes < chunk.getMessageLength()) {
        return null;
      }
      isComplete = true;
      byte[][] chunks = chunksByOffset.values().toArray(byte[][]::new);
      chunksByOffset.clear();
      return chunks.length == 1 ? chunks[0] : Bytes.concat(chunks);
    }
  }
}
