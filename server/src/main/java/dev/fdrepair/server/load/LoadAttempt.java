package dev.fdrepair.server.load;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.fdrepair.client.load.LeaderCalls;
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

/**
 * One node's work for one attempt of a load: its shards, and its parts of the source. Thread-safe.
 */
final class LoadAttempt {
  /** A client with many loads polls each on each node, and every poll repeats the whole plan. */
  private static final Duration QUEUED_POLL_DURATION = Duration.ofSeconds(10);

  private final LoadContext context;
  private final AttemptId id;
  private final Map<Integer, ShardLoad> shardLoads = new TreeMap<>();
  private final Map<NearDuplicateRequest, CompletableFuture<NearDuplicateResponse>> scans =
      new HashMap<>();
  private final Map<Integer, RunningPart> partsByNumber = new TreeMap<>();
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

  /** Cancels this attempt, apart from its uploaded shards, which the result takes over. */
  synchronized LoadAttempt createSuccessor(AttemptId nextId) {
    var successor = new LoadAttempt(context, nextId);
    successor.shardLoads.putAll(Maps.filterValues(shardLoads, ShardLoad::isUploaded));
    shardLoads.keySet().removeAll(successor.shardLoads.keySet());
    cancel();
    return successor;
  }

  /** Opens {@code shard} unless this attempt has done so, and discards an earlier one's rows. */
  synchronized void openShard(int shard, Supplier<ShardLoad> factory) {
    if (findShard(shard, getNumber()).isEmpty()) {
      Optional.ofNullable(shardLoads.remove(shard)).ifPresent(ShardLoad::cancel);
      shardLoads.put(shard, factory.get());
    }
  }

  /** Returns the load of {@code shard}, if attempt {@code attemptNumber} has opened it. */
  synchronized Optional<ShardLoad> findShard(int shard, int attemptNumber) {
    return Optional.ofNullable(shardLoads.get(shard))
        .filter(load -> load.getAttemptNumber() == attemptNumber);
  }

  synchronized boolean isPending(long tableId, int shard) {
    ShardLoad load = shardLoads.get(shard);
    return load != null && load.isPending(tableId);
  }

  synchronized boolean isUploading() {
    return shardLoads.values().stream().anyMatch(ShardLoad::isUploading);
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

  /** Starts to send the requested part of the source unless that has started, and polls it. */
  synchronized CompletableFuture<SendPartResponse> sendPart(SendPartRequest request) {
    RunningPart part =
        partsByNumber.computeIfAbsent(request.getSource().getPart(), _ -> startPart(request));
    return LongPoll.awaitResult(
        context.getScheduler(),
        part.result(),
        context.batcher().expectsMoreBlocks() ? QUEUED_POLL_DURATION : LongPoll.MAX_WAIT,
        () -> createProgress(part.sentRowCount()).build());
  }

  /** Stops the work, and releases the files that have not been staged. */
  synchronized void cancel() {
    shardLoads.values().forEach(ShardLoad::cancel);
    shardLoads.clear();
    scans.clear();
    partsByNumber.values().forEach(part -> part.sender().cancel());
  }

  private RunningPart startPart(SendPartRequest request) {
    Map<Integer, Integer> nodeByShard = new HashMap<>();
    Streams.forEachPair(
        request.getShardsList().stream(), request.getNodeIdsList().stream(), nodeByShard::put);
    var sentRowCount = new LongAdder();
    var sender =
        new PartSender(
            new LeaderCalls(context.calls(), context.controller().getLossDetector()),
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
              return createProgress(sentRowCount)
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
        sender,
        sentRowCount,
        reading.thenCompose(response -> sender.getCompletion().thenApply(_ -> response)));
  }

  private static SendPartResponse.Builder createProgress(LongAdder sentRowCount) {
    return SendPartResponse.newBuilder().setRowCount(sentRowCount.sum());
  }

  private record RunningPart(
      PartSender sender, LongAdder sentRowCount, CompletableFuture<SendPartResponse> result) {}
}
