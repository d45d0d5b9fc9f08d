package dev.fdrepair.testkit.fault;

import dev.fdrepair.rpc.NodeAddress;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Loopback TCP proxies between nodes. A blocked direction holds its bytes until it is unblocked, as
 * TCP does during a partition, so messages also arrive late. Thread-safe.
 */
final class ProxyNetwork implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("proxy-", 0).factory());
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<Direction> blockedDirections = new HashSet<>();

  private record Direction(int senderId, int receiverId) {
    Direction getReverse() {
      return new Direction(/* senderId= */ receiverId, /* receiverId= */ senderId);
    }
  }

  /** Returns the address at which node {@code callerId} reaches node {@code targetId}. */
  NodeAddress addProxy(int callerId, int targetId, NodeAddress target) throws IOException {
    var listener = new ServerSocket(0, 0, target.getBindAddress(0).getAddress());
    listeners.add(listener);
    threads.execute(() -> acceptConnections(listener, new Direction(callerId, targetId), target));
    return new NodeAddress(target.host(), listener.getLocalPort());
  }

  synchronized void blockDirection(int senderId, int receiverId) {
    blockedDirections.add(new Direction(senderId, receiverId));
  }

  synchronized void unblockAll() {
    blockedDirections.clear();
    notifyAll();
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void acceptConnections(ServerSocket listener, Direction direction, NodeAddress address) {
    try {
      while (true) {
        Socket caller = listener.accept();
        threads.execute(() -> relayConnection(caller, direction, address));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void relayConnection(Socket caller, Direction direction, NodeAddress address) {
    try (caller;
        var target = new Socket(address.host(), address.port())) {
      caller.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      threads.execute(() -> copyBytes(target, caller, direction.getReverse()));
      copyBytes(caller, target, direction);
    } catch (IOException _) {
      // The target is down, and the caller sees its connection close.
    }
  }

  private void copyBytes(Socket source, Socket destination, Direction direction) {
    try (source;
        destination) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length = source.getInputStream().read(buffer);
          length >= 0;
          length = source.getInputStream().read(buffer)) {
        awaitUnblocked(direction);
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One side has closed, and closing both sockets tells the other.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void awaitUnblocked(Direction direction) throws InterruptedException {
    while (blockedDirections.contains(direction)) {
      wait();
    }
  }
}
