package dev.fdrepair.server.membership;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Gives the local replicas the node's shard map, and confirms it on demand. Thread-safe. */
public final class ShardMapView implements MembershipView {
  /**
   * See {@link ShardMapWriter#readMapOnOwnTimeline}. All nodes may call it at once, so it uses the
   * connections of their heartbeats.
   */
  static final Method<Empty, ShardMapChanges> CONFIRM_SHARD_MAP =
      Method.of("membership.confirmShardMap", Role.NODE, Empty.parser(), ShardMapChanges.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(3);

  /** After a restart of all nodes, each member of the controller has a handshake with each. */
  private static final Duration CALL_TIMEOUT_PER_NODE = Duration.ofMillis(25);

  private static final Duration MIN_RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL_PER_NODE = Duration.ofMillis(5);

  private final Scheduler scheduler;
  private final Transport transport;
  private final ControllerClient controller;
  private final ShardMapFile file;
  private final CopyMarker copyMarker;
  private volatile boolean isUnconfirmedCopy;
  private final int localNode;
  private final Duration callTimeout;
  private final Duration retryInterval;
  private final CompletableFuture<Void> leaderConfirmation = new CompletableFuture<>();

  /** Completes with {@link #leaderConfirmation}, or once all nodes have responded. */
  private final CompletableFuture<Void> confirmation = leaderConfirmation.copy();

  /** Completes with {@link #confirmation}, or once most nodes have responded. */
  private final CompletableFuture<Void> majorityConfirmation = confirmation.copy();

  private final AtomicBoolean isAskingAllNodes = new AtomicBoolean();
  private final Set<Integer> askedNodes = ConcurrentHashMap.newKeySet();
  private final Set<Integer> respondedNodes = ConcurrentHashMap.newKeySet();

  /** The number of this start, once the controller's leader has supplied the previous one. */
  private volatile int startNumber;

  /** Reads the map in {@code dataDirectory}. Throws INVALID_INPUT if that mixes two states. */
  public ShardMapView(
      Environment environment,
      Transport transport,
      ControllerClient controller,
      Path dataDirectory,
      int localNode) {
    this.file = new ShardMapFile(environment, controller, dataDirectory);
    this.copyMarker = new CopyMarker(environment.disk(), dataDirectory);
    this.isUnconfirmedCopy = copyMarker.isCopy();
    this.localNode = localNode;
    this.scheduler = environment.scheduler();
    this.transport = transport;
    this.controller = controller;
    this.callTimeout =
        Comparators.max(
            MIN_CALL_TIMEOUT,
            CALL_TIMEOUT_PER_NODE.multipliedBy(controller.getShardMap().getNodeCount()));
    this.retryInterval =
        Comparators.max(
            MIN_RETRY_INTERVAL,
            RETRY_INTERVAL_PER_NODE.multipliedBy(controller.getShardMap().getNodeCount()));
    controller.ignoreLeaderMaps(this::isOfSecondCluster);
  }

  ControllerClient getControllerClient() {
    return controller;
  }

  ShardMapFile getFile() {
    return file;
  }

  /** Whether the data directory is a copy whose replicas have yet to catch up. */
  boolean isUnconfirmedCopy() {
    return isUnconfirmedCopy;
  }

  /** Records that every replica has caught up. It blocks. */
  void confirmDirectory() {
    isUnconfirmedCopy = false;
    copyMarker.markOriginal();
  }

  int getLocalNode() {
    return localNode;
  }

  @Override
  public int getReplacementCount(int node) {
    return controller.getShardMap().getReplacementCount(node);
  }

  @Override
  public Optional<Placement> findPlacement(GroupId group) {
    return Optional.of(Placements.getPlacement(controller.getShardMap(), group.value()));
  }

  @Override
  public Optional<Placement> findConfirmedPlacement(GroupId group) {
    return leaderConfirmation.isDone() ? findPlacement(group) : Optional.empty();
  }

  /** Only the controller's members ask every node. A group that includes all nodes never moves. */
  @Override
  public CompletableFuture<?> confirmShardMap(GroupId group, boolean isMostlyEmpty) {
    ShardMap shardMap = controller.getShardMap();
    if (shardMap.getReplicas(group.value()).size() == shardMap.getNodeCount()) {
      return CompletableFuture.allOf();
    }

    if (group.equals(GroupId.CONTROLLER) && !isAskingAllNodes.getAndSet(true)) {
      askAllNodes();
    }
    return group.equals(GroupId.CONTROLLER) && !isMostlyEmpty ? majorityConfirmation : confirmation;
  }

  @Override
  public int getRecordedStartNumber(int node) {
    return controller.getShardMap().getStartNumber(node);
  }

  @Override
  public boolean isNewGroup(GroupId group) {
    return controller.getShardMap().isNewGroup(group.value());
  }

  @Override
  public int getLocalStartNumber() {
    return Math.max(startNumber, getRecordedStartNumber(localNode));
  }

  @Override
  public ByteString encodeHistory() {
    return Timelines.extractHistory(file.getHistory()).toByteString();
  }

  @Override
  public boolean hasDivergedFrom(ByteString encodedHistory) {
    return Timelines.haveDiverged(
        file.getHistory(), Messages.parseMessage(ShardMapChanges.parser(), encodedHistory));
  }

  @Override
  public boolean isHistoryAbandoned() {
    return file.isAbandoned();
  }

  /**
   * Asks the controller's leader until it responds. Afterwards it is known whether the history is
   * abandoned, and this start has its number. Called once.
   */
  CompletableFuture<Void> confirmWithLeader() {
    askLeader();
    return leaderConfirmation;
  }

  /** Stops waiting for the maps of {@code lostNodes}, which have none any more. */
  void declareLost(Set<Integer> lostNodes) {
    respondedNodes.addAll(lostNodes);
    if (isAskingAllNodes.get()) {
      askAllNodes();
    }
  }

  /**
   * Whether emptied founders, which do not know this added node, have written {@code changes}. They
   * exit when they read this node's map, so it must keep that.
   */
  private boolean isOfSecondCluster(ShardMapChanges changes) {
    ShardMap current = controller.getShardMap();
    return localNode >= current.toConfig().foundingNodeCount()
        && changes.getNodesList().stream().noneMatch(node -> node.getNodeId() == localNode)
        && Timelines.haveSeparateOrigins(changes, current.getChanges());
  }

  private void askLeader() {
    ShardMap cachedMap = controller.getShardMap();
    ShardMapChanges history = file.getSavedChanges();
    // No map may name the leader, if every node restarted before it had saved a move.
    Stream<Integer> candidates =
        Stream.concat(
            cachedMap.getReplicas(ShardMap.CONTROLLER_GROUP).stream(), Stream.of(localNode));
    Futures.onCompletion(
        Futures.findFirstResult(
            candidates
                .distinct()
                .map(node ->
                    transport.call(
                        node, CONFIRM_SHARD_MAP, Empty.getDefaultInstance(), callTimeout))
                .toList()),
        (response, _) -> {
          Optional<ShardMapChanges> changes = response.filter(map -> !isOfSecondCluster(map));
          if (changes.isPresent()) {
            file.compareWithLeader(history, changes.get());
            controller.adoptLeaderMap(cachedMap, changes.get());
          }
          if (changes.isPresent()
              && Timelines.includesHistory(controller.getShardMap().getChanges(), changes.get())) {
            startNumber = getRecordedStartNumber(localNode) + 1;
            leaderConfirmation.complete(null);
          } else {
            scheduler.schedule(retryInterval, this::askLeader);
          }
        });
  }

  /**
   * Asks the nodes of the latest map that have not been asked, and evaluates the responses against
   * that map. A joining node may never start, and has no map unless it has.
   */
  private void askAllNodes() {
    ShardMap shardMap = controller.getShardMap();
    List<Integer> nodes =
        shardMap.listNodes().stream()
            .filter(node -> shardMap.getEpoch() == 0 || !shardMap.isJoining(node))
            .toList();
    int memberCount = shardMap.getReplicas(ShardMap.CONTROLLER_GROUP).size();
    // The members alone do not suffice, unless the controller can have left only one of them.
    int majorityCount = Math.min(nodes.size() - 1, Math.max(nodes.size() / 2, memberCount) + 1);
    long responseCount = nodes.stream().filter(respondedNodes::contains).count();
    if (responseCount == nodes.size()) {
      confirmation.complete(null);
    } else if (responseCount >= majorityCount) {
      majorityConfirmation.complete(null);
    }
    nodes.stream().filter(askedNodes::add).forEach(this::fetchShardMap);
  }

  /** Asks {@code node} until it responds or the map is confirmed. */
  private void fetchShardMap(int node) {
    if (confirmation.isDone()) {
      return;
    }
    Futures.onCompletion(
        transport.call(
            node, ControllerMethods.GET_SHARD_MAP, Empty.getDefaultInstance(), callTimeout),
        (changes, failure) -> {
          if (failure == null) {
            controller.updateShardMap(changes);
            respondedNodes.add(node);
            askAllNodes();
          } else {
            scheduler.schedule(retryInterval, () -> fetchShardMap(node));
          }
        });
  }
}
