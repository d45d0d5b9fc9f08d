package dev.fdrepair.rpc.netty;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the number, the input and the lifetime of one port's unauthenticated connections. A new
 * connection is never refused, because idle ones would then exclude every client. Instead, the host
 * with the most connections loses its oldest. Thread-safe.
 */
public final class PendingLogins {
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(20);

  /** A TLS handshake, and then the largest RPC handshake or HTTP request. */
  private static final int MAX_INPUT_BYTES = 96 << 10;

  /** An ordinary login has sent less than this whenever the node waits for it. */
  private static final int MAX_SMALL_INPUT_BYTES = 4 << 10;

  /** A large login holds up to twice its input, so that all take at most 2.5% of the heap. */
  private static final long HEAP_BYTES_PER_LARGE_LOGIN = 8 << 20;

  /** A node has three ports, and needs most of its file descriptors for other purposes. */
  private static final int FILE_DESCRIPTORS_PER_LOGIN = 16;

  private final BoundedLogins logins;
  private final BoundedLogins largeLogins;

  public PendingLogins(long maxLoginCount, long heapBytes) {
    this.logins =
        new BoundedLogins(
            Math.min(maxLoginCount, getMaxFileDescriptorCount() / FILE_DESCRIPTORS_PER_LOGIN));
    this.largeLogins = new BoundedLogins(heapBytes / HEAP_BYTES_PER_LARGE_LOGIN);
  }

  /** Runs on the channel's thread, before it reads. */
  public void addChannel(Channel channel) {
    channel.pipeline().addFirst(new Login(channel));
  }

  /** Lifts the limits of {@code channel}, whose caller has proven its password. */
  public static void completeLogin(Channel channel) {
    Login login = channel.pipeline().get(Login.class);
    if (login != null) {
      login.release();
    }
  }

  /** The limits apply to the socket's bytes, because a TLS handshake also takes memory. */
  static void addTlsHandler(Channel channel, SslHandler handler) {
    ChannelHandlerContext login = channel.pipeline().context(Login.class);
    if (login == null) {
      channel.pipeline().addFirst(handler);
    } else {
      channel.pipeline().addAfter(login.name(), null, handler);
    }
  }

  static long getMaxFileDescriptorCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  private final class Login extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final InetAddress host;
    private final Future<?> timer;
    private volatile boolean isReleased;
    private long inputBytes;

    Login(Channel channel) {
      this.channel = channel;
      this.host =
          channel.remoteAddress() instanceof InetSocketAddress address
              ? address.getAddress()
              : InetAddress.getLoopbackAddress();
      this.timer =
          channel
              .eventLoop()
              .schedule(this::closeChannel, LOGIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      logins.addLogin(this);
      channel.closeFuture().addListener(_ -> release());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (isReleased) {
        context.fireChannelRead(message);
        return;
      }
      inputBytes += ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
      if (inputBytes > MAX_INPUT_BYTES) {
        closeChannel();
      } else if (inputBytes > MAX_SMALL_INPUT_BYTES) {
        largeLogins.addLogin(this);
      }
    }

    void closeChannel() {
      if (!isReleased) {
        // TLS would otherwise keep the socket open until the caller has read its last record.
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
          tls.setCloseNotifyFlushTimeoutMillis(1);
        }
        var _ = channel.close();
      }
    }

    void release() {
      isReleased = true;
      timer.cancel(false);
      logins.removeLogin(this);
      largeLogins.removeLogin(this);
    }
  }

  private static final class BoundedLogins {
    private final long maxCount;
    private final SetMultimap<InetAddress, Login> loginsByHost = LinkedHashMultimap.create();

    BoundedLogins(long maxCount) {
      this.maxCount = maxCount;
    }

    void addLogin(Login login) {
      Login oldestLogin;
      synchronized (this) {
        if (login.isReleased
            || !loginsByHost.put(login.host, login)
            || loginsByHost.size() <= maxCount) {
          return;
        }
        oldestLogin =
            Collections.max(
                    loginsByHost.asMap().values(), Comparator.comparingInt(Collection::size))
                .iterator()
                .next();
        removeLogin(oldestLogin);
      }
      oldestLogin.closeChannel();
    }

    synchronized void removeLogin(Login login) {
      loginsByHost.remove(login.host, login);
    }
  }
}
