package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts its worker, loses the response, and restarts before the request is repeated. */
class WorkerRestartTest {
  private static final int NODE_COUNT = 4;
  private static final int WORKER_ONLY_NODE = 3;

  private ClusterFixture fixture;
  private int startRequestCount;
  private int remainingMessageCount;
  private boolean hasRestarted;

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void passCommitsPromptly(long seed) {
    fixture = new ClusterFixture(seed, NODE_COUNT);
    fixture.loadDirtyTable(20);
    restartWorkerOfJob(1);

    Pass pass =
        fixture.passes.repairTable(
            TABLE, PassOptions.newBuilder().setTimeoutMillis(300_000).build());

    assertThat(hasRestarted).isTrue();
    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(pass.getSeconds()).isLessThan(15);
    assertThat(fixture.countViolations()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void indexBuildIsRepeated(long seed) {
    fixture = new ClusterFixture(seed, NODE_COUNT);
    fixture.loadDirtyTable(20);
    // The first job checks the index, and the second builds it.
    restartWorkerOfJob(2);

    fixture.simulation.runFor(Duration.ofSeconds(40));

    assertThat(hasRestarted).isTrue();
    assertThat(fixture.passes.getRetainedIndexStatus(TABLE).getBuildCount()).isOne();
  }

  private void restartWorkerOfJob(int jobNumber) {
    int coordinator = fixture.cluster.getStatus().getControllerLeader();
    SimulatedNetwork network = fixture.simulation.getNetwork();
    network.setRequestListener(method -> {
      if (method.equals("job.start") && ++startRequestCount == (jobNumber - 1) * NODE_COUNT + 1) {
        // Only the response is lost, and the restart falls between two later rounds.
        network.setRequestDelays(name ->
            Duration.ofMillis(
                Map.of("job.start", 10, "exchange.deliver", 20).getOrDefault(name, 0)));
        fixture.simulation.schedule(
            Duration.ofMillis(9),
            () ->
                network.setPartition(
                    (source, target) -> source == WORKER_ONLY_NODE && target == coordinator));
        fixture.simulation.schedule(Duration.ofMillis(15), network::healPartition);
        remainingMessageCount = 6 * NODE_COUNT;
      } else if (method.equals("exchange.deliver") && --remainingMessageCount == 0) {
        fixture.simulation.schedule(Duration.ofMillis(10), this::restartWorker);
      }
    });
  }

  private void restartWorker() {
    fixture.cluster.getProcess(WORKER_ONLY_NODE).kill();
    fixture.cluster.startNode(WORKER_ONLY_NODE);
    hasRestarted = true;
    fixture.simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
  }
}
