package dev.fdrepair.cli.cluster;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.NodeAddress;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the loopback ports of a local cluster. */
final class Ports {
  private static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int FIRST_PORT = 10_000;

  /**
   * The start of Linux's ephemeral range, in which any connection may take a stopped node's port.
   */
  private static final int PORT_LIMIT = 32_768;

  private static final int RESERVATION_SECONDS = 60;

  private Ports() {}

  static List<NodeAddress> getConsecutiveAddresses(int nodeCount, int basePort) {
    return IntStream.range(0, nodeCount).mapToObj(nodeId -> getAddress(basePort, nodeId)).toList();
  }

  /** Searches from a random port, so that a stopped cluster's ports are rarely taken. */
  static List<NodeAddress> findFreeAddresses(int nodeCount) {
    int slotCount = (PORT_LIMIT - FIRST_PORT) / NodeAddress.PORT_COUNT;
    int firstSlot = ThreadLocalRandom.current().nextInt(slotCount);
    return selectFreeAddresses(
        IntStream.range(firstSlot, firstSlot + slotCount)
            .mapToObj(slot -> getAddress(FIRST_PORT, slot % slotCount))
            .filter(Ports::tryReserveAddress),
        nodeCount);
  }

  /**
   * Returns the first free addresses after the ports of {@code usedAddresses}, which may be
   * stopped.
   */
  static List<NodeAddress> findFreeAddressesAfter(List<NodeAddress> usedAddresses, int nodeCount) {
    int basePort =
        usedAddresses.stream().mapToInt(NodeAddress::port).max().orElseThrow()
            + NodeAddress.PORT_COUNT;
    Stream<NodeAddress> followingAddresses =
        IntStream.range(0, (PORT_LIMIT - basePort) / NodeAddress.PORT_COUNT)
            .mapToObj(slot -> getAddress(basePort, slot));
    Stream<NodeAddress> precedingAddresses =
        IntStream.rangeClosed(1, (basePort - FIRST_PORT) / NodeAddress.PORT_COUNT)
            .mapToObj(slot -> getAddress(basePort, -slot));
    return selectFreeAddresses(
        Stream.concat(followingAddresses, precedingAddresses)
            .filter(address -> usedAddresses.stream().noneMatch(address::overlaps)),
        nodeCount);
  }

  /**
   * A node binds its ports seconds after they were found free. Until then, the UDP port with the
   * same number keeps other processes from choosing them.
   */
  private static boolean tryReserveAddress(NodeAddress address) {
    try {
      var socket = new DatagramSocket(address.getBindAddress(address.port()));
      CompletableFuture.delayedExecutor(RESERVATION_SECONDS, TimeUnit.SECONDS)
          .execute(socket::close);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static List<NodeAddress> selectFreeAddresses(
      Stream<NodeAddress> candidates, int nodeCount) {
    List<NodeAddress> addresses = candidates.filter(Ports::isFree).limit(nodeCount).toList();
    if (addresses.size() < nodeCount) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "found free ports for only %d of %d nodes".formatted(addresses.size(), nodeCount));
    }
    return addresses;
  }

  /** Whether a node could bind all ports of {@code address}. */
  static boolean isFree(NodeAddress address) {
    for (int offset = 0; offset < NodeAddress.PORT_COUNT; offset++) {
      try (var socket = new ServerSocket()) {
        socket.bind(address.getBindAddress(address.port() + offset));
      } catch (IOException _) {
        return false;
      }
    }
    return true;
  }

  /** Whether a process accepts connections at {@code address}, which is on this machine. */
  static boolean isListening(NodeAddress address) {
    try (var socket = new Socket()) {
      socket.connect(address.getBindAddress(address.port()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static NodeAddress getAddress(int basePort, int index) {
    return new NodeAddress(LOOPBACK_HOST, basePort + index * NodeAddress.PORT_COUNT);
  }
}
