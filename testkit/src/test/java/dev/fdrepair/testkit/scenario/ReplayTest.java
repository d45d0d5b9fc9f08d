package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes are lost during an indexed pass, which must end in its first attempt with the rewrite log
 * of a full pass. A second attempt usually means that what a worker sends depends on timing or on
 * its replica. The coordinator's log then names the round.
 */
class ReplayTest {
  private static final int NODE_COUNT = 5;
  private static final int SLOW_NODE = 3;
  private static final PassOptions DRY_RUN =
      PassOptions.newBuilder()
          .setMaxRewriteShare(1)
          .setDryRun(true)
          .putTuning("broadcast", "false")
          .build();

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(38, NODE_COUNT);
  private List<String> expectedLog;

  /** The steps of the last pass without faults. A step is a task, or one worker's round. */
  private int passStepCount;

  /** An action at a share of the steps of a pass without faults. */
  private record Fault(double stepShare, Runnable action) {}

  /** In a new cluster, a node leads no shard during the index's build, and starts as a spare. */
  @ParameterizedTest
  @CsvSource({"insurer, 0", "random, 0", "random, 20"})
  void nodeIsReplayedFromAnyRound(String workloadName, int clusterAgeSeconds) {
    fixture.simulation.runFor(Duration.ofSeconds(clusterAgeSeconds));
    loadWorkload(workloadName, 1000);
    int node = 0;
    for (double share : new double[] {0.1, 0.4, 0.7, 0.95}) {
      int lostNode = node++ % NODE_COUNT;
      assertOneAttempt(new Fault(share, () -> killNode(lostNode)));
    }
  }

