package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedVoterTest {
  /** A leader stops sending before a follower's removal, so node 2 gets a copy of its log. */
  @Test
  void replicaWhoseLogEndsWithItsOwnRemovalNeverCampaigns() {
    try (var cluster = new RaftCluster(1, 4)) {
      SimulatedNetwork network = cluster.simulation.getNetwork();
      cluster.assertConvergence();
      var _ = cluster.announcePlacement(0, cluster.initialPlacement.replaceReplica(2, 3));
      cluster.waitUntil(() -> !cluster.getStatus(0).voters().contains(2));
      cluster.processes[2].kill();
      network.isolateEndpoint(0);
      cluster.simulation.runFor(Duration.ofMillis(10));
      cluster.disks[2] = cluster.disks[0].copy();

      // Without a leader, node 2 gets its reports but does not delete its replica.
      network.setRequestDelays(method -> Duration.ofHours(method.equals("raft.probe") ? 0 : 1));
      cluster.runForSeconds(10);
      network.healPartition();
      cluster.startNode(2);
      cluster.waitUntil(() -> cluster.getStatus(2).state() == ReplicaState.CATCHING_UP);
      List.of(0, 1, 3).forEach(node -> cluster.processes[node].kill());
      List<String> methods = new ArrayList<>();
      network.setRequestListener(methods::add);
      cluster.runForSeconds(20);

      assertThat(cluster.getStatus(2).voters()).containsExactlyInAnyOrder(0, 1, 3);
      assertThat(cluster.getStatus(2).state()).isEqualTo(ReplicaState.CATCHING_UP);
      assertThat(methods).doesNotContain("raft.deliver");
    }
  }
}
