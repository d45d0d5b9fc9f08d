package dev.fdrepair.rpc.netty;

import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A node's listening sockets other than RPC, which share threads and a TLS context. Thread-safe.
 */
public final class Listeners implements AutoCloseable {
  /**
   * libpq may read only this much of a record, and then wait on the socket for the remainder, which
   * its TLS library already holds. PostgreSQL itself sends no larger records.
   */
  private static final int MAX_TLS_RECORD_BYTES = 8 << 10;

  private final NodeAddress address;
  private final Credentials credentials;
  private final EventLoopGroup group = ChannelResources.createGroup("listener");

  /** Reads the credentials once. */
  public Listeners(ClusterDirectory directory, NodeAddress address) {
    this(Credentials.readForNode(directory, address), address);
  }

  public Listeners(Credentials credentials, NodeAddress address) {
    this.address = address;
    this.credentials = credentials;
    ChannelResources.startEventLoops(group);
  }

  /** Returns the passwords that a client may currently use for {@code role}. */
  public List<String> listClientPasswords(Role role) {
    return role == Role.NODE ? List.of() : credentials.listPasswords(role);
  }

  /**
   * Runs a connection's blocking {@code task} on a new platform thread. At the operating system's
   * limit on threads this throws, and only that connection is closed. The JDK's scheduler of
   * virtual threads does not recover from that limit.
   */
  public static void startThread(String name, Runnable task) {
    Thread.ofPlatform().daemon().name(name).start(task);
  }

  public NodeAddress getAddress() {
    return address;
  }

  /** Listens on {@code port}, and passes each accepted connection to {@code initializer}. */
  public void bindPort(int port, Consumer<Channel> initializer) {
    ChannelResources.bindPort(group, address.getBindAddress(port), initializer);
  }

  /** Makes {@code channel} the server of a TLS connection that uses the cluster's certificate. */
  public void startTls(Channel channel) {
    SslHandler handler = credentials.getServerContext().newHandler(channel.alloc());
    handler.setWrapDataSize(MAX_TLS_RECORD_BYTES);
    PendingLogins.addTlsHandler(channel, handler);
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
