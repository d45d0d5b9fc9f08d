package dev.fdrepair.testkit.scenario;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ShardMap;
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
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private final SimulatedProcess[] processes;
  private final Node[] nodes;
  private int nextClientId;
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
    this.rebuildDelay = rebuildDelay;
    this.recentPassCount = recentPassCount;
    this.simulation = simulation;
    this.snapshotInterval = snapshotInterval;
    this.config =
        ClusterConfig.of(
            "simulated",
            IntStream.range(0, nodeCount)
                .mapToObj(id -> new ClusterConfig.NodeConfig(new NodeAddress("host" + id, 1), ""))
                .toList());
    this.processes = new SimulatedProcess[nodeCount];
    this.nodes = new Node[nodeCount];
    this.nextClientId = nodeCount;
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      disks.add(simulation.createDisk());
      startNode(nodeId);
    }
  }

  public int getNodeCount() {
    return config.getNodeCount();
  }

  Duration getRebuildDelay() {
    return rebuildDelay;
  }

  /** Returns the status of the node's replica of {@code group}, if the node runs and has one. */
  Optional<GroupStatus> findGroupStatus(int nodeId, GroupId group) {
    return processes[nodeId].isAlive()
        ? Optional.ofNullable(nodes[nodeId].getGroupStatuses().get(group))
        : Optional.empty();
  }

  /** Returns the groups of which the node has a replica. */
  List<GroupId> listGroups(int nodeId) {
    return List.copyOf(nodes[nodeId].getGroupStatuses().keySet());
  }

  /** Returns the node's latest process, which may have ended. */
  public SimulatedProcess getProcess(int nodeId) {
    return processes[nodeId];
  }

  public Node getNode(int nodeId) {
    return nodes[nodeId];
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

  /** Starts a new process for a node that is down. */
  public void startNode(int nodeId) {
    processes[nodeId] = simulation.startProcess(nodeId, disks.get(nodeId));
    nodes[nodeId] = startNode(nodeId, processes[nodeId]);
  }

  /** Runs node {@code nodeId} in {@code process}, which need not have that node's endpoint. */
  public Node startNode(int nodeId, SimulatedProcess process) {
    var raft = new RaftOptions(nodeId, DATA_DIRECTORY.resolve("groups"), false, snapshotInterval);
    return Node.start(
        process.getEnvironment(),
        process.getTransport(),
        process.getDispatcher(),
        new NodeOptions(
            config,
            DATA_DIRECTORY,
            raft,
            jobMemoryBytes,
            nodeId,
            recentPassCount,
            rebuildDelay,
            /* minIndexedShardRowCount= */ 1));
  }

  /** Starts a process whose endpoint id is higher than every node's. */
  public SimulatedProcess startClientProcess() {
    return simulation.startProcess(nextClientId++, simulation.createDisk());
  }

  public FdRepairClient connectClient(SimulatedProcess process) {
    Transport transport =
        RelayingTransport.createForClient(
            process.getScheduler(), process.getTransport(), Role.ADMIN, getNodeCount());
    return FdRepairClient.create(process.getEnvironment(), transport, config);
  }

  /** Reads the status from the nodes' memory, so it is current and needs no network. */
  public ClusterStatus getStatus() {
    return ClusterStatuses.assembleStatus(
        Stream.of(nodes)
            .map(node -> node.getControllerClient().getShardMap())
            .max(Comparator.comparingLong(ShardMap::getEpoch))
            .orElseThrow(),
        IntStream.range(0, nodes.length)
            .mapToObj(id ->
                processes[id].isAlive()
                    ? nodes[id].getStatus()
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
