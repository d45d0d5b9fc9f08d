package dev.fdrepair.testkit.scenario;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.history.History;
import dev.fdrepair.testkit.history.HistoryChecker;
import dev.fdrepair.testkit.history.HistoryOptions;
import dev.fdrepair.testkit.history.HistoryTable;
import dev.fdrepair.testkit.history.HistoryWorkload;
import dev.fdrepair.testkit.history.JavaHistoryClient;
import dev.fdrepair.testkit.history.Promise;
import dev.fdrepair.testkit.history.PromiseViolation;
import dev.fdrepair.testkit.lifecycle.EmbeddedSessionPool;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory;
import dev.fdrepair.testkit.lifecycle.LifecycleWorkload;
import dev.fdrepair.testkit.read.ReadHistory;
import dev.fdrepair.testkit.read.ReadWorkload;
import dev.fdrepair.testkit.sim.Simulation;
import dev.fdrepair.testkit.transaction.TransactionHistory;
import dev.fdrepair.testkit.transaction.TransactionWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One seed: a cluster under reads, writes, loads, passes and undos, with a few overlapping faults.
 * After the last fault the cluster must recover by itself and commit one more pass.
 */
public final class FaultScenario {
  private static final HistoryTable TABLE = new HistoryTable("history", 8);
  private static final List<Integer> NODE_COUNTS = List.of(3, 3, 3, 4, 5);

  /** An index is global from five nodes on. */
  private static final List<Integer> TRANSACTION_NODE_COUNTS = List.of(3, 5, 5, 5);

  /** The small intervals make lagging replicas install snapshots. */
  private static final List<Integer> SNAPSHOT_INTERVALS = List.of(10, 40, 20_000);

  private static final List<String> OPERATION_METHOD_PREFIXES =
      List.of(SimulatedFaultInjector.COORDINATION_METHOD, "shard.stageUndo", "job.", "load.");

  /** About the number of operation requests in one pass. */
  private static final int MAX_TRIGGER_REQUEST_COUNT = 40;

  /** With the short delay, most outages start replica moves, which the later faults interrupt. */
  private static final List<Duration> REBUILD_DELAYS =
      List.of(Duration.ofSeconds(2), NodeOptions.DEFAULT_REBUILD_DELAY);

  private static final int FAULTS_PER_REBUILD = 8;
  private static final int SPLIT_COUNT = 2;
  private static final int SPLIT_REQUESTS_PER_SHARD = 6;
  private static final Duration SCENARIO_TIMEOUT = Duration.ofMinutes(6);
  private static final int MAX_FAULT_COUNT = 5;
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(6);
  private static final Duration MAX_FAULT_DELAY = Duration.ofSeconds(3);
  private static final Duration OPERATION_DELAY = Duration.ofMillis(400);
  private static final int WRITES_PER_SECOND = 20;
  private static final int READS_PER_SECOND = 20;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final SimulatedFaultInjector injector;
  private final List<SimulatedFault> possibleFaults;
  private final List<String> faults = new ArrayList<>();
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private List<String> triggerMethodPrefixes = OPERATION_METHOD_PREFIXES;
  private long operationRequestCount;
  private long splitRequestCount;
  private int remainingSplitCount;
  private boolean resolvesGroups;
  private final Supplier<FdRepairClient> splitClient = Suppliers.memoize(this::connectClient);

  private FaultScenario(
      Simulation simulation, List<SimulatedFault> possibleFaults, List<Integer> nodeCounts) {
    this.possibleFaults = possibleFaults;
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    boolean needsMoves = possibleFaults.equals(List.of(SimulatedFault.PARTITIONS_DURING_MOVE));
    this.cluster =
        new SimulatedCluster(
            simulation,
            needsMoves ? nodeCounts.getLast() : chooseElement(random, nodeCounts),
            chooseElement(random, SNAPSHOT_INTERVALS),
            NodeOptions.DEFAULT_RECENT_PASS_COUNT,
            needsMoves ? REBUILD_DELAYS.getFirst() : chooseElement(random, REBUILD_DELAYS));
    this.injector = new SimulatedFaultInjector(simulation, cluster);
  }

