package dev.fdrepair.server.load;

import com.google.protobuf.Empty;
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
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.load.DuplicateKeyException;
import dev.fdrepair.storage.load.LoadEffect;
import dev.fdrepair.storage.load.LoadRecounter;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagedLoad;
import dev.fdrepair.storage.load.StagingBase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's rows of one load attempt as segments, and stages them.
 *
 * <p>Any thread may call the methods. The writer belongs to the workers until they have finished,
 * and then to {@code executor}. Each segment starts to replicate as soon as it is written. The
 * first failure or duplicate key completes {@code outcome}; later blocks are discarded, and the
 * next poll reports it.
 */
final class ShardLoad {
  private static final Duration LEASE_EXTENSION_INTERVAL = Duration.ofMinutes(1);

  private final LoadContext context;
  private final LoadPlan plan;
  private final int shardNumber;
  private final LocalShard shard;
  private final TableStore store;
  private final LoadWorkers workers;
  private final Executor executor;
  private final CompletableFuture<FinishShardResponse> outcome = new CompletableFuture<>();
  private final BlockQueue blocks;
  private final AtomicBoolean hasSegment = new AtomicBoolean();
  private final CompletableFuture<FinishShardResponse> uploadResult = outcome.copy();
  private final AtomicBoolean hasAllRows = new AtomicBoolean();
  private final AtomicBoolean isStaging = new AtomicBoolean();
  private final long openedVersion;
  private final long openedNanos;
  private final Runnable endDeferral;
  private final Trace.Span uploadSpan;

  private final List<String> unstagedFiles = new CopyOnWriteArrayList<>();

  /** Null once the load is staging or has failed, which frees the writer's buffers. */
  private @Nullable LoadWriter writer;

  /** The files of a load that needed no lock to write them all. */
  private @Nullable StagedLoad uploadedLoad;

  /** Not null from the staging of a load with an if-newer column until its recount. */
  private @Nullable LoadRecounter recounter;

  private volatile @Nullable CompletableFuture<RecountResponse> recount;

  ShardLoad(LoadContext context, OpenShardRequest request, LocalShard shard, TableStore store) {
    this.context = context;

    this.plan = request.getPlan();
    this.shardNumber = request.getShard();
    this.shard = shard;
    this.store = store;
    this.uploadSpan = startSpan("receive");
    this.openedNanos = context.getScheduler().getNanoTime();
    this.openedVersion = store.getVersion();
    this.executor = context.getScheduler().createBackgroundExecutor("load-shard-" + shardNumber);
    var firstWriter =
        new LoadWriter(
            store.getFiles(),
            LoadMessages.createOptions(plan, ShardRowSink.getMaxRowBytes(context)),
            this::replicateFile);
    this.writer = firstWriter;
    MemoryAccount memory = context.memory().openAccount(MemoryPool.LOADS);
    memory.reserveBytes(
        plan.getId().getOperationId() == 0
            ? ShardRowSink.IDLE_RESERVATION_BYTES
            : ShardRowSink.MIN_RESERVATION_BYTES);
    workers =
        new LoadWorkers(
            context,
            store.getFiles().getLimits().loadSegments(),
            new ShardRowSink(context, request, store, firstWriter, memory, outcome::isDone),
            () -> tryCreateSink(request, firstWriter),
            this::recordFailure);
    blocks = new BlockQueue(context.memory(), plan, workers);
    endDeferral = store.expectLoad();
  }

  private Trace.Span startSpan(String phase) {
    return context.startSpan(plan.getId(), phase).setField("shard", shardNumber);
  }

  /** A further worker needs the heap of a whole segment, so that segments do not get smaller. */
  private @Nullable ShardRowSink tryCreateSink(OpenShardRequest request, LoadWriter firstWriter) {
    MemoryAccount memory = context.memory().openAccount(MemoryPool.LOADS);
    if (!memory.tryReserveBytes(firstWriter.getMaxHeapBytes()) || memory.isPoolNearlyFull()) {
      memory.close();
      return null;
    }
    return new ShardRowSink(
        context, request, store, firstWriter.createSibling(), memory, outcome::isDone);
  }

