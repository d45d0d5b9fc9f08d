package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A whole cluster recovers without an operator. Nodes 0 to 2 are members of the controller. */
class RestartBesideDeadNodeTest {
  private static final int GROUP_COUNT = 40;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({"4, 0, 1", "4, 3, 0", "5, 2, 0", "9, 0, 1"})
  void passCommitsAfterOneNodeIsDestroyedAndAnotherLosesPower(
      int nodeCount, int destroyedNodeId, int restartedNodeId) {
    try (var fixture = new ClusterFixture(1, nodeCount)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      destroyNode(fixture, destroyedNodeId);
      fixture.simulation.runFor(Duration.ofSeconds(10));

      fixture.cluster.getProcess(restartedNodeId).losePower();
      fixture.simulation.runFor(Duration.ofSeconds(20));
      fixture.cluster.startNode(restartedNodeId);

      assertRecovery(fixture);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 1", "4, 1, 0", "5, 0, 2"})
  void passCommitsAfterOneNodeIsDestroyedWhileAnotherIsPaused(
      int nodeCount, int destroyedNodeId, int pausedNodeId) {
    try (var fixture = new ClusterFixture(1, nodeCount)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.cluster.getProcess(pausedNodeId).getScheduler().pause();
      fixture.simulation.runFor(Duration.ofSeconds(15));

      destroyNode(fixture, destroyedNodeId);
      fixture.simulation.runFor(Duration.ofSeconds(5));
      fixture.cluster.getProcess(pausedNodeId).getScheduler().resume();

      assertRecovery(fixture);
    }
  }

  private static void destroyNode(ClusterFixture fixture, int nodeId) {
    fixture.simulation.getNetwork().isolateEndpoint(nodeId);
    fixture.cluster.getProcess(nodeId).losePower();
  }

  private static void assertRecovery(ClusterFixture fixture) {
    fixture.simulation.runFor(RECOVERY_TIMEOUT);
    assertThat(fixture.cluster.getStatus().getLeaderlessShardsList()).isEmpty();
    assertThat(fixture.cluster.getStatus().getControllerLeader()).isNotNegative();

    Pass pass = fixture.passes.repairTable(ClusterFixture.TABLE, PassOptions.getDefaultInstance());

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(fixture.countViolations()).isZero();
  }
}
