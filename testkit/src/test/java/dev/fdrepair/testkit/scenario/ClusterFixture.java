package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A ready simulated cluster with a client, for tests that script their own faults. */
final class ClusterFixture implements AutoCloseable {
  static final String TABLE = "contacts";

  private static final int SNAPSHOT_INTERVAL = 200;

  final Simulation simulation;
  final SimulatedCluster cluster;
  final FdRepairClient client;
  final AdminClient admin;
  final PassClient passes;

  ClusterFixture(long seed, int nodeCount) {
    this(seed, nodeCount, SNAPSHOT_INTERVAL, NodeOptions.DEFAULT_RECENT_PASS_COUNT);
  }

  ClusterFixture(long seed, int nodeCount, int snapshotInterval, int recentPassCount) {
    this(new Simulation(seed), nodeCount, snapshotInterval, recentPassCount);
  }

  ClusterFixture(Simulation simulation, int nodeCount, int snapshotInterval, int recentPassCount) {
    this(
        simulation, new SimulatedCluster(simulation, nodeCount, snapshotInterval, recentPassCount));
  }

  private ClusterFixture(Simulation simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    cluster.awaitReady();
    client = cluster.connectClient(cluster.startClientProcess());
    admin = client.getAdminClient();
    passes = client.getPassClient();
    while (!admin.getClusterStatus().getReady()) {
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  /** Returns a cluster to which nodes can be added, up to {@code maxNodeCount}. */
  static ClusterFixture createResizable(long seed, int nodeCount, int maxNodeCount) {
    var simulation = new Simulation(seed);
    var cluster = new SimulatedCluster(simulation, nodeCount, SNAPSHOT_INTERVAL);
    cluster.reserveNodeIds(maxNodeCount);
    return new ClusterFixture(simulation, cluster);
  }

  /** Returns a cluster in which each {@code nodesPerHost} consecutive nodes have one host. */
  static ClusterFixture createWithSharedHosts(long seed, int nodeCount, int nodesPerHost) {
    var simulation = new Simulation(seed);
    return new ClusterFixture(
        simulation,
        new SimulatedCluster(
            simulation,
            nodeCount,
            SNAPSHOT_INTERVAL,
            NodeOptions.DEFAULT_RECENT_PASS_COUNT,
            NodeOptions.DEFAULT_REBUILD_DELAY,
            nodesPerHost));
  }

  /** Upserts {@code rows}. The first column is the key. */
  void loadRows(List<String> columns, List<List<String>> rows) {
    var request = LoadRequest.of(TABLE, columns.subList(0, 1), List.of());
    var _ = client.getLoader().loadRows(request, new ListRowSource(columns, rows), _ -> {});
  }

  /** Loads {@code groupCount} zips of five rows. The first row of each has the city "wrong". */
  void loadDirtyTable(int groupCount) {
    loadRows(
        List.of("id", "zip", "city"),
        IntStream.range(0, 5 * groupCount)
            .mapToObj(row ->
                List.of(
                    Integer.toString(row),
                    "zip" + row / 5,
                    row % 5 == 0 ? "wrong" : "city" + row / 5))
            .toList());
    admin.setRules(TABLE, "zip -> city\nprotect zip");
  }

  long countViolations() {
    return passes.verifyTable(TABLE, 0, _ -> {}).getViolations();
  }

  Pass awaitPass(int number) {
    return passes.awaitPass(TABLE, number, _ -> {});
  }

  /** Sets the share of each node's cores that other processes leave free. */
  void setCpuShares(IntToDoubleFunction sharesByNode) {
    for (int node = 0; node < cluster.getNodeCount(); node++) {
      cluster
          .getProcess(node)
          .getScheduler()
          .setAvailableCpuShare(sharesByNode.applyAsDouble(node));
    }
  }

  /** Runs a job in which {@code slowNode} takes four times as long as the others. */
  void runSlowJob(int slowNode) {
    setStepMillis(node -> node == slowNode ? 800 : 200);
    var _ =
        passes.repairTable(
            TABLE,
            PassOptions.newBuilder()
                .setDryRun(true)
                .putTuning("balance", "true")
                .putTuning("move", "false")
                .build());
    setStepMillis(_ -> 0);
  }

  void setStepMillis(IntUnaryOperator millisByNode) {
    for (int node = 0; node < cluster.getNodeCount(); node++) {
      cluster
          .getProcess(node)
          .getScheduler()
          .setTaskDuration(Duration.ofMillis(millisByNode.applyAsInt(node)));
    }
  }

  /** Advances the simulation by at least one second, until the retained index is current. */
  void awaitRetainedIndex() {
    do {
      simulation.runFor(Duration.ofSeconds(1));
    } while (passes.getRetainedIndexStatus(TABLE).getState() != RetainedIndexStatus.State.CURRENT);
  }

  void startSplit(int shardCount) {
    var _ =
        client
            .getEnvironment()
            .scheduler()
            .await(new MembershipClient(client.getControllerClient()).splitShards(shardCount));
  }

  void splitShards(int shardCount) {
    startSplit(shardCount);
    awaitBalance();
  }

  /** Advances the simulation until all shards are split, and all replicas are where they belong. */
  void awaitBalance() {
    for (int count = 0; !getRebalanceProgress().getIsComplete(); count++) {
      assertThat(count)
          .as(() -> getRebalanceProgress() + cluster.describeProblems())
          .isLessThan(1_200);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  RebalanceProgress getRebalanceProgress() {
    return client
        .getEnvironment()
        .scheduler()
        .await(new MembershipClient(client.getControllerClient()).getRebalanceProgress());
  }

  /** Runs {@code action} once, directly after the next request for {@code methodName} is sent. */
  void runOnNextRequest(String methodName, Runnable action) {
    simulation
        .getNetwork()
        .setRequestListener(name -> {
          if (name.equals(methodName)) {
            simulation.getNetwork().setRequestListener(_ -> {});
            simulation.schedule(Duration.ZERO, action);
          }
        });
  }

  @Override
  public void close() {
    simulation.close();
  }
}
