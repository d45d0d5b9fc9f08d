package dev.fdrepair.server.shard;

import com.google.protobuf.BoolValue;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.routing.proto.LeaderClaim;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.TaskQueue;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.raft.StateMachine;
import dev.fdrepair.server.shard.index.GlobalIndexService;
import dev.fdrepair.server.shard.review.ReviewService;
import dev.fdrepair.server.shard.review.RewriteLogService;
import dev.fdrepair.server.shard.review.RowHistoryService;
import dev.fdrepair.server.shard.scan.ScanService;
import dev.fdrepair.server.shard.state.CommandResult;
import dev.fdrepair.server.shard.state.DecisionRelay;
import dev.fdrepair.server.shard.state.RequestMemory;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardStateMachine;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.server.time.LogicalClock;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.MappingReclaimer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;

/**
 * A node's shard replicas and the services on them. The Raft service opens and closes replicas as
 * the placement changes. Thread-safe.
 */
public final class ShardHost {
  private static final Duration UNMAP_INTERVAL = Duration.ofSeconds(3);

  private final MappingReclaimer mappings = new MappingReclaimer();
  private final Environment environment;
  private final LogicalClock clock;
  private final int nodeId;
  private final ControllerClient controller;
  private final DecisionRelay decisions;
  private final long rowHashSecret;
  private final RowCopies rowCopies;
  private final CompactionHedger hedger;
  private final TaskQueue compactionQueue;
  private final Map<Integer, ShardReplica> replicasByShard = new ConcurrentHashMap<>();
  private int registeredGroupCount;

  public ShardHost(
      Environment environment,
      LogicalClock clock,
      Transport transport,
      int nodeId,
      ControllerClient controller,
      long rowHashSecret,
      Path rowCopyDirectory,
      long pageCacheBytes) {
    this.rowCopies =
        new RowCopies(
            environment,
            rowCopyDirectory,
            pageCacheBytes,
            () ->
                replicasByShard.values().stream()
                    .flatMap(replica -> replica.listLedStores().stream())
                    .toList(),
            this::listStores);
    this.hedger =
        new CompactionHedger(
            environment.scheduler(),
            controller.getRouter(),
            nodeId,
            replicasByShard.values(),
            this::getReplica);
    this.compactionQueue = new TaskQueue(environment.scheduler(), /* minSlotCount= */ 1);
    this.rowHashSecret = rowHashSecret;
    this.environment = environment;
    this.clock = clock;
    this.nodeId = nodeId;
    this.controller = controller;
    this.decisions = new DecisionRelay(environment.scheduler(), transport, controller, nodeId);
  }

  /**
   * Declares all groups to {@code raft}, which opens this node's replicas, and later each new
   * group.
   */
  public void registerShards(RaftService raft) {
    Executor executor = environment.scheduler().createSerialExecutor("register-shards");
    controller.setNewGroupListener(() -> executor.execute(() -> registerNewGroups(raft)));
    registerNewGroups(raft);
    scheduleUnmapping();
  }

  private synchronized void registerNewGroups(RaftService raft) {
    ShardMap shardMap = controller.getShardMap();
    for (; registeredGroupCount < shardMap.getGroupCount(); registeredGroupCount++) {
      raft.register(
          GroupId.ofShard(registeredGroupCount),
          shardMap.getInitialReplicas(registeredGroupCount),
          this::openReplica);
    }
  }

  /** Registers the row, scan, rewrite log and operation handlers, and the leader probe. */
  public void registerHandlers(Dispatcher dispatcher, RaftService raft) {
    var memory = new RequestMemory(environment.memory());
    new RowService(environment.scheduler(), clock, this::getReplica)
        .registerHandlers(dispatcher, memory);
    new ScanService(environment, nodeId, this::getReplica).registerHandlers(dispatcher, memory);
    new RewriteLogService(this::getReplica).registerHandlers(dispatcher, memory);
    new ReviewService(this::getReplica).registerHandlers(dispatcher, memory);
    new RowHistoryService(environment.scheduler(), clock, this::getReplica)
        .registerHandlers(dispatcher, memory);
    new ParticipantService(environment.scheduler(), this::getReplica, controller)
        .registerHandlers(dispatcher);
    new GlobalIndexService(environment, controller, this::getReplica).registerHandlers(dispatcher);
    decisions.registerHandlers(dispatcher);
    hedger.start(dispatcher);
    new SplitService(
            environment.scheduler(),
            controller.getRouter(),
            nodeId,
            this::getReplica,
            new SplitSpaceCheck(environment, nodeId, replicasByShard.values()))
        .registerHandlers(dispatcher);
    dispatcher.register(
        AdminMethods.IS_COMPACTING,
        _ -> CompletableFuture.completedFuture(BoolValue.of(isCompacting())));
    dispatcher.register(
        LeaderRouter.PROBE_LEADER,
        probe ->
            CompletableFuture.completedFuture(getLeaderClaim(raft, new GroupId(probe.getGroup()))));
  }

