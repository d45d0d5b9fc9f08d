package dev.fdrepair.server.load;

import com.google.common.primitives.Ints;
import com.google.protobuf.Empty;
import dev.fdrepair.client.load.RowBlock;
import dev.fdrepair.client.load.RowPartitioner;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.SourceTag;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.FeedSettings;
import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.load.proto.RecountResponse;
import dev.fdrepair.client.load.proto.SourcePart;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.state.RowSizeLimit;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.load.DuplicateKeyException;
import dev.fdrepair.storage.load.LoadEffect;
import dev.fdrepair.storage.load.LoadRecounter;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagedLoad;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's rows of one load attempt as segments, and stages them.
 *
 * <p>Any thread may call the methods. The writer is confined to {@code executor}. Each segment
 * starts to replicate as soon as it is written. The first failure or duplicate key completes {@code
 * outcome}; later blocks are discarded, and the next poll reports it.
 */
final class ShardLoad {
  /** One shard's queue leaves the rest of the pool to other shards and to the writers. */
  private static final int QUEUE_POOL_DIVISOR = 16;

  static final int WRITER_RESERVATION_BYTES = 4 << 20;
  private static final int ROW_OVERHEAD_BYTES = 32;
  private static final int CELL_OVERHEAD_BYTES = 8;

  /**
   * One column of long cells can make up a whole segment. Encoding copies it to a dictionary, a
   * compressed dictionary and a section, each with spare capacity.
   */
  private static final long LONG_CELL_EXTRA_COPY_COUNT = 5;

  private static final int MIN_LONG_CELL_BYTES = 128;

  /**
   * A compaction holds several copies of a row, so a load may grow one to this part of the heap.
   */
  private static final int ROW_HEAP_DIVISOR = 32;

  private static final Duration LEASE_EXTENSION_INTERVAL = Duration.ofMinutes(1);

  private final LoadContext context;
  private final LoadPlan plan;
  private final int shardNumber;
  private final LocalShard shard;
  private final TableStore store;
  private final long maxRowBytes;
  private final RowPartitioner partitioner;
  private final Executor executor;
  private final CompletableFuture<FinishShardResponse> outcome = new CompletableFuture<>();
  private final MemoryAccount queueMemory;
  private final MemoryAccount writerMemory;
  private final AtomicLong rowCount = new AtomicLong();
  private final CompletableFuture<FinishShardResponse> uploadResult = outcome.copy();
  private final AtomicBoolean hasAllRows = new AtomicBoolean();
  private final AtomicBoolean isStaging = new AtomicBoolean();
  private final long openedVersion;
  private final Runnable endDeferral;
  private final LongSet blockIds = new LongOpenHashSet();
  private final List<String> unstagedFiles = new CopyOnWriteArrayList<>();

  /** Null once the load is staging or has failed, which frees the writer's buffers. */
  private @Nullable LoadWriter writer;

  /** Not null from the staging of a load with an if-newer column until its recount. */
  private @Nullable LoadRecounter recounter;

  private volatile @Nullable CompletableFuture<RecountResponse> recount;

  /** The estimated size of the rows since the last early flush. */
  private long segmentBytes;

  /** What encoding their long cells needs in addition. */
  private long encodingBytes;

  /** Whether the size of some row was accepted because of its stored cells. */
  private boolean dependsOnStoredRows;

  ShardLoad(LoadContext context, OpenShardRequest request, LocalShard shard, TableStore store) {
    this.context = context;
    this.queueMemory = context.memory().openAccount(MemoryPool.LOADS);
    this.writerMemory = context.memory().openAccount(MemoryPool.LOADS);
    this.plan = request.getPlan();
    this.shardNumber = request.getShard();
    this.shard = shard;
    this.store = store;
    this.openedVersion = store.getVersion();
    this.maxRowBytes =
        Math.max(RowLimits.MAX_ROW_BYTES, context.memory().getHeapBytes() / ROW_HEAP_DIVISOR);
    this.partitioner = new RowPartitioner(plan, context.getShardCount());
    this.executor = context.getScheduler().createBackgroundExecutor("load-shard-" + shardNumber);
    this.writer =
        new LoadWriter(store.getFiles(), LoadMessages.createOptions(plan), this::replicateSegment);
    writerMemory.reserveBytes(WRITER_RESERVATION_BYTES);
    endDeferral = store.expectLoad();
  }

