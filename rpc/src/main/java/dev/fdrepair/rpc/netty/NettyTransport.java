package dev.fdrepair.rpc.netty;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.PeerCheck;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The transport of a real process. It opens one connection per node and traffic class on demand.
 */
public final class NettyTransport implements Transport {
  private static final WriteBufferWaterMark RESPONSE_BUFFER_LIMITS =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  /** An incomplete login holds about a sixteenth of this. */
  private static final long HEAP_BYTES_PER_LOGIN = 128 << 10;

  private static final long HEAP_BYTES_PER_TLS_LOGIN = 512 << 10;

  /** A client's connection holds buffers of up to a quarter of this outside every pool. */
  private static final long HEAP_BYTES_PER_CLIENT = 128 << 10;

  /** Every node of a large cluster may connect at once, for each traffic class. */
  private static final long MAX_LOGIN_COUNT = 8_192;

  private final ChannelResources resources;
  private final Authenticator authenticator;
  private final Credentials credentials;
  private final Role role;
  private final @Nullable LocalNode localNode;
  private final PeerCheck peerCheck;
  private final NodeAddresses addresses;
  private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();
  private final AtomicInteger callCount = new AtomicInteger();
  private volatile List<StallMonitor> interactiveMonitors = List.of();
  private volatile IntConsumer disconnectionListener = _ -> {};

  private record LocalNode(int nodeId, Dispatcher dispatcher) {}

  private NettyTransport(
      ClusterDirectory directory, Role role, @Nullable LocalNode localNode, PeerCheck peerCheck) {
    ClusterConfig config = directory.readConfig();
    this.addresses = new NodeAddresses(config);
    this.peerCheck = peerCheck;
    this.credentials =
        localNode == null
            ? Credentials.readForClient(directory, role)
            : Credentials.readForNode(directory, addresses.getAddress(localNode.nodeId()));
    this.authenticator =
        new Authenticator(
            credentials,
            config,
            localNode == null ? OptionalInt.empty() : OptionalInt.of(localNode.nodeId()),
            addresses,
            peerCheck);
    this.resources = new ChannelResources(credentials);
    this.role = role;
    this.localNode = localNode;
  }

  /** Returns a client's transport, which authenticates as {@code role}. */
  public static NettyTransport connect(ClusterDirectory directory, Role role) {
    return new NettyTransport(directory, role, null, PeerCheck.NONE);
  }

  /** Returns the transport of node {@code nodeId}, which passes requests to {@code dispatcher}. */
  public static NettyTransport startNode(
      ClusterDirectory directory, int nodeId, Dispatcher dispatcher, MemoryBudget memory) {
    return startNode(directory, nodeId, dispatcher, memory, PeerCheck.NONE);
  }

