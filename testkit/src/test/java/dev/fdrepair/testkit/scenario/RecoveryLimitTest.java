package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.testkit.ExpectedFailure;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Known issues, in which the survivors lack the evidence or the data for a right result. */
class RecoveryLimitTest {
  /** The only survivor of three nodes has seen no trace of the purge. */
  @Test
  void purgeThatEverySurvivorHasMissedStaysInEffect() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(2);
      fixture.simulation.runFor(Duration.ofSeconds(2));
      fixture.cluster.getProcess(2).losePower();
      fixture.admin.purgeRow(TABLE, Key.of("1").values());
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.startNode(2);
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      assertThat(recovery.executePlan(recovery.planForSilentNodes(), Duration.ofMinutes(1)))
          .isEmpty();

      long rowCount = fixture.client.openTable(TABLE).count(Filter.ALL);
      ExpectedFailure.expectFailure("rows", () -> assertThat(rowCount).as("rows").isEqualTo(9));
    }
  }

  /** The copy of a simulated disk is like the snapshot of a whole file system. */
  @Test
  void snapshotWhoseLaterStartNoSurvivorHasSeenCountsAsAtRisk() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(2);
      fixture.simulation.runFor(Duration.ofSeconds(2));
      fixture.cluster.getProcess(2).losePower();
      fixture.simulation.runFor(Duration.ofSeconds(10));
      fixture.client.getEnvironment().scheduler().await(fixture.cluster.stopNode(1));
      SimulatedDisk snapshot = fixture.cluster.getDisk(1).copy();
      fixture.cluster.startNode(1);
      fixture.client.openTable(TABLE).put(Key.of("new"), Map.of("city", "Salem"));
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.replaceDisk(1, snapshot);
      List.of(1, 2).forEach(fixture.cluster::startNode);

      RecoveryPlan plan = fixture.client.getRecoveryClient().planForLostNodes(Set.of(0));

      ExpectedFailure.expectFailure(
          "at risk", () -> assertThat(plan.listGroupsAtRisk()).as("at risk").isNotEmpty());
    }
  }

  @Test
  void emptiedFoundersWaitForTheNodesThatTheirDirectoryLacks() {
    try (var fixture = ClusterFixture.createResizable(1, 3, 4)) {
      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      var added = new ClusterConfig.NodeConfig(new NodeAddress("host3", 1), "");
      var _ =
          scheduler.await(
              new MembershipClient(fixture.client.getControllerClient()).addNodes(List.of(added)));
      fixture.cluster.startAddedNodes(
          scheduler.await(fixture.client.getControllerClient().readShardMap()).toConfig());
      fixture.awaitBalance();
      IntStream.range(0, 4).forEach(node -> fixture.cluster.getProcess(node).losePower());
      for (int node = 0; node < 3; node++) {
        fixture.cluster.replaceDisk(node, fixture.simulation.createDisk());
        fixture.cluster.startNode(node);
      }

      fixture.simulation.runFor(Duration.ofSeconds(10));

      NodeStatus.State state = fixture.cluster.getNode(0).getStatus().getState();
      ExpectedFailure.expectFailure(
          "state", () -> assertThat(state).as("state").isNotEqualTo(NodeStatus.State.UP));
    }
  }
}