  /** The last node forwards the round, so some of the others get its result and some do not. */
  @Test
  void lossInTheLastRoundCostsNoAttempt() {
    fixture.loadDirtyTable(100);
    fixture.awaitRetainedIndex();
    runReferencePasses();
    int hub = NODE_COUNT - 1;

    for (int delayMicros : new int[] {0, 500, 1000, 2000}) {
      assertOneAttempt();
      Duration delay = Duration.ofNanos(1000L * delayMicros);
      assertOneAttempt(new Fault(1, () -> fixture.simulation.schedule(delay, () -> killNode(hub))));
      fixture.simulation.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void nodeIsReplayedInAFullPass() {
    loadWorkload("insurer", 1000);
    PassOptions.Builder options = DRY_RUN.toBuilder().setFull(true).putTuning("balance", "true");

    var _ = runPass(options);
    for (int node = 0; node < NODE_COUNT; node++) {
      int lostNode = node;
      Pass pass = runPass(options, new Fault(0.9 - 0.15 * node, () -> killNode(lostNode)));

      assertThat(pass.getAttemptCount()).isOne();
      assertThat(readLog(pass)).isEqualTo(expectedLog);
    }
  }

  /** A worker then runs some of its searches while it waits in rounds, and its replay does not. */
  @Test
  void nodeIsReplayedDuringTheRetractionCheckOfALargeLoad() {
    loadWorkload("insurer", 1000);
    PassOptions.Builder options = DRY_RUN.toBuilder().putTuning("min-witness-cell-count", "0");

    var _ = runPass(options);
    for (int node = 0; node < 3; node++) {
      int lostNode = node;
      Pass pass = runPass(options, new Fault(0.3 + 0.15 * node, () -> killNode(lostNode)));

      assertThat(pass.getAttemptCount()).isOne();
      assertThat(readLog(pass)).isEqualTo(expectedLog);
    }
  }

  /** Large clusters take this path. */
  @Test
  void nodeIsReplayedDuringLookupsInRounds() {
    loadWorkload("insurer", 1000);
    PassOptions.Builder options = DRY_RUN.toBuilder().putTuning("max-direct-call-count", "0");

    var _ = runPass(options);
    for (int node = 0; node < NODE_COUNT; node++) {
      int lostNode = node;
      Pass pass = runPass(options, new Fault(0.2 + 0.15 * node, () -> killNode(lostNode)));

      assertThat(pass.getAttemptCount()).isOne();
      assertThat(readLog(pass)).isEqualTo(expectedLog);
    }
  }

  @Test
  void replayToleratesFurtherFaults() {
    loadWorkload("insurer", 1000);

    // The second node is lost during the replay, and then after it.
    assertOneAttempt(new Fault(0.5, () -> killNode(4)), new Fault(0.6, () -> killNode(1)));
    assertOneAttempt(new Fault(0.2, () -> killNode(4)), new Fault(0.8, () -> killNode(1)));

    // The machine is cut off, or paused, and continues while it is being replayed.
    assertOneAttempt(new Fault(0.5, () -> fixture.simulation.getNetwork().isolateEndpoint(3)));
    fixture.simulation.getNetwork().healPartition();
    fixture.simulation.runFor(Duration.ofSeconds(3));
    var paused = fixture.cluster.getProcess(2).getScheduler();
    assertOneAttempt(new Fault(0.5, paused::pause), new Fault(0.7, paused::resume));

    fixture.simulation.getNetwork().setLossRate(0.02);
    assertOneAttempt(new Fault(0.6, () -> killNode(4)));
  }

  /** The free memory of node 1 limits its batches, and no two nodes have the same heap. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodeIsReplayedOnOneWithAnotherHeapAndLoad(int lostNode) {
    restartNodes(node -> {
      fixture.simulation.setHeapBytes((512L + node) << 20);
      fixture.cluster.setJobMemoryBytes((64L + node) << 20);
    });
    fixture.loadDirtyTable(6000);
    fixture.awaitRetainedIndex();
    MemoryAccount otherJob =
        fixture.cluster.getProcess(1).getEnvironment().memory().openAccount(MemoryPool.JOBS);
    otherJob.reserveBytes(otherJob.getAvailableBytes() - (52 << 20));
    runReferencePasses();

    assertOneAttempt(new Fault(0.9, () -> killNode(lostNode)));
  }

  /** Each thread of a scan aggregates its own rows. */
  @Test
  void nodeIsReplayedOnOneWithFewerCores() {
    restartNodes(_ -> fixture.cluster.setJobMemoryBytes(256 << 20));
    fixture.loadRows(
        List.of("id", "zip", "city"),
        IntStream.range(0, 200_000)
            .mapToObj(row -> List.of("" + row, "zip" + row % 66_000, row % 999 == 0 ? "x" : "c"))
            .toList());
    fixture.admin.setRules(TABLE, "zip -> city");
    fixture.cluster.getProcess(2).getScheduler().setParallelism(2);
    PassOptions.Builder options = DRY_RUN.toBuilder().setFull(true).putTuning("balance", "true");
    expectedLog = readLog(runPass(options));

    Pass pass = runPass(options, new Fault(0.9, () -> killNode(2)));

    assertThat(pass.getAttemptCount()).isOne();
    assertThat(readLog(pass)).isEqualTo(expectedLog);
  }

  private void restartNodes(IntConsumer configurer) {
    for (int node = 0; node < NODE_COUNT; node++) {
      configurer.accept(node);
      killNode(node);
      fixture.cluster.awaitReady();
    }
    fixture.simulation.runFor(Duration.ofSeconds(10));
  }

  /** The slow node, or one of its neighbors, is lost while it runs its many searches. */
  @Test
  void slowNodeIsReplayed() {
    loadManySearches();

    for (int lostNode : new int[] {SLOW_NODE, SLOW_NODE - 1, SLOW_NODE - 2}) {
      for (double share : new double[] {0.55, 0.9}) {
        setStepMillis(SLOW_NODE, 50);
        assertOneAttempt(new Fault(share, () -> killNode(lostNode)));
      }
    }
  }

  /** The slow node has adopted a neighbor's worker, and has the only log of their calls. */
  @Test
  void slowAdopterIsReplayed() {
    loadManySearches();
    setStepMillis(SLOW_NODE, 50);

    Pass pass =
        runPass(
            DRY_RUN.toBuilder().putTuning("move", "false"),
            new Fault(0.8, () -> killNode(SLOW_NODE - 1)),
            new Fault(1.1, () -> killNode(SLOW_NODE)));

    assertThat(pass.getAttemptCount()).isOne();
    assertThat(readLog(pass)).isEqualTo(expectedLog);
  }

  private void loadManySearches() {
    fixture.loadDirtyTable(14_000);
    fixture.awaitRetainedIndex();
    runReferencePasses();
  }

  /** A step that is long on every node is no reason for a move. */
  @ParameterizedTest
  @CsvSource({"0.1, 1, 4", "0.7, 1, 4", "0.1, 5, 5"})
  void workersLeaveANodeThatBecomesSlow(double share, int slowNodeCount, int expectedNodeCount) {
    loadWorkload("insurer", 1000);
    Runnable slowdown =
        () ->
            IntStream.range(NODE_COUNT - slowNodeCount, NODE_COUNT)
                .forEach(node -> setStepMillis(node, 1000));

    Pass pass = assertOneAttempt(new Fault(share, slowdown));

    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(expectedNodeCount);
  }

  /** At 390 ms, one neighbor sees too small a gain until the other has replaced a worker. */
  @ParameterizedTest
  @ValueSource(ints = {200, 340, 390})
  void bothWorkersLeaveANodeAtAQuarterOfTheSpeed(int neighborMillis) {
    loadWorkload("insurer", 1000);
    int[] millisByNode = {200, 200, 200, neighborMillis, 800};

    Pass pass =
        assertOneAttempt(new Fault(0.1, () -> fixture.setStepMillis(node -> millisByNode[node])));

    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 1);
  }

  /** Node 3 starts with one worker. Only it could take the last one of node 4. */
  @Test
  void nodeWithBusyCoresTakesNoWorker() {
    loadWorkload("insurer", 1000);
    fixture.setCpuShares(node -> node == 3 ? 0.5 : 1);

    Pass pass = assertOneAttempt(new Fault(0.1, () -> setStepMillis(4, 1000)));

    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT);
  }