  /**
   * Returns, in ascending order, the shards below {@code shardCount} whose local replicas have
   * caught up and vote.
   */
  public List<Integer> listActiveShards(int shardCount) {
    return replicasByShard.entrySet().stream()
        .filter(entry -> entry.getValue().getGroup().getStatus().state() == ReplicaState.ACTIVE)
        .map(Map.Entry::getKey)
        .filter(shard -> shard < shardCount)
        .sorted()
        .toList();
  }

  /** Returns about the rows of the largest table in the shards that this node leads. */
  public long estimateMaxLedRowCount() {
    return replicasByShard.values().stream()
        .filter(replica -> replica.getGroup().getStatus().isLeader())
        .mapToLong(ShardReplica::estimateMaxRowCount)
        .sum();
  }

  /** Keeps the snapshots that the caller opens from now on readable, until it closes the lease. */
  public MappingReclaimer.Lease openLease() {
    return mappings.openLease();
  }

  /** Yields about the most rows of a table in one local replica, or 0 if none has the table. */
  public CompletableFuture<Long> estimateShardRowCount(long tableId) {
    return findMaximum(tableId, table -> table.store().estimateRowCount());
  }

  /** Yields the table's last purge that a local replica has committed, or 0. */
  public CompletableFuture<Long> findPurgeOperationId(long tableId) {
    return findMaximum(tableId, table -> table.participant().getRetained().getPurgeOperationId());
  }

  private CompletableFuture<Long> findMaximum(long tableId, ToLongFunction<ShardTable> reader) {
    return Futures.collectResults(
            replicasByShard.values().stream()
                .map(replica ->
                    replica
                        .readLocalTable(tableId, table -> Optional.of(reader.applyAsLong(table)))
                        .handle((value, failure) -> failure == null ? value.orElse(0L) : 0L))
                .toList())
        .thenApply(values -> values.stream().reduce(0L, Math::max));
  }

  /** See {@link CompactionHedger#hasLargeCompaction}. */
  public boolean hasLargeCompaction() {
    return hedger.hasLargeCompaction();
  }

  /** Returns the tables of all local replicas. */
  public List<TableStore> listStores() {
    return replicasByShard.values().stream()
        .flatMap(replica -> replica.listStores().stream())
        .toList();
  }

  /** Returns the shards that this node leads, and in which a table has a large segment. */
  public List<Integer> listLedLargeShards() {
    return replicasByShard.entrySet().stream()
        .filter(entry ->
            entry.getValue().listLedStores().stream()
                .anyMatch(store -> !store.listLargeSegments().isEmpty()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns the local replica of {@code shard}, or throws NOT_LEADER if there is none. */
  public LocalShard getLocalShard(int shard) {
    return new LocalShard(getReplica(shard));
  }

  /**
   * Has the file replaced if {@code failure}, which the reader of a local snapshot has caught, is
   * caused by a corrupt file.
   */
  public void reportReadFailure(Throwable failure) {
    FdRepairException cause = FdRepairException.from(failure);
    if (cause instanceof UnreadablePageException) {
      replicasByShard.values().forEach(replica -> replica.getGroup().startFileVerification());
    } else if (cause instanceof CorruptFileException corruption) {
      for (ShardReplica replica : replicasByShard.values()) {
        RaftGroup<?> group = replica.getGroup();
        if (corruption.isInDirectory(group.getFiles().getDirectory())) {
          group.reportCorruptFile(corruption.getFileName());
        }
      }
    }
  }

  private void scheduleUnmapping() {
    Runnable sweep =
        () -> {
          try {
            mappings.unmapUnusedFiles();
            rowCopies.updateCopies();
          } finally {
            scheduleUnmapping();
          }
        };
    environment
        .scheduler()
        .schedule(
            UNMAP_INTERVAL, () -> environment.scheduler().startDetachedTask("unmap-files", sweep));
  }

  private boolean isCompacting() {
    return rowCopies.isBusy()
        || hedger.isHedging()
        || replicasByShard.values().stream().anyMatch(ShardReplica::isCompacting);
  }

  private StateMachine<CommandResult> openReplica(RaftGroup<CommandResult> group) {
    int shard = group.getId().value();
    var stateMachine =
        new ShardStateMachine(
            environment,
            mappings,
            compactionQueue,
            rowHashSecret,
            clock,
            group,
            () -> replicasByShard.values().removeIf(replica -> replica.getGroup().equals(group)));
    replicasByShard.put(
        shard,
        new ShardReplica(
            environment.scheduler(),
            mappings,
            group,
            stateMachine,
            decisions.getFetcher(),
            controller));
    return stateMachine;
  }

  /** Returns the local replica of {@code shard}, or throws NOT_LEADER if there is none. */
  public ShardReplica getReplica(int shard) {
    ShardReplica replica = replicasByShard.get(shard);
    if (replica == null) {
      throw new FdRepairException(
          ErrorCode.NOT_LEADER, "node %d has no replica of shard %d".formatted(nodeId, shard));
    }
    return replica;
  }

  private static LeaderClaim getLeaderClaim(RaftService raft, GroupId group) {
    GroupStatus status = raft.getStatuses().get(group);
    return status == null
        ? LeaderClaim.getDefaultInstance()
        : LeaderClaim.newBuilder().setLeader(status.isLeader()).setTerm(status.term()).build();
  }
}
