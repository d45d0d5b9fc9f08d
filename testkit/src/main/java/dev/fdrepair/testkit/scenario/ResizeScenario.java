package dev.fdrepair.testkit.scenario;

import com.google.common.base.Throwables;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.history.History;
import dev.fdrepair.testkit.history.HistoryChecker;
import dev.fdrepair.testkit.history.HistoryOptions;
import dev.fdrepair.testkit.history.HistoryTable;
import dev.fdrepair.testkit.history.HistoryWorkload;
import dev.fdrepair.testkit.history.JavaHistoryClient;
import dev.fdrepair.testkit.history.PromiseViolation;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed: a cluster grows and then shrinks under reads, writes, loads, passes and undos, while
 * nodes are killed, restarted, paused and cut off. It must end balanced, with no broken promise.
 */
public final class ResizeScenario {
  private static final HistoryTable TABLE = new HistoryTable("history", 8);
  private static final List<Integer> FOUNDING_NODE_COUNTS = List.of(1, 2, 3, 3, 3, 5);
  private static final List<Integer> PEAK_NODE_COUNTS = List.of(6, 6, 10, 10, 30);
  private static final List<Integer> SNAPSHOT_INTERVALS = List.of(10, 40, 20_000);
  private static final List<Duration> REBUILD_DELAYS =
      List.of(Duration.ofSeconds(2), NodeOptions.DEFAULT_REBUILD_DELAY);
  private static final List<SimulatedFault> FAULTS =
      List.of(
          SimulatedFault.KILL,
          SimulatedFault.POWER_LOSS,
          SimulatedFault.CLUSTER_POWER_LOSS,
          SimulatedFault.PAUSE,
          SimulatedFault.ISOLATION,
          SimulatedFault.ONE_WAY_PARTITIONS,
          SimulatedFault.MESSAGE_LOSS);
  private static final int FAULTS_PER_RESIZE = 3;
  private static final Duration MAX_FAULT_TIME = Duration.ofSeconds(6);
  private static final Duration RESIZE_TIMEOUT = Duration.ofMinutes(5);
  private static final int REQUESTS_PER_SECOND = 10;
  private static final Duration OPERATION_DELAY = Duration.ofSeconds(1);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final SimulatedFaultInjector injector;
  private final List<String> faults = new ArrayList<>();
  private final SortedMap<String, Long> counts = new TreeMap<>();

  private ResizeScenario(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.cluster =
        new SimulatedCluster(
            simulation,
            chooseElement(FOUNDING_NODE_COUNTS),
            chooseElement(SNAPSHOT_INTERVALS),
            NodeOptions.DEFAULT_RECENT_PASS_COUNT,
            chooseElement(REBUILD_DELAYS));
    this.injector = new SimulatedFaultInjector(simulation, cluster);
    cluster.reserveNodeIds(PEAK_NODE_COUNTS.getLast());
  }

  /** Runs the scenario on a virtual thread, where task switches are cheapest. */
  public static ScenarioResult runSeed(long seed) {
    return CompletableFuture.supplyAsync(() -> simulateSeed(seed), Thread::startVirtualThread)
        .join();
  }

  private static ScenarioResult simulateSeed(long seed) {
    List<String> failures = new ArrayList<>();
    try (var simulation = new Simulation(seed);
        var _ = new ErrorLogCollector(failures)) {
      var scenario = new ResizeScenario(simulation);
      try {
        scenario.resizeUnderLoad().forEach(violation -> failures.add(violation.toString()));
      } catch (RuntimeException | AssertionError failure) {
        failures.add(Throwables.getStackTraceAsString(failure));
      }
      return new ScenarioResult(
          seed, simulation.getTraceHash(), failures, scenario.faults, scenario.counts);
    }
  }

