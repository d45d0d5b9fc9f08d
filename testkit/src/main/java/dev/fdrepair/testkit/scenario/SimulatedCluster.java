package dev.fdrepair.testkit.scenario;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.relay.RelayingTransport;
import dev.fdrepair.server.Node;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Real nodes and clients on simulated machines. The thread that drives the simulation owns it. */
public final class SimulatedCluster {
  static final Path DATA_DIRECTORY = Path.of("/data");

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration READY_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final long DEFAULT_JOB_MEMORY_BYTES = 64 << 20;

  private final Simulation simulation;
  private final ClusterConfig config;
  private final int snapshotInterval;
  private final int recentPassCount;
  private final Duration rebuildDelay;
  private final List<SimulatedDisk> disks = new ArrayList<>();
  private final NavigableMap<Integer, SimulatedProcess> processes = new TreeMap<>();
  private final NavigableMap<Integer, Node> nodes = new TreeMap<>();

  /**
   * The cluster directories of the added nodes. No node's directory is updated after its first
   * start.
   */
  private final Map<Integer, ClusterConfig> configsByNode = new HashMap<>();

  private int nextClientId;
  private long pageCacheBytes = Long.MAX_VALUE;
  private long jobMemoryBytes = DEFAULT_JOB_MEMORY_BYTES;

  /** Starts all nodes. Raft takes a snapshot after every {@code snapshotInterval} log entries. */
  public SimulatedCluster(Simulation simulation, int nodeCount, int snapshotInterval) {
    this(simulation, nodeCount, snapshotInterval, NodeOptions.DEFAULT_RECENT_PASS_COUNT);
  }

  SimulatedCluster(
      Simulation simulation, int nodeCount, int snapshotInterval, int recentPassCount) {
    this(
        simulation,
        nodeCount,
        snapshotInterval,
        recentPassCount,
        NodeOptions.DEFAULT_REBUILD_DELAY);
  }

  SimulatedCluster(
      Simulation simulation,
      int nodeCount,
      int snapshotInterval,
      int recentPassCount,
      Duration rebuildDelay) {
    this(simulation, nodeCount, snapshotInterval, recentPassCount, rebuildDelay, 1);
  }

