package dev.fdrepair.server.load;

import com.google.common.collect.Streams;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.PartSender;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateResponse;
import dev.fdrepair.client.load.proto.SendPartRequest;
import dev.fdrepair.client.load.proto.SendPartResponse;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.storage.load.StagingBase;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's work for one attempt of a load: its shards, and its part of the source. Thread-safe.
 */
final class LoadAttempt {
  /** A client with many loads polls each on each node, and every poll repeats the whole plan. */
  private static final Duration QUEUED_POLL_DURATION = Duration.ofSeconds(10);

  private final LoadContext context;
  private final AttemptId id;
  private final Map<Integer, ShardLoad> shardLoads = new TreeMap<>();
  private final Map<NearDuplicateRequest, CompletableFuture<NearDuplicateResponse>> scans =
      new HashMap<>();
  private final LongAdder sentRowCount = new LongAdder();
  private @Nullable RunningPart part;
  private volatile long renewalNanos;

  LoadAttempt(LoadContext context, AttemptId id) {
    this.context = context;
    this.id = id;
    renewalNanos = context.getScheduler().getNanoTime();
  }

  long getUploadId() {
    return id.getUploadId();
  }

  int getNumber() {
    return id.getAttempt();
  }

  void renewLease() {
    renewalNanos = context.getScheduler().getNanoTime();
  }

  boolean hasExpired() {
    return context.getScheduler().getNanoTime() - renewalNanos
        > LoadMethods.UPLOAD_LEASE_DURATION.toNanos();
  }

  synchronized void openShard(int shard, Supplier<ShardLoad> factory) {
    shardLoads.computeIfAbsent(shard, _ -> factory.get());
  }

  synchronized Optional<ShardLoad> findShard(int shard) {
    return Optional.ofNullable(shardLoads.get(shard));
  }

  /**
   * Starts the scan unless it has started, and polls it. A retry repeats a scan that has failed.
   */
  synchronized CompletableFuture<NearDuplicateResponse> findNearDuplicates(
      NearDuplicateRequest request, StagingBase base) {
    CompletableFuture<NearDuplicateResponse> scan =
        scans.computeIfAbsent(
            request,
            _ ->
                context
                    .getScheduler()
                    .startBackgroundTask(
                        "load-near-duplicates",
                        () -> LoadMessages.findNearDuplicates(request, base)));
    if (scan.isCompletedExceptionally()) {
      scans.remove(request);
    }
    return LongPoll.awaitResult(
        context.getScheduler(), scan, NearDuplicateResponse::getDefaultInstance);
  }

  /** Starts to send this node's part of the source unless that has started, and polls it. */
  synchronized CompletableFuture<SendPartResponse> sendPart(SendPartRequest request) {
    if (part == null) {
      part = startPart(request);
    }
    return LongPoll.awaitResult(
        context.getScheduler(),
        part.result(),
        context.sourceQueue().hasWaiters() ? QUEUED_POLL_DURATION : LongPoll.MAX_WAIT,
        () -> createProgress().build());
  }

  /** Stops the work, and releases the files that have not been staged. */
  synchronized void cancel() {
    shardLoads.values().forEach(ShardLoad::cancel);
    shardLoads.clear();
    scans.clear();
    if (part != null) {
      part.sender().cancel();
    }
  }

  private RunningPart startPart(SendPartRequest request) {
    Map<Integer, Integer> nodeByShard = new HashMap<>();
    Streams.forEachPair(
        request.getShardsList().stream(), request.getNodeIdsList().stream(), nodeByShard::put);
    var sender =
        new PartSender(
            context.calls(),
            context.batcher(),
            request.getPlan(),
            nodeByShard,
            nodeId -> context.compressesRows() && nodeId != context.nodeId());
    Callable<SendPartResponse> task =
        context.createSourceTask(
            request.getSource(),
            source -> {
              long[] rowCounts;
              try (Trace.Span span = context.startSpan(id, "send")) {
                rowCounts =
                    sender.sendRows(
                        source,
                        request.getSource().getPart(),
                        context.memory().openAccount(MemoryPool.FILES),
                        sentRowCount::add);
                span.setField("rows", sentRowCount.sum());
              }
              return createProgress()
                  .setDone(true)
                  .setReport(source.finishReading())
                  .addAllBadRows(sender.listBadRows())
                  .addAllShardRowCounts(Arrays.stream(rowCounts).boxed().toList())
                  .build();
            });
    boolean holdsLock = request.getPlan().getId().getOperationId() != 0;
    Supplier<CompletableFuture<SendPartResponse>> starter =
        () -> context.getScheduler().startBackgroundTask("load-source", task);
    // All nodes read in one order, or else each load would be the last on some node.
    CompletableFuture<SendPartResponse> reading =
        holdsLock
            ? starter.get()
            : context
                .sourceQueue()
                .submitTask(request.getStartTimeMillis(), id.getUploadId(), starter);
    return new RunningPart(
        sender, reading.thenCompose(response -> sender.getCompletion().thenApply(_ -> response)));
  }

  private SendPartResponse.Builder createProgress() {
    return SendPartResponse.newBuilder().setRowCount(sentRowCount.sum());
  }

  private record RunningPart(PartSender sender, CompletableFuture<SendPartResponse> result) {}
}
