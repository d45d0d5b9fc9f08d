package dev.fdrepair.server.load;

import com.google.protobuf.Empty;
import dev.fdrepair.client.load.RowBlock;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes the blocks of one shard's load to its workers. It holds those of a small load until the
 * end, so that one task encodes them in buffers of the right size, which stay in the processor's
 * cache. Thread-safe.
 */
final class BlockQueue {
  /** One shard's queue leaves the rest of the pool to other shards and to the writers. */
  private static final int QUEUE_POOL_DIVISOR = 16;

  /** A load is small within this part of the pool. */
  private static final int HOLDING_POOL_DIVISOR = 128;

  /** The sizes of the columns are extrapolated from this part of the held bytes. */
  private static final int SAMPLE_DIVISOR = 32;

  private final LoadWorkers workers;
  private final MemoryAccount memory;
  private final long poolBytes;
  private final int cellCount;
  private final LongSet blockIds = new LongOpenHashSet();
  private final List<AppendBlockRequest> heldBlocks = new ArrayList<>();
  private boolean isHolding = true;

  BlockQueue(MemoryBudget budget, LoadPlan plan, LoadWorkers workers) {
    this.workers = workers;
    memory = budget.openAccount(MemoryPool.LOADS);
    poolBytes = budget.getLimitBytes(MemoryPool.LOADS);
    cellCount = plan.getColumnsCount() + (RowBlock.hasActionCell(plan) ? 1 : 0);
  }

  /** For a large load, it completes once a worker has taken the block, as backpressure. */
  synchronized CompletableFuture<Empty> appendBlock(AppendBlockRequest request) {
    if (blockIds.contains(request.getBlockId())) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    int blockBytes = RowBlock.getDecodedSize(request);
    if (isHolding
        && memory.getReservedBytes() + blockBytes <= poolBytes / HOLDING_POOL_DIVISOR
        && !memory.isPoolNearlyFull()
        && memory.tryReserveBytes(blockBytes)) {
      blockIds.add(request.getBlockId());
      heldBlocks.add(request);
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    submitHeldBlocks();
    long queuedBytes = memory.getReservedBytes();
    if (queuedBytes == 0) {
      // Writers that fill the pool release it only when they have received all of their rows.
      memory.forceReserveBytes(blockBytes);
    } else if (queuedBytes > poolBytes / QUEUE_POOL_DIVISOR
        || !memory.tryReserveBytes(blockBytes)) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "the load queue of shard " + request.getShard() + " is full");
    }
    blockIds.add(request.getBlockId());
    return submitBlocks(List.of(request));
  }

  synchronized boolean hasHeldBlocks() {
    return !heldBlocks.isEmpty();
  }

  /** Ends the holding. It precedes {@link LoadWorkers#finish}, also after a failure. */
  synchronized void submitHeldBlocks() {
    isHolding = false;
    if (!heldBlocks.isEmpty()) {
      var _ = submitBlocks(List.copyOf(heldBlocks));
      heldBlocks.clear();
    }
  }

  private CompletableFuture<Empty> submitBlocks(List<AppendBlockRequest> blocks) {
    long byteCount = blocks.stream().mapToLong(RowBlock::getDecodedSize).sum();
    var start = new CompletableFuture<Empty>();
    boolean isSubmitted =
        workers.trySubmitTask(sink -> {
          start.complete(Empty.getDefaultInstance());
          try {
            decodeBlocks(blocks, byteCount, sink);
          } finally {
            memory.releaseBytes(byteCount);
          }
        });
    if (!isSubmitted) {
      memory.releaseBytes(byteCount);
      start.complete(Empty.getDefaultInstance());
    }
    return start;
  }

  private void decodeBlocks(List<AppendBlockRequest> blocks, long byteCount, ShardRowSink sink) {
    byte[] buffer = new byte[blocks.stream().mapToInt(RowBlock::getDecodedSize).max().orElse(0)];
    long decodedBytes = 0;
    boolean isSampled = blocks.size() == 1;
    for (AppendBlockRequest block : blocks) {
      RowBlock.decodeRows(block, buffer, cellCount, sink);
      decodedBytes += RowBlock.getDecodedSize(block);
      if (!isSampled && decodedBytes > byteCount / SAMPLE_DIVISOR) {
        isSampled = true;
        sink.expectGrowth((double) byteCount / decodedBytes);
      }
    }
  }
}
