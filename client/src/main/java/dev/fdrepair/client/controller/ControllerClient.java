package dev.fdrepair.client.controller;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.controller.proto.VersionPin;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Calls the controller's leader, with failover, and caches the shard map. Reads are linearizable.
 * Methods are thread-safe and do not block.
 */
public final class ControllerClient {
  /** How long a table version stays readable after it was pinned or its pin was renewed. */
  public static final Duration PIN_LEASE_DURATION = Duration.ofSeconds(30);

  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SHARD_MAP_TIMEOUT = Duration.ofSeconds(1);

  /**
   * The shard map comes from one of this many consecutive nodes, which advance by one per interval.
   * Choosing among all nodes would open a connection for nearly every request.
   */
  private static final int SHARD_MAP_SOURCE_COUNT = 4;

  private static final Duration SHARD_MAP_SOURCE_INTERVAL = Duration.ofSeconds(10);

  private final Environment environment;
  private final Transport transport;
  private final LeaderRouter router;
  private final NodeLossDetector lossDetector;
  private final int shardMapSourceOffset;
  private volatile ShardMap shardMap;
  private volatile Runnable newGroupListener = () -> {};
  private Predicate<ShardMapChanges> isIgnoredMap = _ -> false;

  public ControllerClient(Environment environment, Transport transport, ClusterConfig config) {
    this.environment = environment;
    this.transport = transport;
    this.shardMap = ShardMap.createInitial(config);
    this.shardMapSourceOffset = environment.random().nextInt(config.getNodeCount());
    transport.setNodes(shardMap.listNodes());
    this.router =
        new LeaderRouter(
            environment.scheduler(),
            transport,
            this::getReplicas,
            this::isClusterNode,
            this::refreshShardMap);
    this.lossDetector = new NodeLossDetector(environment.scheduler(), transport, this::getShardMap);
  }

  private boolean isClusterNode(int nodeId) {
    ShardMap current = shardMap;
    return current.isKnown(nodeId) && current.getState(nodeId) != ClusterConfig.NodeState.REMOVED;
  }

  /** The nodes that stand in for an unknown group refuse the call, which refreshes the map. */
  private List<Integer> getReplicas(int group) {
    ShardMap current = shardMap;
    return current.getReplicas(group < current.getGroupCount() ? group : ShardMap.CONTROLLER_GROUP);
  }

  /** {@code listener} runs whenever the cached map has gained groups, and must not block. */
  public void setNewGroupListener(Runnable listener) {
    newGroupListener = listener;
  }

  /** Returns the router for all groups of the cached shard map. */
  public LeaderRouter getRouter() {
    return router;
  }

  /** Returns the detector that all calls of this process share. */
  public NodeLossDetector getLossDetector() {
    return lossDetector;
  }

  /** Returns the cached shard map, which may be outdated. */
  public ShardMap getShardMap() {
    return shardMap;
  }

  /**
   * Asks a random node for a newer shard map. Yields the cached map if that node is unreachable.
   */
  public CompletableFuture<ShardMap> refreshShardMap() {
    long firstSource =
        shardMapSourceOffset
            + environment.scheduler().getNanoTime() / SHARD_MAP_SOURCE_INTERVAL.toNanos();
    List<Integer> nodes = shardMap.listKnownNodes();
    int nodeId =
        nodes.get(
            Math.floorMod(
                firstSource + environment.random().nextInt(SHARD_MAP_SOURCE_COUNT), nodes.size()));
    return transport
        .call(
            nodeId, ControllerMethods.GET_SHARD_MAP, Empty.getDefaultInstance(), SHARD_MAP_TIMEOUT)
        .thenAccept(changes -> {
          updateShardMap(changes);
          checkForRestore(nodeId, changes);
        })
        .handle((_, _) -> shardMap);
  }

  /** Asks node {@code nodeId} for a newer shard map at an address that the cached map lacks. */
  public CompletableFuture<ShardMapChanges> fetchShardMapAt(int nodeId, NodeAddress address) {
    transport.setAddress(nodeId, address);
    return transport
        .call(
            nodeId, ControllerMethods.GET_SHARD_MAP, Empty.getDefaultInstance(), SHARD_MAP_TIMEOUT)
        .thenApply(changes -> {
          updateShardMap(changes);
          return changes;
        })
        .whenComplete((_, _) -> resetAddress(nodeId));
  }

  private synchronized void resetAddress(int nodeId) {
    if (shardMap.isKnown(nodeId)) {
      transport.setAddress(nodeId, shardMap.getAddress(nodeId));
    }
  }