  /** Returns the transport of a node that serves only the callers that pass {@code peerCheck}. */
  public static NettyTransport startNode(
      ClusterDirectory directory,
      int nodeId,
      Dispatcher dispatcher,
      MemoryBudget memory,
      PeerCheck peerCheck) {
    var transport =
        new NettyTransport(directory, Role.NODE, new LocalNode(nodeId, dispatcher), peerCheck);
    try {

      transport.startListening(nodeId, dispatcher, memory);
    } catch (RuntimeException failure) {
      transport.close();
      throw failure;
    }
    return transport;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  /** Measures the delays of the network threads, until {@code scheduler} is closed. */
  public void startStallMonitors(Scheduler scheduler) {
    interactiveMonitors = startStallMonitors(scheduler, TrafficClass.INTERACTIVE);
    var _ = startStallMonitors(scheduler, TrafficClass.BULK);
  }

  private List<StallMonitor> startStallMonitors(Scheduler scheduler, TrafficClass trafficClass) {
    List<StallMonitor> monitors =
        Streams.stream(resources.getGroup(trafficClass))
            .map(loop -> new StallMonitor(scheduler, loop, this::getConnectionCount))
            .toList();
    monitors.forEach(StallMonitor::start);
    return monitors;
  }

  @Override
  public boolean isOverloaded() {
    for (StallMonitor monitor : interactiveMonitors) {
      if (monitor.isOverloaded()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, Duration timeout) {
    // Odd ids never equal Frame.NO_CALL_ID, even after the counter wraps around.
    var call =
        new PendingCall<R>(2 * callCount.getAndIncrement() + 1, method, new CompletableFuture<>());
    try {
      if (localNode != null && localNode.nodeId() == nodeId) {
        callLocalNode(localNode, call, request, timeout);
      } else {
        ByteBuf frame = Frame.encodeRequest(call.id(), method.id(), request);
        OutboundConnection connection = getConnection(new Route(nodeId, method.trafficClass()));
        if (!connection.trySendCallDirectly(frame, call, timeout)) {
          connection.getEventLoop().execute(() -> connection.sendCall(frame, call, timeout));
        }
      }
    } catch (FdRepairException failure) {
      call.response().completeExceptionally(failure);
    } catch (RejectedExecutionException failure) {
      call.response()
          .completeExceptionally(
              new FdRepairException(ErrorCode.UNAVAILABLE, "the transport is closed", failure));
    }
    return call.response();
  }

  @Override
  public <Q extends MessageLite> void send(int nodeId, Method<Q, ?> method, Q request) {
    ByteBuf frame = Frame.encodeRequest(Frame.NO_CALL_ID, method.id(), request);
    try {
      OutboundConnection connection = getConnection(new Route(nodeId, method.trafficClass()));
      connection.getEventLoop().execute(() -> connection.sendFrame(frame));
    } catch (FdRepairException | RejectedExecutionException _) {
      frame.release();
    }
  }

  @Override
  public Scheduler.Timer scheduleAction(Duration delay, Runnable action) {
    try {
      Future<?> timer =
          resources.selectInteractiveLoop().schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException _) {
      return () -> {};
    }
  }

  @Override
  public CompletableFuture<?> probeHost(int nodeId, Duration timeout) {
    return CompletableFuture.completedFuture(nodeId)
        .thenCompose(id -> resources.probeHost(addresses.getAddress(id), timeout));
  }

  @Override
  public boolean hasReceivedWithin(int nodeId, TrafficClass trafficClass, Duration period) {
    OutboundConnection connection = connections.get(new Route(nodeId, trafficClass));
    return connection != null && connection.hasReceivedWithin(period);
  }

  @Override
  public void setAddress(int nodeId, NodeAddress address) {
    if (!addresses.setAddress(nodeId, address)) {
      return;
    }
    for (TrafficClass trafficClass : TrafficClass.values()) {
      OutboundConnection connection = connections.remove(new Route(nodeId, trafficClass));
      if (connection != null) {
        connection.getEventLoop().execute(() -> connection.close("the node moved to " + address));
      }
    }
  }

  @Override
  public void setDisconnectionListener(IntConsumer listener) {
    disconnectionListener = listener;
  }

  @Override
  public TrafficCount getTrafficCount(TrafficClass trafficClass) {
    return resources.getCounter(trafficClass).getCount();
  }

  @Override
  public int getConnectionCount() {
    return resources.getConnectionCount();
  }

  @Override
  public void close() {
    disconnectionListener = _ -> {};
    resources.close();
  }

  private void startListening(int nodeId, Dispatcher dispatcher, MemoryBudget memory) {
    resources.startThreads();
    NodeAddress address = addresses.getAddress(nodeId);
    long bytesPerLogin = address.requiresTls() ? HEAP_BYTES_PER_TLS_LOGIN : HEAP_BYTES_PER_LOGIN;
    var logins =
        new PendingLogins(
            Math.min(MAX_LOGIN_COUNT, memory.getHeapBytes() / bytesPerLogin),
            memory.getHeapBytes());
    var clientPermits =
        new Semaphore(
            Ints.saturatedCast(
                Math.min(
                    memory.getHeapBytes() / HEAP_BYTES_PER_CLIENT,
                    PendingLogins.getMaxFileDescriptorCount() / 2)));
    ChannelResources.bindPort(
        resources.getGroup(TrafficClass.BULK),
        address.getBindAddress(address.port()),
        channel -> {
          channel.config().setWriteBufferWaterMark(RESPONSE_BUFFER_LIMITS);
          logins.addChannel(channel);
          resources.initializePipeline(
              channel, new TrafficCounter(), resources.getServerTlsContext(address));
          channel
              .pipeline()
              .addLast(
                  new InboundConnection(
                      resources,
                      authenticator,
                      peerCheck,
                      dispatcher,
                      nodeId,
                      clientPermits,
                      memory.openAccount(MemoryPool.REQUESTS)));
        });
  }

  @SuppressWarnings("unchecked") // The handler of a method returns the method's response type.
  private <R extends MessageLite> void callLocalNode(
      LocalNode node, PendingCall<R> call, MessageLite request, Duration timeout) {
    Messages.checkSize(request);
    ByteString payload = request.toByteString();
    EventLoop eventLoop = resources.getGroup(call.method().trafficClass()).next();
    eventLoop.execute(() -> {
      call.scheduleTimeout(eventLoop, node.nodeId(), timeout, timeout);
      Futures.onCompletion(
          (CompletableFuture<R>) node.dispatcher().dispatch(call.method().id(), role, payload),
          (response, failure) -> {
            if (failure == null) {
              call.response().complete(response);
            } else {
              call.response().completeExceptionally(failure);
            }
          });
    });
  }

  private OutboundConnection getConnection(Route route) {
    OutboundConnection connection = connections.get(route);
    if (connection != null && !connection.isClosed()) {
      return connection;
    }
    return connections.compute(
        route,
        (_, current) -> current == null || current.isClosed() ? openConnection(route) : current);
  }

  private OutboundConnection openConnection(Route route) {
    EventLoop eventLoop = resources.getGroup(route.trafficClass()).next();
    var connection =
        new OutboundConnection(
            route,
            addresses,
            timeout -> probeHost(route.nodeId(), timeout),
            eventLoop,
            nodeId -> disconnectionListener.accept(nodeId));
    eventLoop.execute(() -> {
      if (localNode == null) {
        credentials.reloadIfDue();
      }
      connection.connect(resources, authenticator, role);
    });
    return connection;
  }
}
