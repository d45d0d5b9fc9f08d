package dev.fdrepair.client.load;

import com.google.protobuf.Empty;
import dev.fdrepair.client.load.proto.AppendBatchRequest;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the partly filled blocks with which the splits of one process end. A feed on 400 nodes has
 * 20 rows per pair of a sender and a shard, so one request carries all of a node's blocks, of
 * several loads. Thread-safe.
 */
public final class BlockBatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockBatcher.class);

  /** Blocks are held until the mean request has this size. Each request costs several packets. */
  private static final int MIN_BATCH_BYTES = 256 << 10;

  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_HELD_BYTES = 32 << 20;

  /** A flush costs a call to each node, so a large cluster holds its blocks for longer. */
  private static final long HOLD_MILLIS_PER_NODE = 25;

  private static final long MIN_HOLD_MILLIS = 2_000;
  private static final long MAX_HOLD_MILLIS = 10_000;
  private static final Duration SPARE_BUFFER_TIMEOUT = Duration.ofSeconds(2);

  /** More would queue in the network in front of client requests. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 1 << 20;

  /** No memory account has the buffers between two splits. */
  private static final int MAX_SPARE_SPLIT_COUNT = 2;

  private final Scheduler scheduler;
  private final LeaderCalls leaders;
  private final BooleanSupplier expectsMoreBlocks;
  private final Map<Integer, List<Block>> heldBlocksByNode = new LinkedHashMap<>();
  private final Queue<Batch> unsentBatches = new ArrayDeque<>();
  private final Deque<Deque<byte[]>> spareBuffers = new ArrayDeque<>();
  private CompletableFuture<Boolean> queueEnd = CompletableFuture.completedFuture(true);
  private long heldBytes;
  private long unacknowledgedBytes;
  private long flushCount;

  record Block(int nodeId, AppendBlockRequest request, CompletableFuture<Empty> acknowledgement) {
    int getSize() {
      return request.getRows().size();
    }
  }

  private record Batch(int nodeId, List<Block> blocks, long byteCount) {}

  /** {@code expectsMoreBlocks} tells whether another source is about to be read. */
  public BlockBatcher(LeaderCalls leaders, BooleanSupplier expectsMoreBlocks) {
    this.scheduler = leaders.calls().scheduler();
    this.leaders = leaders;
    this.expectsMoreBlocks = expectsMoreBlocks;
  }

  public boolean expectsMoreBlocks() {
    return expectsMoreBlocks.getAsBoolean();
  }

  /** Returns buffers that an earlier split has left, for the caller alone. */
  synchronized Deque<byte[]> takeBuffers() {
    return spareBuffers.isEmpty() ? new ArrayDeque<>() : spareBuffers.pop();
  }

  /**
   * Sends {@code blocks} soon, in about their order. It waits while earlier ones are unsent.
   *
   * @param buffers for the split of the next source, because new ones would survive a garbage
   *     collection each time
   */
  void addBlocks(List<Block> blocks, Deque<byte[]> buffers) {
    scheduler.await(getQueueEnd());
    boolean holdsBlocks = expectsMoreBlocks();
    synchronized (this) {
      if (holdsBlocks && spareBuffers.size() < MAX_SPARE_SPLIT_COUNT) {
        spareBuffers.push(buffers);
        scheduler.schedule(SPARE_BUFFER_TIMEOUT, () -> dropBuffers(buffers));
      }
      boolean wasEmpty = heldBlocksByNode.isEmpty();
      for (Block block : blocks) {
        heldBlocksByNode.computeIfAbsent(block.nodeId(), _ -> new ArrayList<>()).add(block);
        heldBytes += block.getSize();
      }
      if (!holdsBlocks
          || heldBytes
              >= Math.min(MAX_HELD_BYTES, (long) MIN_BATCH_BYTES * heldBlocksByNode.size())) {
        flushBlocks(flushCount);
      } else if (wasEmpty) {
        long flushIndex = flushCount;
        scheduler.schedule(
            Duration.ofMillis(
                Math.clamp(
                    HOLD_MILLIS_PER_NODE * heldBlocksByNode.size(),
                    MIN_HOLD_MILLIS,
                    MAX_HOLD_MILLIS)),
            () -> {
              flushBlocks(flushIndex);
              sendBatches();
            });
      }
    }
    sendBatches();
  }

  private synchronized void dropBuffers(Deque<byte[]> buffers) {
    if (spareBuffers.remove(buffers)) {
      buffers.clear();
    }
  }

  private synchronized CompletableFuture<Boolean> getQueueEnd() {
    return queueEnd;
  }

  /** Does nothing if the flush {@code flushIndex} has happened. */
  private synchronized void flushBlocks(long flushIndex) {
    if (flushIndex != flushCount) {
      return;
    }
    flushCount++;
    heldBlocksByNode.forEach((nodeId, blocks) -> {
      for (int start = 0, end = 0; start < blocks.size(); start = end) {
        long byteCount = blocks.get(end++).getSize();
        while (end < blocks.size() && byteCount + blocks.get(end).getSize() <= MAX_BATCH_BYTES) {
          byteCount += blocks.get(end++).getSize();
        }
        unsentBatches.add(new Batch(nodeId, List.copyOf(blocks.subList(start, end)), byteCount));
      }
    });
    heldBlocksByNode.clear();
    heldBytes = 0;
    if (queueEnd.isDone()) {
      queueEnd = new CompletableFuture<>();
    }
  }

  /** Any acknowledgement admits the next batch, so a slow node delays no other. */
  private void sendBatches() {
    List<Batch> batches = new ArrayList<>();
    CompletableFuture<Boolean> reachedEnd = null;
    synchronized (this) {
      while (!unsentBatches.isEmpty() && unacknowledgedBytes < MAX_UNACKNOWLEDGED_BYTES) {
        batches.add(unsentBatches.remove());
        unacknowledgedBytes += batches.getLast().byteCount();
      }
      if (unsentBatches.isEmpty()) {
        reachedEnd = queueEnd;
        queueEnd = CompletableFuture.completedFuture(true);
      }
    }
    batches.forEach(this::sendBatch);
    if (reachedEnd != null) {
      reachedEnd.complete(true);
    }
  }

  private void sendBatch(Batch batch) {
    AppendBatchRequest.Builder request = AppendBatchRequest.newBuilder();
    batch.blocks().forEach(block -> request.addBlocks(block.request()));
    CompletableFuture<?> end =
        leaders
            .callNode(batch.nodeId(), LoadMethods.APPEND_BATCH, request.build())
            .thenCompose(response ->
                Futures.collectResults(
                    response.getRefusedIndexesList().stream()
                        .map(index -> repeatBlock(batch.blocks().get(index)))
                        .toList()));
    Futures.onCompletion(
        end,
        (_, failure) -> {
          if (failure != null) {
            LOGGER.info("Node {} has not taken a batch: {}", batch.nodeId(), failure.getMessage());
          }
          batch.blocks().forEach(block -> completeBlock(block, failure));
          synchronized (this) {
            unacknowledgedBytes -= batch.byteCount();
          }
          sendBatches();
        });
  }

  /** A single request reports why the shard refuses the block, and is retried if that can help. */
  private CompletableFuture<Boolean> repeatBlock(Block block) {
    return leaders
        .callNode(block.nodeId(), LoadMethods.APPEND_BLOCK, block.request())
        .handle((_, failure) -> {
          if (failure != null) {
            LOGGER.info("Node {} has refused a block: {}", block.nodeId(), failure.getMessage());
          }
          completeBlock(block, failure);
          return true;
        });
  }

  private static void completeBlock(Block block, @Nullable Throwable failure) {
    if (failure == null) {
      block.acknowledgement().complete(Empty.getDefaultInstance());
    } else {
      block.acknowledgement().completeExceptionally(FdRepairException.from(failure));
    }
  }
}
