package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of a retained index outlive the nodes that have built them. */
class IndexCopyTest extends IndexedTableFixture {
  private static final Duration CHECK_TIME = Duration.ofSeconds(75);
  private static final PassOptions INDEXED_OPTIONS =
      OPTIONS.toBuilder().putTuning("broadcast", "false").build();

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void lostNodeCostsNoBuildAndItsPartsAreCopiedAgain(int nodeCount) {
    startIndexedTable(new ClusterFixture(1, nodeCount));
    Set<Path> builtLists = listRowLists();
    assertThat(countCopies()).isEqualTo(4 * nodeCount);
    int lostNode = findFollowerNode();
    editRows();

    fixture.cluster.getProcess(lostNode).losePower();
    assertPassEqualsFullPass("indexed");
    fixture.simulation.runFor(CHECK_TIME);
    assertThat(countCopies()).isEqualTo(4 * nodeCount);

    fixture.cluster.replaceDisk(lostNode, fixture.simulation.createDisk());
    fixture.cluster.startNode(lostNode);
    fixture.cluster.awaitReady();
    deleteAndInsertRows();
    assertPassEqualsFullPass("indexed");
    fixture.simulation.runFor(CHECK_TIME);
    assertThat(listIndexFiles(lostNode, "/index")).hasSizeGreaterThan(1);
    assertThat(countCopies()).isEqualTo(4 * nodeCount);
    assertPassEqualsFullPass("indexed");
    assertThat(listRowLists()).isEqualTo(builtLists);
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 400})
  void nodeReturnsWithItsOldCopies(int absenceSeconds) {
    startIndexedTable(new ClusterFixture(1, 4));
    Set<Path> builtLists = listRowLists();
    int absentNode = findFollowerNode();
    fixture.cluster.getProcess(absentNode).kill();
    editRows();
    fixture.simulation.runFor(Duration.ofSeconds(absenceSeconds));

    fixture.cluster.startNode(absentNode);
    fixture.cluster.awaitReady();
    deleteAndInsertRows();

    assertPassEqualsFullPass("indexed");
    fixture.simulation.runFor(CHECK_TIME.multipliedBy(2));
    assertThat(countCopies()).isEqualTo(16);
    assertPassEqualsFullPass("indexed");
    assertThat(listRowLists()).isEqualTo(builtLists);
  }

  /** The loss follows {@code percent} of the messages that a dry run of the same pass sends. */
  @ParameterizedTest
  @ValueSource(ints = {0, 15, 50, 95})
  void nodeThatIsLostDuringAPassChangesNoRewrite(int percent) {
    startIndexedTable(new ClusterFixture(1, 6));
    loadRows(0, ROW_COUNT);
    List<List<Object>> expected = describeRewrites(runDryRun(OPTIONS.toBuilder().setFull(true)));
    int lostNode = findFollowerNode();
    List<String> methods = new ArrayList<>();
    fixture.simulation.getNetwork().setRequestListener(methods::add);
    var _ = runDryRun(INDEXED_OPTIONS.toBuilder());
    int[] remainingCount = {1 + Collections.frequency(methods, "exchange.deliver") * percent / 100};
    fixture
        .simulation
        .getNetwork()
        .setRequestListener(method -> {
          if (method.equals("exchange.deliver") && --remainingCount[0] == 0) {
            fixture.simulation.schedule(Duration.ZERO, fixture.cluster.getProcess(lostNode)::kill);
          }
        });

    Pass pass = fixture.passes.repairTable(TABLE, INDEXED_OPTIONS);

    assertThat(fixture.cluster.getProcess(lostNode).isAlive()).isFalse();
    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(describeRewrites(pass)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void partsFollowTheirShardsThroughMaintenanceAndResizing() {
    startIndexedTable(ClusterFixture.createResizable(1, 4, 5));
    Set<Path> builtLists = listRowLists();
    var membership = new MembershipClient(fixture.client.getControllerClient());
    int node = findFollowerNode();

    var _ = await(membership.startMaintenance(List.of(node), Duration.ofHours(1)));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertPassEqualsFullPass("indexed");
    var _ = await(membership.endMaintenance(List.of(node)));

    var _ = await(membership.addNodes(List.of(new NodeConfig(new NodeAddress("host4", 1), ""))));
    fixture.cluster.startAddedNodes(
        await(fixture.client.getControllerClient().readShardMap()).toConfig());
    awaitRebalance(membership);
    assertThat(listIndexFiles(4, "/index")).isNotEmpty();
    assertPassEqualsFullPass("indexed");

    var _ = await(membership.removeNodes(List.of(node)));
    awaitRebalance(membership);
    assertThat(countCopies()).isEqualTo(16);
    assertPassEqualsFullPass("indexed");
    assertThat(listRowLists()).isEqualTo(builtLists);
  }

  /** The third replica of shard 0 has no copy of its part. */
  @Test
  void indexIsRebuiltOnceBothCopiesOfAPartAreLost() {
    startIndexedTable(new ClusterFixture(1, 5));
    for (int node : fixture.cluster.getShardMap().getReplicas(0).subList(0, 2)) {
      fixture.cluster.getProcess(node).kill();
      fixture.cluster.getDisk(node).mount().deleteRecursively(Path.of("/data/retained-index"));
      fixture.cluster.startNode(node);
    }
    fixture.cluster.awaitReady();

    assertPassEqualsFullPass("full");
    fixture.awaitRetainedIndex();

    assertPassEqualsFullPass("indexed");
    assertThat(countCopies()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"/index", "/manifest"})
  void damagedPartsAreReplacedByTheirOtherCopies(String suffix) {
    startIndexedTable(new ClusterFixture(1, 5));
    Set<Path> builtLists = listRowLists();
    int node = findFollowerNode();
    fixture.cluster.getProcess(node).kill();
    listIndexFiles(node, suffix).forEach(file -> fixture.cluster.getDisk(node).flipBit(file, 100));
    fixture.cluster.startNode(node);
    fixture.cluster.awaitReady();
    fixture.simulation.runFor(Duration.ofSeconds(20));

    assertPassEqualsFullPass("indexed");
    fixture.simulation.runFor(CHECK_TIME);

    assertThat(countCopies()).isEqualTo(20);
    assertPassEqualsFullPass("indexed");
    assertThat(listRowLists()).isEqualTo(builtLists);
  }

  private void awaitRebalance(MembershipClient membership) {
    while (!await(membership.getRebalanceProgress()).getIsComplete()) {
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
    fixture.simulation.runFor(CHECK_TIME);
  }

  /** Returns names that each build draws anew. */
  private Set<Path> listRowLists() {
    return listCopiedFiles(".list").stream().map(Path::getFileName).collect(Collectors.toSet());
  }

  private int countCopies() {
    return listCopiedFiles("/manifest").size();
  }

  private List<Path> listCopiedFiles(String suffix) {
    return IntStream.range(0, fixture.cluster.getNodeCount())
        .filter(node -> fixture.cluster.getProcess(node).isAlive())
        .boxed()
        .flatMap(node -> listIndexFiles(node, suffix).stream())
        .toList();
  }

  /** Returns a node that does not lead the controller. */
  private int findFollowerNode() {
    int nodeCount = fixture.cluster.getNodeCount();
    return fixture.cluster.getStatus().getControllerLeader() == nodeCount - 1 ? 0 : nodeCount - 1;
  }

  private <T> T await(CompletableFuture<T> future) {
    return fixture.client.getEnvironment().scheduler().await(future);
  }
}
