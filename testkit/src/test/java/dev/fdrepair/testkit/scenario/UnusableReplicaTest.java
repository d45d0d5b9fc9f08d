package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Maintenance, splits and passes beside replicas that cannot serve. */
class UnusableReplicaTest {
  private static final int GROUP_COUNT = 40;

  @Test
  void maintenanceIsRefusedBesideAnInactiveReplica() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fillDisk(fixture, 2);
      fixture.simulation.runFor(Duration.ofSeconds(10));
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.simulation.runFor(Duration.ofSeconds(10));
      var membership = new MembershipClient(fixture.client.getControllerClient());

      CompletableFuture<?> healthy = membership.startMaintenance(List.of(0), Duration.ofHours(1));
      fixture.simulation.runUntil(healthy::isDone, Duration.ofMinutes(1));
      CompletableFuture<?> inactive = membership.startMaintenance(List.of(2), Duration.ofHours(1));
      fixture.simulation.runUntil(inactive::isDone, Duration.ofMinutes(1));

      assertThat(healthy).isCompletedExceptionally();
      assertThat(healthy.exceptionNow()).hasMessageContaining("would have no majority");
      assertThat(inactive).isCompleted();
    }
  }

  @Test
  void splitEndsAlthoughANodeOfItsNewGroupsHasJustDied() {
    try (var fixture = new ClusterFixture(1, 5)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture.startSplit(20);
      fixture.simulation.runUntil(
          () -> fixture.cluster.getShardMap().getGroupCount() == 20, Duration.ofMinutes(1));

      fixture.cluster.getProcess(4).losePower();
      fixture.simulation.runFor(Duration.ofMinutes(1));
      assertThat(fixture.cluster.getShardMap().getShardCount()).isEqualTo(10);
      fixture.awaitBalance();

      assertThat(fixture.cluster.getShardMap().getShardCount()).isEqualTo(20);
      fixture.cluster.startNode(4);
      fixture.simulation.runFor(Duration.ofSeconds(10));
      fixture.awaitBalance();
      assertThat(fixture.countViolations()).isEqualTo(GROUP_COUNT);
    }
  }

  @Test
  void passKeepsItsAttemptWhileTheReplicasOfAWorkerMoveAway() {
    try (var fixture = ClusterFixture.createResizable(1, 4, 4)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(method -> Duration.ofSeconds(method.startsWith("exchange.") ? 2 : 0));
      int number =
          fixture.passes.startRepair(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
      fixture.simulation.runFor(Duration.ofSeconds(1));

      var _ = new MembershipClient(fixture.client.getControllerClient()).removeNodes(List.of(3));
      fixture.simulation.runFor(Duration.ofSeconds(25));
      assertThat(fixture.passes.getPass(TABLE, number).getState()).isEqualTo(Pass.State.RUNNING);
      fixture.simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
      Pass pass = fixture.awaitPass(number);

      assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
      assertThat(pass.getAttemptCount()).isOne();
      fixture.awaitBalance();
      assertThat(fixture.cluster.getShardMap().listNodes()).containsExactly(0, 1, 2);
      assertThat(fixture.countViolations()).isZero();
    }
  }

  private static void fillDisk(ClusterFixture fixture, int node) {
    SimulatedDisk disk = fixture.cluster.getDisk(node);
    disk.setCapacityBytes(disk.getUsedBytes() + (50 << 20));
  }
}