  /** Each {@code nodesPerHost} consecutive nodes have one host, for the placement of replicas. */
  SimulatedCluster(
      Simulation simulation,
      int nodeCount,
      int snapshotInterval,
      int recentPassCount,
      Duration rebuildDelay,
      int nodesPerHost) {
    this.rebuildDelay = rebuildDelay;
    this.recentPassCount = recentPassCount;
    this.simulation = simulation;
    this.snapshotInterval = snapshotInterval;
    this.config =
        ClusterConfig.of(
            "simulated",
            IntStream.range(0, nodeCount)
                .mapToObj(id ->
                    new NodeAddress(
                        "host" + id / nodesPerHost, 1 + id % nodesPerHost * NodeAddress.PORT_COUNT))
                .map(address -> new ClusterConfig.NodeConfig(address, ""))
                .toList());

    this.nextClientId = nodeCount;
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      disks.add(simulation.createDisk());
      startNode(nodeId);
    }
  }

  /** Returns the number of node ids, including those of removed nodes. */
  public int getNodeCount() {
    return disks.size();
  }

  /**
   * Keeps the endpoint ids below {@code idCount} for added nodes. Must precede the first client.
   */
  void reserveNodeIds(int idCount) {
    nextClientId = Math.max(nextClientId, idCount);
  }

  /** Starts the nodes of {@code newConfig} that have never run, with empty disks. */
  void startAddedNodes(ClusterConfig newConfig) {
    for (int nodeId = disks.size(); nodeId < newConfig.getNodeCount(); nodeId++) {
      configsByNode.put(nodeId, newConfig);
      disks.add(simulation.createDisk());
      startNode(nodeId);
    }
  }

  /** Gives the node's later starts the configuration of a cluster that 0.3.0 has founded. */
  void markAsUpgraded(int nodeId) {
    configsByNode.put(nodeId, config.withFoundingVersion(ClusterVersion.V8));
  }

  /** Ends the node's process like SIGTERM. The result completes once it has ended. */
  CompletableFuture<?> stopNode(int nodeId) {
    SimulatedProcess process = getProcess(nodeId);
    Node node = getNode(nodeId);
    Runnable shutdown =
        () -> {
          node.drain();
          node.close();
        };
    var exit = new CompletableFuture<Boolean>();
    Futures.onCompletion(
        process.getScheduler().startTask("shutdown", Executors.callable(shutdown)),
        (_, _) ->
            simulation.schedule(
                Duration.ZERO,
                () -> {
                  process.kill();
                  exit.complete(true);
                }));
    return exit;
  }

  /** Returns the most recent shard map of any node. */
  public ShardMap getShardMap() {
    return nodes.values().stream()
        .map(node -> node.getControllerClient().getShardMap())
        .max(Comparator.comparingLong(ShardMap::getEpoch))
        .orElseThrow();
  }

  Duration getRebuildDelay() {
    return rebuildDelay;
  }

  /** Returns the status of the node's replica of {@code group}, if the node runs and has one. */
  Optional<GroupStatus> findGroupStatus(int nodeId, GroupId group) {
    return getProcess(nodeId).isAlive()
        ? Optional.ofNullable(getNode(nodeId).getGroupStatuses().get(group))
        : Optional.empty();
  }

  /** Returns the groups of which the node has a replica. */
  List<GroupId> listGroups(int nodeId) {
    return List.copyOf(getNode(nodeId).getGroupStatuses().keySet());
  }

  /** Returns the node's latest process, which may have ended. */
  public SimulatedProcess getProcess(int nodeId) {
    return requireNonNull(processes.get(nodeId));
  }

  public Node getNode(int nodeId) {
    return requireNonNull(nodes.get(nodeId));
  }

  public SimulatedDisk getDisk(int nodeId) {
    return disks.get(nodeId);
  }

  /** Sets the disk with which the node starts next. */
  public void replaceDisk(int nodeId, SimulatedDisk disk) {
    disks.set(nodeId, disk);
  }

  /** Sets the heap beyond which jobs spill, for the nodes that start later. */
  void setJobMemoryBytes(long byteCount) {
    jobMemoryBytes = byteCount;
  }

  /** Sets the page cache that the nodes which start later assume. */
  public void setPageCacheBytes(long byteCount) {
    pageCacheBytes = byteCount;
  }

  /** Starts a new process for a node that is down. That of a removed node exits. */
  public void startNode(int nodeId) {
    SimulatedProcess process = simulation.startProcess(nodeId, disks.get(nodeId));
    processes.put(nodeId, process);
    try {
      Node node = startNode(nodeId, process);
      nodes.put(nodeId, node);
      var _ =
          node.getReplacementError()
              .thenRun(
                  () -> simulation.schedule(Duration.ZERO, () -> exitIfRemoved(nodeId, process)));
    } catch (FdRepairException failure) {
      if (!exitIfRemoved(nodeId, process)) {
        throw failure;
      }
    }
  }

  @CanIgnoreReturnValue
  private boolean exitIfRemoved(int nodeId, SimulatedProcess process) {
    boolean isRemoved =
        !nodes.isEmpty()
            && nodeId < getShardMap().getNextNodeId()
            && !getShardMap().listNodes().contains(nodeId);
    if (isRemoved) {
      process.kill();
    }
    return isRemoved;
  }

  /** Runs node {@code nodeId} in {@code process}, which need not have that node's endpoint. */
  public Node startNode(int nodeId, SimulatedProcess process) {
    var raft = new RaftOptions(nodeId, DATA_DIRECTORY.resolve("groups"), false, snapshotInterval);
    return Node.start(
        process.getEnvironment(),
        process.getTransport(),
        process.getDispatcher(),
        new NodeOptions(
            configsByNode.getOrDefault(nodeId, config),
            DATA_DIRECTORY,
            raft,
            jobMemoryBytes,
            nodeId,
            recentPassCount,
            rebuildDelay,
            /* minIndexedShardRowCount= */ 1,
            pageCacheBytes));
  }

  /** Starts a process whose endpoint id is higher than every node's. */
  public SimulatedProcess startClientProcess() {
    return simulation.startProcess(nextClientId++, simulation.createDisk());
  }

  public FdRepairClient connectClient(SimulatedProcess process) {
    Transport transport =
        RelayingTransport.createForClient(
            process.getScheduler(), process.getTransport(), Role.ADMIN, config.getNodeCount());
    return FdRepairClient.create(process.getEnvironment(), transport, config);
  }

  /** Reads the status from the nodes' memory, so it is current and needs no network. */
  public ClusterStatus getStatus() {
    ShardMap shardMap = getShardMap();
    return ClusterStatuses.assembleStatus(
        shardMap,
        shardMap.listNodes().stream()
            .map(id ->
                id < getNodeCount() && getProcess(id).isAlive()
                    ? getNode(id).getStatus()
                    : ClusterStatuses.createDownStatus(id))
            .toList());
  }

  /** Runs the simulation until every replica is active, or throws AssertionError. */
  public void awaitReady() {
    long deadlineNanos = simulation.getNanoTime() + READY_TIMEOUT.toNanos();
    while (!getStatus().getReady()) {
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new AssertionError(
            "the cluster is not ready after " + READY_TIMEOUT + ": " + describeProblems());
      }
      simulation.runFor(READY_CHECK_INTERVAL);
    }
  }

  String describeProblems() {
    ClusterStatus status = getStatus();
    List<String> problems =
        new ArrayList<>(List.of("leaderless shards " + status.getLeaderlessShardsList()));
    for (NodeStatus node : status.getNodesList()) {
      node.getReplicasList().stream()
          .filter(replica -> !replica.getActive())
          .forEach(replica ->
              problems.add(
                  "node %d group %d %s"
                      .formatted(node.getId(), replica.getGroup(), replica.getDetail())));
    }
    return String.join("; ", problems);
  }
}
