package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.NamedCount;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassCoordinationTest {
  private static final int GROUP_COUNT = 20;
  private static final int WORKER_ONLY_NODE = 3;
  private static final PassOptions DEFAULTS = PassOptions.getDefaultInstance();

  private final ClusterFixture fixture = new ClusterFixture(1, 4);
  private final PassClient passes = fixture.passes;

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void passReportsItsStatisticsAndWaitsForNoTimer() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.client.openTable(TABLE).put(Key.of("0"), Map.of("city", "60601"));
    long startNanos = fixture.simulation.getNanoTime();

    Pass pass = passes.repairTable(TABLE, DEFAULTS);

    assertThat(Duration.ofNanos(fixture.simulation.getNanoTime() - startNanos))
        .isLessThan(Controller.LONG_POLL_TIMEOUT);
    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getAttemptCount()).isEqualTo(1);
    PassStatistics statistics = pass.getStatistics();
    assertThat(statistics.getRows()).isEqualTo(5 * GROUP_COUNT);
    assertThat(statistics.getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(statistics.getClientEditsRewritten()).isEqualTo(1);
    assertThat(statistics.getRewritesByColumnList())
        .map(NamedCount::getName)
        .containsExactly("city");
    assertThat(statistics.getBytesShipped()).isGreaterThan(statistics.getMaxNodeBytesReceived());
    assertThat(statistics.getPhasesList())
        .map(PhaseTime::getName)
        .startsWith("snapshot", "open")
        .endsWith("stage", "recheck", "prepare", "commit");
    assertThat(fixture.countViolations()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passRestartsFromItsSnapshotAfterLosingANode(boolean isCoordinatorLost) {
    fixture.loadDirtyTable(GROUP_COUNT);
    Table table = fixture.client.openTable(TABLE);
    int nodeId =
        isCoordinatorLost ? fixture.cluster.getStatus().getControllerLeader() : WORKER_ONLY_NODE;

    int number = startPassAndKillNode(DEFAULTS, nodeId);
    table.put(Key.of("0"), Map.of("city", "later"));
    Pass pass = fixture.awaitPass(number);

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getAttemptCount()).isGreaterThan(1);
    assertThat(pass.getSeconds()).isLessThan(4);
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(table.get(Key.of("0")).orElseThrow().getText("city")).isEqualTo("later");
    assertThat(passes.verifyTable(TABLE, number, _ -> {}).getViolations()).isZero();
  }

  @Test
  void nodeWithoutScratchSpaceCostsOneAttempt() {
    fixture.cluster.setJobMemoryBytes(1 << 17);
    fixture.cluster.getProcess(WORKER_ONLY_NODE).kill();
    fixture.cluster.startNode(WORKER_ONLY_NODE);
    fixture.cluster.awaitReady();
    fixture.loadDirtyTable(20_000);
    fixture.simulation.runFor(Duration.ofSeconds(30));
    fixture.cluster.getDisk(WORKER_ONLY_NODE).refuseScratchFiles();

    Pass pass =
        passes.repairTable(TABLE, DEFAULTS.toBuilder().setFull(true).setMaxRewriteShare(1).build());

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getAttemptCount()).isEqualTo(2);
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(20_000);
  }

  @Test
  void passCommitsAfterAnyNumberOfSingleFailures() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int failureCount = 8;
    var killCount = new AtomicInteger();
    Runnable restart =
        new Runnable() {
          @Override
          public void run() {
            fixture.cluster.getProcess(WORKER_ONLY_NODE).kill();
            fixture.cluster.startNode(WORKER_ONLY_NODE);
            if (killCount.incrementAndGet() < failureCount) {
              fixture.runOnNextRequest(
                  "job.start", () -> fixture.simulation.schedule(Duration.ofSeconds(1), this));
            }
          }
        };
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("exchange.deliver") ? 300 : 0));
    fixture.runOnNextRequest(
        "exchange.deliver", () -> fixture.simulation.schedule(Duration.ofSeconds(1), restart));

    Pass pass = passes.repairTable(TABLE, DEFAULTS.toBuilder().setRequireAllNodes(true).build());

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getAttemptCount()).isEqualTo(failureCount + 1);
  }

  /** A node restarts in every attempt, and at least every 8 s, until each has done so 3 times. */
  @Test
  void passOutlastsARollingRestart() {
    fixture.loadDirtyTable(GROUP_COUNT);
    var hasAttemptStarted = new AtomicBoolean();
    fixture.runOnNextRequest("exchange.deliver", () -> hasAttemptStarted.set(true));
    int number = passes.startRepair(TABLE, DEFAULTS);

    for (int restart = 0; restart < 12; restart++) {
      long deadlineNanos = fixture.simulation.getNanoTime() + Duration.ofSeconds(8).toNanos();
      fixture.simulation.runUntil(
          () -> hasAttemptStarted.get() || fixture.simulation.getNanoTime() > deadlineNanos,
          Duration.ofMinutes(1));
      if (hasAttemptStarted.getAndSet(false)) {
        fixture.simulation.runFor(Duration.ofMillis(10));
      }
      fixture.cluster.getProcess(restart % 4).kill();
      fixture.cluster.startNode(restart % 4);
      fixture.runOnNextRequest("job.start", () -> hasAttemptStarted.set(true));
    }

    Pass pass = fixture.awaitPass(number);
    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getAttemptCount()).isGreaterThan(4);
    assertThat(fixture.countViolations()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseThatCausesElectionsDoesNotRestartThePass(boolean isCoordinatorPaused) {
    fixture.loadDirtyTable(GROUP_COUNT);
    int nodeId =
        isCoordinatorPaused ? fixture.cluster.getStatus().getControllerLeader() : WORKER_ONLY_NODE;
    SimulatedScheduler paused = fixture.cluster.getProcess(nodeId).getScheduler();
    Set<String> calledMethods = new HashSet<>();
    Runnable pause =
        () -> {
          paused.pause();
          fixture.simulation.schedule(Duration.ofSeconds(6), paused::resume);
          fixture.simulation.getNetwork().setRequestListener(calledMethods::add);
        };
    fixture.runOnNextRequest(
        "exchange.deliver", () -> fixture.simulation.schedule(Duration.ofMillis(10), pause));

    Pass pass = passes.repairTable(TABLE, DEFAULTS);

    assertThat(calledMethods).contains(isCoordinatorPaused ? "job.describe" : "pass.forwardPatch");
    assertThat(pass.getAttemptCount()).isEqualTo(1);
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(fixture.countViolations()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostMachineIsGivenUpWithoutTheLivenessTimeout(boolean isCoordinatorLost) {
    fixture.loadDirtyTable(GROUP_COUNT);
    int nodeId =
        isCoordinatorLost ? fixture.cluster.getStatus().getControllerLeader() : WORKER_ONLY_NODE;
    fixture.runOnNextRequest(
        "exchange.deliver", () -> fixture.simulation.getNetwork().isolateEndpoint(nodeId));

    Pass pass = passes.repairTable(TABLE, DEFAULTS);

    assertThat(pass.getAttemptCount()).isEqualTo(2);
    assertThat(pass.getSeconds()).isLessThan(4.5);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void newControllerLeaderKeepsThePassDeadline() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int leader = fixture.cluster.getStatus().getControllerLeader();
    int number =
        startPassAndKillNode(
            PassOptions.newBuilder().setRequireAllNodes(true).setTimeoutMillis(40_000).build(),
            WORKER_ONLY_NODE);
    fixture.simulation.runFor(Duration.ofSeconds(25));
    SimulatedScheduler paused = fixture.cluster.getProcess(leader).getScheduler();
    paused.pause();
    fixture.simulation.schedule(Duration.ofSeconds(6), paused::resume);

    Pass pass = fixture.awaitPass(number);

    assertThat(pass.getAbortReason()).contains("timeout of 40.0 s");
    assertThat(pass.getSeconds()).isBetween(39.9, 45.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void passDeadlineIgnoresTheClockOfANewControllerLeader(int skewSeconds) {
    fixture.loadDirtyTable(GROUP_COUNT);
    int leader = fixture.cluster.getStatus().getControllerLeader();
    SimulatedScheduler firstLeader = fixture.cluster.getProcess(leader).getScheduler();
    firstLeader.setClockSkew(Duration.ofSeconds(skewSeconds));
    long startNanos = firstLeader.getNanoTime();
    int number =
        startPassAndKillNode(
            PassOptions.newBuilder().setRequireAllNodes(true).setTimeoutMillis(40_000).build(),
            WORKER_ONLY_NODE);
    fixture.simulation.runFor(Duration.ofSeconds(20));
    firstLeader.pause();
    fixture.simulation.schedule(Duration.ofSeconds(30), firstLeader::resume);

    Pass pass = fixture.passes.getPass(TABLE, number);
    while (pass.getAbortReason().isEmpty()) {
      fixture.simulation.runFor(Duration.ofMillis(100));
      pass = fixture.passes.getPass(TABLE, number);
    }

    assertThat(pass.getAbortReason()).contains("timeout of 40.0 s");
    assertThat((firstLeader.getNanoTime() - startNanos) / 1e9).isBetween(39.9, 45.0);
  }

  @Test
  void waitingPassSurvivesManyControllerLeaderChanges() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int number =
        startPassAndKillNode(
            PassOptions.newBuilder().setRequireAllNodes(true).build(), WORKER_ONLY_NODE);
    for (int changeCount = 0; changeCount < 6; changeCount++) {
      fixture.simulation.runFor(Duration.ofSeconds(8));
      int leader = fixture.cluster.getStatus().getControllerLeader();
      SimulatedScheduler paused = fixture.cluster.getProcess(leader).getScheduler();
      paused.pause();
      fixture.simulation.runFor(Duration.ofSeconds(6));
      paused.resume();
    }

    fixture.cluster.startNode(WORKER_ONLY_NODE);

    assertThat(fixture.awaitPass(number).getAbortReason()).isEmpty();
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void isolationForOneSecondCostsNoAttempt() {
    fixture.loadDirtyTable(GROUP_COUNT);
    SimulatedNetwork network = fixture.simulation.getNetwork();
    fixture.runOnNextRequest(
        "exchange.deliver",
        () -> {
          network.isolateEndpoint(WORKER_ONLY_NODE);
          fixture.simulation.schedule(Duration.ofSeconds(1), network::healPartition);
        });

    assertThat(passes.repairTable(TABLE, DEFAULTS).getAttemptCount()).isEqualTo(1);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void machineLostAfterStagingCostsNoAttempt() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.runOnNextRequest(
        "job.finish", () -> fixture.simulation.getNetwork().isolateEndpoint(WORKER_ONLY_NODE));

    Pass pass = passes.repairTable(TABLE, DEFAULTS);

    assertThat(pass.getAttemptCount()).isEqualTo(1);
    assertThat(pass.getSeconds()).isLessThan(4.5);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void pausedNodeIsGivenUpAfterEightSeconds() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.runOnNextRequest(
        "exchange.deliver", fixture.cluster.getProcess(WORKER_ONLY_NODE).getScheduler()::pause);

    Pass pass = passes.repairTable(TABLE, DEFAULTS);

    assertThat(pass.getAttemptCount()).isEqualTo(2);
    assertThat(pass.getSeconds()).isBetween(8.0, 11.0);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void countsArePendingUntilEveryShardHasAppliedTheCommit() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int number =
        passes.repairTable(TABLE, PassOptions.newBuilder().setDryRun(true).build()).getNumber();
    fixture.client.openTable(TABLE).put(Key.of("0"), Map.of("city", "later"));
    // The steps of an apply are begin, prepare and finish.
    var stepCount = new AtomicInteger();
    SimulatedNetwork network = fixture.simulation.getNetwork();
    network.setRequestDelays(method ->
        method.equals("operation.runStep") && stepCount.incrementAndGet() > 2
            ? Duration.ofHours(1)
            : Duration.ZERO);

    Pass committed = fixture.awaitPass(passes.startApply(TABLE, number));
    network.setRequestDelays(_ -> Duration.ZERO);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    Pass completed = passes.getPass(TABLE, number);

    assertThat(committed.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(committed.getCountsPending()).isTrue();
    assertThat(completed.getCountsPending()).isFalse();
    assertThat(completed.getStatistics().getRewritesSuperseded()).isEqualTo(1);
  }

  @Test
  void passesWithoutRewritesDoNotEndAnUndo() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int number = passes.repairTable(TABLE, DEFAULTS).getNumber();
    for (int count = 0; count <= PassHistory.RETAINED_COMMITTED_PASSES; count++) {
      assertThat(passes.repairTable(TABLE, DEFAULTS).getStatistics().getRewrites()).isZero();
    }

    Pass undo = fixture.awaitPass(passes.startUndo(TABLE, number));

    assertThat(undo.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(passes.getPass(TABLE, number + 1).getSnapshotRetained()).isFalse();
  }

  @Test
  void passThatRequiresAllNodesAbortsAtItsTimeout() {
    fixture.loadDirtyTable(GROUP_COUNT);
    PassOptions options =
        PassOptions.newBuilder().setRequireAllNodes(true).setTimeoutMillis(10_000).build();

    Pass pass = fixture.awaitPass(startPassAndKillNode(options, WORKER_ONLY_NODE));

    assertThat(pass.getState()).isEqualTo(Pass.State.ABORTED);
    assertThat(pass.getAbortReason()).contains("timeout", "node 3 is down");
    assertThat(pass.getRetryable()).isTrue();
    assertThat(fixture.countViolations()).isEqualTo(GROUP_COUNT);
  }

  @Test
  void passThatRequiresAllNodesCommitsWhenTheNodeReturns() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int number =
        startPassAndKillNode(
            PassOptions.newBuilder().setRequireAllNodes(true).build(), WORKER_ONLY_NODE);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(passes.getPass(TABLE, number).getPhase()).isEqualTo("waiting: node 3 is down");

    fixture.cluster.startNode(WORKER_ONLY_NODE);

    assertThat(fixture.awaitPass(number).getStatistics().getWorkerCount()).isEqualTo(4);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void abortedPassChangesNothingAndReleasesTheLock() {
    fixture.loadDirtyTable(GROUP_COUNT);
    var _ =
        startPassAndKillNode(
            PassOptions.newBuilder().setRequireAllNodes(true).build(), WORKER_ONLY_NODE);

    assertThat(passes.abortPass(TABLE)).map(Pass::getState).contains(Pass.State.ABORTED);

    assertThat(passes.repairTable(TABLE, DEFAULTS).getStatistics().getRewrites())
        .isEqualTo(GROUP_COUNT);
    assertThat(passes.abortPass(TABLE)).isEmpty();
  }

  @Test
  void dryRunIsAppliedAtItsMarkerAndCanBeUndone() {
    fixture.loadDirtyTable(GROUP_COUNT);
    int number =
        passes.repairTable(TABLE, PassOptions.newBuilder().setDryRun(true).build()).getNumber();
    assertThat(fixture.countViolations()).isEqualTo(GROUP_COUNT);
    fixture.client.openTable(TABLE).put(Key.of("0"), Map.of("city", "later"));

    Pass applied = fixture.awaitPass(passes.startApply(TABLE, number));
    assertThat(applied.getStatistics().getRewritesSuperseded()).isEqualTo(1);
    assertThat(fixture.countViolations()).isEqualTo(1);

    PassStatistics undo = fixture.awaitPass(passes.startUndo(TABLE, number)).getStatistics();
    assertThat(undo.getRewrites()).isEqualTo(GROUP_COUNT - 1);
    assertThat(undo.getCellsSkipped()).isEqualTo(1);
    assertThat(fixture.countViolations()).isEqualTo(GROUP_COUNT);
  }

  @Test
  void reorderedStatementsLeaveTheScheduleOn() {
    fixture.loadDirtyTable(1);
    fixture.admin.setRules(TABLE, "zip -> city\ncity -> zip");
    passes.setSchedule(TABLE, Duration.ofHours(1));

    assertThat(fixture.admin.setRules(TABLE, "city -> zip\nzip -> city").getScheduleDisabled())
        .isFalse();
  }

  @Test
  void rewriteLimitStopsAPassAndAnApplyButNotADryRun() {
    fixture.loadDirtyTable(201);

    Pass aborted = passes.repairTable(TABLE, DEFAULTS);
    Pass dryRun = passes.repairTable(TABLE, PassOptions.newBuilder().setDryRun(true).build());

    assertThat(aborted.getAbortReason()).contains("zip -> city");
    assertThat(aborted.getRetryable()).isFalse();
    assertThat(dryRun.getStatistics().getRewrites()).isEqualTo(201);
    assertThatThrownBy(() -> passes.startApply(TABLE, dryRun.getNumber()))
        .hasMessageContaining("zip -> city");
    assertThat(passes.checkTable(TABLE, _ -> {}).getViolations()).isEqualTo(201);
  }

  @Test
  void loadAbortsOnlyWhenItsClientVanishes() {
    SimulatedProcess process = fixture.cluster.startClientProcess();
    Schema schema = Schema.of(List.of("other"), List.of("other"), List.of());
    long operationId =
        fixture
            .cluster
            .connectClient(process)
            .getAdminClient()
            .beginFirstLoad(TABLE, schema)
            .getOperationId();
    fixture.simulation.runFor(LoadOperation.LEASE_DURATION.multipliedBy(2));
    assertThat(getOutcome(operationId)).isEqualTo(Outcome.UNDECIDED);

    process.kill();
    fixture.simulation.runFor(LoadOperation.LEASE_DURATION.plusSeconds(1));

    assertThat(getOutcome(operationId)).isEqualTo(Outcome.ABORTED);
    assertThat(fixture.admin.listTables()).isEmpty();
    fixture.loadDirtyTable(GROUP_COUNT);
    assertThat(fixture.countViolations()).isEqualTo(GROUP_COUNT);
  }

  @Test
  void droppedTableLeavesNothingToItsSuccessor() {
    fixture.loadDirtyTable(GROUP_COUNT);
    var _ = passes.repairTable(TABLE, DEFAULTS);

    fixture.admin.dropTable(TABLE);
    fixture.loadDirtyTable(1);

    assertThat(passes.listPasses(TABLE).getPassesList()).isEmpty();
    assertThat(passes.verifyTable(TABLE, 0, _ -> {}).getRows()).isEqualTo(5);
  }

  @Test
  void shardWithoutALeaderAcknowledgesNoWriteAfterADrop() {
    fixture.loadDirtyTable(GROUP_COUNT);
    Table table = fixture.client.openTable(TABLE);
    fixture.cluster.getProcess(WORKER_ONLY_NODE).kill();

    fixture.admin.dropTable(TABLE);
    List<CompletableFuture<Boolean>> writes =
        IntStream.range(0, 200)
            .mapToObj(id -> table.writeAsync(Mutation.put(Key.of("new" + id)).set("city", "lost")))
            .toList();
    fixture.simulation.runUntil(
        () -> writes.stream().allMatch(CompletableFuture::isDone), Duration.ofMinutes(1));

    assertThat(writes).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void scheduleSurvivesItsCoordinatorAndYieldsToARuleChange() {
    fixture.loadDirtyTable(GROUP_COUNT);
    passes.setSchedule(TABLE, Duration.ofMillis(1));
    fixture.cluster.getProcess(fixture.cluster.getStatus().getControllerLeader()).kill();
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.admin.setRules(TABLE, "zip -> city").getScheduleDisabled()).isTrue();
    List<Pass> history = passes.listPasses(TABLE).getPassesList();
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(history).hasSizeGreaterThan(3).allMatch(Pass::getScheduled);
    assertThat(history.getLast().getStatistics().getIncremental()).isTrue();
    assertThat(passes.listPasses(TABLE).getPassesList()).isEqualTo(history);
  }

  private Outcome getOutcome(long operationId) {
    return fixture
        .client
        .getEnvironment()
        .scheduler()
        .await(fixture.client.getControllerClient().getDecision(operationId))
        .getOutcome();
  }

  /** Returns the pass's number once the node has been killed in the pass's first exchange round. */
  private int startPassAndKillNode(PassOptions options, int nodeId) {
    SimulatedProcess process = fixture.cluster.getProcess(nodeId);
    fixture.runOnNextRequest("exchange.deliver", process::kill);
    int number = passes.startRepair(TABLE, options);
    fixture.simulation.runUntil(() -> !process.isAlive(), Duration.ofSeconds(10));
    return number;
  }
}
