package dev.fdrepair.client.load;

import com.google.protobuf.Empty;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one part of a source on all cores and sends its rows to the shards.
 *
 * <p>Each thread buffers about {@link #BUFFER_BYTES}, whatever the shard count, and has at most
 * {@link #MAX_UNACKNOWLEDGED_BYTES} in flight. After a shard has failed, its rows are counted but
 * not sent, so that the shard's row count check fails and the next attempt repeats it.
 */
public final class PartSender {
  private static final int BUFFER_BYTES = 32 << 20;

  private static final int MAX_UNACKNOWLEDGED_BYTES = 16 << 20;

  private static final int PROGRESS_ROW_COUNT = 4096;

  private final NodeCalls calls;
  private final LeaderCalls leaders;
  private final BlockBatcher batcher;
  private final LoadPlan plan;
  private final BadRowCollector badRows;
  private final RowPartitioner partitioner;
  private final Map<Integer, Integer> nodeByShard;
  private final IntPredicate compressesFor;
  private final int blockBytes;
  private final ConcurrentSkipListMap<Integer, RuntimeException> failuresBySplit =
      new ConcurrentSkipListMap<>();
  private final Queue<CompletableFuture<Empty>> batchedBlocks = new ConcurrentLinkedQueue<>();
  private volatile boolean isCancelled;

  /**
   * Creates the sender of one part.
   *
   * @param nodeByShard the shards to load, and the node that takes each one's rows
   * @param compressesFor accepts the nodes whose blocks are compressed
   */
  public PartSender(
      LeaderCalls leaders,
      BlockBatcher batcher,
      LoadPlan plan,
      Map<Integer, Integer> nodeByShard,
      IntPredicate compressesFor) {
    this.compressesFor = compressesFor;
    int shardCount = plan.getShardCount();
    this.batcher = batcher;
    this.calls = leaders.calls();
    this.leaders = leaders;
    this.plan = plan;
    this.badRows = new BadRowCollector(plan.getMaxBadRowCount());
    this.partitioner = new RowPartitioner(plan, shardCount);
    this.nodeByShard = new ConcurrentHashMap<>(nodeByShard);
    this.blockBytes = Math.min(RowBlock.MAX_ORDINARY_BYTES, BUFFER_BYTES / shardCount);
  }

  /**
   * Blocks until every row is read, and returns the number of rows of each shard. A failure stops
   * only the later splits, so it is the first one of the source. The caller then checks {@link
   * #listBadRows}: after too many of them, no further row is sent. The last rows are still on their
   * way until {@link #getCompletion}.
   *
   * @param memory limits the number of splits that are read at the same time
   * @param progressListener receives, on any thread, the number of rows read since its last call
   */
  public long[] sendRows(
      RowSource source, int part, MemoryAccount memory, LongConsumer progressListener) {
    long[] rowCounts = new long[partitioner.getShardCount()];

    calls
        .scheduler()
        .runInParallel(
            source.getSplitCount(),
            split -> {
              try (MemoryAccount splitMemory = memory.openChild()) {
                var sender = new SplitSender(source, part, split, progressListener);
                sender.awaitMemory(splitMemory);
                sender.sendSplit();
                synchronized (rowCounts) {
                  Arrays.setAll(rowCounts, shard -> rowCounts[shard] + sender.rowCounts[shard]);
                }
              } catch (RuntimeException failure) {
                failuresBySplit.put(split, failure);
              }
            });
    if (!failuresBySplit.isEmpty() && !badRows.isOverLimit()) {
      throw failuresBySplit.firstEntry().getValue();
    }
    return rowCounts;
  }

  /** Completes once the rows of a finished {@link #sendRows} are acknowledged. */
  public CompletableFuture<?> getCompletion() {
    return Futures.collectResults(
        badRows.isOverLimit() ? List.<CompletableFuture<Empty>>of() : List.copyOf(batchedBlocks));
  }

  /** Returns the first bad rows in order, which are all unless they exceed the plan's limit. */
  public List<BadRow> listBadRows() {
    return badRows.listRows();
  }

  /** Makes {@link #sendRows} throw soon. Any thread may call this. */
  public void cancel() {
    isCancelled = true;
  }

  private CompletableFuture<Empty> skipShardOnFailure(
      int shard, CompletableFuture<Empty> acknowledgement) {
    return acknowledgement.exceptionally(cause -> {
      NodeCalls.requireRetryable(cause);
      nodeByShard.remove(shard);
      return Empty.getDefaultInstance();
    });
  }

  private record SentBlock(CompletableFuture<Empty> acknowledgement, int size) {}

  /** The buffers of one split, which one task owns. */
  private final class SplitSender implements RowSink {
    private final RowSource source;
    private final int part;
    private final int split;
    private final LongConsumer progressListener;
    private final long[] rowCounts = new long[partitioner.getShardCount()];
    private final @Nullable RowBlock[] openBlocks = new RowBlock[partitioner.getShardCount()];
    private final Queue<SentBlock> sentBlocks = new ArrayDeque<>();
    private final RowMapper mapper;
    private Deque<byte[]> spareBuffers = new ArrayDeque<>();
    private int unacknowledgedBytes;
    private int unreportedRowCount;

    SplitSender(RowSource source, int part, int split, LongConsumer progressListener) {
      this.source = source;
      this.part = part;
      this.split = split;
      this.mapper = new RowMapper(plan, source);
      this.progressListener = progressListener;
    }

    void awaitMemory(MemoryAccount memory) {
      memory.awaitBytes(
          source.estimateHeapBytes(split)
              + (long) blockBytes * openBlocks.length
              + MAX_UNACKNOWLEDGED_BYTES,
          delay -> {
            reportProgress();
            calls.scheduler().sleep(delay);
          });
    }

    void sendSplit() {
      spareBuffers = batcher.takeBuffers();
      reportProgress();
      source.readSplit(
          split,
          this,
          (position, cause, cells) -> addBadRow(position, ErrorCode.INVALID_INPUT, cause, cells));
      sendOpenBlocks();
      awaitAcknowledgements(0);
      reportProgress();
    }

    @Override
    public void addRow(byte[] buffer, int[] offsets, int[] lengths, long position) {
      int cellBytes;
      try {
        mapper.mapRow(buffer, offsets, lengths);
        cellBytes = partitioner.checkRow(buffer, mapper.getOffsets(), mapper.getLengths());
      } catch (RowMapper.LostValueException failure) {
        throw new FdRepairException(
            failure.getCode(),
            source.describePosition(split, position) + ": " + failure.getMessage(),
            failure);
      } catch (FdRepairException failure) {
        addBadRow(
            position,
            failure.getCode(),
            String.valueOf(failure.getMessage()),
            RowBuilder.copyCells(buffer, offsets, lengths));
        return;
      }
      if (!badRows.isOverLimit()) {
        appendRow(buffer, mapper.getOffsets(), mapper.getLengths(), position, cellBytes);
      }
      if (++unreportedRowCount == PROGRESS_ROW_COUNT) {
        reportProgress();
      }
    }

    private void addBadRow(
        long position, ErrorCode code, String cause, List<@Nullable Value> cells) {
      long sourceTag = SourceTag.packTag(part, split, position);
      badRows.addRow(
          BadRow.newBuilder()
              .setSourceTag(sourceTag)
              .setCode(code.name())
              .setLocation(source.describePosition(split, position))
              .setCause(cause),
          cells);
      if (badRows.isCompleteBefore(sourceTag)) {
        throw new FdRepairException(code, "the input has too many bad rows");
      }
    }

    private void appendRow(
        byte[] buffer, int[] offsets, int[] lengths, long position, int cellBytes) {
      int shard = partitioner.getShard(buffer, offsets, lengths);
      long sourceTag = SourceTag.packTag(part, split, position);
      int maxSize = RowBlock.getMaxEncodedSize(lengths.length, cellBytes);
      RowBlock block = openBlocks[shard];
      if (block == null || block.getFreeBytes() < maxSize) {
        sendBlock(shard);
        int capacity = Math.max(blockBytes, maxSize);
        block =
            spareBuffers.isEmpty()
                ? new RowBlock(sourceTag, capacity, /* isPreallocated= */ block != null)
                : new RowBlock(sourceTag, capacity, spareBuffers.pop());
        openBlocks[shard] = block;
      }
      block.addRow(buffer, offsets, lengths, sourceTag, maxSize);
      rowCounts[shard]++;
    }

    /** The senders start at different shards. */
    private void sendOpenBlocks() {
      int firstShard = Math.floorMod(Hashes.combineHashes(part, split), openBlocks.length);
      List<BlockBatcher.Block> blocks = new ArrayList<>();
      for (int i = 0; i < openBlocks.length; i++) {
        int shard = (firstShard + i) % openBlocks.length;
        RowBlock block = openBlocks[shard];
        Integer nodeId = nodeByShard.get(shard);
        if (block != null && nodeId != null) {
          var acknowledgement = new CompletableFuture<Empty>();
          blocks.add(
              new BlockBatcher.Block(nodeId, createRequest(shard, nodeId, block), acknowledgement));
          batchedBlocks.add(skipShardOnFailure(shard, acknowledgement));
          openBlocks[shard] = null;
        }
      }
      batcher.addBlocks(blocks, spareBuffers);
      batchedBlocks.removeIf(block -> block.state() == Future.State.SUCCESS);
    }

    private void sendBlock(int shard) {
      RowBlock block = openBlocks[shard];
      Integer nodeId = nodeByShard.get(shard);
      if (block == null || nodeId == null) {
        return;
      }
      AppendBlockRequest request = createRequest(shard, nodeId, block);
      CompletableFuture<Empty> acknowledgement =
          leaders.callNode(nodeId, LoadMethods.APPEND_BLOCK, request);
      sentBlocks.add(
          new SentBlock(skipShardOnFailure(shard, acknowledgement), request.getRows().size()));
      openBlocks[shard] = null;
      unacknowledgedBytes += request.getRows().size();
      awaitAcknowledgements(MAX_UNACKNOWLEDGED_BYTES);
    }

    private AppendBlockRequest createRequest(int shard, int nodeId, RowBlock block) {
      AppendBlockRequest request =
          block
              .createRequest(compressesFor.test(nodeId))
              .setId(plan.getId())
              .setShard(shard)
              .build();
      byte[] spareBuffer = block.getSpareBuffer();
      if (spareBuffer != null) {
        spareBuffers.push(spareBuffer);
      }
      return request;
    }

    private void awaitAcknowledgements(int maxUnacknowledgedBytes) {
      while (unacknowledgedBytes > maxUnacknowledgedBytes) {
        SentBlock oldest = sentBlocks.remove();
        calls.scheduler().await(oldest.acknowledgement());
        unacknowledgedBytes -= oldest.size();
      }
    }

    private void reportProgress() {
      if (isCancelled
          || failuresBySplit.lowerKey(split) != null
          || badRows.isCompleteBefore(SourceTag.packTag(part, split, 0))) {
        throw new FdRepairException(ErrorCode.ABORTED, "the load was cancelled");
      }
      progressListener.accept(unreportedRowCount);
      unreportedRowCount = 0;
    }
  }
}
