package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.rpc.NodeAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MovedControllerTest {
  private static final int NODE_COUNT = 4;

  @Test
  void acknowledgedAddressIsKnownAfterARestartWithoutALeader() {
    try (var fixture = new ClusterFixture(1, 3)) {
      var address = new NodeAddress("new", 1);
      fixture.cluster.getProcess(2).kill();
      fixture
          .client
          .getEnvironment()
          .scheduler()
          .await(
              new MembershipClient(fixture.client.getControllerClient()).replaceNode(2, address));

      for (int nodeId = 0; nodeId < 2; nodeId++) {
        fixture.cluster.getProcess(nodeId).kill();
        fixture.cluster.startNode(nodeId);

        assertThat(
                fixture.cluster.getNode(nodeId).getControllerClient().getShardMap().getAddress(2))
            .isEqualTo(address);
      }
    }
  }

  @Test
  void addressIsNotAcknowledgedUntilAMajorityHasSavedIt() {
    try (var fixture = new ClusterFixture(1, 3)) {
      var scheduler = fixture.client.getEnvironment().scheduler();
      var membership = new MembershipClient(fixture.client.getControllerClient());
      var address = new NodeAddress("new", 1);
      fixture.cluster.getProcess(2).kill();
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofMinutes(method.equals("membership.saveShardMap") ? 5 : 0));

      assertThatThrownBy(() -> scheduler.await(membership.replaceNode(2, address)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);

      fixture.simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
      scheduler.await(membership.replaceNode(2, address));
    }
  }

  @Test
  void nodesFindTheSubstituteLeaderIfNoneHasSavedTheShardMap() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(40);
      long violationCount = fixture.countViolations();
      fixture.cluster.getProcess(0).kill();
      fixture.simulation.runFor(Duration.ofSeconds(90));
      assertThat(fixture.cluster.getStatus().getControllerLeader()).isEqualTo(3);

      for (int nodeId = 1; nodeId < NODE_COUNT; nodeId++) {
        var process = fixture.cluster.getProcess(nodeId);
        process
            .getEnvironment()
            .disk()
            .deleteRecursively(SimulatedCluster.DATA_DIRECTORY.resolve("shard-map"));
        process.kill();
      }
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        fixture.cluster.startNode(nodeId);
      }

      fixture.cluster.awaitReady();
      assertThat(fixture.countViolations()).isEqualTo(violationCount);
    }
  }
}
