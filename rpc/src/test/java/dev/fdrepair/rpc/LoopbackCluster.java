package dev.fdrepair.rpc;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.netty.NettyTransport;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The transports of several nodes in one process. */
final class LoopbackCluster implements AutoCloseable {
  final MemoryBudget memory = new MemoryBudget(2L << 30);
  final Environment environment = Environment.createReal();
  final ClusterDirectory directory;
  final List<Dispatcher> dispatchers = new ArrayList<>();
  final List<Transport> transports = new ArrayList<>();

  LoopbackCluster(Path path, String host, int nodeCount) throws IOException {
    List<ServerSocket> reservations = new ArrayList<>();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      reservations.add(new ServerSocket(0));
    }
    directory =
        ClusterDirectory.create(
            path,
            reservations.stream()
                .map(socket -> new NodeConfig(new NodeAddress(host, socket.getLocalPort()), ""))
                .toList());
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      reservations.get(nodeId).close();
      dispatchers.add(new Dispatcher());
      transports.add(NettyTransport.startNode(directory, nodeId, dispatchers.get(nodeId), memory));
    }
  }

  Transport connectClient(Role role) {
    transports.add(NettyTransport.connect(directory, role));
    return transports.getLast();
  }

  @Override
  public void close() {
    transports.forEach(Transport::close);
    environment.close();
  }
}
