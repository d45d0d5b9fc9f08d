package dev.fdrepair.server.shard;

import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.ByteRateLimiter;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.PurgedRow;
import dev.fdrepair.server.shard.proto.ReceiveSplitRequest;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.SplitCut;
import dev.fdrepair.server.shard.proto.SplitRequest;
import dev.fdrepair.server.shard.proto.TableCut;
import dev.fdrepair.server.shard.review.PurgeFilter;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.TableCheckpoint;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.patch.RowPurge;
import dev.fdrepair.storage.split.TableSplitter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shards' side of a split by k, in which shard s is the parent of the shards k*s to k*s+k-1.
 * The parent's leader writes each child's files, and that child's leader fetches and replicates
 * them. All of this is soft state, until a child stages its part of a cut. A purge has k = 1.
 * Thread-safe.
 */
final class SplitService {
  static final Method<SplitRequest, OperationCounts> SPLIT_SHARD =
      Method.of("shard.split", Role.NODE, SplitRequest.parser(), OperationCounts.parser());
  private static final Method<ReceiveSplitRequest, OperationCounts> RECEIVE_PART =
      Method.of(
          "shard.receiveSplit", Role.NODE, ReceiveSplitRequest.parser(), OperationCounts.parser());

  /**
   * The transfers go on after this time, and the coordinator's next request waits for them again.
   */
  private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(8);

  /** After this wait for its replicas, a round ends and names those that lag. */
  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(2);

  /** About a third of what a core can rewrite. The last round is not limited. */
  private static final long BYTES_PER_CORE_SECOND = 16_000_000;

  private final Scheduler scheduler;
  private final ByteRateLimiter limiter;
  private final SplitSpaceCheck spaceCheck;
  private final LeaderRouter router;
  private final int nodeId;
  private final IntFunction<ShardReplica> replicas;
  private final Map<SessionId, Session> sessions = new ConcurrentHashMap<>();

  /** A replica that restarts has another store, and may have lost the session's files. */
  private record SessionId(TableStore store, long operationId) {}

  SplitService(
      Scheduler scheduler,
      LeaderRouter router,
      int nodeId,
      IntFunction<ShardReplica> replicas,
      SplitSpaceCheck spaceCheck) {
    this.limiter =
        new ByteRateLimiter(scheduler, BYTES_PER_CORE_SECOND * scheduler.getParallelism());
    this.spaceCheck = spaceCheck;
    this.scheduler = scheduler;
    this.router = router;
    this.nodeId = nodeId;
    this.replicas = replicas;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(SPLIT_SHARD, new SharedRequests<>(this::splitShard)::handleRequest);
    dispatcher.register(RECEIVE_PART, new SharedRequests<>(this::receivePart)::handleRequest);
  }

  private CompletableFuture<OperationCounts> splitShard(SplitRequest request) {
    return openSession(request.getShard(), request.getOperation())
        .thenCompose(session ->
            session
                .writeParts(request)
                .thenCompose(parts -> sendParts(request, parts))
                .thenApply(children ->
                    OperationCounts.newBuilder()
                        .addAllLaggingNodes(
                            children.stream()
                                .flatMap(child -> child.getLaggingNodesList().stream())
                                .toList())
                        .setLacksPurgedKey(session.lacksPurgedKey(request))
                        .build()))
        .handle(SplitService::createResponse);
  }

  private CompletableFuture<List<OperationCounts>> sendParts(
      SplitRequest request, List<SplitCut> parts) {
    return Futures.collectResults(
        IntStream.range(0, parts.size())
            .mapToObj(child ->
                sendPart(request, request.getShard() * parts.size() + child, parts.get(child)))
            .toList());
  }

