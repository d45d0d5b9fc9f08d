package dev.fdrepair.rpc.netty;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.TrafficClass;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The threads, TLS contexts and counters that the connections of one transport share. */
final class ChannelResources implements AutoCloseable {
  private static final int PROCESSORS_PER_THREAD = 2;
  private static final int MAX_THREADS_PER_GROUP = 4;
  private static final int MAX_CONSOLIDATED_FLUSHES = 64;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoopGroup interactiveGroup = createGroup("rpc-interactive");
  private final EventLoopGroup bulkGroup = createGroup("rpc-bulk");
  private final Map<TrafficClass, TrafficCounter> counters = new ConcurrentHashMap<>();
  private final Map<EventLoop, LazyTasks> lazyTasksByLoop = new ConcurrentHashMap<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final HostResolver resolver = new HostResolver();
  private final Credentials credentials;

  ChannelResources(Credentials credentials) {
    this.credentials = credentials;
  }

  /** Large transfers have their own threads, so that they never delay interactive messages. */
  EventLoopGroup getGroup(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.INTERACTIVE ? interactiveGroup : bulkGroup;
  }

  /** Prefers the calling thread. */
  EventExecutor selectInteractiveLoop() {
    for (EventExecutor eventLoop : interactiveGroup) {
      if (eventLoop.inEventLoop()) {
        return eventLoop;
      }
    }
    return interactiveGroup.next();
  }

  LazyTasks getLazyTasks(EventLoop eventLoop) {
    return lazyTasksByLoop.computeIfAbsent(
        eventLoop, _ -> new LazyTasks((AbstractEventExecutor) eventLoop));
  }

  /** Starts every thread now, so that none inherits the low priority of a background task. */
  void startThreads() {
    startEventLoops(interactiveGroup);
    startEventLoops(bulkGroup);
  }

  static void startEventLoops(EventLoopGroup group) {
    group.forEach(eventLoop -> eventLoop.execute(() -> {}));
  }

  TrafficCounter getCounter(TrafficClass trafficClass) {
    return counters.computeIfAbsent(trafficClass, _ -> new TrafficCounter());
  }

  HostResolver getResolver() {
    return resolver;
  }

  /** Uses the interactive threads, on which no transfer delays the result. */
  CompletableFuture<?> probeHost(NodeAddress address, Duration timeout) {
    return resolver
        .resolveHost(address.host())
        .thenCompose(host -> {
          var result = new CompletableFuture<Boolean>();
          var _ =
              new Bootstrap()
                  .group(interactiveGroup)
                  .channel(NioSocketChannel.class)
                  .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(timeout.toMillis()))
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(host, address.port())
                  .addListener(ChannelFutureListener.CLOSE)
                  .addListener(connection -> {
                    if (connection.isSuccess()) {
                      result.complete(true);
                    } else {
                      result.completeExceptionally(connection.cause());
                    }
                  });
          return result;
        });
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  @Nullable SslContext getClientTlsContext(NodeAddress address) {
    return address.requiresTls() ? credentials.getClientContext() : null;
  }

  @Nullable SslContext getServerTlsContext(NodeAddress address) {
    return address.requiresTls() ? credentials.getServerContext() : null;
  }

  /** Adds the handlers between the socket and the handler of decoded frames. */
  void initializePipeline(
      Channel channel, TrafficCounter counter, @Nullable SslContext tlsContext) {
    connectionCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    channel.pipeline().addLast(counter);
    if (tlsContext != null) {
      addTlsHandler(channel, tlsContext);
    }
    channel
        .pipeline()
        .addLast(
            new DirectWriter(DirectWriter.MIN_WRITE_INTERVAL),
            new FlushConsolidationHandler(MAX_CONSOLIDATED_FLUSHES, true),
            new FrameDecoder());
  }

  /**
   * {@link OutboundConnection} and {@link PendingLogins} limit the handshake's time. Netty's
   * default of 10 s would end those that wait for a busy node, which then serves only abandoned
   * connections.
   */
  static void addTlsHandler(Channel channel, SslContext tlsContext) {
    SslHandler handler = tlsContext.newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(0);
    channel.pipeline().addLast(handler);
  }

  @Override
  public void close() {
    long timeoutMillis = SHUTDOWN_TIMEOUT.toMillis();
    Stream.of(interactiveGroup, bulkGroup)
        .map(group -> group.shutdownGracefully(0, timeoutMillis, TimeUnit.MILLISECONDS))
        .toList()
        .forEach(termination -> termination.awaitUninterruptibly(timeoutMillis));
  }

  /** Listens on {@code bindAddress}, and passes each accepted connection to {@code initializer}. */
  static void bindPort(
      EventLoopGroup group, InetSocketAddress bindAddress, Consumer<Channel> initializer) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializer.accept(channel);
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      // Not a configuration error: any outgoing connection can occupy the port for a while.
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "cannot listen on port %d: %s"
              .formatted(bindAddress.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
  }

  static EventLoopGroup createGroup(String name) {
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD,
            1,
            MAX_THREADS_PER_GROUP);
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }
}
