package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs and operations while all nodes are alive, but some pairs cannot reach each other. */
class BrokenLinkTest {
  private static final int GROUP_COUNT = 40;

  /** Enough nodes for bundles in the exchange and for a delegate other than the coordinator. */
  private static final int LARGE_NODE_COUNT = 26;

  private static final int FIRST_REMOTE_DELEGATE = 16;

  @Test
  void passAndVerifyCompleteAlthoughANodeReachesOnlyItsNeighbors() {
    try (var fixture = new ClusterFixture(1, LARGE_NODE_COUNT)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture
          .simulation
          .getNetwork()
          .setPartition((source, target) ->
              (source == FIRST_REMOTE_DELEGATE || target == FIRST_REMOTE_DELEGATE)
                  && Math.abs(source - target) > 2);

      assertThatOneAttemptRepairsTheTable(fixture);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkThatBreaksInOneDirectionDuringAPassDoesNotRestartIt(boolean isCoordinatorLink) {
    try (var fixture = new ClusterFixture(1, 7)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      int sourceId =
          fixture.cluster.getStatus().getControllerLeader() + (isCoordinatorLink ? 0 : 1);
      SimulatedNetwork.LinkFilter link =
          (source, target) -> source == sourceId && target == sourceId + 3;
      fixture.runOnNextRequest(
          "exchange.deliver", () -> fixture.simulation.getNetwork().setPartition(link));

      assertThatOneAttemptRepairsTheTable(fixture);
    }
  }

  /** The first pass finds the relays. The delays make each pass outlast the probe timeout. */
  @Test
  void nodeThatBothNeighborsReachThroughARelayIsNotReportedAsLost() {
    try (var fixture = new ClusterFixture(1, 9)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      SimulatedNetwork network = fixture.simulation.getNetwork();
      network.setPartition(
          (source, target) -> (source == 5 || target == 5) && Math.abs(source - target) == 1);
      network.setRequestDelays(
          method -> Duration.ofMillis(method.equals("exchange.deliver") ? 50 : 0));
      PassOptions dryRun = PassOptions.newBuilder().setDryRun(true).build();
      var _ = fixture.passes.repairTable(ClusterFixture.TABLE, dryRun);

      assertThatOneAttemptRepairsTheTable(fixture);
    }
  }

  /**
   * Worker 23, a hub, leaves the job after it has sent the first round's result to worker 21. The
   * paused worker delays that round until worker 21 has nothing left to repeat.
   */
  @Test
  void passRestartsIfAFinishedWorkerDiesBeforeRepeatingALostMessage() {
    try (var fixture = new ClusterFixture(1, LARGE_NODE_COUNT)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.setCpuShares(node -> node == 23 ? 0.25 : 1);
      SimulatedScheduler paused = fixture.cluster.getProcess(10).getScheduler();
      SimulatedNetwork network = fixture.simulation.getNetwork();
      Runnable loseBroadcast =
          () -> {
            network.setPartition((source, target) -> source == 23 && target == 21);
            // Otherwise a relay can bring the repeated message before the kill.
            network.setRequestDelays(
                method -> Duration.ofSeconds(method.equals("exchange.repeat") ? 1 : 0));
            paused.resume();
            fixture.simulation.schedule(
                Duration.ofSeconds(1), fixture.cluster.getProcess(23)::kill);
          };
      fixture.runOnNextRequest(
          "job.start",
          () -> {
            paused.pause();
            fixture.simulation.schedule(Duration.ofSeconds(2), loseBroadcast);
          });
      PassOptions options =
          PassOptions.newBuilder().putTuning("balance", "true").setTimeoutMillis(90_000).build();

      Pass pass = fixture.passes.repairTable(ClusterFixture.TABLE, options);

      assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
      assertThat(pass.getAttemptCount()).isEqualTo(2);
    }
  }

  /** Nodes 14 and 21 are the fastest of their groups, and so become hubs after the first round. */
  @ParameterizedTest
  @CsvSource({"false, 0, 600", "true, 1, 600", "false, 0, 1000", "true, 1, 1000"})
  void passCommitsIfAHubLosesItsLinkToAnotherOrAllLinks(
      boolean isIsolated, int lostNodeCount, int faultMessageNumber) {
    try (var fixture = new ClusterFixture(1, LARGE_NODE_COUNT)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.setCpuShares(node -> node % 7 == 0 ? 0.75 : 0.5);
      SimulatedNetwork network = fixture.simulation.getNetwork();
      var messageCount = new AtomicInteger();
      network.setRequestListener(method -> {
        if (method.equals("exchange.deliver")
            && messageCount.incrementAndGet() == faultMessageNumber) {
          network.setPartition((source, target) ->
              (source == 14 || target == 14) && (isIsolated || source == 21 || target == 21));
        }
      });

      Pass pass =
          fixture.passes.repairTable(
              ClusterFixture.TABLE, PassOptions.newBuilder().putTuning("balance", "true").build());

      assertThat(messageCount).hasValueGreaterThan(faultMessageNumber);
      assertThat(pass.getAttemptCount()).isOne();
      assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(LARGE_NODE_COUNT - lostNodeCount);
      assertThat(pass.getSeconds()).isLessThan(15);
      assertThat(fixture.countViolations()).isZero();
    }
  }

  /** Node 0 leads the controller and two shards. */
  @Test
  void noRequestOfAClientFailsWhenItsLinkToALeaderBreaks() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      Table table = fixture.client.openTable(ClusterFixture.TABLE);
      fixture
          .simulation
          .getNetwork()
          .setPartition(
              (source, target) -> Math.min(source, target) == 0 && Math.max(source, target) >= 3);

      for (int row = 0; row < 20; row++) {
        table.put(Key.of("new" + row), Map.of("zip", "new" + row, "city", "Boston"));
        assertThat(table.get(Key.of("new" + row))).isPresent();
      }
      fixture.loadDirtyTable(GROUP_COUNT);

      assertThatOneAttemptRepairsTheTable(fixture);
    }
  }

  private static void assertThatOneAttemptRepairsTheTable(ClusterFixture fixture) {
    Pass pass = fixture.passes.repairTable(ClusterFixture.TABLE, PassOptions.getDefaultInstance());

    assertThat(pass.getAttemptCount()).isEqualTo(1);
    assertThat(pass.getSeconds()).isLessThan(20);
    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(fixture.cluster.getNodeCount());
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(fixture.countViolations()).isZero();
  }
}
