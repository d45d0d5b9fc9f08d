package dev.fdrepair.server.load;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.BlockBatcher;
import dev.fdrepair.client.load.InputLayout;
import dev.fdrepair.client.load.LeaderCalls;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.NodeCalls;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.SourceTag;
import dev.fdrepair.client.load.proto.AppendBatchRequest;
import dev.fdrepair.client.load.proto.AppendBatchResponse;
import dev.fdrepair.client.load.proto.AppendBlockRequest;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.AwaitCompactionRequest;
import dev.fdrepair.client.load.proto.DescribeSourceRequest;
import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.NearDuplicateRequest;
import dev.fdrepair.client.load.proto.NearDuplicateResponse;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.load.proto.OpenShardResponse;
import dev.fdrepair.client.load.proto.SendPartRequest;
import dev.fdrepair.client.load.proto.SendPartResponse;
import dev.fdrepair.client.load.proto.SourceDescription;
import dev.fdrepair.client.load.proto.UploadId;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.TaskQueue;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.storage.load.StagingBase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of bulk loads. It keeps the latest attempt of each upload in memory, until
 * its client ends it or stops renewing it. Thread-safe.
 */
public final class LoadService {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadService.class);
  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final LoadContext context;
  private final ExpectedParts expectedParts;

  /**
   * On the Raft executor, the writers of a night's loads would be created in front of the clients'
   * writes.
   */
  private final Executor openExecutor;

  private final Map<Long, LoadAttempt> attemptsByUploadId = new ConcurrentHashMap<>();

  public LoadService(
      Environment environment,
      Transport transport,
      int nodeId,
      ControllerClient controller,
      ShardHost shards,
      boolean compressesRows) {
    openExecutor = environment.scheduler().createSerialExecutor("open-load");
    var calls = new NodeCalls(environment.scheduler(), transport);
    var sourceQueue = new TaskQueue(environment.scheduler());
    expectedParts = new ExpectedParts(environment.scheduler());
    context =
        new LoadContext(
            nodeId,
            calls,
            controller,
            shards,
            environment.memory(),
            new AtomicInteger(),
            sourceQueue,
            new TaskQueue(environment.scheduler()),
            new BlockBatcher(
                new LeaderCalls(calls, controller.getLossDetector()),
                () -> sourceQueue.hasWaiters() || expectedParts.hasParts()),
            compressesRows);
  }

  /** Whether some shard of this node is taking the rows of a load. */
  public boolean isWritingRows() {
    return context.workerCount().get() > 0;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        LoadMethods.DESCRIBE_SOURCE,
        request ->
            context
                .getScheduler()
                .startBackgroundTask(
                    "load-header",
                    context.createSourceTask(
                        request.getSource(), source -> describeSource(source, request))));
    dispatcher.register(LoadMethods.OPEN_SHARD, this::openShard);
    dispatcher.register(LoadMethods.APPEND_BLOCK, this::appendBlock);
    dispatcher.register(LoadMethods.APPEND_BATCH, this::appendBatch);
    dispatcher.register(LoadMethods.SEND_PART, this::sendPart);
    dispatcher.register(LoadMethods.FINISH_SHARD, this::finishShard);
    dispatcher.register(LoadMethods.RENEW_UPLOAD, id -> useAttempt(id, LoadAttempt::renewLease));
    dispatcher.register(LoadMethods.END_UPLOAD, id -> useAttempt(id, this::discardAttempt));
    dispatcher.register(
        LoadMethods.RECOUNT,
        request ->
            getShardLoad(request.getId(), request.getShard())
                .recountEffect(request.getTableVersion()));
    dispatcher.register(LoadMethods.FIND_NEAR_DUPLICATES, this::findNearDuplicates);
    dispatcher.register(LoadMethods.AWAIT_COMPACTION, this::awaitCompaction);
  }

  private CompletableFuture<SendPartResponse> sendPart(SendPartRequest request) {
    expectedParts.removePart(request.getSource());
    return joinAttempt(request.getPlan().getId()).sendPart(request);
  }

  private CompletableFuture<Empty> appendBlock(AppendBlockRequest request) {
    return getShardLoad(request.getId(), request.getShard()).appendBlock(request);
  }

  private CompletableFuture<AppendBatchResponse> appendBatch(AppendBatchRequest request) {
    List<CompletableFuture<Boolean>> refusals =
        request.getBlocksList().stream()
            .map(block ->
                CompletableFuture.completedFuture(block)
                    .thenCompose(this::appendBlock)
                    .handle((_, failure) -> failure != null))
            .toList();
    return Futures.collectResults(refusals)
        .thenApply(results ->
            AppendBatchResponse.newBuilder()
                .addAllRefusedIndexes(
                    IntStream.range(0, results.size()).filter(results::get).boxed().toList())
                .build());
  }

  private CompletableFuture<BoolValue> awaitCompaction(AwaitCompactionRequest request) {
    var _ = useAttempt(request.getUpload(), this::discardAttempt);
    CompletableFuture<BoolValue> compaction =
        context
            .shards()
            .getLocalShard(request.getShard())
            .awaitLoadCompaction(
                request.getTableId(), request.getTableVersion(), LoadMethods.COMPACTION_TIMEOUT)
            .thenApply(_ -> BoolValue.of(false));
    return LongPoll.awaitResult(context.getScheduler(), compaction, () -> BoolValue.of(true));
  }

  private CompletableFuture<NearDuplicateResponse> findNearDuplicates(
      NearDuplicateRequest request) {
    return awaitStagingBase(request.getShard(), request.getId())
        .thenCompose(base ->
            base.isPresent()
                ? joinAnyAttempt(request.getId()).findNearDuplicates(request, base.get())
                : CompletableFuture.completedFuture(NearDuplicateResponse.getDefaultInstance()));
  }

  /** Returns whichever attempt of the load this node has. A new leader of a shard may have none. */
  private synchronized LoadAttempt joinAnyAttempt(AttemptId id) {
    LoadAttempt attempt = attemptsByUploadId.get(id.getUploadId());
    return attempt != null ? attempt : joinAttempt(id);
  }

  private SourceDescription describeSource(RowSource source, DescribeSourceRequest request) {
    String prefix = "node " + context.nodeId() + ": ";
    if (request.hasSourceTag()) {
      SourceTag tag = SourceTag.unpackTag(request.getSourceTag());
      return SourceDescription.newBuilder()
          .setLocation(prefix + source.describePosition(tag.split(), tag.position()))
          .build();
    }
    SourceDescription.Builder description = InputLayout.describeSource(source);
    expectedParts.addPart(request.getSource());
    description
        .getFilesBuilderList()
        .forEach(file -> file.setHeaderLocation(prefix + file.getHeaderLocation()));
    return description.setLocation(prefix + description.getLocation()).build();
  }

  private CompletableFuture<OpenShardResponse> openShard(OpenShardRequest request) {
    AttemptId id = request.getPlan().getId();
    LocalShard shard = context.shards().getLocalShard(request.getShard());
    boolean hasLock = id.getOperationId() != 0;
    return (hasLock ? shard.getStoreForLoad(id) : shard.getTableStore(id.getTableId()))
        .thenApplyAsync(
            store -> {
              var response = OpenShardResponse.newBuilder().setNodeId(context.nodeId());
              synchronized (this) {
                if (!hasLock && !hasMemoryForUpload()) {
                  return refuseUpload(id, response);
                }
                joinAttempt(id)
                    .openShard(
                        request.getShard(), () -> new ShardLoad(context, request, shard, store));
              }
              return response.build();
            },
            openExecutor);
  }

  private OpenShardResponse refuseUpload(AttemptId id, OpenShardResponse.Builder response) {
    long otherUploadCount =
        attemptsByUploadId.values().stream()
            .filter(attempt -> attempt.getUploadId() != id.getUploadId() && attempt.isUploading())
            .count();
    LOGGER.info(
        "An upload is refused, because {} others hold {} MiB, and {} MiB are available",
        otherUploadCount,
        context.memory().getReservedBytes(MemoryPool.LOADS) >> 20,
        context.memory().getAvailableBytes(MemoryPool.LOADS) >> 20);
    return response.setRequiresLock(true).setOtherUploadCount((int) otherUploadCount).build();
  }

  /**
   * Loads that each hold the memory of some shards, and wait for that of others, would deadlock. So
   * those without a lock never wait, and leave room for those that have one.
   */
  private boolean hasMemoryForUpload() {
    MemoryBudget memory = context.memory();
    return memory.getAvailableBytes(MemoryPool.LOADS)
        >= Math.max(ShardRowSink.MIN_RESERVATION_BYTES, memory.getReservedBytes(MemoryPool.LOADS));
  }

  private CompletableFuture<FinishShardResponse> finishShard(FinishShardRequest request) {
    ShardLoad load = getShardLoad(request.getId(), request.getShard());
    return request.getId().getOperationId() == 0
        ? load.finishUpload(request)
        : awaitStagingBase(request.getShard(), request.getId())
            .thenCompose(base ->
                base.isPresent()
                    ? load.stageRows(request, base.get().precedingOperationIds())
                        .thenApply(response -> addPendingCount(request, response))
                    : CompletableFuture.completedFuture(FinishShardResponse.getDefaultInstance()));
  }

  /** Only the first load of a commit waits for others. */
  private FinishShardResponse addPendingCount(
      FinishShardRequest request, FinishShardResponse response) {
    if (!response.hasStagedRowCount() || request.getId().getFirstOperationId() != 0) {
      return response;
    }
    long pendingCount =
        attemptsByUploadId.values().stream()
            .filter(attempt -> attempt.isPending(request.getId().getTableId(), request.getShard()))
            .count();
    return response.toBuilder().setPendingLoadCount((int) pendingCount).build();
  }

  private CompletableFuture<Optional<StagingBase>> awaitStagingBase(int shard, AttemptId id) {
    return context
        .shards()
        .getLocalShard(shard)
        .awaitStagingBase(context.getScheduler(), id, LongPoll.MAX_SILENT_WAIT);
  }

  /** Returns the attempt {@code id}, which replaces any earlier attempt of its upload. */
  private synchronized LoadAttempt joinAttempt(AttemptId id) {
    LoadAttempt current = attemptsByUploadId.get(id.getUploadId());
    if (current != null) {
      if (current.getNumber() == id.getAttempt()) {
        return current;
      }
      if (current.getNumber() > id.getAttempt()) {
        throw new FdRepairException(ErrorCode.FENCED, "a later load attempt has begun");
      }
    }
    LoadAttempt attempt =
        current == null ? new LoadAttempt(context, id) : current.createSuccessor(id);
    attemptsByUploadId.put(id.getUploadId(), attempt);
    scheduleExpiryCheck(attempt);
    return attempt;
  }

  /** A miss is checked under the monitor, because a successor may be taking over the shard. */
  private ShardLoad getShardLoad(AttemptId id, int shard) {
    return findShardLoad(id, shard)
        .or(() -> {
          synchronized (this) {
            return findShardLoad(id, shard);
          }
        })
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.UNAVAILABLE,
                "node %d has no open load of shard %d".formatted(context.nodeId(), shard)));
  }

  private Optional<ShardLoad> findShardLoad(AttemptId id, int shard) {
    return Optional.ofNullable(attemptsByUploadId.get(id.getUploadId()))
        .flatMap(attempt -> attempt.findShard(shard, id.getAttempt()));
  }

  private CompletableFuture<Empty> useAttempt(UploadId id, Consumer<LoadAttempt> action) {
    Optional.ofNullable(attemptsByUploadId.get(id.getId())).ifPresent(action);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private void scheduleExpiryCheck(LoadAttempt attempt) {
    context
        .getScheduler()
        .schedule(
            EXPIRY_CHECK_INTERVAL,
            () -> {
              if (attempt.hasExpired()) {
                discardAttempt(attempt);
              } else if (attempt.equals(attemptsByUploadId.get(attempt.getUploadId()))) {
                scheduleExpiryCheck(attempt);
              }
            });
  }

  private synchronized void discardAttempt(LoadAttempt attempt) {
    attemptsByUploadId.remove(attempt.getUploadId(), attempt);
    attempt.cancel();
  }
}
