package dev.fdrepair.rpc.relay;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
/**
 * One node's route to each other node. A route is direct unless a call on it has failed and a relay
 * has since answered a probe first. Thread-safe.
 */
final class RouteTable {
  private static final Method<Empty, Empty> PROBE =
      Method.of("relay.probe", Role.NODE, Empty.parser(), Empty.parser());

  /** Also the minimum time between two searches for the route to one node. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** Nodes with ids this close usually share Raft groups, so their links are in constant use. */
  private static final int NEIGHBOR_DISTANCE = 2;

  private final Environment environment;
  private final Forwarder forwarder;
  private final int localNodeId;
  private final int nodeCount;
  private final Map<Integer, Entry> entriesByTarget = new ConcurrentHashMap<>();

  RouteTable(Environment environment, Forwarder forwarder, int localNodeId, int nodeCount) {
    this.environment = environment;
    this.forwarder = forwarder;
    this.localNodeId = localNodeId;
    this.nodeCount = nodeCount;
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
      chooseRelays(targetId)
          .forEach(relayId -> probeRoute(entry, new Route(targetId, relayId), trafficClass));
    }
  }

  /** Returns a neighbor of each end, for the case that this end has few links, and any node. */
  private List<Integer> chooseRelays(int targetId) {
    return Stream.of(
            chooseRelay(targetId, localNodeId, NEIGHBOR_DISTANCE),
            chooseRelay(targetId, targetId, NEIGHBOR_DISTANCE),
            chooseRelay(targetId, targetId, nodeCount / 2))
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  private Optional<Integer> chooseRelay(int targetId, int centerId, int maxDistance) {
    int[] candidates =
        IntStream.rangeClosed(centerId - maxDistance, centerId + maxDistance)
            .map(nodeId -> Math.floorMod(nodeId, nodeCount))
            .filter(nodeId -> nodeId != localNodeId && nodeId != targetId)
            .toArray();
    return candidates.length == 0
        ? Optional.empty()
        : Optional.of(candidates[environment.random().nextInt(candidates.length)]);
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
    private long nextSearchNanos = environment.scheduler().getNanoTime();

    Entry(int targetId) {
      route = Route.createDirect(targetId);
    }

    synchronized boolean tryStartSearch() {
      long nowNanos = environment.scheduler().getNanoTime();
      if (nowNanos - nextSearchNanos < 0) {
        return false;
      }
      nextSearchNanos = nowNanos + PROBE_TIMEOUT.toNanos();
      return true;
    }

    synchronized void discardRoute(Route failedRoute) {
      if (route.equals(failedRoute)) {
        route = Route.createDirect(failedRoute.targetId());
        isRouteConfirmed = false;
      }
    }

    synchronized void acceptRoute(Route workingRoute) {
      if (workingRoute.isDirect() || !isRouteConfirmed) {
        route = workingRoute;
        isRouteConfirmed = true;
      }
    }
  }
}
