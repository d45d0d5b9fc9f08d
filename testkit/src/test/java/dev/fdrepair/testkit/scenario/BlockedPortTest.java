package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node that nobody can call, although its own calls are answered. Node 0 leads the controller.
 */
class BlockedPortTest {
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "5, 4"})
  void otherNodesTakeOver(int nodeCount, int blockedNode) {
    try (var fixture = new ClusterFixture(1, nodeCount)) {
      fixture.loadDirtyTable(20);
      Table table = fixture.client.openTable(TABLE);

      fixture.simulation.getNetwork().setBlockedPorts(Set.of(blockedNode));
      fixture.simulation.runFor(Duration.ofSeconds(5));

      assertThat(listReplicas(fixture, blockedNode)).noneMatch(ReplicaStatus::getLeader);
      for (int row = 0; row < 30; row++) {
        table.put(Key.of("new" + row), Map.of("city", "written"));
      }
      var options = PassOptions.newBuilder().setMaxRewriteShare(1).setTimeoutMillis(30_000);
      Pass pass = fixture.passes.repairTable(TABLE, options.build());
      assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);

      fixture.simulation.getNetwork().setBlockedPorts(Set.of());
      fixture.simulation.runFor(Duration.ofSeconds(20));
      assertThat(listReplicas(fixture, blockedNode)).anyMatch(ReplicaStatus::getLeader);
    }
  }

  private static List<ReplicaStatus> listReplicas(ClusterFixture fixture, int node) {
    return fixture.cluster.getNode(node).getStatus().getReplicasList();
  }
}