  private CompletableFuture<OperationCounts> sendPart(
      SplitRequest request, int shard, SplitCut part) {
    ClusterVersion version = Release.getActiveVersion();
    SplitCut.Builder sentPart = part.toBuilder();
    if (request.getIsFinal()) {
      if (version.keepsPurgedKeysOnShards()) {
        sentPart.addAllPurgedKey(request.getPurge().getKeyList());
      }
    } else if (!request.hasPurge() && version.hasProvisionalSplits()) {
      sentPart.setIsProvisional(true);
    } else {
      sentPart.clearCut();
    }
    var message =
        ReceiveSplitRequest.newBuilder()
            .setShard(shard)
            .setOperation(request.getOperation())
            .setParentShard(request.getShard())
            .setParentNode(nodeId)
            .setPart(sentPart);
    return router.callLeader(shard, RECEIVE_PART, message.build(), RECEIVE_TIMEOUT);
  }

  private CompletableFuture<OperationCounts> receivePart(ReceiveSplitRequest request) {
    return openSession(request.getShard(), request.getOperation())
        .thenCompose(session -> session.receivePart(request))
        .thenCompose(_ ->
            request.getPart().getIsProvisional()
                ? replicas.apply(request.getShard()).getGroup().awaitAllReplicas(REPLICA_TIMEOUT)
                : CompletableFuture.completedFuture(List.<Integer>of()))
        .thenApply(nodes -> OperationCounts.newBuilder().addAllLaggingNodes(nodes).build())
        .handle(SplitService::createResponse);
  }

