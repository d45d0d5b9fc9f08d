package dev.fdrepair.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.netty.Listeners;
import dev.fdrepair.rpc.netty.PendingLogins;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one authenticated HTTP request and closes the connection. Runs on the Netty thread. */
public final class HttpEndpoint extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int MAX_RUNNING_REQUESTS = 64;
  private static final int MAX_PENDING_LOGINS = 256;
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(20);

  /** A form may wait a minute for a table's lock. */
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(90);

  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Listeners listeners;
  private final Metrics metrics;
  private final Map<String, WebPage> pagesByPath;
  private final Semaphore requestPermits;
  private volatile boolean isServingPage;
  private boolean hasRequest;

  private HttpEndpoint(
      Listeners listeners,
      Metrics metrics,
      Map<String, WebPage> pagesByPath,
      Semaphore requestPermits) {
    this.requestPermits = requestPermits;
    this.pagesByPath = pagesByPath;
    this.listeners = listeners;
    this.metrics = metrics;
  }

  /**
   * Listens on the node's HTTP port, with TLS unless its address is a loopback address. {@code
   * pagesByPath} is thread-safe, and may grow later.
   */
  public static void start(Listeners listeners, Metrics metrics, Map<String, WebPage> pagesByPath) {
    var requestPermits = new Semaphore(MAX_RUNNING_REQUESTS);
    var logins = new PendingLogins(MAX_PENDING_LOGINS, Runtime.getRuntime().maxMemory());
    listeners.bindPort(
        listeners.getAddress().getHttpPort(),
        channel -> {
          logins.addChannel(channel);
          new HttpEndpoint(listeners, metrics, pagesByPath, requestPermits).serveChannel(channel);
          if (listeners.getAddress().requiresTls()) {
            listeners.startTls(channel);
          }
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest received) {
    if (hasRequest) {
      return;
    }
    hasRequest = true;
    // Further input is discarded undecoded, because the aggregator answers some requests itself.
    context.pipeline().get(HttpServerCodec.class).removeInboundHandler();
    Optional<Login> login = findLogin(received.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
    if (received.decoderResult().isFailure()) {
      sendResponse(context, createResponse(HttpResponseStatus.BAD_REQUEST, "malformed request\n"));
    } else if (login.isEmpty()) {
      FullHttpResponse challenge =
          createResponse(
              HttpResponseStatus.UNAUTHORIZED,
              "expected the user reader, writer or admin, and the password in that user's .password file; only admin can review\n");
      challenge.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"fdrepair\"");
      sendResponse(context, challenge);
    } else if (requestPermits.tryAcquire()) {
      startRequest(context, received, login.get());
    } else {
      sendResponse(
          context,
          createResponse(
              HttpResponseStatus.SERVICE_UNAVAILABLE,
              "the node is already serving %d HTTP requests\n".formatted(MAX_RUNNING_REQUESTS)));
    }
  }

  /** Releases the request's permit once it has ended and its connection is closed. */
  private void startRequest(ChannelHandlerContext context, FullHttpRequest received, Login login) {
    PendingLogins.completeLogin(context.channel());
    // Netty releases the received buffer when channelRead0 returns.
    FullHttpRequest request =
        received.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(received.content())));
    var _ =
        CompletableFuture.completedFuture(request)
            .thenApplyAsync(
                _ -> handleRequest(request, login),
                task -> Listeners.startThread("http-request", task))
            .exceptionally(failure -> {
              LOGGER.error("An HTTP request failed", failure);
              return createResponse(
                  HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the node's log\n");
            })
            .thenAccept(message -> {
              context.channel().closeFuture().addListener(_ -> requestPermits.release());
              sendResponse(context, message);
            });
  }

  private static void sendResponse(ChannelHandlerContext context, FullHttpResponse message) {
    context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    var _ = context.close();
  }

  private void serveChannel(Channel channel) {
    List<Future<?>> timeouts =
        List.of(
            channel
                .eventLoop()
                .schedule(
                    () -> isServingPage || channel.close().isDone(),
                    CONNECTION_TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS),
            channel
                .eventLoop()
                .schedule(
                    () -> channel.close().isDone(),
                    PAGE_TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS));
    channel.closeFuture().addListener(_ -> timeouts.forEach(timeout -> timeout.cancel(false)));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            new HttpObjectAggregator(MAX_BODY_BYTES, /* closeOnExpectationFailed= */ true),
            this);
  }

  private FullHttpResponse handleRequest(FullHttpRequest request, Login login) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    WebPage page = pagesByPath.get(path);
    boolean isRead =
        request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
    if (!isRead && (page == null || !request.method().equals(HttpMethod.POST))) {
      return createResponse(HttpResponseStatus.METHOD_NOT_ALLOWED, "expected GET\n");
    }
    if (page != null) {
      isServingPage = true;
      return new PageHandler(page, login.role(), login.password()).handleRequest(request);
    }
    return switch (path) {
      case "/metrics" -> createResponse(HttpResponseStatus.OK, metrics.formatMetrics());
      case "/health" -> {
        Metrics.Health health = metrics.checkHealth();
        yield createResponse(
            health.isHealthy() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
            health.summary() + "\n");
      }
      default ->
          createResponse(HttpResponseStatus.NOT_FOUND, "expected /metrics, /health or /review\n");
    };
  }

  private Optional<Login> findLogin(String authorization) {
    return Stream.of(Role.values())
        .flatMap(role ->
            listeners.listClientPasswords(role).stream().map(password -> new Login(role, password)))
        .filter(login ->
            MessageDigest.isEqual(
                login.formatHeader().getBytes(UTF_8), authorization.getBytes(UTF_8)))
        .findFirst();
  }

  private record Login(Role role, String password) {
    String formatHeader() {
      return "Basic "
          + Base64.getEncoder()
              .encodeToString((role.getUserName() + ":" + password).getBytes(UTF_8));
    }
  }

  static FullHttpResponse createResponse(HttpResponseStatus status, String text) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(text, UTF_8));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, message.content().readableBytes());
    return message;
  }
}
