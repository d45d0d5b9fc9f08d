package dev.fdrepair.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Starts and stops a cluster on this machine, with one process per node on loopback ports. All of
 * its state is in the cluster directory.
 *
 * {@snippet :
 * try (var cluster = LocalCluster.create(path, 3, OptionalInt.empty())) {
 *   cluster.start(NodeOptions.TEMPORARY);
 *   cluster.getNode(1).kill();
 *   cluster.startNode(1, NodeOptions.TEMPORARY);
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

  /** A node that stops alone first finishes its part of a running pass. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  /** Long enough for hundreds of nodes on one machine, or for a node to fetch its replicas. */
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(10);

  /** A new replica reports a blocker until its leader has reached it. */
  private static final Duration BLOCKER_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private volatile ClusterConfig config;

  private LocalCluster(ClusterDirectory directory, ClusterConfig config) {
    this.directory = directory;
    this.config = config;
  }

  /** Creates a cluster without starting it. An empty {@code basePort} selects free ports. */
  public static LocalCluster create(Path path, int nodeCount, OptionalInt basePort) {
    if (nodeCount < 1 || nodeCount > ClusterConfig.MAX_NODE_COUNT) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --nodes from 1 to %d, but got %d"
              .formatted(ClusterConfig.MAX_NODE_COUNT, nodeCount));
    }
    List<NodeAddress> addresses =
        basePort.isPresent()
            ? Ports.getConsecutiveAddresses(nodeCount, basePort.getAsInt())
            : Ports.findFreeAddresses(nodeCount);
    List<NodeConfig> nodes =
        addresses.stream().map(address -> new NodeConfig(address, "")).toList();
    return open(createDirectory(path, nodes).path());
  }

  /** Like {@link ClusterDirectory#create}, and only one of several concurrent calls succeeds. */
  public static ClusterDirectory createDirectory(Path path, List<NodeConfig> nodes) {
    var directory = new ClusterDirectory(path);
    var disk = new FileSystemDisk();
    Path lockFile = directory.path().resolve("creation.lock");
    disk.createDirectories(directory.path());
    try {
      FileLocks.runWithLock(
          lockFile,
          () -> {
            var _ = ClusterDirectory.create(path, nodes);
          });
    } finally {
      // Every later call fails, with or without the lock.
      if (directory.exists()) {
        var _ = lockFile.toFile().delete();
      }
    }
    return directory;
  }

  /** Creates a cluster on free ports, whose nodes are killed when {@code directory} is closed. */
  public static LocalCluster createTemporary(TemporaryDirectory directory, int nodeCount) {
    LocalCluster cluster = create(directory.getPath(), nodeCount, OptionalInt.empty());
    directory.setBeforeDeletion(cluster::kill);
    return cluster;
  }

  /** Opens an existing cluster, whose nodes may or may not be running. */
  public static LocalCluster open(Path path) {
    ClusterConfig config = new ClusterDirectory(path).readConfig();
    try {
      return new LocalCluster(new ClusterDirectory(path.toRealPath()), config);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public LocalNode getNode(int nodeId) {
    return new LocalNode(directory, nodeId);
  }

  public List<LocalNode> getNodes() {
    return config.listNodes().stream().map(this::getNode).toList();
  }

  /** Whether this class has started the nodes before, and now none runs, whoever started it. */
  public boolean isStopped() {
    return getNodes().stream().allMatch(node -> node.wasEverStarted() && !node.isRunning())
        && config.listNodes().stream()
            .map(config::getNode)
            .map(NodeConfig::address)
            .noneMatch(address -> address.requiresTls() || Ports.isListening(address));
  }

  /** Starts the nodes that are down, and returns when the cluster is ready. */
  public void start(NodeOptions options) {
    start(options, _ -> {});
  }

  /**
   * Like {@link #start(NodeOptions)}, and describes to {@code progressListener} what it waits for.
   */
  @CanIgnoreReturnValue
  public ClusterStatus start(NodeOptions options, Consumer<String> progressListener) {
    for (int nodeId : config.listNodes()) {
      progressListener.accept("starting node " + nodeId);
      startNode(nodeId, options);
    }
    return awaitReady(options, progressListener);
  }

  /** Starts one node unless it is running, without waiting until it is ready. */
  public void startNode(int nodeId, NodeOptions options) {
    NodeAddress address = config.getNode(nodeId).address();
    if (address.requiresTls()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "node %d has the address %s; start it on that machine with `fdrepair node`"
              .formatted(nodeId, address));
    }
    getNode(nodeId).startUnlessRunning(config, options);
  }

  /**
   * Restarts one node after another with this process's release, each once the cluster is ready.
   */
  public void restartInTurn(NodeOptions options, Consumer<String> progressListener) {
    var _ = start(options, progressListener);
    for (int nodeId : config.listNodes()) {
      progressListener.accept("restarting node " + nodeId);
      LocalNode node = getNode(nodeId);
      node.findProcess().ifPresent(ProcessHandle::destroy);
      if (!Polling.waitUntil(() -> !node.isRunning(), DRAIN_TIMEOUT)) {
        node.kill();
      }
      startNode(nodeId, options);
      var _ = awaitReady(options, _ -> {});
    }
  }

  /** Whether this class has started the cluster's nodes, so that it also starts added ones. */
  public boolean isManaged() {
    return getNodes().stream().anyMatch(LocalNode::wasEverStarted);
  }

  /** Writes the current nodes and addresses of the running cluster into its directory. */
  public void updateDirectory(FdRepairClient client) {
    FileLocks.runWithLock(
        directory.path().resolve("cluster.lock"),
        () -> {
          config =
              client
                  .getEnvironment()
                  .scheduler()
                  .await(client.getControllerClient().readShardMap())
                  .toConfig();
          directory.writeConfig(config);
        });
  }

  /** Starts the added nodes that have never run, without waiting until they are ready. */
  public void startJoiningNodes(NodeOptions options) {
    getNodes().stream()
        .filter(node ->
            node.nodeId() >= config.foundingNodeCount() && isMember(node) && !node.wasEverStarted())
        .forEach(node -> startNode(node.nodeId(), options));
  }

  /** Returns free addresses for {@code count} further nodes, after the cluster's highest port. */
  public static List<NodeAddress> findFreeAddresses(ClusterConfig config, int count) {
    return Ports.findFreeAddressesAfter(
        config.nodes().stream().map(NodeConfig::address).toList(), count);
  }

  /** Throws INVALID_INPUT if a new node could not listen at {@code address}. */
  public static void checkPortsAreFree(NodeAddress address) {
    if (!Ports.isFree(address)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "a node needs the ports %d to %d, but another process uses one of them"
              .formatted(address.port(), address.getHttpPort()));
    }
  }

  /** Waits until the process of a removed node has exited, and kills it if it does not. */
  public void awaitExit(int nodeId) {
    LocalNode node = getNode(nodeId);
    if (!Polling.waitUntil(() -> !node.isRunning(), SHUTDOWN_TIMEOUT)) {
      node.kill();
    }
  }

  /** Sends SIGTERM to all nodes, and SIGKILL to those that remain. The data stays. */
  public void stop() {
    List<LocalNode> nodes = getNodes();
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    if (!Polling.waitUntil(
        () -> nodes.stream().noneMatch(LocalNode::isRunning), SHUTDOWN_TIMEOUT)) {
      kill();
    }
  }

  /**
   * Throws FAILED_PRECONDITION if a node that this class did not start remains after {@link #stop}.
   */
  public void checkStopped() {
    if (!Polling.waitUntil(this::isStopped, LocalNode.PORT_RELEASE_TIMEOUT)) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "a node that `cluster start` did not start may still run; `cluster status` shows its pid");
    }
  }

  /** Sends SIGKILL to all nodes at once, and returns when they have ended. */
  public void kill() {
    getNodes().forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    getNodes().forEach(LocalNode::kill);
  }

  /** Calls {@link #stop}. */
  @Override
  public void close() {
    stop();
  }

  private ClusterStatus awaitReady(NodeOptions options, Consumer<String> progressListener) {
    var status = new AtomicReference<>(ClusterStatus.getDefaultInstance());
    Stopwatch blockedTime = Stopwatch.createStarted();
    try (var client = Clients.connect(directory)) {
      BooleanSupplier isReady =
          () -> {
            checkMembersRun();
            ClusterStatus current = client.getAdminClient().getClusterStatus();
            status.set(current);
            checkBlockers(current, blockedTime);
            List<Integer> nodeIds = current.getNodesList().stream().map(NodeStatus::getId).toList();
            if (current.getControllerLeader() >= 0 && !nodeIds.equals(config.listNodes())) {
              // The command that added or removed nodes was interrupted.
              updateDirectory(client);
              startJoiningNodes(options);
            }
            long upNodeCount = current.getNodesList().stream().filter(this::isUp).count();
            progressListener.accept(
                "%d of %d nodes are up, and %d shards have no leader"
                    .formatted(upNodeCount, nodeIds.size(), current.getLeaderlessShardsCount()));
            return current.getReady() && upNodeCount == nodeIds.size();
          };

      if (!Polling.waitUntil(isReady, READY_TIMEOUT)) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE,
            "the cluster is not ready after %d minutes; see `cluster status` and the logs in %s"
                .formatted(READY_TIMEOUT.toMinutes(), directory.path()));
      }
    }
    return requireNonNull(status.get());
  }

  /** A leaving node exits by itself. */
  private void checkMembersRun() {
    getNodes().stream().filter(this::isMember).forEach(LocalNode::checkRunning);
  }

  private boolean isMember(LocalNode node) {
    return config.getNode(node.nodeId()).state() == NodeState.MEMBER;
  }

  /** Throws FAILED_PRECONDITION once the cluster has needed an operator for some time. */
  private static void checkBlockers(ClusterStatus status, Stopwatch blockedTime) {
    List<String> blockers = ClusterStatuses.listBlockers(status);
    if (blockers.isEmpty()) {
      blockedTime.reset().start();
    } else if (blockedTime.elapsed().compareTo(BLOCKER_TIMEOUT) > 0) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the cluster cannot become ready: " + String.join("\n", blockers));
    }
  }

  /** Shortly after a restart, the controller still reports the node's previous process. */
  private boolean isUp(NodeStatus node) {
    return node.getState() == NodeStatus.State.UP
        && getNode(node.getId())
            .findProcess()
            .filter(process -> process.pid() == node.getPid())
            .isPresent();
  }
}