  int getAttemptNumber() {
    return plan.getId().getAttempt();
  }

  /** Whether the shard has yet to receive or write rows. */
  boolean isUploading() {
    return !uploadResult.isDone();
  }

  /** Whether the load is for the table {@code tableId}, and has neither staged nor failed. */
  boolean isPending(long tableId) {
    return plan.getId().getTableId() == tableId && !outcome.isDone();
  }

  /** Whether all rows are written, so that a later attempt need not repeat the shard. */
  boolean isUploaded() {
    return uploadResult.isDone() && !outcome.isCompletedExceptionally();
  }

  CompletableFuture<Empty> appendBlock(AppendBlockRequest request) {
    return blocks.appendBlock(request);
  }

  /** Starts to write the remaining rows unless that has started, and polls it. */
  CompletableFuture<FinishShardResponse> finishUpload(FinishShardRequest request) {
    startLastSegment(request);
    return pollResult(request, uploadResult);
  }

  /** Starts to stage the rows unless that has started, and polls it. The load holds the lock. */
  CompletableFuture<FinishShardResponse> stageRows(
      FinishShardRequest request, List<Long> precedingOperationIds) {
    startLastSegment(request);
    if (isStaging.compareAndSet(false, true)) {
      useWriterBeforeUploads(openWriter -> {
        Trace.Span span = startSpan("stage");
        Futures.onCompletion(outcome, (_, _) -> span.close());

        if (workers.dependsOnStoredRows()
            && (store.getVersion() != openedVersion || !precedingOperationIds.isEmpty())) {
          throw new FdRepairException(
              ErrorCode.UNAVAILABLE, "the table has changed since the row sizes were checked");
        }
        FeedSettings settings = plan.getSettings();
        LoadEffect effect =
            openWriter.computeEffect(
                new StagingBase(store, precedingOperationIds),
                plan.getSampleSize(),
                settings.getDryRun() || settings.hasMaxChangeShare());
        FinishShardResponse.Builder response =
            LoadMessages.encodeEffect(effect, workers.getRowCount());
        StagedLoad load = uploadedLoad != null ? uploadedLoad : openWriter.finish();
        if (plan.hasIfNewerColumn()) {
          recounter = new LoadRecounter(store, load);
        }
        span.markDone();
        stageFiles(request.getId(), load, response.setStagedRowCount(load.rowCount()).build());
      });
    }
    return pollResult(request, outcome);
  }

  private void startLastSegment(FinishShardRequest request) {
    if (!hasAllRows.compareAndSet(false, true)) {
      return;
    }
    executor.execute(() ->
        useWriter(_ -> {
          if (request.hasSource()) {
            submitSplits(request.getSource());
          }
          useWriterAfter(
              blocks.hasHeldBlocks()
                  ? context.shardQueue().submitTask(openedNanos, shardNumber, this::finishWorkers)
                  : finishWorkers(),
              openWriter -> {
                if (!request.hasSource()) {
                  checkRowCount(request.getExpectedRowCount());
                }
                completeUpload(openWriter);
              });
        }));
  }

  /** Does all that needs no lock. An older cluster combines if-newer rows with stored ones. */
  private void completeUpload(LoadWriter openWriter) {
    if (!plan.hasIfNewerColumn() || Release.getActiveVersion().appliesEventsAtCommit()) {
      uploadedLoad = openWriter.finish();
      if (!unstagedFiles.contains(uploadedLoad.fileName())) {
        replicateFile(uploadedLoad.fileName());
      }
    }
    uploadSpan.setField("rows", workers.getRowCount()).markDone();
    Futures.onCompletion(uploadResult, (_, _) -> uploadSpan.close());
    Futures.onCompletion(
        shard.getFiles().replicate(List.copyOf(unstagedFiles)),
        // Staging reports a failure of the replication.
        (_, _) ->
            uploadResult.complete(
                createProgress()
                    .setIsUploaded(true)
                    .setDependsOnStoredRows(workers.dependsOnStoredRows())
                    .build()));
  }