  /** Caches and yields a map that includes every change acknowledged before the call. */
  public CompletableFuture<ShardMap> readShardMap() {
    ShardMap cachedMap = shardMap;
    return callLeader(ControllerMethods.READ_SHARD_MAP, Empty.getDefaultInstance())
        .thenAccept(changes -> adoptLeaderMap(cachedMap, changes))
        .thenApply(_ -> shardMap);
  }

  /** A node with an older or a different map either lags, or has been restored from a backup. */
  private void checkForRestore(int nodeId, ShardMapChanges nodeChanges) {
    ShardMap cachedMap = shardMap;
    if (!nodeChanges.equals(cachedMap.getChanges())) {
      // A failure needs no handling, because the next refresh repeats the check.
      var _ =
          transport
              .call(
                  nodeId,
                  ControllerMethods.FORWARD_SHARD_MAP_READ,
                  Empty.getDefaultInstance(),
                  SHARD_MAP_TIMEOUT)
              .thenAccept(changes -> adoptLeaderMap(cachedMap, changes));
    }
  }

  /**
   * Caches {@code changes}, the result of a linearizable read. They replace {@code cachedMap},
   * which was cached before that read began, whatever its history.
   */
  public synchronized void adoptLeaderMap(ShardMap cachedMap, ShardMapChanges changes) {
    if (shardMap.equals(cachedMap) && !isIgnoredMap.test(changes)) {
      replaceShardMap(changes);
    } else {
      updateShardMap(changes);
    }
  }

  /** Keeps {@link #adoptLeaderMap} from replacing the cached map by one that matches. */
  public synchronized void ignoreLeaderMaps(Predicate<ShardMapChanges> condition) {
    isIgnoredMap = condition;
  }

  /** Caches the map with {@code changes}, and redirects the transport, if it is a successor. */
  public synchronized void updateShardMap(ShardMapChanges changes) {
    if (changes.getEpoch() > shardMap.getEpoch()
        && Timelines.includesHistory(changes, shardMap.getChanges())) {
      replaceShardMap(changes);
    }
  }

  private synchronized void replaceShardMap(ShardMapChanges changes) {
    ShardMap newMap = shardMap.withChanges(changes);
    for (int nodeId : newMap.listKnownNodes()) {
      NodeAddress address = newMap.getAddress(nodeId);
      if (!shardMap.isKnown(nodeId) || !address.equals(shardMap.getAddress(nodeId))) {
        transport.setAddress(nodeId, address);
      }
    }
    transport.setNodes(newMap.listNodes());
    boolean hasNewGroups = newMap.getGroupCount() > shardMap.getGroupCount();
    shardMap = newMap;
    if (hasNewGroups) {
      newGroupListener.run();
    }
  }

  /** Yields the table with its current version, or fails with TABLE_NOT_FOUND. */
  public CompletableFuture<TableDescriptor> getTable(String table) {
    return callLeader(ControllerMethods.GET_TABLE, TableName.newBuilder().setName(table).build());
  }

  /** Like {@link #getTable}, and keeps that version readable for {@link #PIN_LEASE_DURATION}. */
  public CompletableFuture<TableDescriptor> pinVersion(String table, Duration timeout) {
    return callLeader(
        ControllerMethods.PIN_VERSION, TableName.newBuilder().setName(table).build(), timeout);
  }

  /** Extends a pin's lease. If the version has already been released, the shards report that. */
  public CompletableFuture<Empty> renewPin(long tableId, long version) {
    return callLeader(
        ControllerMethods.RENEW_PIN,
        VersionPin.newBuilder().setTableId(tableId).setVersion(version).build());
  }

  /**
   * Yields the operation's decision, whose outcome may be UNDECIDED. Fails with NOT_FOUND only long
   * after every shard has applied the decision.
   */
  public CompletableFuture<OperationDecision> getDecision(long operationId) {
    return callLeader(
        ControllerMethods.GET_DECISION, OperationId.newBuilder().setId(operationId).build());
  }

  /**
   * Like {@link #callLeader}, for a request that changes the controller's state. It fails with
   * OUTCOME_UNKNOWN if the request may have been executed.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> changeState(
      Method<Q, R> method, Q request) {
    return router.writeToLeader(
        ShardMap.CONTROLLER_GROUP, method, request, UnaryOperator.identity(), DEFAULT_TIMEOUT);
  }

  /** Calls an idempotent {@code method} on the leader, and retries for up to 30 seconds. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      Method<Q, R> method, Q request) {
    return callLeader(method, request, DEFAULT_TIMEOUT);
  }

  /** Calls an idempotent {@code method} on the leader, and retries until {@code timeout}. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      Method<Q, R> method, Q request, Duration timeout) {
    return router.callLeader(ShardMap.CONTROLLER_GROUP, method, request, timeout);
  }
}