  public static ScenarioResult runSeed(long seed) {
    return runSeed(seed, List.of(SimulatedFault.values()));
  }

  static ScenarioResult runSeed(long seed, List<SimulatedFault> possibleFaults) {
    return runWorkload(seed, possibleFaults, NODE_COUNTS, FaultScenario::checkHistory);
  }

  /**
   * Runs the lifecycle workload. It has a run of its own, because beside the history workload its
   * requests would trigger the faults that must interrupt that workload's operations.
   */
  public static ScenarioResult runLifecycleSeed(long seed) {
    return runWorkload(
        seed, List.of(SimulatedFault.values()), NODE_COUNTS, FaultScenario::checkLifecycle);
  }

  /** Runs the transaction workload. Its faults interrupt the steps of transactions too. */
  public static ScenarioResult runTransactionSeed(long seed) {
    return runTransactionSeed(seed, List.of(SimulatedFault.values()));
  }

  static ScenarioResult runTransactionSeed(long seed, List<SimulatedFault> possibleFaults) {
    return runWorkload(
        seed, possibleFaults, TRANSACTION_NODE_COUNTS, FaultScenario::checkTransactions);
  }

  /** Runs the read workload. Its faults interrupt the reads. */
  public static ScenarioResult runReadSeed(long seed) {
    return runWorkload(
        seed, List.of(SimulatedFault.values()), NODE_COUNTS, FaultScenario::checkReads);
  }

  /**
   * Runs the history or the transaction workload, while each of the first faults interrupts a
   * split.
   */
  public static ScenarioResult runSplitSeed(long seed) {
    return runWorkload(
        seed,
        List.of(SimulatedFault.values()),
        NODE_COUNTS,
        (scenario, violationListener) -> {
          scenario.remainingSplitCount = SPLIT_COUNT;
          if (seed % 2 == 0) {
            scenario.checkHistory(violationListener);
          } else {
            scenario.checkTransactions(violationListener);
          }
          scenario.awaitSplits();
        });
  }

  /** Runs the history workload with resolves among its operations. */
  public static ScenarioResult runResolveSeed(long seed) {
    return runWorkload(
        seed,
        List.of(SimulatedFault.values()),
        NODE_COUNTS,
        (scenario, violationListener) -> {
          scenario.resolvesGroups = true;
          scenario.checkHistory(violationListener);
        });
  }

  /** Runs the scenario on a virtual thread, where task switches are cheapest. */
  private static ScenarioResult runWorkload(
      long seed,
      List<SimulatedFault> possibleFaults,
      List<Integer> nodeCounts,
      BiConsumer<FaultScenario, Consumer<PromiseViolation>> workload) {
    return CompletableFuture.supplyAsync(
            () -> simulateSeed(seed, possibleFaults, nodeCounts, workload),
            Thread::startVirtualThread)
        .join();
  }

  private static ScenarioResult simulateSeed(
      long seed,
      List<SimulatedFault> possibleFaults,
      List<Integer> nodeCounts,
      BiConsumer<FaultScenario, Consumer<PromiseViolation>> workload) {
    List<String> failures = new ArrayList<>();
    try (var simulation = new Simulation(seed);
        var _ = new ErrorLogCollector(failures)) {
      var scenario = new FaultScenario(simulation, possibleFaults, nodeCounts);
      try {
        workload.accept(scenario, violation -> failures.add(violation.toString()));
      } catch (RuntimeException | AssertionError failure) {
        failures.add(Throwables.getStackTraceAsString(failure));
      }
      return new ScenarioResult(
          seed, simulation.getTraceHash(), failures, scenario.faults, scenario.counts);
    }
  }

