package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pass on nodes that answer late. The controller is on the first three. */
class BusyNodeTest {
  private static final List<Integer> WORKER_ONLY_NODES = List.of(3, 5, 7);

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 8);
  private final SimulatedNetwork network = fixture.simulation.getNetwork();
  private int passNumber;

  @BeforeEach
  void startPass() {
    fixture.loadDirtyTable(100);
    fixture.setStepMillis(_ -> 30_000);
    passNumber =
        fixture.passes.startRepair(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
    fixture.simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void slowPollsOfLiveNodesCostNoAttempt() {
    network.setRequestDelays(method -> Duration.ofSeconds(method.equals("job.poll") ? 6 : 0));
    fixture.simulation.runFor(Duration.ofSeconds(20));
    network.setRequestDelays(_ -> Duration.ZERO);

    assertThat(awaitCommit().getAttemptCount()).isOne();
  }

  @Test
  void severalNodesThatStallAtOnceCostNoAttempt() {
    pauseNodes(WORKER_ONLY_NODES, Duration.ofSeconds(25));

    assertThat(awaitCommit().getAttemptCount()).isOne();
  }

  @Test
  void lateResponseOfOneNodeExtendsTheTimeoutOfAnother() {
    pauseNodes(List.of(3), Duration.ofSeconds(6));
    pauseNodes(List.of(5), Duration.ofSeconds(14));

    assertThat(awaitCommit().getAttemptCount()).isOne();
  }

  @Test
  void severalPausedNodesAreGivenUpInTheEnd() {
    pauseNodes(WORKER_ONLY_NODES, Duration.ofSeconds(36));

    assertThat(awaitCommit().getAttemptCount()).isEqualTo(2);
  }

  @Test
  void machineThatIsLostInABusyClusterIsGivenUpWithinSeconds() {
    pauseNodes(List.of(3), Duration.ofSeconds(6));
    fixture.simulation.runFor(Duration.ofMillis(100));

    network.isolateEndpoint(5);
    fixture.simulation.runFor(Duration.ofSeconds(5));
    network.healPartition();

    assertThat(awaitCommit().getAttemptCount()).isEqualTo(2);
  }

  @Test
  void overloadedNodeIsNotFenced() {
    fixture.cluster.getProcess(3).getTransport().setOverloaded(true);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    List<String> methods = new ArrayList<>();
    network.setRequestListener(methods::add);

    pauseNodes(List.of(3), Duration.ofSeconds(6));

    assertThat(methods).contains("raft.ping").doesNotContain("raft.storeFence");
  }

  @Test
  void controllerKeepsItsNewLeaderDuringThePass() {
    pauseNodes(List.of(0), Duration.ofSeconds(5));
    int leader = fixture.cluster.getStatus().getControllerLeader();

    fixture.simulation.runFor(Duration.ofSeconds(15));

    assertThat(fixture.cluster.getStatus().getControllerLeader()).isEqualTo(leader).isNotZero();
  }

  @Test
  void newCoordinatorFindsWorkersThatAnswerLate() {
    network.setRequestDelays(method -> Duration.ofSeconds(method.equals("job.describe") ? 3 : 0));

    pauseNodes(List.of(0), Duration.ofSeconds(5));

    assertThat(awaitCommit().getAttemptCount()).isOne();
  }

  private void pauseNodes(List<Integer> nodes, Duration duration) {
    List<SimulatedScheduler> schedulers =
        nodes.stream().map(node -> fixture.cluster.getProcess(node).getScheduler()).toList();
    schedulers.forEach(SimulatedScheduler::pause);
    fixture.simulation.runFor(duration);
    schedulers.forEach(SimulatedScheduler::resume);
  }

  private Pass awaitCommit() {
    fixture.setStepMillis(_ -> 0);
    Pass pass = fixture.awaitPass(passNumber);
    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }
}
