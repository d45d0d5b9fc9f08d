package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.recovery.GroupRecovery.Action;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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

  @Test
  void declaringAZoneLostEndsTheWaitOfARestartedControllerMember() {
    try (var fixture = createCluster(9)) {
      Set<Integer> zone = Set.of(0, 3, 6);
      List<Integer> members = fixture.cluster.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP);
      int restartedMember = Iterables.find(members, member -> !zone.contains(member));
      zone.stream().sorted().forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.simulation.runFor(Duration.ofSeconds(15));
      fixture.cluster.getProcess(restartedMember).losePower();
      fixture.cluster.startNode(restartedMember);
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      RecoveryPlan plan = recovery.planForLostNodes(zone);

      assertThat(plan.listGroups(Action.RESUME)).contains(ShardMap.CONTROLLER_GROUP);
      assertThat(plan.mayLoseData()).isFalse();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldOrEmptyDiskBesideALostNodeElectsNoLeader(boolean isEmpty) {
    try (var fixture = createCluster(3)) {
      fixture.cluster.getProcess(1).losePower();
      SimulatedDisk staleDisk =
          isEmpty ? fixture.simulation.createDisk() : fixture.cluster.getDisk(1).copy();
      fixture.cluster.startNode(1);
      fixture.cluster.awaitReady();
      fixture.simulation.runFor(Duration.ofSeconds(2));
      fixture.cluster.getProcess(2).losePower();
      Table table = fixture.client.openTable(TABLE).withTimeout(Duration.ofSeconds(10));
      table.put(Key.of("only on nodes 0 and 1"), Map.of("zip", "x"));
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.replaceDisk(1, staleDisk);
      List.of(1, 2).forEach(fixture.cluster::startNode);
      RecoveryClient recovery = fixture.client.getRecoveryClient();

      RecoveryPlan plan = recovery.planForLostNodes(Set.of(0));
      var withoutPromotions =
          new RecoveryPlan(plan.shardMap(), plan.lostNodes(), plan.answeringNodes(), List.of());

      assertThat(plan.listGroupsAtRisk()).hasSize(7);
      assertThat(recovery.executePlan(withoutPromotions, Duration.ofSeconds(20))).hasSize(7);
      assertThatThrownBy(() -> table.get(Key.of("only on nodes 0 and 1")))
          .isInstanceOf(FdRepairException.class);
    }
  }

  @Test
  void majorityThatWasOnlyCutOffCannotOverwriteTheSurvivor() {
    try (var fixture = createCluster(3)) {
      Set<Integer> majority = Set.of(0, 1);
      fixture
          .simulation
          .getNetwork()
          .setPartition((source, target) -> majority.contains(source) == majority.contains(target));
      recoverFromSilentNodes(fixture);
      Table table = fixture.client.openTable(TABLE);
      table.put(Key.of("new"), Map.of("zip", "y"));

      fixture.simulation.getNetwork().healPartition();
      fixture.simulation.runFor(Duration.ofSeconds(30));
      fixture.cluster.awaitReady();
      fixture.cluster.getProcess(2).losePower();

      assertThat(table.count(Filter.ALL)).isEqualTo(ROW_COUNT + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 9, 20, 45, 100, 170})
  void repeatedCommandCompletesAPromotionThatAPowerLossHasInterrupted(int writeCount) {
    try (var fixture = createCluster(3)) {
      List.of(0, 1).forEach(node -> fixture.cluster.getProcess(node).losePower());
      RecoveryClient recovery = fixture.client.getRecoveryClient();
      RecoveryPlan plan = recovery.planForSilentNodes();
      fixture.cluster.getProcess(2).losePowerAfterDiskWrites(writeCount);

      assertThatThrownBy(() -> recovery.executePlan(plan, TIMEOUT))
          .isInstanceOf(FdRepairException.class);
      fixture.cluster.startNode(2);
      recoverFromSilentNodes(fixture);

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

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void tableContinuesAlthoughItsSurvivorHasMissedOperations(int nodeCount) {
    try (var fixture = createCluster(nodeCount)) {
      int survivor = 2;
      List<Integer> lostNodes = nodeCount == 3 ? List.of(0, 1) : List.of(3, 4);
      Table table = fixture.client.openTable(TABLE);
      ChangeCursor cursor = table.fetchCursor();
      fixture.cluster.getProcess(survivor).losePower();
      assertUsable(fixture);
      fixture.loadDirtyTable(2 * GROUP_COUNT);
      lostNodes.forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.startNode(survivor);

      recoverFromSilentNodes(fixture);

      assertThat(table.count(Filter.ALL)).isBetween((long) ROW_COUNT, 2L * ROW_COUNT - 1);
      try (TableView view = table.pinVersion()) {
        assertThatThrownBy(() -> view.scanChanges(cursor)).hasMessageContaining("a recovery");
      }
      assertThat(fixture.passes.repairTable(TABLE, REPAIR).getState())
          .isEqualTo(Pass.State.COMMITTED);
      assertThat(fixture.countViolations()).isZero();
      fixture.loadDirtyTable(2 * GROUP_COUNT);
      assertThat(table.count(Filter.ALL)).isEqualTo(2L * ROW_COUNT);
    }
  }

  @Test
  void shardWithoutAnySurvivorContinuesEmpty() {
    try (var fixture = createCluster(9)) {
      int shard = 6;
      fixture
          .cluster
          .getShardMap()
          .getReplicas(shard)
          .forEach(node -> fixture.cluster.getProcess(node).losePower());
      Table table = fixture.client.openTable(TABLE);

      RecoveryPlan plan = recoverFromSilentNodes(fixture);

      assertThat(plan.listGroups(Action.RECREATE)).contains(shard);
      assertThat(table.count(Filter.ALL)).isBetween(1L, ROW_COUNT - 1L);
      fixture.loadDirtyTable(GROUP_COUNT);
      assertUsable(fixture);
    }
  }

  /** The loss interrupts writes, loads and passes at a random moment, and the lost nodes return. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyShardsAtRiskLoseAcknowledgedWrites(int seed) {
    var random = new Random(seed);
    int nodeCount = 3 + 2 * random.nextInt(3);
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Collections.shuffle(nodes, random);
    List<Integer> lostNodes = nodes.subList(0, nodeCount == 7 ? 3 : 2);
    try (var fixture = new ClusterFixture(seed, nodeCount)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      List<Key> acknowledgedKeys = new ArrayList<>();
      List<SimulatedProcess> clients =
          List.of(
              startLoop(
                  fixture,
                  (client, index) -> {
                    Key key = Key.of("write" + index);
                    client
                        .openTable(TABLE)
                        .writeAll(
                            List.of(
                                Mutation.put(key).set("zip", "unique" + index),
                                Mutation.put(Key.of("other" + index % 3))
                                    .set("zip", "other" + index % 3)));
                    acknowledgedKeys.add(key);
                  }),
              startLoop(
                  fixture,
                  (client, index) -> {
                    var rows =
                        new ListRowSource(
                            List.of("id", "zip", "city"),
                            IntStream.range(0, 20)
                                .mapToObj(row ->
                                    List.of(
                                        index + "-" + row, "z" + index, row == 0 ? "typo" : "city"))
                                .toList());
                    var _ =
                        client
                            .getLoader()
                            .loadRows(
                                LoadRequest.of(TABLE, List.of("id"), List.of()), rows, _ -> {});
                    var _ = client.getPassClient().repairTable(TABLE, REPAIR);
                  }));
      fixture.simulation.runFor(Duration.ofMillis(200 + random.nextInt(500)));
      int restartedNode = nodes.getLast();
      boolean restartsNode = random.nextBoolean();
      if (restartsNode) {
        fixture.cluster.getProcess(restartedNode).losePower();
        fixture.simulation.runFor(Duration.ofMillis(random.nextInt(4_000)));
      }
      lostNodes.forEach(node -> fixture.cluster.getProcess(node).losePower());
      clients.forEach(SimulatedProcess::losePower);
      if (restartsNode) {
        fixture.cluster.startNode(restartedNode);
      }

      RecoveryPlan plan = recoverFromSilentNodes(fixture);

      Table table = fixture.client.openTable(TABLE);
      assertThat(acknowledgedKeys)
          .isNotEmpty()
          .allMatch(key ->
              table.get(key).isPresent() || plan.listGroupsAtRisk().contains(table.getShard(key)));
      fixture.loadDirtyTable(GROUP_COUNT);
      Pass pass = fixture.passes.repairTable(TABLE, REPAIR);
      assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
      long rowCount = table.count(Filter.ALL);

      lostNodes.forEach(fixture.cluster::startNode);
      for (int second = 0; second < 10; second++) {
        assertThat(table.count(Filter.ALL)).isEqualTo(rowCount);
        fixture.simulation.runFor(Duration.ofSeconds(1));
      }
      for (int node : lostNodes) {
        fixture.cluster.getProcess(node).losePower();
        fixture.cluster.replaceDisk(node, fixture.simulation.createDisk());
        fixture.cluster.startNode(node);
        fixture.simulation.runFor(Duration.ofSeconds(30));
      }
      fixture.cluster.awaitReady();
      assertThat(table.count(Filter.ALL)).isEqualTo(rowCount);
      assertThat(fixture.countViolations()).isZero();
    }
  }

  /** One node stops at a random step of a split, and the others may complete it before the loss. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivorThatHasMissedASplitKeepsAllRows(int seed) {
    var random = new Random(seed);
    int nodeCount = 3 + 2 * random.nextInt(2);
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Collections.shuffle(nodes, random);
    try (var fixture = createCluster(nodeCount)) {
      SimulatedProcess survivor = fixture.cluster.getProcess(nodes.getLast());
      fixture.runOnNextRequest(
          "shard.split",
          () ->
              fixture.simulation.schedule(
                  Duration.ofMillis(random.nextInt(60)), survivor::losePower));
      fixture.startSplit(4 * nodeCount);
      while (survivor.isAlive()) {
        fixture.simulation.runFor(Duration.ofMillis(1));
      }
      fixture.simulation.runFor(
          Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 20_000)));
      nodes.subList(0, 2).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.startNode(nodes.getLast());

      recoverFromSilentNodes(fixture);

      assertThat(fixture.client.getRecoveryClient().listUnrecoveredTables()).isEmpty();
      assertUsable(fixture);
    }
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("fdrepair.recoverySeeds", 4));
  }

  /** Repeats {@code step} in a client process of its own, and ignores its failures. */
  private static SimulatedProcess startLoop(
      ClusterFixture fixture, ObjIntConsumer<FdRepairClient> step) {
    SimulatedProcess process = fixture.cluster.startClientProcess();
    FdRepairClient client = fixture.cluster.connectClient(process);
    var _ =
        process
            .getScheduler()
            .startTask(
                "loop",
                () -> {
                  for (int index = 0; ; index++) {
                    try {
                      step.accept(client, index);
                    } catch (FdRepairException failure) {
                      process.getScheduler().sleep(Duration.ofMillis(100));
                    }
                    process.getScheduler().sleep(Duration.ofMillis(5));
                  }
                });
    return process;
  }

  @CanIgnoreReturnValue
  private static RecoveryPlan recoverFromSilentNodes(ClusterFixture fixture) {
    RecoveryClient recovery = fixture.client.getRecoveryClient();
    RecoveryPlan plan = recovery.planForSilentNodes();
    assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
    return plan;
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