  @Test
  void passStartsOnlyAFewStandbys() {
    loadWorkload("insurer", 1000);

    // Each of the first two nodes would lose both of its workers, and so would the third.
    Pass pass =
        assertOneAttempt(
            new Fault(0.1, () -> List.of(0, 2).forEach(node -> setStepMillis(node, 1000))),
            new Fault(0.6, () -> setStepMillis(3, 5000)));

    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 2);
  }

  @Test
  void slowNodeTakesItsWorkerBackFromALostNeighbor() {
    loadWorkload("insurer", 1000);

    assertOneAttempt(
        new Fault(0.1, () -> setStepMillis(3, 500)),
        new Fault(
            0.9,
            () -> {
              setStepMillis(3, 0);
              killNode(4);
            }));
  }

  /** {@code -Dfdrepair.replay.passes} runs more of them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void randomSlowdownsAndALossCostNoAttempt(boolean hasManySearches) {
    if (hasManySearches) {
      loadManySearches();
    } else {
      loadWorkload("insurer", 1000);
    }
    var random = new SplittableRandom(Long.getLong("fdrepair.replay.seed", 1));
    for (int index = 0; index < Integer.getInteger("fdrepair.replay.passes", 3); index++) {
      List<Fault> faults = new ArrayList<>();
      for (double share : random.doubles(4, 0, 0.9).toArray()) {
        int node = random.nextInt(NODE_COUNT);
        int millis = random.nextInt(4) * random.nextInt(300);
        faults.add(new Fault(share, () -> setStepMillis(node, millis)));
      }
      int lostNode = random.nextInt(2 * NODE_COUNT);
      if (lostNode < NODE_COUNT) {
        faults.add(new Fault(random.nextDouble(0.05, 0.9), () -> killNode(lostNode)));
      }
      faults.sort(Comparator.comparingDouble(Fault::stepShare));
      fixture.simulation.getNetwork().setLossRate(random.nextBoolean() ? 0 : 0.01);

      assertOneAttempt(faults.toArray(Fault[]::new));

      fixture.simulation.getNetwork().setLossRate(0);
      IntStream.range(0, NODE_COUNT).forEach(node -> setStepMillis(node, 0));
      fixture.simulation.runFor(Duration.ofSeconds(10));
    }
  }

  private void setStepMillis(int node, int millis) {
    fixture.cluster.getProcess(node).getScheduler().setTaskDuration(Duration.ofMillis(millis));
  }

  /**
   * The pass takes longer than supervisors commonly wait, because each round is delayed. A node
   * that gets SIGTERM finishes its workers, and one that is killed rejoins when its neighbor is.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longPassTakesOneAttemptWhileAllNodesRestartInTurn(boolean kills) {
    loadWorkload("insurer", 1000);
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("exchange.deliver") ? 700 : 0));
    int number = fixture.passes.startRepair(TABLE, DRY_RUN);
    fixture.simulation.runFor(Duration.ofSeconds(3));

    for (int node = 0; node < NODE_COUNT; node++) {
      if (kills) {
        fixture.cluster.getProcess(node).kill();
      } else {
        fixture.simulation.runUntil(fixture.cluster.stopNode(node)::isDone, Duration.ofMinutes(5));
      }
      fixture.cluster.startNode(node);
      fixture.cluster.awaitReady();
      if (kills) {
        assertThat(fixture.passes.getPass(TABLE, number).getState()).isEqualTo(Pass.State.RUNNING);
        fixture.simulation.runFor(Duration.ofSeconds(5));
      }
    }

    Pass pass = fixture.awaitPass(number);
    if (!kills) {
      assertThat(pass.getSeconds()).isGreaterThan(40);
    }
    assertThat(pass.getAttemptCount()).isOne();
    assertThat(readLog(pass)).isEqualTo(expectedLog);
  }

  @Test
  void committedPassSurvivesTheLossOfItsCoordinator() {
    loadWorkload("insurer", 1000);
    int coordinator = fixture.cluster.getStatus().getControllerLeader();

    Pass pass =
        runPass(DRY_RUN.toBuilder().setDryRun(false), new Fault(0.6, () -> killNode(coordinator)));

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getAttemptCount()).isOne();
    assertThat(readLog(pass)).isEqualTo(expectedLog);
    assertThat(fixture.countViolations()).isZero();
  }

  /** The workers have ended, and the next coordinator must still get their results. */
  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void coordinatorThatIsLostBeforeItsDecisionCostsNoAttempt(String balance) {
    fixture.loadDirtyTable(100);
    int coordinator = fixture.cluster.getStatus().getControllerLeader();
    fixture.runOnNextRequest(
        "job.finish",
        () -> fixture.simulation.schedule(Duration.ofMillis(2), () -> killNode(coordinator)));

    Pass pass =
        fixture.passes.repairTable(
            TABLE, DRY_RUN.toBuilder().setDryRun(false).putTuning("balance", balance).build());

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getAttemptCount()).isEqualTo(balance.equals("true") ? 1 : 2);
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(100);
    assertThat(fixture.countViolations()).isZero();
  }

  /**
   * The index has the clean rows. A load then adds errors and rows, and so do writes, between which
   * only the leaders merge some overlays for a scan.
   */
  private void loadWorkload(String name, int rowCount) {
    Workload workload = Workloads.createWorkload(name, rowCount, 38, Map.of("error-rate", "0.1"));
    List<String> columns = workload.getSchema().columnNames();
    fixture.loadRows(
        columns,
        IntStream.range(0, rowCount - 200)
            .mapToObj(id -> format(workload.getCleanRow(id)))
            .toList());
    fixture.admin.setRules(TABLE, workload.getRulesText());
    fixture.awaitRetainedIndex();
    fixture.loadRows(
        columns,
        IntStream.range(0, rowCount - 100)
            .mapToObj(id -> format(workload.getDirtyRow(id)))
            .toList());
    Table table = fixture.client.openTable(TABLE);
    for (int id = rowCount - 100; id < rowCount; id++) {
      List<String> row = format(workload.getDirtyRow(id));
      Map<String, String> cells = new HashMap<>();
      for (int column = 1; column < columns.size(); column++) {
        cells.put(columns.get(column), row.get(column));
      }
      table.put(Key.of(row.getFirst()), cells);
      if (id % 25 == 0) {
        var _ = table.scan(Scan.ALL).toList();
        fixture.loadRows(columns, List.of(format(workload.getDirtyRow(id - 200))));
      }
    }
    runReferencePasses();
  }

  private static List<String> format(Object[] row) {
    return Arrays.stream(row).map(cell -> Objects.toString(cell, "")).toList();
  }

  private void runReferencePasses() {
    expectedLog = readLog(runPass(DRY_RUN.toBuilder().setFull(true)));
    assertThat(expectedLog).hasSizeGreaterThan(50);
    assertOneAttempt();
  }

  @CanIgnoreReturnValue
  private Pass assertOneAttempt(Fault... faults) {
    Pass pass = runPass(DRY_RUN.toBuilder(), faults);
    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(pass.getAttemptCount()).as("attempts with %s", List.of(faults)).isOne();
    assertThat(readLog(pass)).isEqualTo(expectedLog);
    return pass;
  }

  private Pass runPass(PassOptions.Builder options, Fault... faults) {
    List<Fault> pendingFaults = new ArrayList<>(List.of(faults));
    var stepCount = new AtomicInteger();
    setYieldListeners(() -> {
      stepCount.incrementAndGet();
      while (!pendingFaults.isEmpty()
          && stepCount.get() >= pendingFaults.getFirst().stepShare * passStepCount) {
        fixture.simulation.schedule(Duration.ZERO, pendingFaults.removeFirst().action);
      }
    });
    Pass pass = fixture.passes.repairTable(TABLE, options.build());
    setYieldListeners(() -> {});
    if (faults.length == 0) {
      passStepCount = stepCount.get();
    }
    assertThat(pendingFaults).isEmpty();
    return pass;
  }

  private void setYieldListeners(Runnable listener) {
    IntStream.range(0, NODE_COUNT)
        .forEach(
            node -> fixture.cluster.getProcess(node).getScheduler().setYieldListener(listener));
  }

  /** Restarts the node at once, so that its shards keep their quorums in the next fault. */
  private void killNode(int node) {
    fixture.cluster.getProcess(node).kill();
    fixture.cluster.startNode(node);
  }

  private List<String> readLog(Pass pass) {
    fixture.cluster.awaitReady();
    return Streams.stream(
            fixture.client.openTable(TABLE).getRewriteLog().readPass(pass.getNumber()))
        .map(ReplayTest::describeRewrite)
        .sorted()
        .toList();
  }

  private static String describeRewrite(RewriteEntry entry) {
    return Arrays.asList(
            entry.key(),
            entry.column(),
            entry.newValue(),
            entry.reason(),
            entry.explanation(),
            entry.confidence(),
            entry.decisionId())
        .toString();
  }
}
