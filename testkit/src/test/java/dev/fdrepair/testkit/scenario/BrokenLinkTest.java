package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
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

  private static void assertThatOneAttemptRepairsTheTable(ClusterFixture fixture) {
    Pass pass = fixture.passes.repairTable(ClusterFixture.TABLE, PassOptions.getDefaultInstance());

    assertThat(pass.getAttemptCount()).isEqualTo(1);
    assertThat(pass.getSeconds()).isLessThan(20);
    assertThat(pass.getStatistics().getWorkerCount()).isEqualTo(fixture.cluster.getNodeCount());
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
    assertThat(fixture.countViolations()).isZero();
  }
}
