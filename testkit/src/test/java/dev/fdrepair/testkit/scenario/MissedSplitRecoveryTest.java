package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from a survivor that stopped during a split. No row was written after it stopped. */
class MissedSplitRecoveryTest {
  private static final int ROW_COUNT = 100;
  private static final int NEW_SHARD_COUNT = 20;
  private static final String STEP_METHOD = "shard.appendCommand";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 5);
  private final List<Integer> members =
      fixture.cluster.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP);
  private final int survivor = members.getLast();

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(ROW_COUNT / 5);
  }

  @Test
  void splitDoesNotCommitWhileAReplicaLacksItsRows() {
    fixture.runOnNextRequest("shard.split", () -> fixture.cluster.getProcess(survivor).losePower());
    fixture.startSplit(NEW_SHARD_COUNT);
    fixture.simulation.runFor(Duration.ofSeconds(45));

    assertThat(fixture.getRebalanceProgress().getSplitError()).contains("[%d]".formatted(survivor));
    fixture.loadDirtyTable(ROW_COUNT / 5);
    recoverSurvivor(listOtherNodes());

    assertHasAllRows(NEW_SHARD_COUNT / 2);
    for (int node : listOtherNodes()) {
      fixture.cluster.replaceDisk(node, fixture.simulation.createDisk());
      fixture.cluster.startNode(node);
    }
    fixture.awaitBalance();
    assertHasAllRows(NEW_SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorThatHasMissedTheLastRoundKeepsAllRows(boolean isControllerLost) {
    stopSurvivorInLastRound(() -> {});
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(fixture.admin.getTable(TABLE).getShardCount()).isEqualTo(NEW_SHARD_COUNT);

    recoverSurvivor(isControllerLost ? members.subList(0, 2) : listOtherNodes());

    assertHasAllRows(NEW_SHARD_COUNT);
  }

  @Test
  void controllerCompletesASplitThatOnlySomeShardsHaveCommitted() {
    SimulatedNetwork network = fixture.simulation.getNetwork();
    var finishCount = new AtomicInteger();
    Runnable delayMostCommits =
        () ->
            network.setRequestDelays(method ->
                method.equals(STEP_METHOD) && finishCount.incrementAndGet() > 6
                    ? Duration.ofHours(1)
                    : Duration.ZERO);
    stopSurvivorInLastRound(() -> fixture.runOnNextRequest("shard.split", delayMostCommits));
    fixture.simulation.runUntil(() -> finishCount.get() > 0, TIMEOUT);
    fixture.simulation.runFor(Duration.ofMillis(300));
    network.setRequestDelays(_ -> Duration.ZERO);

    recoverSurvivor(members.subList(0, 2));

    assertHasAllRows(NEW_SHARD_COUNT);
  }

  @Test
  void survivorLearnsOfNewShardsFromTheCommand() {
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture.startSplit(NEW_SHARD_COUNT);
    fixture.cluster.getProcess(survivor).losePower();
    fixture.simulation.runFor(Duration.ofSeconds(1));
    var _ =
        fixture
            .client
            .getEnvironment()
            .scheduler()
            .await(fixture.client.getControllerClient().readShardMap());

    recoverSurvivor(IntStream.range(0, 5).boxed().filter(node -> node != survivor).toList());

    assertThat(fixture.client.getControllerClient().getShardMap().getGroupCount())
        .isEqualTo(NEW_SHARD_COUNT);
  }

  /**
   * The first step after the early rounds prepares the shards. The survivor leads none of them,
   * because the loss of a leader would start another attempt.
   */
  private void stopSurvivorInLastRound(Runnable stopListener) {
    var membership = new MembershipClient(fixture.client.getControllerClient());
    var _ =
        fixture
            .client
            .getEnvironment()
            .scheduler()
            .await(membership.startMaintenance(List.of(survivor), Duration.ofMinutes(5)));
    fixture.simulation.runFor(Duration.ofSeconds(10));
    Runnable stop =
        () -> {
          fixture.cluster.getProcess(survivor).losePower();
          stopListener.run();
        };
    fixture.runOnNextRequest("shard.split", () -> fixture.runOnNextRequest(STEP_METHOD, stop));
    fixture.startSplit(NEW_SHARD_COUNT);
  }

  private List<Integer> listOtherNodes() {
    return IntStream.range(0, 5).boxed().filter(node -> !members.contains(node)).toList();
  }

  private void recoverSurvivor(List<Integer> lostNodes) {
    lostNodes.forEach(node -> fixture.cluster.getProcess(node).losePower());
    fixture.cluster.startNode(survivor);
    RecoveryClient recovery = fixture.client.getRecoveryClient();
    RecoveryPlan plan = recovery.planForSilentNodes();
    assertThat(plan.mayLoseData()).isTrue();
    assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
    assertThat(recovery.listUnrecoveredTables()).isEmpty();
  }

  private void assertHasAllRows(int expectedShardCount) {
    Table table = fixture.client.openTable(TABLE);
    assertThat(table.getShardCount()).isEqualTo(expectedShardCount);
    assertThat(table.scan(Scan.ALL).toList())
        .hasSize(ROW_COUNT)
        .doesNotHaveDuplicates()
        .allMatch(row -> table.get(Key.of(row.getText("id"))).isPresent());
  }
}
