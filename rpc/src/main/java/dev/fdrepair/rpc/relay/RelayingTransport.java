package dev.fdrepair.rpc.relay;

import com.google.common.collect.Comparators;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** A transport that reaches a node through another one while the direct link is broken. */
public final class RelayingTransport implements Transport {
  private static final Set<ErrorCode> LINK_FAILURES =
      Set.of(ErrorCode.TIMEOUT, ErrorCode.CONNECTION_LOST, ErrorCode.UNAVAILABLE);

  /** A working connection with a pending call receives a ping every two seconds. */
  private static final Duration MAX_PING_INTERVAL = Duration.ofMillis(2_500);

  private final Transport directTransport;
  private final Forwarder forwarder;
  private final RouteTable routes;

  public RelayingTransport(
      Scheduler scheduler, Transport directTransport, int localNodeId, int nodeCount) {
    this(scheduler, directTransport, Role.NODE, localNodeId, nodeCount);
  }

  private RelayingTransport(
      Scheduler scheduler, Transport directTransport, Role role, int localNodeId, int nodeCount) {
    this.directTransport = directTransport;
    this.forwarder = new Forwarder(directTransport, role);
    this.routes = new RouteTable(scheduler, forwarder, localNodeId, nodeCount);
  }

  /** Wraps the transport of a client, which authenticates as {@code role}. */
  public static RelayingTransport createForClient(
      Scheduler scheduler, Transport directTransport, Role role, int nodeCount) {
    return new RelayingTransport(
        scheduler, directTransport, role, RouteTable.NO_LOCAL_NODE, nodeCount);
  }

  /** Makes this node answer the probes of nodes and clients, and relay their requests. */
  public void registerHandlers(Dispatcher dispatcher) {
    forwarder.registerHandlers(dispatcher);
    routes.registerHandlers(dispatcher);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, Duration timeout) {
    Route route = routes.selectRoute(nodeId, method.trafficClass());
    CompletableFuture<R> response = forwarder.call(route, method, request, timeout);
    Futures.onCompletion(
        response,
        (_, failure) -> {
          if (failure != null
              && LINK_FAILURES.contains(failure.getCode())
              && !isOnlyLate(route, method, timeout, failure)) {
            routes.reportFailure(route, method.trafficClass());
          }
        });
    return response;
  }

  /** A search for a relay would only add to the load of a node whose link works. */
  private boolean isOnlyLate(
      Route route, Method<?, ?> method, Duration timeout, FdRepairException failure) {
    return route.isDirect()
        && failure.getCode() == ErrorCode.TIMEOUT
        && directTransport.hasReceivedWithin(
            route.targetId(), method.trafficClass(), Comparators.min(timeout, MAX_PING_INTERVAL));
  }

  @Override
  public <Q extends MessageLite> void send(int nodeId, Method<Q, ?> method, Q request) {
    forwarder.send(routes.selectRoute(nodeId, method.trafficClass()), method, request);
  }

  @Override
  public Scheduler.Timer scheduleAction(Duration delay, Runnable action) {
    return directTransport.scheduleAction(delay, action);
  }

  @Override
  public CompletableFuture<?> probeHost(int nodeId, Duration timeout) {
    return directTransport.probeHost(nodeId, timeout);
  }

  @Override
  public boolean hasReceivedWithin(int nodeId, TrafficClass trafficClass, Duration period) {
    return directTransport.hasReceivedWithin(nodeId, trafficClass, period);
  }

  @Override
  public boolean isOverloaded() {
    return directTransport.isOverloaded();
  }

  @Override
  public void setAddress(int nodeId, NodeAddress address) {
    directTransport.setAddress(nodeId, address);
  }

  @Override
  public void setNodes(List<Integer> nodeIds) {
    routes.setNodes(nodeIds);
  }

  @Override
  public void setDisconnectionListener(IntConsumer listener) {
    directTransport.setDisconnectionListener(listener);
  }

  @Override
  public TrafficCount getTrafficCount(TrafficClass trafficClass) {
    return directTransport.getTrafficCount(trafficClass);
  }

  @Override
  public int getConnectionCount() {
    return directTransport.getConnectionCount();
  }

  @Override
  public void close() {
    directTransport.close();
  }
}
