package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