  /**
   * A full disk aborts the split, because its retries would keep the table locked and the disk
   * full.
   */
  private static <T> T createResponse(T response, @Nullable Throwable cause) {
    if (cause == null) {
      return response;
    }
    FdRepairException failure = FdRepairException.from(cause);
    if (failure instanceof DiskReserve.DiskFullException) {
      throw new FdRepairException(ErrorCode.ABORTED, failure.getMessage(), failure);
    }
    throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN || failure.getCode() == ErrorCode.NOT_FOUND
        ? new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure)
        : failure;
  }

  private CompletableFuture<Session> openSession(int shard, OperationAttempt split) {
    ShardReplica replica = replicas.apply(shard);
    return replica.readLiveTable(
        split.getTableId(),
        table -> {
          checkAttempt(table, split);
          return sessions.computeIfAbsent(
              new SessionId(table.store(), split.getOperationId()),
              id -> {
                var session = new Session(replica, table, split);
                session.files.keepUntilEnd(() -> sessions.remove(id));
                return session;
              });
        });
  }

  private static void checkAttempt(ShardTable table, OperationAttempt split) {
    if (!table.participant().isCurrent(split)
        || table.participant().getLatest().getOperation().getAttempt() != split.getAttempt()) {
      throw new FdRepairException(
          ErrorCode.FENCED,
          "attempt %d of operation %d has ended"
              .formatted(split.getAttempt(), split.getOperationId()));
    }
  }

  /** One split on one replica, through all attempts. */
  private final class Session {
    private final ShardReplica replica;
    private final ShardTable table;
    private final SplitFiles files;
    private CompletableFuture<?> lastRound = CompletableFuture.allOf();
    private volatile boolean hasSpace;
    private volatile boolean hasFoundPurgedKey;

    /** Belongs to the running round. */
    private @Nullable TableSplitter splitter;

    private boolean isFinalRound;

    /** What {@link #splitter} removes. A later attempt may have found other values. */
    private PurgedRow purge = PurgedRow.getDefaultInstance();

    Session(ShardReplica replica, ShardTable table, OperationAttempt split) {
      this.replica = replica;
      this.table = table;
      this.files = new SplitFiles(scheduler, replica, split);
    }

    /** Yields each child's part of the current table, after any earlier round has ended. */
    synchronized CompletableFuture<List<SplitCut>> writeParts(SplitRequest request) {
      CompletableFuture<List<SplitCut>> round =
          lastRound
              .handle((_, _) -> request.getOperation())
              .thenCompose(split -> checkSpace(request))
              .thenCompose(_ ->
                  replica.captureSplitCut(
                      request.getOperation(), current -> checkParent(current, request)))
              .thenCompose(cut -> cut.durable().thenApply(_ -> cut.content()))
              .thenCompose(cut -> replica.startReadTask(() -> splitCut(cut, request)));
      lastRound = round;
      return round;
    }

    /** Whether the purged key belongs to this shard, and no round has found it in a file. */
    boolean lacksPurgedKey(SplitRequest request) {
      return request.hasPurge() && createPurge(request).key() != null && !hasFoundPurgedKey;
    }

    CompletableFuture<?> receivePart(ReceiveSplitRequest request) {
      List<String> names = request.getPart().getFilesList();
      names.forEach(files::addFile);
      ReplicatedFiles directory = replica.getGroup().getFiles();
      CompletableFuture<Void> download =
          directory.fetchFiles(names, request.getParentShard(), List.of(request.getParentNode()));
      if (!request.getPart().hasCut()) {
        return download.thenCompose(_ -> directory.replicate(names));
      }
      var step =
          OperationCommand.newBuilder()
              .setOperation(request.getOperation())
              .setSplit(request.getPart());
      return download.thenCompose(
          _ -> replica.proposeCommand(ShardCommand.newBuilder().setOperation(step), names));
    }

    /** Later rounds skip the check, because the split's own files then take some of the space. */
    private CompletableFuture<?> checkSpace(SplitRequest request) {
      return hasSpace || request.hasPurge()
          ? CompletableFuture.allOf()
          : spaceCheck
              .checkSpace(
                  request.getOperation().getTableId(), replica.getGroup().getFiles().getDirectory())
              .thenRun(() -> hasSpace = true);
    }

    private void checkParent(ShardTable current, SplitRequest request) {
      OperationAttempt split = request.getOperation();
      checkAttempt(current, split);
      if (!current.store().equals(table.store())) {
        throw new FdRepairException(ErrorCode.UNAVAILABLE, "the replica has restarted");
      }
      if (current.store().getVersion() != split.getBaseVersion()
          || (request.getIsFinal() && !current.participant().isPaused())) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "expected shard %d to have prepared table version %d, but it has version %d in phase %s"
                .formatted(
                    request.getShard(),
                    split.getBaseVersion(),
                    current.store().getVersion(),
                    current.participant().getLatest().getPhase()));
      }
    }

    private List<SplitCut> splitCut(TableCut cut, SplitRequest request) {
      TableSplitter current =
          splitter == null || !purge.equals(request.getPurge())
              ? createSplitter(request)
              : splitter;
      purge = request.getPurge();
      isFinalRound = request.getIsFinal();
      boolean hasPurgedRow = request.hasPurge() && createPurge(request).key() != null;
      // After a failure, the parts that it remembers may be unverified.
      splitter = null;
      List<TableCheckpoint> checkpoints =
          current.splitCheckpoint(cut.getTable().getStoreManifest());
      splitter = current;
      return checkpoints.stream()
          .map(checkpoint ->
              SplitCut.newBuilder()
                  .setCut(
                      cut.toBuilder()
                          .setTable(
                              cut.getTable().toBuilder()
                                  .clearLatestOperation()
                                  .setStoreManifest(checkpoint.manifest())))
                  .addAllFiles(checkpoint.files())
                  .addAllDeletedKey(hasPurgedRow ? purge.getKeyList() : List.of())
                  .build())
          .toList();
    }

    private RowPurge createPurge(SplitRequest request) {
      return PurgeFilter.createPurge(
          request.getPurge(),
          new Partitioner(table.getSchema(), request.getOperation().getShardCount()),
          request.getShard());
    }

    private TableSplitter createSplitter(SplitRequest request) {
      if (request.hasPurge()) {
        return TableSplitter.createForPurge(
            table.files(), createPurge(request), files::addFile, () -> hasFoundPurgedKey = true);
      }
      OperationAttempt split = request.getOperation();
      int childCount = split.getNewShardCount() / split.getShardCount();
      var partitioner = new Partitioner(table.getSchema(), split.getNewShardCount());
      return new TableSplitter(
          table.files(),
          childCount,
          key -> partitioner.getShardOfKey(key) % childCount,
          files::addFile,
          byteCount -> {
            if (!isFinalRound) {
              limiter.acquireBytes(byteCount);
            }
          });
    }
  }
}
