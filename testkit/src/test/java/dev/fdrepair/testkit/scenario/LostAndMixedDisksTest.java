package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ClusterStatuses;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.membership.TimelineMarkers;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster serves one history completely, or its status names the shards that it refuses. */
class LostAndMixedDisksTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 60).mapToObj(row -> Key.of("row-" + row)).toList();
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  @AutoClose private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 2", "5, 1", "5, 4"})
  void nodeWithALaterBackupIsExcluded(int nodeCount, int nodeId) {
    List<SimulatedDisk> laterBackup = abandonLaterBackup(nodeCount);

    restartNodes(List.of(nodeId), laterBackup::get);

    assertThat(readStates()).containsExactly("acknowledged");
    assertThat(cluster.getStatus().getReady()).isFalse();
    assertThat(ClusterStatuses.listBlockers(cluster.getStatus()))
        .singleElement(STRING)
        .contains("shards [", "node " + nodeId + " is from a history that a restore has abandoned");

    restartNodes(List.of(nodeId), _ -> simulation.createDisk());
    assertIsReadyWith("acknowledged");
  }

  @Test
  void laterBackupOnAMemberOfAStoppedControllerIsRefused() {
    List<SimulatedDisk> laterBackup = abandonLaterBackup(3);

    restartNodes(listNodes(), node -> node == 2 ? laterBackup.get(node) : cluster.getDisk(node));

    assertThat(cluster.getStatus().getLeaderlessShardsCount()).isEqualTo(6);
    assertThat(ClusterStatuses.listBlockers(cluster.getStatus()))
        .anySatisfy(blocker ->
            assertThat(blocker)
                .contains(
                    "the controller and shards [0, 1, 2, 3, 4, 5]",
                    "nodes [2] are from different histories"));

    restartNodes(List.of(2), _ -> simulation.createDisk());
    assertIsReadyWith("acknowledged");
  }

  @Test
  void laterSnapshotOfTheSameRunIsReplaced() {
    startCluster(3);
    List<SimulatedDisk> earlierSnapshot = copyDisks();
    writeRows("abandoned", 5);
    List<SimulatedDisk> laterSnapshot = copyDisks();
    restartNodes(listNodes(), earlierSnapshot::get);
    writeRows("acknowledged", 1);

    restartNodes(List.of(2), laterSnapshot::get);

    assertIsReadyWith("acknowledged");
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 1", "4, 3, 1", "5, 0, 1", "5, 4, 1", "5, 3, 2", "6, 3, 3", "9, 5, 3"})
  void restoreThatMissesNodesServesAtMostOneState(
      int nodeCount, int firstMissedNode, int missedCount) {
    startCluster(nodeCount);
    List<SimulatedDisk> backup = takeBackup();
    writeRows("later", 1);

    restartNodes(
        listNodes(),
        node ->
            node >= firstMissedNode && node < firstMissedNode + missedCount
                ? cluster.getDisk(node)
                : backup.get(node).copy());

    assertThat(cluster.getStatus().getReady()).isFalse();
    assertThat(ClusterStatuses.listBlockers(cluster.getStatus())).isNotEmpty();
    assertThat(readStates()).hasSizeLessThan(2);

    restartNodes(listNodes(), backup::get);
    assertIsReadyWith("initial");
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 2", "6, 3, 2", "6, 3, 3", "6, 0, 2", "6, 0, 3"})
  void emptyMajorityIsRefusedUntilItsDisksReturn(
      int nodeCount, int firstEmptyNode, int emptyCount) {
    startCluster(nodeCount);
    List<Integer> nodes =
        IntStream.range(firstEmptyNode, firstEmptyNode + emptyCount).boxed().toList();
    List<SimulatedDisk> disks = listNodes().stream().map(cluster::getDisk).toList();

    restartNodes(nodes, _ -> simulation.createDisk());
    assertMajorityIsLost(nodes);
    restartNodes(listNodes(), cluster::getDisk);
    assertMajorityIsLost(nodes);

    restartNodes(nodes, disks::get);
    assertIsReadyWith("initial");
  }

  @Test
  void oldCopiesOfAMajorityAreRefused() {
    startCluster(6);
    List<SimulatedDisk> backup = takeBackup();
    writeRows("later", 1);

    restartNodes(List.of(3, 4, 5), backup::get);

    assertMajorityIsLost(List.of(3, 4, 5));
    assertThat(readStates()).containsExactly("later");
  }

  @Test
  void shardThatLacksALoadRefusesTheNextOne() {
    startCluster(6);
    List<SimulatedDisk> snapshot = copyDisks();
    loadRows("first");

    restartNodes(List.of(3, 4, 5), snapshot::get);

    assertThatThrownBy(() -> loadRows("second"))
        .hasMessageContainingAll("needs table version 2", "old copies");
  }

  @Test
  void deletedReplicasOfOneShardAreRefused() {
    startCluster(3);

    restartNodes(
        listNodes(),
        node -> {
          cluster
              .getDisk(node)
              .mount()
              .deleteRecursively(
                  SimulatedCluster.DATA_DIRECTORY
                      .resolve("groups")
                      .resolve(GroupId.ofShard(4).toString()));
          return cluster.getDisk(node);
        });

    assertThat(cluster.getStatus().getLeaderlessShardsList()).containsExactly(4);
    assertThat(ClusterStatuses.listBlockers(cluster.getStatus()))
        .singleElement(STRING)
        .startsWith("shards [4]: most replicas have lost data");
  }

  @Test
  void everyDiskCanBeReplacedInTurn() {
    startCluster(3);

    for (int node : listNodes()) {
      cluster.getProcess(node).kill();
      cluster.replaceDisk(node, simulation.createDisk());
      cluster.startNode(node);
      cluster.awaitReady();
    }

    assertIsReadyWith("initial");
  }

  /** A backup that is refreshed in place keeps the markers of the node's former disk. */
  @Test
  void backupThatWasRefreshedAfterADiskReplacementStarts() {
    startCluster(3);
    Disk earlierBackup = takeBackup().getFirst().mount();
    restartNodes(List.of(0), _ -> simulation.createDisk());
    List<SimulatedDisk> backup = takeBackup();
    for (String name :
        new TimelineMarkers(earlierBackup, SimulatedCluster.DATA_DIRECTORY).listFileNames()) {
      Path marker = SimulatedCluster.DATA_DIRECTORY.resolve(name);
      backup.getFirst().mount().writeFileAtomically(marker, earlierBackup.readFile(marker));
    }

    restartNodes(listNodes(), backup::get);

    assertIsReadyWith("initial");
  }

  private void assertMajorityIsLost(List<Integer> nodes) {
    assertThat(cluster.getStatus().getReady()).isFalse();
    assertThat(cluster.getStatus().getLeaderlessShardsList()).isNotEmpty();
    assertThat(ClusterStatuses.listBlockers(cluster.getStatus()))
        .anySatisfy(blocker ->
            assertThat(blocker).contains("most replicas have lost data", "nodes " + nodes));
  }

  /** Each shard is read with and without its preferred leader. */
  private void assertIsReadyWith(String state) {
    cluster.awaitReady();
    simulation.runFor(SETTLING_TIME);
    assertThat(readCells()).hasSameSizeAs(KEYS).containsOnly(state);
    cluster.getProcess(0).kill();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(readCells()).hasSameSizeAs(KEYS).containsOnly(state);
  }

  /** Restores the earlier of two backups, writes rows, and returns the later backup. */
  private List<SimulatedDisk> abandonLaterBackup(int nodeCount) {
    startCluster(nodeCount);
    List<SimulatedDisk> earlierBackup = takeBackup();
    writeRows("abandoned", 3);
    restartNodes(listNodes(), cluster::getDisk);
    List<SimulatedDisk> laterBackup = takeBackup();
    restartNodes(listNodes(), earlierBackup::get);
    writeRows("acknowledged", 1);
    return laterBackup;
  }

  private void startCluster(int nodeCount) {
    cluster = new SimulatedCluster(simulation, nodeCount, 10);
    cluster.awaitReady();
    connectClient()
        .getAdminClient()
        .createTable("items", Schema.of(List.of("id", "state"), List.of("id"), List.of()));
    writeRows("initial", 1);
  }

  private List<SimulatedDisk> takeBackup() {
    listNodes().forEach(node -> cluster.getProcess(node).kill());
    List<SimulatedDisk> backup = copyDisks();
    listNodes().forEach(cluster::startNode);
    cluster.awaitReady();
    return backup;
  }

  private List<SimulatedDisk> copyDisks() {
    return listNodes().stream().map(node -> cluster.getDisk(node).copy()).toList();
  }

  private void restartNodes(List<Integer> nodes, IntFunction<SimulatedDisk> diskOfNode) {
    nodes.forEach(node -> cluster.getProcess(node).kill());
    nodes.forEach(node -> cluster.replaceDisk(node, diskOfNode.apply(node)));
    nodes.forEach(cluster::startNode);
    simulation.runFor(SETTLING_TIME);
  }

  private void writeRows(String state, int repeatCount) {
    Table table = connectClient().openTable("items");
    for (int index = 0; index < repeatCount; index++) {
      KEYS.forEach(key -> table.put(key, Map.of("state", state)));
    }
  }

  private void loadRows(String state) {
    var source = new ListRowSource(List.of("id", "state"), List.of(List.of("loaded", state)));
    var _ =
        connectClient()
            .getLoader()
            .loadRows(LoadRequest.of("items", List.of(), List.of()), source, _ -> {});
  }

  private Set<String> readStates() {
    return Set.copyOf(readCells());
  }

  /** Returns the state of each row that the cluster serves. */
  private List<String> readCells() {
    if (cluster.getStatus().getControllerLeader() < 0) {
      return List.of();
    }
    Table table = connectClient().openTable("items").withTimeout(Duration.ofSeconds(1));
    List<String> cells = new ArrayList<>();
    for (Key key : KEYS) {
      try {
        cells.add(table.get(key).map(row -> row.getText("state")).orElse("missing"));
      } catch (FdRepairException failure) {
        assertThat(failure.getCode().isRetryable()).isTrue();
      }
    }
    return cells;
  }

  private List<Integer> listNodes() {
    return IntStream.range(0, cluster.getNodeCount()).boxed().toList();
  }

  private FdRepairClient connectClient() {
    return cluster.connectClient(cluster.startClientProcess());
  }
}
