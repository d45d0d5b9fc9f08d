package dev.fdrepair.server.membership;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gives the local replicas the node's shard map, and confirms it on demand. Thread-safe. */
public final class ShardMapView implements MembershipView {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL_PER_NODE = Duration.ofMillis(5);

  private final Scheduler scheduler;
  private final Transport transport;
  private final ControllerClient controller;
  private final Duration retryInterval;
  private final CompletableFuture<Void> confirmation = new CompletableFuture<>();

  /** Completes with {@link #confirmation}, or once most nodes have responded. */
  private final CompletableFuture<Void> majorityConfirmation = confirmation.copy();

  private final AtomicBoolean isAskingLeader = new AtomicBoolean();
  private final AtomicBoolean isAskingAllNodes = new AtomicBoolean();

  public ShardMapView(Scheduler scheduler, Transport transport, ControllerClient controller) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.controller = controller;
    this.retryInterval =
        Comparators.max(
            MIN_RETRY_INTERVAL,
            RETRY_INTERVAL_PER_NODE.multipliedBy(controller.getShardMap().getNodeCount()));
  }

  @Override
  public int getReplacementCount(int node) {
    return controller.getShardMap().getReplacementCount(node);
  }

  @Override
  public Optional<Placement> findPlacement(GroupId group) {
    return Optional.of(Placements.getPlacement(controller.getShardMap(), group.value()));
  }

  /** Only the controller's members ask every node. A group that includes all nodes never moves. */
  @Override
  public CompletableFuture<?> confirmShardMap(GroupId group, boolean isMostlyEmpty) {
    ShardMap shardMap = controller.getShardMap();
    if (shardMap.getReplicas(group.value()).size() == shardMap.getNodeCount()) {
      return CompletableFuture.allOf();
    }
    if (!isAskingLeader.getAndSet(true)) {
      fetchShardMap(
          () -> controller.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP),
          ControllerMethods.READ_SHARD_MAP,
          () -> confirmation.complete(null));
    }
    if (group.equals(GroupId.CONTROLLER) && !isAskingAllNodes.getAndSet(true)) {
      askAllNodes(shardMap.getNodeCount(), shardMap.getReplicas(group.value()).size());
    }
    return group.equals(GroupId.CONTROLLER) && !isMostlyEmpty ? majorityConfirmation : confirmation;
  }

  private void askAllNodes(int nodeCount, int memberCount) {
    // The members alone do not suffice, unless the controller can have left only one of them.
    int majorityCount = Math.min(nodeCount - 1, Math.max(nodeCount / 2, memberCount) + 1);
    var responseCount = new AtomicInteger();
    Runnable responseListener =
        () -> {
          int count = responseCount.incrementAndGet();
          if (count == majorityCount) {
            majorityConfirmation.complete(null);
          } else if (count == nodeCount) {
            confirmation.complete(null);
          }
        };
    IntStream.range(0, nodeCount)
        .forEach(node ->
            fetchShardMap(() -> List.of(node), ControllerMethods.GET_SHARD_MAP, responseListener));
  }

  /** Calls {@code method} on {@code nodes} until one of them responds or the map is confirmed. */
  private void fetchShardMap(
      Supplier<List<Integer>> nodes,
      Method<Empty, ShardMapChanges> method,
      Runnable responseListener) {
    if (confirmation.isDone()) {
      return;
    }
    Futures.onCompletion(
        Futures.findFirstResult(
            nodes.get().stream()
                .map(node -> transport.call(node, method, Empty.getDefaultInstance(), CALL_TIMEOUT))
                .toList()),
        (changes, _) -> {
          if (changes.isPresent()) {
            controller.updateShardMap(changes.get());
            responseListener.run();
          } else {
            scheduler.schedule(retryInterval, () -> fetchShardMap(nodes, method, responseListener));
          }
        });
  }
}
