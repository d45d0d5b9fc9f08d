package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class FormerProcessTest {
  /** Node 1 loses its disk, and with it the knowledge that node 2 has been replaced. */
  @Test
  void reportOfAFormerProcessDoesNotLetAnEmptyReplicaVote() {
    try (var cluster = new RaftCluster(1, 3)) {
      cluster.commitCommands(10);
      cluster.assertConvergence();
      SimulatedDisk formerDisk = cluster.disks[2].copy();
      SimulatedDisk currentDisk = cluster.disks[2];
      cluster.replacementCounts[0][2] = 1;
      cluster.simulation.getNetwork().isolateEndpoint(0);
      cluster.runForSeconds(10);
      cluster.commitCommands(10);

      restartNode(cluster, 2, formerDisk);
      restartNode(cluster, 1, cluster.simulation.createDisk());
      cluster.runForSeconds(10);
      cluster.processes[2].kill();
      cluster.simulation.getNetwork().healPartition();
      cluster.runForSeconds(20);
      assertThat(cluster.streamLeaders()).isEmpty();

      cluster.replacementCounts[1][2] = 1;
      restartNode(cluster, 2, currentDisk);
      cluster.assertConvergence();
    }
  }

  /** The former process of node 0 can call other nodes, but their calls reach its replacement. */
  @Test
  void fenceOfAFormerProcessDoesNotLetAnEmptyReplicaVote() {
    try (var cluster = new RaftCluster(1, 4)) {
      int formerEndpointId = 100;
      SimulatedNetwork network = cluster.simulation.getNetwork();
      cluster.commitCommands(10);
      cluster.assertConvergence();
      cluster.processes[0].kill();
      cluster.startNode(0, false, formerEndpointId);
      cluster.runForSeconds(1);
      cluster.disks[0] = cluster.simulation.createDisk();
      cluster.startNode(0);
      cluster.assertConvergence();
      cluster.runForSeconds(10);

      network.setPartition((source, target) -> target == 1 && source != formerEndpointId);
      cluster.runForSeconds(1);
      cluster.commitCommands(10);
      cluster.processes[0].kill();
      cluster.processes[2].kill();
      cluster.runForSeconds(10);
      network.healPartition();
      restartNode(cluster, 0, cluster.simulation.createDisk());
      cluster.runForSeconds(20);

      assertThat(cluster.streamLeaders()).isEmpty();
      cluster.startNode(2);
      cluster.assertConvergence();
    }
  }

  private static void restartNode(RaftCluster cluster, int node, SimulatedDisk disk) {
    cluster.processes[node].kill();
    cluster.disks[node] = disk;
    cluster.startNode(node);
  }
}
