package dev.fdrepair.rpc.netty;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.CertificateErrors;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of one connection. It queues requests until the handshake completes, and is
 * never reopened. Only {@link #isClosed}, {@link #hasReceivedWithin} and {@link
 * #trySendCallDirectly} may be called outside its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class OutboundConnection extends SimpleChannelInboundHandler<Frame> {
  private static final long MAX_UNSENT_BYTES = Transport.MAX_MESSAGE_BYTES;

  /** Netty flushes at the upper limit, which by default would add a short packet to most calls. */
  private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** TCP takes minutes to detect a partition, and to resume after one. */
  private static final int MAX_UNANSWERED_PROBES = 10;

  /**
   * All nodes have a connection for passes to a busy node, and would add their handshakes to its
   * load at once. So such a connection gets this many probes if the node's machine answers.
   */
  private static final int MAX_UNANSWERED_PROBES_OF_BUSY_NODE = 35;

  /**
   * All nodes connect to each other at the start of a merge. A slow machine with 8 of 400 nodes
   * then has 3,200 handshakes, and a repeated one would only queue behind them.
   */
  private static final int MAX_UNANSWERED_PROBES_OF_BULK_HANDSHAKE = 90;

  /** Early enough that TCP soon resumes after a partition that has ended by then. */
  private static final int PROBES_BEFORE_HOST_PROBE = 4;

  private static final Duration HOST_PROBE_TIMEOUT = Duration.ofMillis(2_500);

  private final Route route;
  private final NodeAddresses addresses;
  private final NodeAddress address;
  private final Function<Duration, CompletableFuture<?>> hostProber;
  private final EventLoop eventLoop;
  private final IntConsumer disconnectionListener;
  private final Map<Integer, PendingCall<?>> pendingCalls = new ConcurrentHashMap<>();
  private final List<ByteBuf> queuedFrames = new ArrayList<>();
  private @Nullable Channel channel;
  private @Nullable FdRepairException connectFailure;
  private volatile State state = State.CONNECTING;
  private long unsentBytes;
  private boolean isProbeScheduled;
  private boolean hasUnansweredWrite;
  private int unansweredProbeCount;
  private volatile boolean isHostRunning;
  private volatile long lastReceiveNanos = System.nanoTime();

  /** Null until the handshake has completed. */
  private volatile @Nullable DirectPath directPath;

  private record DirectPath(DirectWriter writer, LazyTasks lazyTasks) {}

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  OutboundConnection(
      Route route,
      NodeAddresses addresses,
      Function<Duration, CompletableFuture<?>> hostProber,
      EventLoop eventLoop,
      IntConsumer disconnectionListener) {
    this.route = route;
    this.addresses = addresses;
    this.address = addresses.getAddress(route.nodeId());
    this.hostProber = hostProber;
    this.eventLoop = eventLoop;
    this.disconnectionListener = disconnectionListener;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean hasReceivedWithin(Duration period) {
    return state == State.OPEN && System.nanoTime() - lastReceiveNanos < period.toNanos();
  }

  void connect(ChannelResources resources, Authenticator authenticator, Role role) {
    resources
        .getResolver()
        .resolveHost(address.host())
        .whenCompleteAsync(
            (host, failure) -> {
              if (failure != null) {
                close(FdRepairException.from(failure).getMessage());
              } else if (eventLoop.isShuttingDown()) {
                close("the transport is closed");
              } else if (!isClosed()) {
                connectSocket(
                    host,
                    resources,
                    new CallerHandshake(authenticator, route, role, () -> open(resources)));
              }
            },
            eventLoop);
  }

  private void connectSocket(
      InetAddress host, ChannelResources resources, CallerHandshake handshake) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel newChannel) {
            resources.initializePipeline(
                newChannel,
                resources.getCounter(route.trafficClass()),
                resources.getClientTlsContext(address));
            newChannel.pipeline().addLast(handshake, OutboundConnection.this);
          }
        };
    ChannelFuture connected =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER_LIMITS)
            .handler(initializer)
            .connect(host, address.port());
    channel = connected.channel();
    connected.addListener(result -> {
      if (!result.isSuccess()) {
        close(String.valueOf(result.cause().getMessage()));
      }
    });
  }

  void sendCall(ByteBuf frame, PendingCall<?> call, Duration timeout) {
    if (isClosed()) {
      call.response()
          .completeExceptionally(
              Objects.requireNonNullElseGet(
                  connectFailure,
                  () -> createFailure(ErrorCode.UNAVAILABLE, "the connection is closed")));
    } else if (unsentBytes > MAX_UNSENT_BYTES) {
      call.response()
          .completeExceptionally(
              createFailure(ErrorCode.OVERLOADED, unsentBytes + " bytes are waiting to be sent"));
    } else {
      pendingCalls.put(call.id(), call);
      awaitResponse(call, timeout, timeout);
      sendFrame(frame);
    }
  }

  /** Sends a call without waking the event loop. Returns false if it needs {@link #sendCall}. */
  boolean trySendCallDirectly(ByteBuf frame, PendingCall<?> call, Duration timeout) {
    DirectPath path = directPath;
    if (path == null || timeout.compareTo(LazyTasks.MAX_DELAY) < 0) {
      return false;
    }
    long startNanos = System.nanoTime();
    // If the connection closes after the check of its state, it fails this call too.
    pendingCalls.put(call.id(), call);
    try {
      if (isClosed() || !path.writer().tryWriteFrame(frame)) {
        pendingCalls.remove(call.id());
        return false;
      }
      path.lazyTasks().addTask(() -> monitorSentCall(call, timeout, startNanos));
    } catch (RejectedExecutionException _) {
      call.response()
          .completeExceptionally(
              createFailure(ErrorCode.CONNECTION_LOST, "the transport is closed"));
    }
    return true;
  }

  /** It is usually the response that has woken the event loop, so that no timer is needed. */
  private void monitorSentCall(PendingCall<?> call, Duration timeout, long startNanos) {
    if (call.response().isDone()) {
      pendingCalls.remove(call.id());
    } else {
      awaitResponse(call, timeout, timeout.minusNanos(System.nanoTime() - startNanos));
      hasUnansweredWrite = true;
      scheduleProbe();
    }
  }

  private void awaitResponse(PendingCall<?> call, Duration timeout, Duration remainingTime) {
    call.scheduleTimeout(eventLoop, route.nodeId(), timeout, remainingTime);
    Futures.onCompletion(call.response(), (_, _) -> pendingCalls.remove(call.id()));
  }

  /** Sends {@code frame}, unless the connection is closed or congested. */
  void sendFrame(ByteBuf frame) {
    if (isClosed() || unsentBytes > MAX_UNSENT_BYTES) {
      return;
    }
    unsentBytes += frame.readableBytes();
    hasUnansweredWrite = true;
    scheduleProbe();
    if (state == State.OPEN) {
      writeFrame(frame);
    } else {
      queuedFrames.add(frame);
    }
  }

  /** Fails the pending calls. They cannot have been executed if the handshake did not complete. */
  void close(String reason) {
    close(
        createFailure(
            state == State.OPEN ? ErrorCode.CONNECTION_LOST : ErrorCode.UNAVAILABLE, reason));
  }

  private void close(FdRepairException failure) {
    if (state == State.CONNECTING) {
      connectFailure = failure;
      addresses.setReachable(address, false);
    }
    boolean wasOpen = state == State.OPEN;
    state = State.CLOSED;
    queuedFrames.clear();
    pendingCalls.values().forEach(call -> call.response().completeExceptionally(failure));
    if (channel != null) {
      channel.close();
    }
    if (wasOpen) {
      disconnectionListener.accept(route.nodeId());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    PendingCall<?> call = pendingCalls.get(frame.callId());
    if (call != null) {
      call.completeFrom(frame);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    hasUnansweredWrite = false;
    unansweredProbeCount = 0;
    lastReceiveNanos = System.nanoTime();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof FdRepairException handshakeFailure) {
      close(handshakeFailure);
    } else if (state == State.CONNECTING && CertificateErrors.isCertificateError(cause)) {
      String reason = "its certificate does not match the cluster directory's cluster.crt";
      close(new FdRepairException(ErrorCode.UNAVAILABLE, formatFailure(reason), cause));
    } else {
      close(cause.toString());
    }
  }

  private void open(ChannelResources resources) {
    if (state == State.CONNECTING) {
      state = State.OPEN;
      addresses.setReachable(address, true);
      queuedFrames.forEach(this::writeFrame);
      queuedFrames.clear();
      DirectWriter writer = Objects.requireNonNull(channel).pipeline().get(DirectWriter.class);
      writer.start(channel);
      directPath = new DirectPath(writer, resources.getLazyTasks(eventLoop));
    }
  }

  private void writeFrame(ByteBuf frame) {
    int frameBytes = frame.readableBytes();
    Objects.requireNonNull(channel)
        .writeAndFlush(frame)
        .addListener(_ -> unsentBytes -= frameBytes);
  }

  private void scheduleProbe() {
    if (!isProbeScheduled) {
      isProbeScheduled = true;
      eventLoop.schedule(this::probePeer, PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Closes the connection if the peer stays silent. An idle connection is not probed. */
  private void probePeer() {
    isProbeScheduled = false;
    if (isClosed() || (state == State.OPEN && !hasUnansweredWrite && pendingCalls.isEmpty())) {
      return;
    }
    boolean isBulkHandshake = route.trafficClass() == TrafficClass.BULK && state != State.OPEN;
    boolean awaitsBusyNode = route.trafficClass() == TrafficClass.PASS || isBulkHandshake;
    if (unansweredProbeCount == PROBES_BEFORE_HOST_PROBE && awaitsBusyNode) {
      isHostRunning = false;
      hostProber.apply(HOST_PROBE_TIMEOUT).thenRun(() -> isHostRunning = true);
    }
    int maxProbeCount = MAX_UNANSWERED_PROBES;
    if (awaitsBusyNode && isHostRunning) {
      maxProbeCount =
          isBulkHandshake
              ? MAX_UNANSWERED_PROBES_OF_BULK_HANDSHAKE
              : MAX_UNANSWERED_PROBES_OF_BUSY_NODE;
    }
    if (unansweredProbeCount >= maxProbeCount) {
      close("no answer for " + PROBE_INTERVAL.multipliedBy(maxProbeCount).toSeconds() + " s");
    } else if (unansweredProbeCount++ > 0) {
      sendFrame(Frame.encodePing());
    }
    scheduleProbe();
  }

  private FdRepairException createFailure(ErrorCode code, String reason) {
    return new FdRepairException(code, formatFailure(reason));
  }

  private String formatFailure(String reason) {
    return "node " + route.nodeId() + " at " + address + ": " + reason;
  }
}
