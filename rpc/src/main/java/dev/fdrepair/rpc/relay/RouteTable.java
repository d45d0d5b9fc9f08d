package dev.fdrepair.rpc.relay;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * One process's route to each node. A route is direct unless a call on it has failed and a relay
 * has since answered a probe first. Thread-safe.
 */
final class RouteTable {
  /** The local node id of a client. */
  static final int NO_LOCAL_NODE = -1;

  private static final Method<Empty, Empty> PROBE =
      Method.of("relay.probe", Role.READER, Empty.parser(), Empty.parser());

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** Doubles with each search for one node, so that probes do not add to an overload. */
  private static final Duration MIN_SEARCH_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MAX_SEARCH_INTERVAL = Duration.ofSeconds(16);

  /** Nodes with ids this close usually share Raft groups, so their links are in constant use. */
  private static final int NEIGHBOR_DISTANCE = 2;

  private final Scheduler scheduler;
  private final Forwarder forwarder;
  private final int localNodeId;
  private volatile List<Integer> nodeIds;
  private final Map<Integer, Entry> entriesByTarget = new ConcurrentHashMap<>();

  RouteTable(Scheduler scheduler, Forwarder forwarder, int localNodeId, int nodeCount) {
    this.scheduler = scheduler;
    this.forwarder = forwarder;
    this.localNodeId = localNodeId;
    this.nodeIds = IntStream.range(0, nodeCount).boxed().toList();
  }

  void setNodes(List<Integer> newNodeIds) {
    nodeIds = newNodeIds;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(PROBE, CompletableFuture::completedFuture);
  }

  /** Returns the route for a request. While a relay is in use, this probes the direct link. */
  Route selectRoute(int targetId, TrafficClass trafficClass) {
    Entry entry = entriesByTarget.get(targetId);
    if (entry == null) {
      return Route.createDirect(targetId);
    }
    if (!entry.route.isDirect() && entry.tryStartSearch()) {
      probeRoute(entry, Route.createDirect(targetId), trafficClass);
    }
    return entry.route;
  }

  /** Stops using the relay of {@code route}, if it has one, and searches for a working route. */
  void reportFailure(Route route, TrafficClass trafficClass) {
    int targetId = route.targetId();
    if (targetId == localNodeId) {
      return;
    }
    Entry entry = entriesByTarget.computeIfAbsent(targetId, Entry::new);
    entry.discardRoute(route);
    if (entry.tryStartSearch()) {
      probeRoute(entry, Route.createDirect(targetId), trafficClass);
      for (int relayId : chooseRelays(targetId, entry.incrementFailedSearchCount())) {
        probeRoute(entry, new Route(targetId, relayId), trafficClass);
      }
    }
  }

  /**
   * The first search tries two of this node's neighbors, which differ by target to spread the load.
   * If it finds nothing, later ones try all neighbors of both ends. A client uses the target's
   * neighbors.
   */
  private int[] chooseRelays(int targetId, int failedSearchCount) {
    List<Integer> nodes = nodeIds;
    int targetIndex = nodes.indexOf(targetId);
    if (targetIndex < 0) {
      return new int[0];
    }
    int originIndex = localNodeId == NO_LOCAL_NODE ? targetIndex : nodes.indexOf(localNodeId);
    int side = targetId % 2 == 0 ? 1 : -1;
    IntStream candidates =
        failedSearchCount == 0
            ? IntStream.of(originIndex + side, originIndex - side * NEIGHBOR_DISTANCE)
            : IntStream.of(originIndex, targetIndex)
                .flatMap(
                    end -> IntStream.rangeClosed(end - NEIGHBOR_DISTANCE, end + NEIGHBOR_DISTANCE));
    return candidates
        .map(index -> nodes.get(Math.floorMod(index, nodes.size())))
        .filter(nodeId -> nodeId != localNodeId && nodeId != targetId)
        .distinct()
        .toArray();
  }

  private void probeRoute(Entry entry, Route route, TrafficClass trafficClass) {
    Futures.onCompletion(
        forwarder.call(
            route, PROBE.withTrafficClass(trafficClass), Empty.getDefaultInstance(), PROBE_TIMEOUT),
        (_, failure) -> {
          if (failure == null) {
            entry.acceptRoute(route);
          }
        });
  }

  /** The state of a target to which at least one call has failed. */
  private final class Entry {
    volatile Route route;
    private boolean isRouteConfirmed;
    private int failedSearchCount;
    private long searchIntervalNanos = MIN_SEARCH_INTERVAL.toNanos();
    private long nextSearchNanos = scheduler.getNanoTime();

    Entry(int targetId) {
      route = Route.createDirect(targetId);
    }

    synchronized boolean tryStartSearch() {
      long nowNanos = scheduler.getNanoTime();
      if (nowNanos - nextSearchNanos < 0) {
        return false;
      }
      if (nowNanos - nextSearchNanos > MAX_SEARCH_INTERVAL.toNanos()) {
        searchIntervalNanos = MIN_SEARCH_INTERVAL.toNanos();
      }
      nextSearchNanos = nowNanos + searchIntervalNanos;
      searchIntervalNanos = Math.min(2 * searchIntervalNanos, MAX_SEARCH_INTERVAL.toNanos());
      return true;
    }

    /** Counts a new search as failed until it finds a route, and returns the previous count. */
    synchronized int incrementFailedSearchCount() {
      return failedSearchCount++;
    }

    synchronized void discardRoute(Route failedRoute) {
      if (route.equals(failedRoute)) {
        route = Route.createDirect(failedRoute.targetId());
        isRouteConfirmed = false;
        if (!failedRoute.isDirect()) {
          nextSearchNanos = scheduler.getNanoTime();
        }
      }
    }

    synchronized void acceptRoute(Route workingRoute) {
      failedSearchCount = 0;
      if (workingRoute.isDirect() || !isRouteConfirmed) {
        route = workingRoute;
        isRouteConfirmed = true;
      }
    }
  }
}
