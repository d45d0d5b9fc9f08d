package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResizeTest {
  private static final int MAX_NODE_COUNT = 12;
  private static final int ROW_COUNT = 50;

  @AutoClose private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private FdRepairClient client;
  private MembershipClient membership;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void promisesHoldWhileTheClusterGrowsAndShrinks(long seed) {
    ScenarioResult result = ResizeScenario.runSeed(seed);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("acknowledged writes")).isPositive();
  }

  @Test
  void shardStaysAvailableWhileANodeThatItHasJustMovedToIsDown() {
    startCluster(3);
    startAddingNodes(7);
    int newNode = 3;
    simulation.runUntil(
        () ->
            cluster.getNode(newNode).getStatus().getReplicasList().stream()
                .anyMatch(replica -> replica.getGroup() == 0 && replica.getActive()),
        Duration.ofSeconds(30));
    assertThat(cluster.getShardMap().getTarget(0)).containsExactlyInAnyOrder(3, 4, 5);

    cluster.getProcess(newNode).kill();
    simulation.runFor(Duration.ofSeconds(15));

    FdRepairClient newClient = cluster.connectClient(cluster.startClientProcess());
    var _ = await(newClient.getControllerClient().readShardMap());
    assertThat(newClient.openTable("rows").count(Filter.ALL)).isEqualTo(ROW_COUNT);
    assertThat(cluster.getShardMap().getReplicas(0)).containsAnyOf(0, 1, 2);
    cluster.startNode(newNode);
    awaitBalance();
  }

  @Test
  void clusterWithoutItsFoundingNodesRestartsAndReplacesADisk() {
    startCluster(3);
    addNodes(4);
    var _ = await(membership.removeNodes(List.of(0, 1, 2)));
    awaitBalance();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(List.of(0, 1, 2)).noneMatch(node -> cluster.getProcess(node).isAlive());

    List<Integer> nodes = cluster.getShardMap().listNodes();
    nodes.forEach(node -> cluster.getProcess(node).losePower());
    cluster.replaceDisk(4, simulation.createDisk());
    IntStream.range(0, cluster.getNodeCount()).forEach(cluster::startNode);
    cluster.awaitReady();

    assertThat(cluster.getStatus().getNodesList())
        .map(NodeStatus::getId)
        .containsExactly(3, 4, 5, 6);
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void clusterRestartsWithoutTheRemovedNodesAsSoonAsTheRemovalIsComplete() {
    startCluster(8);
    var _ = await(membership.removeNodes(List.of(3, 4, 5, 6, 7)));
    while (!await(membership.getRebalanceProgress()).getIsComplete()) {
      simulation.runFor(Duration.ofMillis(5));
    }

    IntStream.range(0, 8).forEach(node -> cluster.getProcess(node).losePower());
    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.awaitReady();
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void foundingNodeWithAnEmptyDiskRejoinsAfterItsPeersAreRemoved() {
    startCluster(3);
    addNodes(6);
    var _ = await(membership.removeNodes(List.of(1, 2)));
    awaitBalance();

    cluster.getProcess(0).kill();
    cluster.replaceDisk(0, simulation.createDisk());
    cluster.startNode(0);
    // Simulated calls have no handshake, in which a real node learns of an unknown caller.
    cluster.getNode(0).getControllerClient().updateShardMap(cluster.getShardMap().getChanges());
    cluster.awaitReady();

    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void deadNodeIsRemovedWithoutTheRebuildDelay() {
    startCluster(4);
    cluster.getProcess(1).kill();
    long startNanos = simulation.getNanoTime();

    var _ = await(membership.removeNodes(List.of(1)));
    awaitBalance();

    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isLessThan(cluster.getRebuildDelay());
    cluster.awaitReady();
    assertThat(countRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void nodeThatNeverStartsCanBeAddedAgainAndRemoved() {
    startCluster(3);
    List<NodeConfig> nodes = List.of(new NodeConfig(new NodeAddress("host3", 1), ""));

    assertThat(await(membership.addNodes(nodes))).containsExactly(3);
    assertThat(await(membership.addNodes(nodes))).containsExactly(3);
    assertThat(await(membership.getRebalanceProgress()).getJoiningNodeIdsList()).containsExactly(3);
    var _ = await(membership.removeNodes(List.of(3)));
    awaitBalance();

    cluster.awaitReady();
    assertThat(await(membership.addNodes(nodes))).containsExactly(4);
  }

  @Test
  void maintenanceMovesLeadersAndPostponesTheRebuildUntilItEnds() {
    startCluster(4);

    var _ = await(membership.startMaintenance(List.of(0), Duration.ofMinutes(3)));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getStatus().getNodes(0).getReplicasList())
        .noneMatch(ReplicaStatus::getLeader);
    assertThat(cluster.getStatus().getReady()).isTrue();
    assertThatThrownBy(() -> await(membership.startMaintenance(List.of(1), Duration.ofMinutes(1))))
        .hasMessageContaining("would have no majority");

    cluster.getProcess(0).kill();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getShardMap().getChanges().getPlacementsList()).isEmpty();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getShardMap().getReplicas(0)).doesNotContain(0);
  }

  @Test
  void leadersReturnAfterMaintenance() {
    startCluster(3);
    var _ = await(membership.startMaintenance(List.of(1), Duration.ofHours(1)));
    simulation.runFor(Duration.ofSeconds(3));

    var _ = await(membership.endMaintenance(List.of(1)));
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(cluster.getStatus().getNodes(1).getReplicasList())
        .filteredOn(ReplicaStatus::getLeader)
        .hasSize(2);
  }

  @Test
  void rollingRestartDelaysNoWriteByMoreThan250Milliseconds() {
    startCluster(5);
    Table table = client.openTable("rows");
    Scheduler scheduler = client.getEnvironment().scheduler();
    var isDone = new AtomicBoolean();
    List<CompletableFuture<Duration>> maxLatencies =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> scheduler.startTask("write", () -> writeUntil(isDone, table, row)))
            .toList();

    for (int node = 0; node < cluster.getNodeCount(); node++) {
      simulation.runUntil(cluster.stopNode(node)::isDone, Duration.ofSeconds(1));
      simulation.runFor(Duration.ofSeconds(1));
      cluster.startNode(node);
      cluster.awaitReady();
    }
    isDone.set(true);

    assertThat(maxLatencies).map(scheduler::await).allMatch(latency -> latency.toMillis() < 250);
  }

  @Test
  void nodesThatStopTogetherDoNotWaitForEachOther() {
    startCluster(3);

    List<CompletableFuture<?>> exits =
        IntStream.range(0, 3).<CompletableFuture<?>>mapToObj(cluster::stopNode).toList();
    simulation.runFor(Duration.ofMillis(500));

    assertThat(exits).allMatch(CompletableFuture::isDone);
  }

  private Duration writeUntil(AtomicBoolean isDone, Table table, int row) {
    Duration maxLatency = Duration.ZERO;
    while (!isDone.get()) {
      long startNanos = simulation.getNanoTime();
      table.put(Key.of("row-" + row), Map.of("cell", "value"));
      maxLatency =
          Comparators.max(maxLatency, Duration.ofNanos(simulation.getNanoTime() - startNanos));
      client.getEnvironment().scheduler().sleep(Duration.ofMillis(100));
    }
    return maxLatency;
  }

  private void startCluster(int nodeCount) {
    cluster = new SimulatedCluster(simulation, nodeCount, 40);
    cluster.reserveNodeIds(MAX_NODE_COUNT);
    cluster.awaitReady();
    client = cluster.connectClient(cluster.startClientProcess());
    membership = new MembershipClient(client.getControllerClient());
    Table table =
        client.openTable(
            client
                .getAdminClient()
                .createTable("rows", Schema.of(List.of("id", "cell"), List.of("id"), List.of())));
    IntStream.range(0, ROW_COUNT)
        .forEach(row -> table.put(Key.of("row-" + row), Map.of("cell", "value")));
  }

  private void addNodes(int count) {
    startAddingNodes(count);
    awaitBalance();
  }

  private void startAddingNodes(int count) {
    int firstId = cluster.getNodeCount();
    var _ =
        await(
            membership.addNodes(
                IntStream.range(firstId, firstId + count)
                    .mapToObj(id -> new NodeConfig(new NodeAddress("host" + id, 1), ""))
                    .toList()));
    cluster.startAddedNodes(await(client.getControllerClient().readShardMap()).toConfig());
  }

  private void awaitBalance() {
    for (int seconds = 0; !await(membership.getRebalanceProgress()).getIsComplete(); seconds++) {
      assertThat(seconds).as("%s", cluster.describeProblems()).isLessThan(120);
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private long countRows() {
    return client.openTable("rows").count(Filter.ALL);
  }

  private <T> T await(CompletableFuture<T> future) {
    return client.getEnvironment().scheduler().await(future);
  }
}
