package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.PartialTransactionFinder;
import dev.fdrepair.client.recovery.PartialTransactions;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.testkit.ExpectedFailure;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recoveries from a survivor that has missed a change of a table. */
class MissedChangeRecoveryTest {
  private static final int ROW_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 5);
  private final List<Integer> members =
      fixture.cluster.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP);
  private final int survivor = members.getLast();
  private PartialTransactions partialTransactions;

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(ROW_COUNT / 5);
    fixture.simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void controllerAdoptsAColumnThatItHasMissed() {
    RecoveryPlan plan = recoverController(this::addFilledColumn);

    fixture.admin.addColumns(TABLE, List.of("nickname"));

    Table table = fixture.client.openTable(TABLE);
    assertThat(table.getSchema().columnNames()).endsWith("city", "ssn", "nickname");
    assertThat(table.count(Filter.isNull("nickname"))).isEqualTo(ROW_COUNT);
    assertThat(table.scan(Scan.ALL).toList())
        .filteredOn(
            row -> !plan.listGroupsAtRisk().contains(table.getShard(Key.of(row.getText("id")))))
        .isNotEmpty()
        .allMatch(row -> "secret".equals(row.getText("ssn")));
  }

  @Test
  void shardThatHasMissedAnIndexedColumnContinues() {
    recoverShards(() -> {
      addFilledColumn();
      fixture.admin.createIndex(TABLE, "ssn", "by_ssn");
    });

    Table table = fixture.client.openTable(TABLE);
    long filledCount = table.count(Filter.equalTo("ssn", "secret"));
    assertThat(filledCount).isBetween(1L, ROW_COUNT - 1L);
    assertThat(table.count(Filter.isNull("ssn"))).isEqualTo(ROW_COUNT - filledCount);
  }

  @Test
  void controllerCompletesADropThatItHasMissed() {
    recoverController(() -> fixture.admin.dropTable(TABLE));

    assertThat(fixture.admin.listTables()).isEmpty();
    fixture.loadDirtyTable(2);
    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL)).isEqualTo(10);
  }

  @Test
  void controllerAdoptsARecreatedTableThatItHasMissed() {
    RecoveryPlan plan =
        recoverController(() -> {
          fixture.admin.dropTable(TABLE);
          fixture.loadDirtyTable(2 * ROW_COUNT / 5);
        });

    Table table = fixture.client.openTable(TABLE);
    assertThat(IntStream.range(0, 2 * ROW_COUNT).mapToObj(row -> Key.of(Integer.toString(row))))
        .filteredOn(key -> !plan.listGroupsAtRisk().contains(table.getShard(key)))
        .isNotEmpty()
        .allMatch(key -> table.get(key).isPresent());
    assertThat(fixture.admin.listTables()).hasSize(1);
    assertThat(fixture.client.getRecoveryClient().listAdoptedTables()).containsExactly(TABLE);
    fixture.admin.setRules(TABLE, "zip -> city");
    assertThat(fixture.client.getRecoveryClient().listAdoptedTables()).isEmpty();
  }

  @Test
  void controllerAdoptsATableWhoseFirstLoadItSawOnlyBegin() {
    Schema schema = Schema.of(List.of("id"), List.of("id"), List.of());
    try (LoadOperation load = fixture.admin.beginFirstLoad("orders", schema)) {
      fixture.simulation.runFor(Duration.ofSeconds(1));

      recoverController(() -> {
        var _ = load.commit();
      });
    }

    assertThat(fixture.admin.findTable("orders")).isPresent();
  }

  @Test
  void purgeThatTheControllerHasMissedStaysInEffect() {
    List<Key> keys = IntStream.range(0, 12).mapToObj(row -> Key.of(Integer.toString(row))).toList();

    recoverController(() -> keys.forEach(key -> fixture.admin.purgeRow(TABLE, key.values())));

    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL))
        .isEqualTo(ROW_COUNT - keys.size());
  }

  @Test
  void shardThatHasMissedADropAcceptsNoWrite() {
    Table table = fixture.client.openTable(TABLE);

    recoverShards(() -> fixture.admin.dropTable(TABLE));

    for (int row = 0; row < ROW_COUNT; row++) {
      Key key = Key.of(Integer.toString(row));
      assertThatThrownBy(() -> table.put(key, Map.of("city", "lost")))
          .hasFieldOrPropertyWithValue("code", ErrorCode.TABLE_NOT_FOUND);
    }
  }

  @Test
  void missedPurgesAreRepeatedAlthoughASnapshotIsMissing() {
    List<Key> keys = IntStream.range(0, 12).mapToObj(row -> Key.of(Integer.toString(row))).toList();
    Table table = fixture.client.openTable(TABLE);

    RecoveryPlan plan =
        recoverShards(() -> {
          var _ =
              fixture.passes.repairTable(
                  TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
          keys.forEach(key -> fixture.admin.purgeRow(TABLE, key.values()));
        });

    assertThat(keys).anyMatch(key -> plan.listGroupsAtRisk().contains(table.getShard(key)));
    assertThat(table.count(Filter.ALL)).isEqualTo(ROW_COUNT - keys.size());
  }

  /** The row's own shard has applied the purge, so no one knows the values any more. */
  @Test
  void promotedShardRedactsTheVotesForARowOfAnIntactShard() {
    Table table = fixture.client.openTable(TABLE);
    ShardMap shardMap = fixture.cluster.getShardMap();
    Map<Boolean, List<Key>> keysByRisk =
        IntStream.range(0, 100)
            .mapToObj(row -> Key.of("new" + row))
            .collect(
                Collectors.partitioningBy(key ->
                    shardMap.getReplicas(table.getShard(key)).stream()
                        .allMatch(node -> node == survivor || !members.contains(node))));
    Key person = keysByRisk.get(false).getFirst();
    table.put(person, Map.of("zip", "shared", "city", "secret"));
    table.put(keysByRisk.get(true).getFirst(), Map.of("zip", "shared", "city", "typo"));
    keysByRisk
        .get(false)
        .subList(1, 5)
        .forEach(key -> table.put(key, Map.of("zip", "shared", "city", "Bern")));
    Pass pass =
        fixture.passes.repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
    fixture.simulation.runFor(Duration.ofSeconds(2));

    recoverShards(() -> fixture.admin.purgeRow(TABLE, person.values()));

    String log =
        ImmutableList.copyOf(
                fixture.client.openTable(TABLE).getRewriteLog().readPass(pass.getNumber()))
            .toString();
    ExpectedFailure.expectFailure("secret", () -> assertThat(log).doesNotContain("secret"));
  }

  @Test
  void repeatedPurgeThatAbortsIsRepeatedAgain() {
    List<Key> keys = IntStream.range(0, 12).mapToObj(row -> Key.of(Integer.toString(row))).toList();

    recoverShards(() -> {
      keys.forEach(key -> fixture.admin.purgeRow(TABLE, key.values()));
      fixture.runOnNextRequest(
          "shard.split",
          () -> {
            SimulatedDisk disk = fixture.cluster.getDisk(survivor);
            disk.setCapacityBytes(disk.getUsedBytes() + (50 << 20));
            fixture.simulation.schedule(
                Duration.ofSeconds(5), () -> disk.setCapacityBytes(1L << 40));
          });
    });

    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL))
        .isEqualTo(ROW_COUNT - keys.size());
  }

  @Test
  void repeatedPurgeDeletesNoRowThatWasWrittenDuringTheRecovery() {
    List<Key> keys = IntStream.range(0, 12).mapToObj(row -> Key.of(Integer.toString(row))).toList();
    SimulatedProcess process = fixture.cluster.startClientProcess();
    Table table = fixture.cluster.connectClient(process).openTable(TABLE).withTimeout(TIMEOUT);
    List<CompletableFuture<?>> writes = new ArrayList<>();

    recoverShards(() -> {
      keys.forEach(key -> fixture.admin.purgeRow(TABLE, key.values()));
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(method -> Duration.ofMillis(method.equals("shard.split") ? 300 : 0));
      fixture.runOnNextRequest(
          "recovery.readLogs",
          () ->
              keys.forEach(key ->
                  writes.add(
                      process
                          .getScheduler()
                          .startTask(
                              "write",
                              Executors.callable(() -> table.put(key, Map.of("city", "new")))))));
    });
    writes.forEach(fixture.client.getEnvironment().scheduler()::await);

    assertThat(fixture.client.openTable(TABLE).count(Filter.equalTo("city", "new")))
        .isEqualTo(keys.size());
  }

  @Test
  void globalIndexFindsTheValuesThatHaveComeBack() {
    fixture.admin.createIndex(TABLE, "city", "by_city");
    Table table = fixture.client.openTable(TABLE);
    writeCities(table, "old");
    fixture.simulation.runFor(Duration.ofSeconds(2));
    SimulatedProcess process = fixture.cluster.startClientProcess();
    Table reader =
        fixture.cluster.connectClient(process).openTable(TABLE).withTimeout(Duration.ofMillis(300));
    Runnable lookups =
        () -> {
          for (int row = 0; ; row++) {
            try {
              var _ = findRows(reader, "new" + row % ROW_COUNT);
            } catch (FdRepairException _) {
              // Some shards have no leader until the recovery.
            }
            process.getScheduler().sleep(Duration.ofMillis(20));
          }
        };

    SortedMap<String, Boolean> areFoundByCity = new TreeMap<>();
    IntFunction<Runnable> checks =
        row ->
            () -> {
              while (true) {
                try {
                  String city =
                      reader.get(Key.of(Integer.toString(row))).orElseThrow().getText("city");
                  areFoundByCity.merge(
                      city, !findRows(reader, city).isEmpty(), Boolean::logicalAnd);
                } catch (FdRepairException _) {
                  // A promoted shard refuses clients at first.
                }
                process.getScheduler().sleep(Duration.ofMillis(200));
              }
            };
    var random = new Random(1);

    recoverShards(() -> {
      writeCities(table, "new");
      fixture.runOnNextRequest(
          "recovery.declareLost",
          () -> {
            IntStream.range(0, ROW_COUNT)
                .forEach(
                    row -> process.getScheduler().startDetachedTask("check", checks.apply(row)));
            // The markers of the RECOVER reach the shards at different times.
            fixture
                .simulation
                .getNetwork()
                .setRequestDelays(method ->
                    Duration.ofMillis(
                        method.equals("shard.appendCommand") ? random.nextInt(2_500) : 0));
          });
      IntStream.range(0, 4)
          .forEach(_ -> process.getScheduler().startDetachedTask("lookups", lookups));
      fixture.simulation.runFor(Duration.ofSeconds(3));
    });

    assertThat(table.scan(Scan.ALL).toList())
        .anyMatch(row -> row.getText("city").startsWith("old"))
        .allMatch(row -> findRows(table, row.getText("city")).size() == 1);
    assertThat(areFoundByCity)
        .doesNotContainValue(false)
        .anySatisfy((city, _) -> assertThat(city).startsWith("old"));
  }

  @Test
  void promotedShardAcknowledgesNoWriteThatItsRecoveryDiscards() {
    SimulatedProcess process = fixture.cluster.startClientProcess();
    Table table = fixture.cluster.connectClient(process).openTable(TABLE).withTimeout(TIMEOUT);
    List<CompletableFuture<?>> writes = new ArrayList<>();

    recoverShards(() -> {
      fixture.admin.dropTable(TABLE);
      fixture.runOnNextRequest(
          "recovery.readLogs",
          () -> {
            for (int row = 0; row < 20; row++) {
              Key key = Key.of(Integer.toString(row));
              writes.add(
                  process
                      .getScheduler()
                      .startTask(
                          "write",
                          Executors.callable(() -> table.put(key, Map.of("city", "lost")))));
            }
          });
      // The promoted shards serve for a while before the controller reaches them.
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofSeconds(method.equals("shard.listUnlistedTables") ? 3 : 0));
    });
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(writes).hasSize(20).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void logOfAMissedPassHasTheRewritesOfTheOtherShards() {
    recoverShards(() -> {
      var _ =
          fixture.passes.repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
    });

    Table table = fixture.client.openTable(TABLE);
    assertThat(table.getRewriteLog().readPass(1))
        .hasSize(ROW_COUNT / 5 - (int) table.count(Filter.equalTo("city", "wrong")))
        .hasSizeBetween(1, ROW_COUNT / 5 - 1);
  }

  @Test
  void startingNodeIsNotTakenAsLost() {
    fixture.cluster.getProcess(survivor).losePower();
    SimulatedProcess withoutHandlers =
        fixture.simulation.startProcess(survivor, fixture.simulation.createDisk());
    fixture.simulation.schedule(
        Duration.ofSeconds(30),
        () -> {
          withoutHandlers.kill();
          fixture.cluster.startNode(survivor);
        });

    assertThat(fixture.client.getRecoveryClient().planForSilentNodes().lostNodes()).isEmpty();
  }

  /** No survivor has the rows that the promoted shard has missed. */
  @Test
  void transactionIsWholeOrAbsent() {
    Table table = fixture.client.openTable(TABLE);
    List<Mutation> mutations =
        IntStream.range(0, ROW_COUNT)
            .<Mutation>mapToObj(
                row -> Mutation.put(Key.of(Integer.toString(row))).set("city", "new"))
            .toList();

    recoverShards(() -> {
      var _ = table.writeAll(mutations);
    });

    long changedCount = table.count(Filter.equalTo("city", "new"));
    ExpectedFailure.expectFailure(
        "changed rows",
        () -> assertThat(changedCount).as("changed rows").isIn(0L, (long) ROW_COUNT));
  }

  @Test
  void recoveryNamesExactlyThePartialTransactions() {
    Table table = fixture.client.openTable(TABLE);
    IntStream.range(0, 20).forEach(pair -> writePair(table, "before", pair));

    recoverShards(() -> IntStream.range(0, 20).forEach(pair -> writePair(table, "missed", pair)));

    // The survivor can also lack the last writes before its power loss.
    List<String> survivingKeys =
        Stream.of("before", "missed")
            .flatMap(
                prefix -> IntStream.range(0, 20).mapToObj(pair -> findRows(table, prefix + pair)))
            .filter(rows -> rows.size() == 1)
            .map(rows -> rows.getFirst().getText("id"))
            .toList();
    assertThat(survivingKeys).isNotEmpty();
    assertThat(partialTransactions.isComplete()).isTrue();
    assertThat(partialTransactions.transactions().getFirst().timeMillis())
        .isCloseTo(
            fixture.client.getEnvironment().scheduler().getCurrentTimeMillis(), within(60_000L));
    assertThat(partialTransactions.transactions())
        .map(transaction -> transaction.parts().getFirst().firstKey().getFirst())
        .containsExactlyElementsOf(survivingKeys);
  }

  private static void writePair(Table table, String prefix, int pair) {
    var _ =
        table.writeAll(
            Stream.of("a", "b")
                .<Mutation>map(
                    row -> Mutation.put(Key.of(prefix + pair + row)).set("city", prefix + pair))
                .toList());
  }

  private static List<Row> findRows(Table table, String city) {
    return table.scan(Scan.ALL.withFilter(Filter.equalTo("city", city))).toList();
  }

  private static void writeCities(Table table, String prefix) {
    IntStream.range(0, ROW_COUNT)
        .forEach(row -> table.put(Key.of(Integer.toString(row)), Map.of("city", prefix + row)));
  }

  private void addFilledColumn() {
    fixture.admin.addColumns(TABLE, List.of("ssn"));
    fixture.loadRows(
        List.of("id", "ssn"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> List.of(Integer.toString(row), "secret"))
            .toList());
  }

  @CanIgnoreReturnValue
  private RecoveryPlan recoverController(Runnable missedChange) {
    return recoverSurvivor(missedChange, members.subList(0, 2));
  }

  @CanIgnoreReturnValue
  private RecoveryPlan recoverShards(Runnable missedChange) {
    return recoverSurvivor(
        missedChange,
        IntStream.range(0, 5).boxed().filter(node -> !members.contains(node)).toList());
  }

  private RecoveryPlan recoverSurvivor(Runnable missedChange, List<Integer> lostNodes) {
    fixture.cluster.getProcess(survivor).losePower();
    missedChange.run();
    lostNodes.forEach(node -> fixture.cluster.getProcess(node).losePower());
    fixture.cluster.startNode(survivor);
    RecoveryClient recovery = fixture.client.getRecoveryClient();
    RecoveryPlan plan = recovery.planForSilentNodes();
    assertThat(plan.mayLoseData()).isTrue();
    PartialTransactionFinder finder = recovery.readTransactions(plan);
    assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
    assertThat(recovery.listUnrecoveredTables()).isEmpty();
    partialTransactions = finder.listTransactions();
    return plan;
  }
}
