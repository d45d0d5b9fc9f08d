package dev.fdrepair.server.membership;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GroupTarget;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.BeginSplit;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.storage.split.TableSplitter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The task of the controller's leader that gives the cluster the shards that it needs. It adds
 * groups, raises the shard count once they run, and then splits one table after another. Each step
 * follows from the catalog, so a successor continues by itself. Thread-safe.
 */
public final class SplitScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitScheduler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration GROUP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration MIN_ABORT_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_ABORT_DELAY = Duration.ofMinutes(10);

  /** Lets a new group start without the given nodes, which are among its initial replicas. */
  private static final Method<GroupTarget, Empty> START_NEW_GROUP =
      Method.of("membership.startNewGroup", Role.NODE, GroupTarget.parser(), Empty.parser());

  private final Scheduler scheduler;
  private final RaftService raft;
  private final ShardMapWriter writer;
  private final Transport transport;
  private final Controller controller;
  private final Map<Long, Abort> abortsByTableId = new ConcurrentSkipListMap<>();

  /** The last split of a table, which is repeated {@code delay} after {@code timeNanos}. */
  private record Abort(String reason, long timeNanos, Duration delay) {}

  SplitScheduler(
      Scheduler scheduler,
      Transport transport,
      RaftService raft,
      Controller controller,
      ShardMapWriter writer) {
    this.scheduler = scheduler;
    this.raft = raft;
    this.writer = writer;
    this.transport = transport;
    this.controller = controller;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        START_NEW_GROUP,
        request ->
            raft.declareLost(request.getGroup(), Set.copyOf(request.getNodeIdsList()))
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  /**
   * Blocks until the cluster has at least {@code shardCount} shards. This node leads the
   * controller.
   */
  public void awaitShardCount(int shardCount, Cancellation cancellation) {
    cancellation.await(requestShardCount(shardCount));
    Predicate<Catalog> isReached =
        catalog -> catalog.state().getShardMap().getShardCount() >= shardCount;
    if (!isReached.test(cancellation.await(controller.awaitCatalog(isReached, GROUP_TIMEOUT)))) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the cluster needs %d shards, but has not started them within %d minutes; start the nodes that are down"
              .formatted(shardCount, GROUP_TIMEOUT.toMinutes()));
    }
  }

  /** A decided split stays open until every shard has applied it, but has no work to repeat. */
  static boolean hasUndecidedSplit(Catalog catalog) {
    return streamOpenSplits(catalog).anyMatch(split -> !split.hasDecision());
  }

  private static Stream<OperationRecord> streamOpenSplits(Catalog catalog) {
    return catalog.listOpenOperations().stream()
        .filter(operation -> operation.getKind() == OperationKind.SPLIT);
  }

  CompletableFuture<ShardMapChanges> requestShardCount(int shardCount) {
    return writer.executeCommand(ShardMapCommand.newBuilder().setRequestShardCount(shardCount));
  }

  /** Returns {@code moves} with the splits that remain. */
  RebalanceProgress addProgress(RebalanceProgress moves) {
    RebalanceProgress.Builder progress = moves.toBuilder();
    ShardMap shardMap = controller.getShardMap();
    int shardCount = new NewGroupPlanner(shardMap).computeShardCount();
    if (shardCount > shardMap.getShardCount()) {
      progress.setNextShardCount(shardCount);
    }
    for (TableDescriptor table : listUnsplitTables()) {
      progress.addUnsplitTables(table.getName());
      Optional.ofNullable(abortsByTableId.get(table.getTableId()))
          .map(Abort::reason)
          .ifPresent(progress::setSplitError);
    }
    return progress
        .setIsComplete(
            moves.getIsComplete()
                && progress.getNextShardCount() == 0
                && progress.getUnsplitTablesCount() == 0)
        .build();
  }

  /** Runs until the leadership ends. */
  void run(Leadership leadership, ReplicaRebuilder rebuilder) {
    Cancellation cancellation = leadership.getCancellation();
    while (true) {
      cancellation.sleep(CHECK_INTERVAL);
      try {
        if (leadership.getLiveness().isComplete()) {
          runStep(cancellation, rebuilder);
        }
      } catch (FdRepairException failure) {
        cancellation.throwIfCancelled();
        LOGGER.debug("A step of a split will be repeated: {}", failure.getMessage());
      }
    }
  }

  /** A move of a shard's leader would discard its work for a split, so the moves come first. */
  private void runStep(Cancellation cancellation, ReplicaRebuilder rebuilder) {
    ShardMap shardMap = controller.getShardMap();
    var planner = new NewGroupPlanner(shardMap);
    int shardCount = planner.computeShardCount();
    if (shardMap.getGroupCount() > shardMap.getShardCount()) {
      activateGroups(shardMap, rebuilder.listRunningNodes(), cancellation);
    } else if (shardCount > shardMap.getShardCount()) {
      if (rebuilder.getProgress().getIsComplete()) {
        planner
            .planGroups(shardCount, rebuilder.listRunningNodes())
            .ifPresent(groups ->
                cancellation.await(
                    writer.executeCommand(ShardMapCommand.newBuilder().setAddGroups(groups))));
      }
    } else if (!listUnsplitTables().isEmpty()) {
      RebalanceProgress moves = rebuilder.getProgress();
      if (moves.getRemainingReplicaCount() == 0 && !hasDownReplica(shardMap, moves)) {
        splitNextTable(cancellation);
      }
    }
  }

  /** A split would hold its table's lock while it waits for such a replica. */
  private static boolean hasDownReplica(ShardMap shardMap, RebalanceProgress moves) {
    return IntStream.range(0, shardMap.getShardCount())
        .mapToObj(shardMap::getReplicas)
        .anyMatch(nodes -> !Collections.disjoint(nodes, moves.getDownNodeIdsList()));
  }

  /**
   * An active replica has stored its start number, so its group no longer looks like a lost one.
   * Its node must also find the group in its shard map file after a restart.
   */
  private void activateGroups(
      ShardMap shardMap, Set<Integer> runningNodes, Cancellation cancellation) {
    List<Integer> groups =
        IntStream.range(shardMap.getShardCount(), shardMap.getGroupCount()).boxed().toList();
    cancellation.awaitAll(
        groups.stream()
            .flatMap(group -> shardMap.getReplicas(group).stream())
            .distinct()
            .map(node ->
                transport.call(
                    node, MembershipService.SAVE_SHARD_MAP, shardMap.getChanges(), SAVE_TIMEOUT))
            .toList());
    if (Release.getActiveVersion().startsNewGroupsWithoutLostNodes()) {
      startWithoutLostNodes(shardMap, runningNodes, cancellation);
    }
    List<Boolean> areStarted =
        cancellation.awaitAll(
            groups.stream()
                .map(group ->
                    raft.announcePlacement(
                        GroupId.ofShard(group), Placements.getPlacement(shardMap, group)))
                .toList());
    if (!areStarted.contains(false)) {
      LOGGER.info("Raising the shard count to {}", shardMap.getGroupCount());
      cancellation.await(
          writer.executeCommand(
              ShardMapCommand.newBuilder().setSetShardCount(shardMap.getGroupCount())));
    }
  }

  /**
   * A replica starts only once every other has reported its log. A new group has never held a
   * table, so it loses nothing if it takes the disk of a replaced initial replica for empty.
   */
  private void startWithoutLostNodes(
      ShardMap shardMap, Set<Integer> runningNodes, Cancellation cancellation) {
    List<CompletableFuture<Empty>> calls = new ArrayList<>();
    for (GroupTarget initial : shardMap.getChanges().getAddedGroupsList()) {
      List<Integer> nodes = shardMap.getReplicas(initial.getGroup());
      List<Integer> lostNodes =
          initial.getNodeIdsList().stream()
              .filter(node -> !nodes.contains(node) && !runningNodes.contains(node))
              .toList();
      if (shardMap.isNewGroup(initial.getGroup()) && !lostNodes.isEmpty()) {
        GroupTarget request = initial.toBuilder().clearNodeIds().addAllNodeIds(lostNodes).build();
        nodes.forEach(
            node -> calls.add(transport.call(node, START_NEW_GROUP, request, SAVE_TIMEOUT)));
      }
    }
    cancellation.awaitAll(calls);
  }

  private void splitNextTable(Cancellation cancellation) {
    if (streamOpenSplits(controller.getLocalCatalog()).findAny().isPresent()) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    listUnsplitTables().stream()
        .filter(table -> {
          Abort abort = abortsByTableId.get(table.getTableId());
          return abort == null || nowNanos - abort.timeNanos() >= abort.delay().toNanos();
        })
        .min(Comparator.comparing(table -> controller.getLocalCatalog().isLocked(table.getName())))
        .ifPresent(table -> splitTable(table, cancellation));
  }

  private void splitTable(TableDescriptor table, Cancellation cancellation) {
    ShardMap shardMap = controller.getShardMap();
    int shardCount = shardMap.getShardCount(table);
    BeginSplit.Builder request =
        BeginSplit.newBuilder()
            .setTable(table.toBuilder().clearSchema().clearIndexes())
            .setNewShardCount(
                shardCount
                    * Math.min(
                        shardMap.getShardCount() / shardCount, TableSplitter.MAX_CHILD_COUNT));
    long operationId =
        cancellation
            .await(
                controller.executeWhenUnlocked(
                    table.getName(), CatalogCommand.newBuilder().setBeginSplit(request)))
            .getTable(table.getName())
            .getLockOperationId();
    LOGGER.info(
        "Splitting the {} shards of table {} into {}",
        shardCount,
        table.getName(),
        request.getNewShardCount());
    Predicate<Catalog> isDecided = catalog -> catalog.getOperation(operationId).hasDecision();
    Catalog catalog;
    do {
      catalog = cancellation.await(controller.awaitCatalog(isDecided, MAX_ABORT_DELAY));
    } while (!isDecided.test(catalog));
    OperationRecord split = catalog.getOperation(operationId);
    Abort previous = abortsByTableId.remove(table.getTableId());
    if (split.getDecision().getOutcome() == Outcome.ABORTED) {
      Duration delay =
          previous == null
              ? MIN_ABORT_DELAY
              : Comparators.min(previous.delay().multipliedBy(2), MAX_ABORT_DELAY);
      LOGGER.warn(
          "The split of table {} will be repeated in {} s: {}",
          table.getName(),
          delay.toSeconds(),
          split.getAbortReason());
      abortsByTableId.put(
          table.getTableId(), new Abort(split.getAbortReason(), scheduler.getNanoTime(), delay));
    }
  }

  private List<TableDescriptor> listUnsplitTables() {
    ShardMap shardMap = controller.getShardMap();
    return controller.getLocalCatalog().listTables().stream()
        .map(TableRecord::getTable)
        .filter(table -> 2 * shardMap.getShardCount(table) <= shardMap.getShardCount())
        .toList();
  }
}
