package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Loses and replaces nodes of a whole simulated cluster. */
class MembershipTest {
  private static final int NODE_COUNT = 5;
  private static final int ROW_COUNT = 50;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, NODE_COUNT, 10);
  private final SimulatedProcess clientProcess = cluster.startClientProcess();
  private final FdRepairClient client = cluster.connectClient(clientProcess);
  private final MembershipClient membership = new MembershipClient(client.getControllerClient());

  @BeforeEach
  void writeRows() {
    cluster.awaitReady();
    Table table =
        client.openTable(
            client
                .getAdminClient()
                .createTable("rows", new Schema(List.of("id", "cell"), List.of(0), List.of(0))));
    IntStream.range(0, ROW_COUNT)
        .forEach(row -> table.put(Key.of("row-" + row), Map.of("cell", "value")));
  }

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void clusterSurvivesThreeSuccessiveLossesOfControllerMembers() {
    for (int node = 0; node < 3; node++) {
      cluster.getProcess(node).kill();
      simulation.runFor(Duration.ofSeconds(90));
    }

    assertAllRowsAreReadable();
  }

  @Test
  void replacementWithAnEmptyDiskGetsTheInitialReplicasAndLeadersBack() {
    List<ReplicaStatus> initialReplicas = cluster.getStatus().getNodes(0).getReplicasList();
    cluster.getProcess(0).kill();
    simulation.runFor(Duration.ofSeconds(90));
    await(membership.replaceNode(0, new NodeAddress("replacement", 1)));
    assertThat(await(membership.getRebuildProgress(0)).getIsComplete()).isFalse();
    cluster.replaceDisk(0, simulation.createDisk());
    cluster.startNode(0);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(await(membership.getRebuildProgress(0)).getIsComplete()).isTrue();
    NodeStatus status = client.getAdminClient().getClusterStatus().getNodes(0);
    assertThat(status.getAddress()).isEqualTo("replacement:1");
    assertThat(clearTerms(status.getReplicasList())).isEqualTo(clearTerms(initialReplicas));
    assertAllRowsAreReadable();
  }

  @Test
  void secondLossIsRebuiltAfterTheFirstLostNodeHasReturnedBriefly() {
    int replicaCount = listReplicas().size();
    cluster.getProcess(4).kill();
    simulation.runFor(Duration.ofSeconds(90));
    simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofSeconds(method.equals("raft.probe") ? 4 : 0));
    cluster.startNode(4);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getProcess(4).kill();
    simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(15));

    cluster.getProcess(3).kill();
    simulation.runFor(Duration.ofSeconds(100));

    assertThat(listReplicas()).filteredOn(ReplicaStatus::getActive).hasSize(replicaCount);
    assertAllRowsAreReadable();
  }

  @Test
  void processThatIsNotAtTheNodesAddressDoesNotPreventItsRebuild() {
    int replicaCount = listReplicas().size();
    var _ = cluster.startNode(4, cluster.startClientProcess());
    simulation.runFor(Duration.ofSeconds(5));

    cluster.getProcess(4).kill();
    simulation.runFor(Duration.ofSeconds(90));

    assertThat(listReplicas()).filteredOn(ReplicaStatus::getActive).hasSize(replicaCount);
  }

  @Test
  void runningNodeUnknownNodeAndUsedAddressAreRefused() {
    assertRefused(1, new NodeAddress("replacement", 1), "node 1 is running");
    assertRefused(NODE_COUNT, new NodeAddress("replacement", 1), "expected a node id from 0 to 4");
    assertRefused(1, new NodeAddress("host2", 2), "overlap those of node 2");
  }

  private List<ReplicaStatus> listReplicas() {
    return cluster.getStatus().getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .toList();
  }

  private void assertRefused(int node, NodeAddress address, String message) {
    assertThatThrownBy(() -> await(membership.replaceNode(node, address)))
        .hasMessageContaining(message);
  }

  /** Uses a new client, which starts from the initial placement. */
  private void assertAllRowsAreReadable() {
    Table table = cluster.connectClient(cluster.startClientProcess()).openTable("rows");
    IntStream.range(0, ROW_COUNT)
        .forEach(row -> assertThat(table.get(Key.of("row-" + row))).isPresent());
  }

  private <T> T await(CompletableFuture<T> future) {
    return clientProcess.getScheduler().await(future);
  }

  private static List<ReplicaStatus> clearTerms(List<ReplicaStatus> replicas) {
    return replicas.stream().map(replica -> replica.toBuilder().clearTerm().build()).toList();
  }
}