  private FdRepairClient startClient() {
    simulation.getNetwork().setRequestListener(this::countRequest);
    simulation.schedule(
        SCENARIO_TIMEOUT,
        () -> {
          throw new AssertionError(
              "the scenario has not ended after "
                  + SCENARIO_TIMEOUT
                  + ": "
                  + cluster.describeProblems());
        });
    cluster.awaitReady();
    return connectClient();
  }

  private FdRepairClient connectClient() {
    return cluster.connectClient(cluster.startClientProcess());
  }

  private void checkHistory(Consumer<PromiseViolation> violationListener) {
    FdRepairClient client = startClient();
    var options =
        new HistoryOptions(
            TABLE,
            random.nextLong(),
            WRITES_PER_SECOND,
            READS_PER_SECOND,
            OPERATION_DELAY,
            resolvesGroups);
    HistoryWorkload workload = HistoryWorkload.start(client, options, JavaHistoryClient::new);
    injectFaults();
    History history = workload.finish();
    HistoryChecker.findViolations(history).forEach(violationListener);
    runFinalPass(client.getPassClient());
    counts.put("acknowledged writes", history.getAcknowledgedWriteCount());
    counts.put("committed passes and undos", (long) history.getCommittedPasses().size());
    if (resolvesGroups) {
      counts.put(
          "committed resolves",
          history.getCommittedPasses().stream()
              .mapToLong(pass -> pass.resolvedCities().size())
              .sum());
    }
    counts.put("simulated seconds", Duration.ofNanos(simulation.getNanoTime()).toSeconds());
  }

  private void checkLifecycle(Consumer<PromiseViolation> violationListener) {
    FdRepairClient client = startClient();
    LifecycleWorkload workload =
        LifecycleWorkload.start(
            client,
            "lifecycle",
            random.nextLong(),
            new EmbeddedSessionPool(client)::commitTransaction);
    injectFaults();
    LifecycleHistory history = workload.finish();
    history.findViolations().forEach(violationListener);
    counts.put("committed SQL transactions", history.getCommittedTransactionCount());
    counts.put("tables created and dropped", history.getGenerationCount());
  }

  private void checkTransactions(Consumer<PromiseViolation> violationListener) {
    FdRepairClient client = startClient();
    triggerMethodPrefixes =
        List.of(
            SimulatedFaultInjector.COORDINATION_METHOD,
            "rows.write",
            "shard.appendTransactionStep",
            "globalIndex.");
    TransactionWorkload workload =
        TransactionWorkload.start(client, "accounts", random.nextLong(), null);
    injectFaults();
    TransactionHistory history = workload.finish();
    history.findViolations().forEach(violationListener);
    counts.put("committed transactions of several shards", history.getCommittedCount());
  }

  private void checkReads(Consumer<PromiseViolation> violationListener) {
    FdRepairClient client = startClient();
    triggerMethodPrefixes = List.of("rows.get", "rows.startScan", "rows.openCut", "job.");
    ReadWorkload workload = ReadWorkload.start(client, "teams", random.nextLong(), null);
    injectFaults();
    ReadHistory history = workload.finish();
    history.findViolations().forEach(violationListener);
    counts.put("reads of several requests", (long) history.reads().size());
    counts.put("runs of verify", (long) history.violationCounts().size());
  }

  private void injectFaults() {
    for (int remaining = random.nextInt(2, MAX_FAULT_COUNT + 1); remaining > 0; remaining--) {
      injectFault(chooseElement(random, possibleFaults));
    }
    awaitRecovery();
  }