  /** Completes once the block's rows have been encoded, which gives the sender backpressure. */
  CompletableFuture<Empty> appendBlock(AppendBlockRequest request) {
    int size = request.getRows().size();
    long queuedBytes = queueMemory.getReservedBytes();
    if (queuedBytes == 0) {
      // Writers that fill the pool release it only when they have received all of their rows.
      queueMemory.forceReserveBytes(size);
    } else if (queuedBytes > context.memory().getLimitBytes(MemoryPool.LOADS) / QUEUE_POOL_DIVISOR
        || !queueMemory.tryReserveBytes(size)) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED, "the load queue of shard " + shardNumber + " is full");
    }
    return CompletableFuture.supplyAsync(
        () -> {
          if (blockIds.add(request.getBlockId())) {
            useWriter(openWriter ->
                RowBlock.decodeRows(
                    request.getRows().toByteArray(),
                    plan.getColumnsCount() + (RowBlock.hasActionCell(plan) ? 1 : 0),
                    createSink(openWriter)));
          }
          queueMemory.releaseBytes(size);
          return Empty.getDefaultInstance();
        },
        executor);
  }

  /** Starts to write the remaining rows unless that has started, and polls it. */
  CompletableFuture<FinishShardResponse> finishUpload(FinishShardRequest request) {
    startLastSegment(request);
    return pollResult(uploadResult);
  }

  /** Starts to stage the rows unless that has started, and polls it. The load holds the lock. */
  CompletableFuture<FinishShardResponse> stageRows(FinishShardRequest request) {
    startLastSegment(request);
    if (isStaging.compareAndSet(false, true)) {
      executor.execute(() ->
          useWriter(openWriter -> {
            if (dependsOnStoredRows && store.getVersion() != openedVersion) {
              throw new FdRepairException(
                  ErrorCode.UNAVAILABLE, "the table has changed since the row sizes were checked");
            }
            FeedSettings settings = plan.getSettings();
            LoadEffect effect =
                openWriter.computeEffect(
                    store,
                    plan.getSampleSize(),
                    settings.getDryRun() || settings.hasMaxChangeShare());
            FinishShardResponse.Builder response =
                LoadMessages.encodeEffect(effect, rowCount.get());
            StagedLoad load = openWriter.finish();
            if (plan.hasIfNewerColumn()) {
              recounter = new LoadRecounter(store, load);
            }
            stageFiles(request.getId(), load, response.setStagedRowCount(load.rowCount()).build());
          }));
    }
    return pollResult(outcome);
  }

  private void startLastSegment(FinishShardRequest request) {
    if (hasAllRows.compareAndSet(false, true)) {
      executor.execute(() ->
          useWriter(openWriter -> {
            if (request.hasSource()) {
              readSource(request.getSource(), createSink(openWriter));
            } else {
              checkRowCount(request.getExpectedRowCount());
            }
            openWriter.releaseBuffers();
            writerMemory.forceResizeTo(0);
            uploadResult.complete(createProgress().setIsUploaded(true).build());
          }));
    }
  }

  private CompletableFuture<FinishShardResponse> pollResult(
      CompletableFuture<FinishShardResponse> result) {
    return LongPoll.awaitResult(context.getScheduler(), result, () -> createProgress().build())
        .exceptionallyCompose(ShardLoad::createFinalFailure);
  }

  /** Starts to count the effect of the commit unless that has started, and polls it. */
  synchronized CompletableFuture<RecountResponse> recountEffect(long endedVersion) {
    CompletableFuture<RecountResponse> result = recount;
    if (result == null) {
      if (store.getVersion() <= endedVersion) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE, "shard " + shardNumber + " has not applied the commit");
      }
      result = CompletableFuture.supplyAsync(() -> countAtCommit(endedVersion), executor);
      recount = result;
    }
    return LongPoll.awaitResult(context.getScheduler(), result, RecountResponse::getDefaultInstance)
        .exceptionallyCompose(ShardLoad::createFinalFailure);
  }

  private RecountResponse countAtCommit(long endedVersion) {
    if (recounter == null) {
      throw createCancellation();
    }
    try {
      return RecountResponse.newBuilder()
          .setCounts(
              LoadMessages.encodeCounts(recounter.countAtCommit(endedVersion), rowCount.get()))
          .build();
    } finally {
      closeCounter();
    }
  }

  private void closeCounter() {
    if (recounter != null) {
      recounter.close();
      recounter = null;
    }
  }

  /** After OVERLOADED the client would poll this failed attempt forever. */
  private static <T> CompletableFuture<T> createFinalFailure(Throwable cause) {
    FdRepairException failure = FdRepairException.from(cause);
    return CompletableFuture.failedFuture(
        failure.getCode() == ErrorCode.OVERLOADED
            ? new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure)
            : failure);
  }

  void cancel() {
    endDeferral.run();
    outcome.completeExceptionally(createCancellation());
    executor.execute(this::discardWriter);
    executor.execute(this::closeCounter);
  }

  private void useWriter(Consumer<LoadWriter> action) {
    if (writer == null) {
      return;
    }
    try {
      action.accept(writer);
    } catch (DuplicateKeyException duplicate) {
      outcome.complete(
          createProgress().setDuplicate(LoadMessages.encodeDuplicate(duplicate)).build());
      discardWriter();
    } catch (RuntimeException failure) {
      outcome.completeExceptionally(FdRepairException.from(failure));
      discardWriter();
    }
  }

  /** Returns a sink that takes source tags as positions. */
  private RowSink createSink(LoadWriter openWriter) {
    return (buffer, offsets, lengths, sourceTag) -> {
      if (outcome.isDone()) {
        throw createCancellation();
      }
      checkInputRowSize(lengths);
      reserveRow(openWriter, lengths);
      if (lengths.length > plan.getColumnsCount()
          && lengths[plan.getColumnsCount()] != RowSink.NULL_LENGTH) {
        openWriter.addDeletion(buffer, offsets, lengths, sourceTag);
      } else {
        openWriter.addRow(buffer, offsets, lengths, sourceTag);
      }
      if (partitioner.getShard(buffer, offsets, lengths) != shardNumber) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, "a row of another shard was passed to shard " + shardNumber);
      }
      checkRowSize(buffer, offsets, lengths);
      rowCount.incrementAndGet();
    };
  }

  private List<Value> copyKey(byte[] buffer, int[] offsets, int[] lengths) {
    return store.getFiles().getSchema().keyColumns().stream()
        .map(plan.getColumnsList()::indexOf)
        .map(cell ->
            Value.wrap(Arrays.copyOfRange(buffer, offsets[cell], offsets[cell] + lengths[cell])))
        .toList();
  }

  /** An export must load again, and writes can grow a row to twice their {@link RowSizeLimit}. */
  private void checkInputRowSize(int[] lengths) {
    long rowBytes = 0;
    for (int length : lengths) {
      rowBytes += Math.max(length, 0);
    }
    long limitBytes = Math.max(2L * RowLimits.MAX_ROW_BYTES, maxRowBytes);
    if (rowBytes > limitBytes) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the byte count of an input row is %d; the limit is %d, and a node with %d times the row's size as --memory can load it"
              .formatted(rowBytes, limitBytes, ROW_HEAP_DIVISOR));
    }
  }

  private void checkRowSize(byte[] buffer, int[] offsets, int[] lengths) {
    Schema schema = store.getFiles().getSchema();
    if (plan.getColumnsCount() == schema.getColumnCount()
        && Ints.min(lengths) != RowSink.KEPT_LENGTH) {
      return;
    }
    dependsOnStoredRows |= RowSizeLimit.requiresRead(lengths, schema.getColumnCount(), maxRowBytes);
    List<Integer> columns = plan.getColumnsList();
    Supplier<List<Value>> key = () -> copyKey(buffer, offsets, lengths);
    if (RowSizeLimit.isExceededByLoad(
        store, schema.getColumnCount(), key, columns, lengths, maxRowBytes)) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the load would grow the row with the key %s beyond the limit of %d bytes"
              .formatted(key.get(), maxRowBytes));
    }
  }

  /** Grows the writer's reservation, or ends its segment early if the budget has no room. */
  private void reserveRow(LoadWriter openWriter, int[] lengths) {
    if (segmentBytes >= openWriter.getMaxHeapBytes()) {
      return;
    }
    long rowBytes = ROW_OVERHEAD_BYTES;
    int maxLength = 0;
    for (int length : lengths) {
      rowBytes += CELL_OVERHEAD_BYTES + 2L * Math.max(0, length);
      maxLength = Math.max(maxLength, length);
    }
    long rowEncodingBytes =
        maxLength < MIN_LONG_CELL_BYTES ? 0 : LONG_CELL_EXTRA_COPY_COUNT * maxLength;
    encodingBytes += rowEncodingBytes;
    segmentBytes += rowBytes;
    long missingBytes = segmentBytes + encodingBytes - writerMemory.getReservedBytes();
    long growthBytes = Math.max(missingBytes, WRITER_RESERVATION_BYTES);
    // Growing writers leave room for the first reservations of other loads.
    if (missingBytes > 0
        && segmentBytes > rowBytes
        && (writerMemory.isPoolNearlyFull() || !writerMemory.tryReserveBytes(growthBytes))) {
      openWriter.flushSegment();
      segmentBytes = rowBytes;
      encodingBytes = rowEncodingBytes;
    }
  }

  private void readSource(SourcePart part, RowSink sink) {
    if (!part.getPerShard()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "expected the source of one shard");
    }
    RowSource source = LoadContext.openSource(part);
    IntStream.range(0, source.getSplitCount())
        .forEach(split ->
            source.readSplit(
                split,
                (buffer, offsets, lengths, position) ->
                    sink.addRow(
                        buffer,
                        offsets,
                        lengths,
                        SourceTag.packTag(part.getPart(), split, position))));
  }

  private void checkRowCount(long expectedRowCount) {
    if (rowCount.get() != expectedRowCount) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "shard %d received %d of %d rows"
              .formatted(shardNumber, rowCount.get(), expectedRowCount));
    }
  }

  private void stageFiles(AttemptId id, StagedLoad load, FinishShardResponse response) {
    // From here on, the shard releases the files.
    unstagedFiles.clear();
    closeWriter();
    Futures.onCompletion(
        shard.stageLoad(id, load),
        (_, failure) -> {
          if (failure == null) {
            outcome.complete(response);
          } else {
            // Staging again is safe whatever the outcome was, and the next attempt detects an
            // abort.
            outcome.completeExceptionally(
                new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure));
          }
        });
  }

  private void replicateSegment(String fileName) {
    unstagedFiles.add(fileName);
    if (unstagedFiles.size() == 1) {
      scheduleLeaseExtension();
    }
    Futures.logFailure(
        "Replicating a loaded segment", shard.getFiles().replicate(List.of(fileName)));
  }

  /** Keeps the unstaged segments from the garbage collector, however long the load takes. */
  private void scheduleLeaseExtension() {
    context
        .getScheduler()
        .schedule(
            LEASE_EXTENSION_INTERVAL,
            () -> {
              if (!unstagedFiles.isEmpty()) {
                shard.getFiles().extendLeases(List.copyOf(unstagedFiles));
                scheduleLeaseExtension();
              }
            });
  }

  private void discardWriter() {
    closeWriter();
    shard.getFiles().release(List.copyOf(unstagedFiles));
    unstagedFiles.clear();
  }

  private void closeWriter() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    writerMemory.close();
  }

  private FinishShardResponse.Builder createProgress() {
    return FinishShardResponse.newBuilder().setRowCount(rowCount.get());
  }

  private static FdRepairException createCancellation() {
    return new FdRepairException(ErrorCode.ABORTED, "the load was aborted");
  }
}
