package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkBalanceTest {
  private static final int NODE_COUNT = 6;
  private static final int SLOW_NODE = 4;
  private static final int GROUP_COUNT = 150;
  private static final PassOptions BALANCED =
      PassOptions.newBuilder().putTuning("balance", "true").build();

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.setCpuShares(_ -> 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SLOW_NODE})
  void verySlowNodeLeavesOnlyWhileItIsSlow(int slowNode) {
    setSpeed(slowNode, 0.25);
    Pass fullPass = fixture.passes.repairTable(TABLE, BALANCED);
    setSpeed(slowNode, 0.5);
    for (int group = 0; group < GROUP_COUNT; group++) {
      fixture.client.openTable(TABLE).put(Key.of("new" + group), Map.of("zip", "zip" + group));
    }
    Pass nextPass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(fullPass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 1);
    assertRepairedInOneAttempt(fullPass, 5 * GROUP_COUNT);
    assertThat(nextPass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT);
    assertRepairedInOneAttempt(nextPass, 6 * GROUP_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0.5, 6", "0.25, 5"})
  void partsLeaveANodeThatHasBecomeSlow(double speed, int workerCount) {
    fixture.simulation.runFor(Duration.ofSeconds(10));
    setSpeed(SLOW_NODE, speed);

    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(workerCount);
    assertRepairedInOneAttempt(pass, 5 * GROUP_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0.5, 6", "0.25, 5"})
  void balancedIndexChangesNoResult(double speed, int workerCount) {
    setSpeed(SLOW_NODE, speed);
    fixture.awaitRetainedIndex();
    try (var reference = new ClusterFixture(1, NODE_COUNT)) {
      reference.loadDirtyTable(GROUP_COUNT);
      for (int passIndex = 0; passIndex < 3; passIndex++) {
        writeRandomRows(fixture, passIndex);
        writeRandomRows(reference, passIndex);

        Pass pass =
            fixture.passes.repairTable(
                TABLE, BALANCED.toBuilder().putTuning("broadcast", "false").build());
        Pass expected =
            reference.passes.repairTable(TABLE, PassOptions.newBuilder().setFull(true).build());

        assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
        assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(workerCount);
        assertThat(pass.getAttemptCount()).isEqualTo(1);
        assertThat(pass.getStatistics().getRows()).isEqualTo(expected.getStatistics().getRows());
        assertThat(readCities(fixture)).isEqualTo(readCities(reference));
      }
    }
  }

  /** A part moves if its neighbor needs less time for 3.5 parts than the node for its own. */
  @ParameterizedTest
  @CsvSource({"0.8, 0.6, 6", "0.8, 0.2, 5", "0.2, 0.2, 6"})
  void partsLeaveANodeWhoseCoresAreBusy(double otherShare, double share, int workerCount) {
    fixture.awaitRetainedIndex();
    fixture.setCpuShares(node -> node == SLOW_NODE ? share : otherShare);

    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(workerCount);
    assertRepairedInOneAttempt(pass, 5 * GROUP_COUNT);
  }

  @Test
  void indexIsNotRebuiltForANodeThatHasBecomeSlow() {
    fixture.awaitRetainedIndex();
    fixture.runSlowJob(SLOW_NODE);
    fixture.simulation.runFor(Duration.ofSeconds(200));

    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isOne();
    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);
    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 1);
    assertRepairedInOneAttempt(pass, 5 * GROUP_COUNT);
  }

  /**
   * The node has the only copies of its parts, and stalls between the handover and its heartbeat.
   */
  @Test
  void passThatStartsWhileASlowNodeHandsOverItsLeadersUsesTheIndex() {
    delayRequests(Map.of("directories.listFiles", 600_000));
    while (fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount() == 0) {
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
    fixture.runSlowJob(SLOW_NODE);
    fixture.simulation.runUntil(
        () -> isFollowerOnly(fixture.cluster.getNode(SLOW_NODE).getStatus()),
        Duration.ofSeconds(5));
    SimulatedScheduler scheduler = fixture.cluster.getProcess(SLOW_NODE).getScheduler();
    scheduler.pause();
    fixture.simulation.schedule(Duration.ofSeconds(1), scheduler::resume);
    fixture.simulation.runFor(Duration.ofMillis(400));

    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertRepairedInOneAttempt(pass, 5 * GROUP_COUNT);
  }

  /** A shard does not return to its preferred leader during an operation. */
  @Test
  void nodeThatHasLostItsElectionsKeepsItsShareOfTheIndex() {
    fixture.awaitRetainedIndex();
    fixture.cluster.getProcess(SLOW_NODE).getScheduler().pause();
    fixture.simulation.runFor(Duration.ofSeconds(6));
    fixture.cluster.getProcess(SLOW_NODE).getScheduler().resume();
    delayRequests(Map.of("raft.append", 300));
    for (int pollCount = 0;
        !isFollowerOnly(fixture.admin.getClusterStatus().getNodes(SLOW_NODE));
        pollCount++) {
      assertThat(pollCount).isLessThan(500);
      fixture.simulation.runFor(Duration.ofMillis(10));
    }

    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertRepairedInOneAttempt(pass, 5 * GROUP_COUNT);
  }

  @Test
  void indexIsBuiltAlthoughAScheduleLeavesNoTimeForIt() {
    fixture.passes.setSchedule(TABLE, Duration.ofSeconds(1));
    fixture.simulation.runFor(Duration.ofSeconds(60));
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isZero();

    fixture.simulation.runFor(Duration.ofSeconds(70));
    fixture.client.openTable(TABLE).put(Key.of("new"), Map.of("zip", "zip0", "city", "other"));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isEqualTo(1);
    assertThat(fixture.countViolations()).isZero();
  }

  @Test
  void smallScheduledPassAvoidsTheSlowNodeToo() {
    fixture.runSlowJob(SLOW_NODE);
    fixture.awaitRetainedIndex();
    Pass firstPass = fixture.passes.repairTable(TABLE, BALANCED);

    fixture.passes.setSchedule(TABLE, Duration.ofSeconds(1));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    Pass scheduledPass = fixture.passes.getPass(TABLE, firstPass.getNumber() + 1);
    assertThat(firstPass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 1);
    assertThat(scheduledPass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 1);
    assertThat(scheduledPass.getStatistics().getPlan()).isEqualTo("broadcast");
  }

  @Test
  void losingANodeThatHasLeftCostsNoAttempt() {
    setSpeed(SLOW_NODE, 0.25);
    fixture.runOnNextRequest("pass.forwardPatch", fixture.cluster.getProcess(SLOW_NODE)::kill);

    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(fixture.cluster.getProcess(SLOW_NODE).isAlive()).isFalse();
    assertRepairedInOneAttempt(pass, 5 * GROUP_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0.25, 5", "0.6, 1"})
  void logicalWorkersThatExceedTheMemoryLeadToOneWorkerPerNode(
      double slowSpeed, int exhaustedNode) {
    setSpeed(SLOW_NODE, slowSpeed);
    MemoryAccount otherJob =
        fixture
            .cluster
            .getProcess(exhaustedNode)
            .getEnvironment()
            .memory()
            .openAccount(MemoryPool.JOBS);
    var messageCount = new AtomicInteger();
    fixture
        .simulation
        .getNetwork()
        .setRequestListener(method -> {
          if (method.equals("exchange.deliver") && messageCount.incrementAndGet() == 100) {
            for (long byteCount = 1L << 40; byteCount > 0; byteCount /= 2) {
              var _ = otherJob.tryReserveBytes(byteCount);
            }
          } else if (method.equals("job.finish")) {
            otherJob.close();
          }
        });

    Pass pass = fixture.passes.repairTable(TABLE, BALANCED);

    assertThat(pass.getAttemptCount()).isEqualTo(2);
    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT);
    assertThat(fixture.countViolations()).isZero();
  }

  /** The restarted replica lacks the baseline until it has replayed its log. */
  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void passCommitsIfAReplicaRestartsBeforeItsWorkerReadsTheBaseline(
      String balance, int expectedAttemptCount) {
    var _ = fixture.passes.repairTable(TABLE, BALANCED);
    Table table = fixture.client.openTable(TABLE);
    delayRequests(Map.of("exchange.deliver", 500));
    fixture.runOnNextRequest(
        "exchange.deliver",
        () -> {
          delayRequests(Map.of("raft.append", 1000));
          failSyncsAfter(0);
          fixture
              .cluster
              .getProcess(0)
              .getScheduler()
              .startDetachedTask("write", () -> table.put(Key.of("new"), Map.of("zip", "zip0")));
          fixture.simulation.schedule(Duration.ofMillis(100), () -> failSyncsAfter(Long.MAX_VALUE));
          fixture.simulation.schedule(Duration.ofSeconds(1), () -> delayRequests(Map.of()));
        });

    // A node's only worker opens its shards before the first round, and its baseline after that.
    // Logical workers open both after the round that places them.
    Pass pass =
        fixture.passes.repairTable(
            TABLE, PassOptions.newBuilder().putTuning("balance", balance).build());

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getAttemptCount()).isEqualTo(expectedAttemptCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void movedPartsAndARetryOnFollowersChangeNoResult(long seed) {
    try (var reference = new ClusterFixture(1, NODE_COUNT)) {
      reference.loadDirtyTable(GROUP_COUNT);
      var random = new SplittableRandom(seed);
      for (int passIndex = 0; passIndex < 4; passIndex++) {
        IntStream.range(0, NODE_COUNT).forEach(node -> setSpeed(node, random.nextDouble(0.1, 1)));
        boolean losesNode = passIndex == 2;
        if (losesNode) {
          fixture.runOnNextRequest("exchange.deliver", fixture.cluster.getProcess(SLOW_NODE)::kill);
        }
        long writeSeed = random.nextLong();
        writeRandomRows(fixture, writeSeed);
        writeRandomRows(reference, writeSeed);

        Pass pass = fixture.passes.repairTable(TABLE, BALANCED);
        Pass expected =
            reference.passes.repairTable(TABLE, PassOptions.newBuilder().setFull(true).build());

        assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
        assertThat(pass.getAttemptCount()).isEqualTo(losesNode ? 2 : 1);
        assertThat(pass.getStatistics().getRows()).isEqualTo(expected.getStatistics().getRows());
        assertThat(readCities(fixture)).isEqualTo(readCities(reference));
      }
    }
  }

  private static boolean isFollowerOnly(NodeStatus node) {
    return node.getState() == NodeStatus.State.UP
        && node.getReplicasList().stream().noneMatch(ReplicaStatus::getLeader);
  }

  private static void writeRandomRows(ClusterFixture target, long seed) {
    var random = new SplittableRandom(seed);
    Table table = target.client.openTable(TABLE);
    List<List<String>> loadedRows = new ArrayList<>();
    for (int row : random.ints(0, 6 * GROUP_COUNT).distinct().limit(30).toArray()) {
      String id = Integer.toString(row);
      String zip = "zip" + random.nextInt(GROUP_COUNT);
      switch (row % 3) {
        case 0 -> table.put(Key.of(id), Map.of("zip", zip, "city", "written" + row));
        case 1 -> loadedRows.add(List.of(id, zip, "loaded" + row));
        default -> table.delete(Key.of(id));
      }
    }
    target.loadRows(List.of("id", "zip", "city"), loadedRows);
  }

  private static List<String> readCities(ClusterFixture source) {
    Table table = source.client.openTable(TABLE);
    return IntStream.range(0, 6 * GROUP_COUNT)
        .mapToObj(id -> table.get(Key.of(Integer.toString(id))))
        .map(row -> row.map(cells -> String.valueOf(cells.getText("city"))).orElse(""))
        .toList();
  }

  private void delayRequests(Map<String, Integer> millisByMethod) {
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(millisByMethod.getOrDefault(method, 0)));
  }

  private void failSyncsAfter(long syncCount) {
    IntStream.range(0, NODE_COUNT)
        .forEach(node -> fixture.cluster.getDisk(node).failSyncAfter(syncCount));
  }

  private void setSpeed(int node, double speed) {
    fixture.cluster.getProcess(node).getScheduler().setAvailableCpuShare(speed);
  }

  private void assertRepairedInOneAttempt(Pass pass, int rowCount) {
    assertThat(pass.getAttemptCount()).isEqualTo(1);
    assertThat(pass.getStatistics().getRows()).isEqualTo(rowCount);
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(fixture.passes.verifyTable(TABLE, pass.getNumber(), _ -> {}).getViolations())
        .isZero();
  }
}