  private List<PromiseViolation> resizeUnderLoad() {
    cluster.awaitReady();
    FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
    var options =
        new HistoryOptions(
            TABLE, random.nextLong(), REQUESTS_PER_SECOND, REQUESTS_PER_SECOND, OPERATION_DELAY);
    HistoryWorkload workload = HistoryWorkload.start(client, options, JavaHistoryClient::new);
    Scheduler scheduler = client.getEnvironment().scheduler();
    var membership = new MembershipClient(client.getControllerClient());

    int peakCount = chooseElement(PEAK_NODE_COUNTS);
    List<NodeConfig> newNodes =
        IntStream.range(cluster.getNodeCount(), peakCount)
            .mapToObj(id -> new NodeConfig(new NodeAddress("host" + id, 1), ""))
            .toList();
    faults.add("adding nodes %s".formatted(scheduler.await(membership.addNodes(newNodes))));
    cluster.startAddedNodes(
        scheduler.await(client.getControllerClient().readShardMap()).toConfig());
    injectFaults();
    // A removal may also interrupt the growth.
    if (random.nextInt(4) > 0) {
      awaitBalance(client);
    }
    cluster.awaitReady();

    List<Integer> nodes = new ArrayList<>(cluster.getShardMap().listNodes());
    Collections.shuffle(nodes, random);
    List<Integer> leavingNodes = nodes.subList(random.nextInt(3, 6), nodes.size());
    faults.add("removing nodes " + leavingNodes);

    simulation.runFor(OPERATION_DELAY);
    var _ = scheduler.await(membership.removeNodes(leavingNodes));
    injectFaults();
    awaitBalance(client);

    History history = workload.finish();

    checkBalance(leavingNodes);
    counts.put("acknowledged writes", history.getAcknowledgedWriteCount());
    counts.put("committed passes and undos", (long) history.getCommittedPasses().size());
    counts.put("simulated seconds", Duration.ofNanos(simulation.getNanoTime()).toSeconds());
    return HistoryChecker.findViolations(history);
  }

  private void injectFaults() {
    for (int index = 0; index < FAULTS_PER_RESIZE; index++) {
      simulation.runFor(chooseDuration());
      SimulatedFault fault = chooseElement(FAULTS);
      int nodeId = chooseElement(cluster.getShardMap().listNodes());
      Duration duration = chooseDuration();
      faults.add(
          "%.3f s: %s of node %d for %d ms"
              .formatted(simulation.getNanoTime() / 1e9, fault, nodeId, duration.toMillis()));
      counts.merge("fault " + fault, 1L, Long::sum);
      injector.startFault(fault, nodeId, duration);
    }
    simulation.runUntil(() -> !injector.hasActiveFault(), RESIZE_TIMEOUT);
  }

  private void awaitBalance(FdRepairClient client) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    var membership = new MembershipClient(client.getControllerClient());
    long deadlineNanos = simulation.getNanoTime() + RESIZE_TIMEOUT.toNanos();
    while (true) {
      String state;
      try {
        RebalanceProgress progress = scheduler.await(membership.getRebalanceProgress());
        if (progress.getIsComplete() && progress.getDownNodeIdsCount() == 0) {
          return;
        }
        state = progress.toString();
      } catch (FdRepairException failure) {
        state = String.valueOf(failure.getMessage());
      }
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new AssertionError(
            "not balanced after %s: %s; %s"
                .formatted(RESIZE_TIMEOUT, state, cluster.describeProblems()));
      }
      simulation.runFor(OPERATION_DELAY);
    }
  }

  private void checkBalance(List<Integer> removedNodes) {
    cluster.awaitReady();
    ClusterStatus status = cluster.getStatus();
    IntSummaryStatistics shardCounts =
        status.getNodesList().stream()
            .mapToInt(node ->
                (int)
                    node.getReplicasList().stream()
                        .filter(replica -> replica.getGroup() >= 0)
                        .count())
            .summaryStatistics();
    if (shardCounts.getSum() != 3L * status.getShardCount()
        || shardCounts.getMax() > shardCounts.getMin() + 1
        || !Collections.disjoint(cluster.getShardMap().listNodes(), removedNodes)) {
      throw new AssertionError(
          "expected three replicas per shard, evenly on the remaining nodes, but got " + status);
    }
  }

  private Duration chooseDuration() {
    return Duration.ofNanos(random.nextLong(MAX_FAULT_TIME.toNanos()));
  }

  private <T> T chooseElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
