package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.GroupRecovery.Action;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.server.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cluster declare-lost} and {@code cluster recover} on a simulated cluster. */
class PermanentLossTest {
  private static final int GROUP_COUNT = 20;
  private static final int ROW_COUNT = 5 * GROUP_COUNT;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 1", "9, 3"})
  void declaringOneNodeLostEndsTheWaitAfterAPowerLoss(int nodeCount, int lostNode) {
    try (var fixture = createCluster(nodeCount)) {
      IntStream.range(0, nodeCount).forEach(node -> fixture.cluster.getProcess(node).losePower());
      IntStream.range(0, nodeCount)
          .filter(node -> node != lostNode)
          .forEach(fixture.cluster::startNode);
      fixture.simulation.runFor(Duration.ofSeconds(20));
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      RecoveryPlan plan = recovery.planForLostNodes(Set.of(lostNode));

      assertThat(plan.groups()).isNotEmpty().allMatch(group -> group.action() == Action.RESUME);
      assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
      assertUsable(fixture);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void survivorContinuesAloneAndIsReplicatedAgain(int nodeCount) {
    try (var fixture = createCluster(nodeCount)) {
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      RecoveryPlan plan = recovery.planForSilentNodes();

      assertThat(plan.lostNodes()).containsExactly(0, 1);
      assertThat(plan.listGroups(Action.PROMOTE_WITH_LOSS)).contains(ShardMap.CONTROLLER_GROUP, 0);
      assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
      assertUsable(fixture);
      fixture.simulation.runFor(Duration.ofMinutes(2));
      assertThat(fixture.cluster.findGroupStatus(2, GroupId.ofShard(0)).orElseThrow().voters())
          .hasSize(nodeCount - 2);
      for (int node : List.of(0, 1)) {
        fixture.cluster.replaceDisk(node, fixture.simulation.createDisk());
        fixture.cluster.startNode(node);
      }
      fixture.cluster.awaitReady();
      assertThat(fixture.countViolations()).isZero();
    }
  }

  @Test
  void recoversFromTwoEmptyDisks() {
    try (var fixture = createCluster(3)) {
      for (int node : List.of(0, 2)) {
        fixture.cluster.getProcess(node).losePower();
        fixture.cluster.replaceDisk(node, fixture.simulation.createDisk());
      }
      List.of(0, 2).forEach(fixture.cluster::startNode);
      fixture.simulation.runFor(Duration.ofSeconds(10));
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      RecoveryPlan plan = recovery.planForSilentNodes();

      assertThat(plan.groups())
          .hasSize(7)
          .allMatch(group -> group.action() == Action.PROMOTE_WITH_LOSS)
          .allMatch(group -> group.survivor() == 1);
      assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
      fixture.cluster.awaitReady();
      assertUsable(fixture);
    }
  }

  @Test
  void returningMajorityGivesUpItsLaterWrites() {
    try (var fixture = createCluster(3)) {
      Table table = fixture.client.openTable(TABLE);
      fixture.cluster.getProcess(2).losePower();
      // The majority takes snapshots beyond the survivor's log.
      IntStream.range(0, 2_000)
          .forEach(index -> table.put(Key.of("lost" + index), Map.of("zip", "x")));
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.startNode(2);
      RecoveryClient recovery = fixture.client.getRecoveryClient();
      assertThat(recovery.executePlan(recovery.planForSilentNodes(), TIMEOUT)).isEmpty();
      table.put(Key.of("new"), Map.of("zip", "y"));

      List.of(0, 1).forEach(fixture.cluster::startNode);
      fixture.simulation.runFor(Duration.ofSeconds(30));
      fixture.cluster.awaitReady();
      fixture.cluster.getProcess(2).losePower();

      assertThat(table.count(Filter.ALL)).isEqualTo(ROW_COUNT + 1);
      assertThat(table.get(Key.of("new"))).isPresent();
    }
  }

  @Test
  void survivorOfAnInterruptedRebuildProvablyHasEveryWrite() {
    try (var fixture = createCluster(5)) {
      GroupId shard = GroupId.ofShard(3);
      fixture.cluster.getProcess(4).losePower();
      while (fixture.cluster.findGroupStatus(3, shard).orElseThrow().voters().size() > 2) {
        fixture.simulation.runFor(Duration.ofMillis(1));
      }
      fixture.cluster.getProcess(0).losePower();
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      RecoveryPlan plan = recovery.planForLostNodes(Set.of(0, 4));

      assertThat(plan.groups()).isNotEmpty();
      assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
      assertUsable(fixture);
    }
  }

  @Test
  void waitsForASilentNodeThatIsNotDeclaredLost() {
    try (var fixture = createCluster(3)) {
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      assertThatThrownBy(() -> recovery.planForLostNodes(Set.of(2)))
          .hasMessageContaining("node 2 is running");
      RecoveryPlan plan = recovery.planForLostNodes(Set.of(0));

      assertThat(plan.groups()).allMatch(group -> group.action() == Action.WAIT);
      assertThat(recovery.executePlan(plan, TIMEOUT)).hasSize(7);
    }
  }

  @Test
  void tableWhoseSurvivorLacksALoadRefusesPassesAndCanBeDropped() {
    try (var fixture = createCluster(5)) {
      fixture.cluster.getProcess(2).losePower();
      fixture.loadDirtyTable(GROUP_COUNT + 1);
      List.of(3, 4).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.startNode(2);
      RecoveryClient recovery = fixture.client.getRecoveryClient();
      assertThat(recovery.executePlan(recovery.planForSilentNodes(), TIMEOUT)).isEmpty();

      assertThat(fixture.passes.repairTable(TABLE, REPAIR).getAbortReason())
          .contains("needs table version");
      fixture.admin.dropTable(TABLE);

      fixture.loadDirtyTable(GROUP_COUNT);
      assertUsable(fixture);
    }
  }

  private static ClusterFixture createCluster(int nodeCount) {
    var fixture = new ClusterFixture(1, nodeCount);
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.simulation.runFor(Duration.ofSeconds(5));
    return fixture;
  }

  private static void assertUsable(ClusterFixture fixture) {
    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL)).isEqualTo(ROW_COUNT);
    Pass pass = fixture.passes.repairTable(TABLE, REPAIR);
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
  }
}
