package dev.fdrepair.testkit.raft;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After most of these pairs of faults a group waits, because it could otherwise lose writes. */
class SecondFaultTest {
  private static final String NO_COMMIT = "a command commits without an operator";

  @AutoClose private final RaftCluster cluster = new RaftCluster(1, 5);

  @BeforeEach
  void startGroup() {
    cluster.commitCommands(120);
    cluster.assertConvergence();
  }

  @Test
  void restartSoonAfterAnotherProcessIsKilled() {
    cluster.processes[2].kill();
    cluster.runForSeconds(1);
    cluster.processes[0].kill();
    cluster.startNode(0);

    assertGroupCommits();
    cluster.startNode(2);
    cluster.assertConvergence();
  }

  @Test
  void restartBeforeALostMachineIsFenced() {
    cluster.processes[2].losePower();
    cluster.runForSeconds(1);
    cluster.processes[0].kill();
    cluster.startNode(0);

    expectFailure(NO_COMMIT, this::assertGroupCommits);
    cluster.startNode(2);
    cluster.assertConvergence();
  }

  @Test
  void secondVoterDiesBeforeTheSubstituteIsPromoted() {
    cluster.processes[2].kill();
    cluster.processes[3].kill();
    Placement placement = cluster.initialPlacement.replaceReplica(2, 3);
    cluster.awaitResult(cluster.announcePlacement(0, placement));
    cluster.waitUntil(() -> cluster.getStatus(0).voters().size() == 2);
    cluster.runForSeconds(3);
    cluster.processes[1].kill();
    cluster.startNode(3);

    expectFailure(NO_COMMIT, this::assertGroupCommits);
    cluster.startNode(1);
    cluster.assertConvergence(placement);
  }

  @Test
  void twoReplicasHaveUnreadableLogs() {
    restartWithCorruptMetadata(List.of(0, 2));

    expectFailure(NO_COMMIT, this::assertGroupCommits);
  }

  /** The damaged disks equal those of {@link #twoReplicasHaveUnreadableLogs}. */
  @Test
  void twoDamagedReplicasThatHaveLostAWriteElectNoLeader() {
    SimulatedDisk firstDisk = cluster.disks[0].copy();
    SimulatedDisk secondDisk = cluster.disks[2].copy();
    cluster.simulation.getNetwork().isolateEndpoint(1);
    cluster.commitCommands(1);

    cluster.disks[0] = firstDisk;
    cluster.disks[2] = secondDisk;
    restartWithCorruptMetadata(List.of(0, 2));
    cluster.simulation.getNetwork().healPartition();
    cluster.runForSeconds(90);

    assertThat(cluster.streamLeaders()).isEmpty();
  }

  private void restartWithCorruptMetadata(List<Integer> nodes) {
    for (int node : nodes) {
      cluster.processes[node].kill();
      cluster.listFiles(node, "metadata").forEach(file -> cluster.corruptFile(node, file));
    }
    nodes.forEach(cluster::startNode);
  }

  private void assertGroupCommits() {
    cluster.runForSeconds(90);
    int initialCount = cluster.acknowledgedCommands.size();
    var _ = cluster.streamLeaders().mapToObj(cluster::proposeCommand).toList();
    cluster.runForSeconds(10);
    assertThat(cluster.acknowledgedCommands.size()).as(NO_COMMIT).isGreaterThan(initialCount);
  }
}