  private void injectFault(SimulatedFault fault) {
    simulation.runFor(chooseDuration(MAX_FAULT_DELAY));
    if (fault.needsRecoveredCluster()) {
      awaitRecovery();
    }
    if (remainingSplitCount > 0) {
      remainingSplitCount--;
      runIntoSplit();
    } else {
      runIntoOperation();
    }
    int coordinatorId = cluster.getStatus().getControllerLeader();
    int nodeId =
        coordinatorId >= 0 && random.nextInt(3) == 0
            ? coordinatorId
            : random.nextInt(cluster.getNodeCount());
    Duration duration = chooseDuration(MAX_FAULT_DURATION);
    if (fault.removesOneNode()
        && cluster.getNodeCount() > 3
        && random.nextInt(FAULTS_PER_REBUILD) == 0) {
      duration = duration.plus(cluster.getRebuildDelay());
      counts.merge("outages that start a rebuild", 1L, Long::sum);
    }
    faults.add(
        "%.3f s: %s of node %d for %d ms"
            .formatted(simulation.getNanoTime() / 1e9, fault, nodeId, duration.toMillis()));
    counts.merge("fault " + fault, 1L, Long::sum);
    injector.startFault(fault, nodeId, duration);
  }

  /** Operations take milliseconds, so a fault at a random time would rarely interrupt one. */
  private void runIntoOperation() {
    long triggerCount = operationRequestCount + random.nextInt(MAX_TRIGGER_REQUEST_COUNT);
    long deadlineNanos = simulation.getNanoTime() + MAX_FAULT_DELAY.toNanos();
    simulation.runUntil(
        () -> operationRequestCount >= triggerCount || simulation.getNanoTime() > deadlineNanos,
        MAX_FAULT_DELAY.multipliedBy(2));
  }

  /** An earlier fault can delay the split, or fail its request. */
  private void runIntoSplit() {
    int shardCount = cluster.getShardMap().getGroupCount();
    var _ =
        new MembershipClient(splitClient.get().getControllerClient()).splitShards(2 * shardCount);
    long triggerCount = splitRequestCount + random.nextInt(SPLIT_REQUESTS_PER_SHARD * shardCount);
    long deadlineNanos = simulation.getNanoTime() + MAX_FAULT_DURATION.toNanos();
    simulation.runUntil(
        () -> splitRequestCount >= triggerCount || simulation.getNanoTime() > deadlineNanos,
        MAX_FAULT_DURATION.multipliedBy(2));
  }

  private void awaitSplits() {
    FdRepairClient client = splitClient.get();
    Scheduler scheduler = client.getEnvironment().scheduler();
    var membership = new MembershipClient(client.getControllerClient());
    while (!scheduler.await(membership.getRebalanceProgress()).getIsComplete()) {
      simulation.runFor(OPERATION_DELAY);
    }
    counts.put("added shards", (long) cluster.getShardMap().getChanges().getAddedGroupsCount());
  }

  private void awaitRecovery() {
    simulation.runUntil(() -> !injector.hasActiveFault(), SCENARIO_TIMEOUT);
    cluster.awaitReady();
  }

  private static void runFinalPass(PassClient passes) {
    var options =
        PassOptions.newBuilder()
            .setMaxRewriteShare(1)
            .setTimeoutMillis(Duration.ofMinutes(2).toMillis());
    Pass pass = passes.repairTable(TABLE.name(), options.build());
    if (pass.getState() != Pass.State.COMMITTED) {
      throw new AssertionError("the pass after the last fault aborted: " + pass.getAbortReason());
    }
    long violationCount =
        passes.verifyTable(TABLE.name(), pass.getNumber(), _ -> {}).getViolations();
    if (violationCount > 0) {
      throw new AssertionError(
          Promise.P3_RULES_HOLD + ": the final pass left " + violationCount + " violations");
    }
  }

  private void countRequest(String methodName) {
    if (methodName.equals("shard.split") || methodName.equals("shard.receiveSplit")) {
      splitRequestCount++;
    }
    for (String prefix : triggerMethodPrefixes) {
      if (methodName.startsWith(prefix)) {
        operationRequestCount++;
      }
    }
  }

  private Duration chooseDuration(Duration limit) {
    return Duration.ofNanos(random.nextLong(limit.toNanos()));
  }

  private static <T> T chooseElement(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
