package dev.fdrepair.testkit.fault;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A local cluster whose nodes reach each other through a {@link ProxyNetwork}. Each node has its
 * own copy of the cluster directory, which lists the proxies as its peers. Clients connect
 * directly, so they still reach a node that is cut off from the others.
 */
final class ProxiedCluster implements AutoCloseable {
  private static final NodeOptions NODE_OPTIONS =
      NodeOptions.TEMPORARY
          .withHeapBytes(512L << 20)
          .withJvmOptions(List.of("-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1"));

  /** Outgoing connections use 127.0.0.1, so none of them can occupy the port of a stopped node. */
  private static final String NODE_HOST = "127.0.0.2";

  private final ProxyNetwork network = new ProxyNetwork();
  private final ClusterDirectory clientDirectory;
  private final List<LocalCluster> viewsByNode = new ArrayList<>();

  /** Creates the cluster's directories below {@code root}, without starting any node. */
  ProxiedCluster(Path root, int nodeCount) throws IOException {
    clientDirectory =
        LocalCluster.create(root.resolve("client"), nodeCount, OptionalInt.empty()).getDirectory();
    ClusterConfig config = clientDirectory.readConfig();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      config =
          config.withAddress(
              nodeId, new NodeAddress(NODE_HOST, config.getNode(nodeId).address().port()));
    }
    clientDirectory.writeConfig(config);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      Path view = root.resolve("host-" + nodeId);
      DiskDamage.copyDirectory(clientDirectory.path(), view);
      new ClusterDirectory(view).writeConfig(createProxiedConfig(nodeId));
      viewsByNode.add(LocalCluster.open(view));
    }
  }

  Path getClientDirectory() {
    return clientDirectory.path();
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  List<LocalNode> getNodes() {
    return IntStream.range(0, viewsByNode.size())
        .mapToObj(nodeId -> viewsByNode.get(nodeId).getNode(nodeId))
        .toList();
  }

  /** Starts the nodes that are not running. */
  void startNodes() {
    for (int nodeId = 0; nodeId < viewsByNode.size(); nodeId++) {
      viewsByNode.get(nodeId).startNode(nodeId, NODE_OPTIONS);
    }
  }

  /**
   * Whether {@code status} is ready and describes the current processes. Throws if one has ended.
   */
  boolean isReady(ClusterStatus status) {
    List<Long> pids = getNodes().stream().map(ProxiedCluster::getPid).toList();
    return status.getReady()
        && pids.equals(Lists.transform(status.getNodesList(), NodeStatus::getPid));
  }

  static long getPid(LocalNode node) {
    return node.findProcess()
        .orElseThrow(() ->
            new IllegalStateException(
                "node " + node.nodeId() + " has exited; see " + node.getLogFile()))
        .pid();
  }

  /** Sends SIGKILL to all nodes at once. */
  void killNodes() {
    getNodes().forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    getNodes().forEach(LocalNode::kill);
  }

  @Override
  public void close() throws IOException {
    killNodes();
    network.close();
  }

  private ClusterConfig createProxiedConfig(int nodeId) throws IOException {
    ClusterConfig config = clientDirectory.readConfig();
    for (int peerId = 0; peerId < config.getNodeCount(); peerId++) {
      if (peerId != nodeId) {
        config =
            config.withAddress(
                peerId, network.addProxy(nodeId, peerId, config.getNode(peerId).address()));
      }
    }
    return config;
  }
}