  /** A client shows the progress of a shard only if that reads its rows itself. */
  private CompletableFuture<FinishShardResponse> pollResult(
      FinishShardRequest request, CompletableFuture<FinishShardResponse> result) {
    Duration maxWait = request.hasSource() ? LongPoll.MAX_WAIT : LongPoll.MAX_SILENT_WAIT;
    return LongPoll.awaitResult(
            context.getScheduler(), result, maxWait, () -> createProgress().build())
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
              LoadMessages.encodeCounts(
                  recounter.countAtCommit(endedVersion), workers.getRowCount()))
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
    discardWriterAfterWorkers();
    executor.execute(this::closeCounter);
  }

  private void useWriterAfter(CompletableFuture<?> condition, Consumer<LoadWriter> action) {
    Futures.onCompletion(condition, (_, _) -> executor.execute(() -> useWriter(action)));
  }

  /** Other loads wait for the lock while {@code action} runs, which follows this load's upload. */
  private void useWriterBeforeUploads(Consumer<LoadWriter> action) {
    Futures.onCompletion(
        uploadResult,
        (_, _) ->
            Futures.logFailure(
                "Staging a load",
                context
                    .shardQueue()
                    .submitTask(
                        Long.MIN_VALUE,
                        shardNumber,
                        () -> CompletableFuture.runAsync(() -> useWriter(action), executor))));
  }

  private void useWriter(Consumer<LoadWriter> action) {
    if (writer == null || outcome.isDone()) {
      return;
    }
    try {
      action.accept(writer);
    } catch (RuntimeException failure) {
      recordFailure(failure);
    }
  }

  private void recordFailure(RuntimeException failure) {
    boolean isFirst =
        failure instanceof DuplicateKeyException duplicate
            ? outcome.complete(
                createProgress().setDuplicate(LoadMessages.encodeDuplicate(duplicate)).build())
            : outcome.completeExceptionally(FdRepairException.from(failure));
    if (isFirst) {
      discardWriterAfterWorkers();
    }
  }

  private CompletableFuture<Boolean> finishWorkers() {
    blocks.submitHeldBlocks();
    return workers.finish();
  }

  private void discardWriterAfterWorkers() {
    Futures.onCompletion(finishWorkers(), (_, _) -> executor.execute(this::discardWriter));
  }

  private void submitSplits(SourcePart part) {
    if (!part.getPerShard()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "expected the source of one shard");
    }
    RowSource source = LoadContext.openSource(part);
    for (int split : IntStream.range(0, source.getSplitCount()).toArray()) {
      var _ =
          workers.trySubmitTask(sink -> {
            if (!outcome.isDone()) {
              source.readSplit(
                  split,
                  (buffer, offsets, lengths, position) ->
                      sink.addRow(
                          buffer,
                          offsets,
                          lengths,
                          SourceTag.packTag(part.getPart(), split, position)));
            }
          });
    }
  }

  private void checkRowCount(long expectedRowCount) {
    if (workers.getRowCount() != expectedRowCount) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "shard %d received %d of %d rows"
              .formatted(shardNumber, workers.getRowCount(), expectedRowCount));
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

  private void replicateFile(String fileName) {
    unstagedFiles.add(fileName);
    if (!hasSegment.getAndSet(true)) {
      scheduleLeaseExtension(context.getScheduler(), shard, unstagedFiles);
    }
    Futures.logFailure("Replicating a loaded file", shard.getFiles().replicate(List.of(fileName)));
  }

  /**
   * Keeps the unstaged segments from the garbage collector, however long the load takes. It is
   * static, because the last timer outlives the load, and must not retain its buffers.
   */
  private static void scheduleLeaseExtension(
      Scheduler scheduler, LocalShard shard, List<String> unstagedFiles) {
    scheduler.schedule(
        LEASE_EXTENSION_INTERVAL,
        () -> {
          if (!unstagedFiles.isEmpty()) {
            shard.getFiles().extendLeases(List.copyOf(unstagedFiles));
            scheduleLeaseExtension(scheduler, shard, unstagedFiles);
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
  }

  private FinishShardResponse.Builder createProgress() {
    return FinishShardResponse.newBuilder().setRowCount(workers.getRowCount());
  }

  static FdRepairException createCancellation() {
    return new FdRepairException(ErrorCode.ABORTED, "the load was aborted");
  }
}
