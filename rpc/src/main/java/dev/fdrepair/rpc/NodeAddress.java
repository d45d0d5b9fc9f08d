package dev.fdrepair.rpc;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;

/** Where a node listens: RPC on {@code port}, SQL on the next port and HTTP on the one after. */
public record NodeAddress(String host, int port) {
  /** The number of consecutive ports that a node uses. */
  public static final int PORT_COUNT = 3;

  private static final int MAX_PORT = 65_536 - PORT_COUNT;

  public NodeAddress {
    if (host.isEmpty() || port < 1 || port > MAX_PORT) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a host and a port from 1 to %d, but got \"%s:%d\""
              .formatted(MAX_PORT, host, port));
    }
  }

  /** Parses {@code host:port}. */
  public static NodeAddress parse(String text) {
    try {
      HostAndPort address = HostAndPort.fromString(text);
      return new NodeAddress(address.getHost(), address.getPort());
    } catch (IllegalArgumentException | IllegalStateException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected host:port, but got \"" + text + "\"", failure);
    }
  }

  public int getSqlPort() {
    return port + 1;
  }

  public int getHttpPort() {
    return port + 2;
  }

  /** Whether connections to this address use TLS. Only a literal loopback address is exempt. */
  public boolean requiresTls() {
    boolean isLoopbackLiteral =
        InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress();
    return !isLoopbackLiteral && !host.equals("localhost");
  }

  /** Returns where to bind {@code listenPort}: this loopback address, or else every interface. */
  public InetSocketAddress getBindAddress(int listenPort) {
    return requiresTls()
        ? new InetSocketAddress(listenPort)
        : new InetSocketAddress(
            InetAddresses.isInetAddress(host)
                ? InetAddresses.forString(host)
                : InetAddress.getLoopbackAddress(),
            listenPort);
  }

  /** Returns the hash that stands for this address in handshakes and in data directories. */
  public int computeHash() {
    return Hashing.murmur3_32_fixed().hashString(toString(), StandardCharsets.UTF_8).asInt();
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }

  /** Whether a node at this address and one at {@code other} would need the same port. */
  public boolean overlaps(NodeAddress other) {
    return host.equals(other.host) && Math.abs(port - other.port) < PORT_COUNT;
  }
}
