package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.ReviewReader;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.ListRowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what {@code DataFixtureMain} wrote at each release. A fixture is never regenerated. */
class OldDataProcessTest {
  private static final String TABLE = "contacts";
  private static final String ORDERS = "orders";
  private static final String FIXTURE_CLUSTER_ID = "simulated";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.2.0",
        "bac4071",
        "87a2dff",
        "c930cca9",
        "06095eaa",
        "45a04ebf",
        "f46f5f96",
        "703d3f02",
        "0.3.0"
      })
  void rowsRulesLogAndUndoSurviveAnUpgrade(String release) throws IOException {
    try (LocalCluster cluster = restoreCluster(release)) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        Table table = client.openTable(TABLE);
        PassClient passes = client.getPassClient();

        assertThat(table.scan(Scan.ALL).toList())
            .hasSize(59)
            .map(row -> row.getText("note"))
            .containsOnly("note3");
        assertThat(readCities(table)).containsExactly("edited", "city1");
        assertThat(client.getAdminClient().getRules(TABLE).getText()).isEqualTo("zip -> city\n");
        assertThat(table.getRewriteLog().readPass(1))
            .hasSize(12)
            .allMatch(entry -> Value.of("wrong").equals(entry.oldValue()));
        assertThat(passes.verifyTable(TABLE, 1, _ -> {}).getViolations()).isZero();

        runPassesOnNewRows(client);
        assertThat(passes.getPass(TABLE, 1).getSnapshotRetained()).isFalse();
        String editedCity = readCities(table).getFirst();
        Pass undo = passes.awaitPass(TABLE, passes.startUndo(TABLE, 1), _ -> {});

        assertThat(undo.getStatistics().getRewrites()).isEqualTo(11);
        assertThat(undo.getStatistics().getCellsSkipped()).isEqualTo(1);
        assertThat(readCities(table)).containsExactly(editedCity, "wrong").doesNotHaveDuplicates();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.2.0",
        "bac4071",
        "87a2dff",
        "c930cca9",
        "06095eaa",
        "45a04ebf",
        "f46f5f96",
        "703d3f02",
        "0.3.0"
      })
  void editBeforeAnUpgradeBeatsLoadedCellsAndLosesToALaterEdit(String release) throws IOException {
    try (LocalCluster cluster = restoreCluster(release)) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        Table table = client.openTable(TABLE);
        client.getAdminClient().setRules(TABLE, "zip -> city\nprefer edits for city");
        assertThat(readRepairedCity(client)).isEqualTo("edited");

        for (String id : List.of("2", "3")) {
          table.put(Key.of(id), Map.of("city", "later" + id));
          assertThat(readRepairedCity(client)).isEqualTo("later" + id);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bac4071",
        "87a2dff",
        "c930cca9",
        "06095eaa",
        "45a04ebf",
        "f46f5f96",
        "703d3f02",
        "0.3.0"
      })
  void decisionsExceptionsIndexesAndScheduleSurviveAnUpgrade(String release) throws IOException {
    try (LocalCluster cluster = restoreCluster(release)) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        checkOrdersAndSchedule(client);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"bac4071", "703d3f02"})
  @Timeout(120)
  void filesOfAnEarlierReleaseAreSplit(String release) throws IOException {
    try (LocalCluster cluster = restoreCluster(release)) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        Scheduler scheduler = client.getEnvironment().scheduler();
        var membership = new MembershipClient(client.getControllerClient());
        scheduler.await(membership.splitShards(12));
        while (!scheduler.await(membership.getRebalanceProgress()).getIsComplete()) {
          scheduler.sleep(Duration.ofMillis(100));
        }

        assertThat(client.openTable(ORDERS).getDescriptor().getShardCount()).isEqualTo(12);
        checkOrdersAndSchedule(client);
      }
    }
  }

  private static void checkOrdersAndSchedule(FdRepairClient client) {
    Table orders = client.openTable(ORDERS);
    PassClient passes = client.getPassClient();
    checkOrders(orders);
    checkIndexes(orders);
    checkDecisionsAndExceptions(orders, passes);
    checkDryRunAndArchivedLog(orders, passes);
    checkSchedule(client);
  }

  /** This release may find other violations in the rows that an earlier one has repaired. */
  @Test
  void firstRepairAfterAnUpgradeReadsAllRows() throws IOException {
    try (LocalCluster cluster = restoreCluster("06095eaa")) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        assertThat(
                Stream.generate(() ->
                        client.getPassClient().repairTable(TABLE, PassOptions.getDefaultInstance()))
                    .limit(2))
            .map(pass -> pass.getStatistics().getPlan())
            .containsExactly("full", "broadcast");
      }
    }
  }

  private static void checkOrders(Table orders) {
    Map<Integer, String> unrepairedPlans = Map.of(0, "wrong0", 1900, "newer");
    assertThat(orders.scan(Scan.ALL).toList())
        .hasSize(9_000)
        .allSatisfy(row -> {
          int id = Integer.parseInt(row.getText("id"));
          assertThat(row.getText("plan"))
              .isEqualTo(unrepairedPlans.getOrDefault(id, "plan" + id / 5));
          assertThat(row.getText("email")).isEqualTo((id == 1500 ? "edited" : id) + "@example.com");
        });
  }

  private static void checkIndexes(Table orders) {
    assertThat(orders.getDescriptor().getIndexesMap()).containsOnlyKeys("orders_email_idx");
    assertThat(lookUpIds(orders, "email", "7@example.com")).containsExactly("7");
    assertThat(lookUpIds(orders, "email", "edited@example.com")).containsExactly("1500");
    assertThat(lookUpIds(orders, "email", "1500@example.com")).isEmpty();
    assertThat(lookUpIds(orders, "plan", "plan1")).containsOnly("5", "6", "7", "8", "9");
  }

  private static List<String> lookUpIds(Table table, String column, String value) {
    return table
        .tryIndexLookup(Scan.ALL.withFilter(Filter.equalTo(column, value)))
        .orElseThrow()
        .stream()
        .map(row -> row.getText("id"))
        .toList();
  }

  private static void checkDecisionsAndExceptions(Table orders, PassClient passes) {
    ReviewReader review = orders.getReviewReader();
    assertThat(review.readDecisions(passes.getPass(ORDERS, 1), 1))
        .allMatch(decision -> decision.getRewrites() == 1 && decision.getConfidence() > 0.5)
        .map(decision -> decision.getChosen(0).getValue())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 20).mapToObj(account -> "plan" + account).toList());
    assertThat(review.listExceptions())
        .singleElement()
        .satisfies(exception -> {
          assertThat(exception.getId()).isEqualTo(findDecisionId(orders, "0"));
          assertThat(exception.getCells(0).getKeyList()).containsExactly("north", "0");
        });
  }

  private static void checkDryRunAndArchivedLog(Table orders, PassClient passes) {
    awaitCommit(passes, passes.startApply(ORDERS, 27));
    assertThat(readPlan(orders, "1900")).isEqualTo("plan380");

    awaitCommit(passes, passes.startReject(ORDERS, 1, List.of(findDecisionId(orders, "5"))));
    awaitCommit(passes, passes.startRepair(ORDERS, PassOptions.getDefaultInstance()));
    assertThat(readPlan(orders, "0")).isEqualTo("wrong0");
    assertThat(readPlan(orders, "5")).isEqualTo("wrong5");
    assertThat(passes.verifyTable(ORDERS, 0, _ -> {}).getViolations()).isZero();

    awaitCommit(passes, passes.startUndo(ORDERS, 3));
    assertThat(readPlan(orders, "500")).isEqualTo("wrong500");
  }

  private static void checkSchedule(FdRepairClient client) {
    assertThat(client.getPassClient().listPasses("events").getScheduleIntervalMillis())
        .isEqualTo(1_000);
    Table events = client.openTable("events");
    events.put(Key.of("1"), Map.of("code", "a", "label", "wrong"));
    Instant deadline = Instant.now().plusSeconds(60);
    while (!"A".equals(events.get(Key.of("1")).orElseThrow().getText("label"))) {
      assertThat(Instant.now()).as("a scheduled pass repairs the row").isBefore(deadline);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  private static void awaitCommit(PassClient passes, int pass) {
    assertThat(passes.awaitPass(ORDERS, pass, _ -> {}).getState()).isEqualTo(Pass.State.COMMITTED);
  }

  private static long findDecisionId(Table orders, String id) {
    return orders.getRewriteLog().findRewrites(Key.of("north", id)).stream()
        .filter(entry -> entry.pass() == 1)
        .collect(MoreCollectors.onlyElement())
        .decisionId();
  }

  private static String readPlan(Table orders, String id) {
    return orders.get(Key.of("north", id)).orElseThrow().getText("plan");
  }

  /** Returns the city that a dry run gives to an unedited row of the fixture's edited zip. */
  private static String readRepairedCity(FdRepairClient client) {
    PassOptions options = PassOptions.newBuilder().setDryRun(true).setMaxRewriteShare(1).build();
    int pass = client.getPassClient().repairTable(TABLE, options).getNumber();
    try (TableView view = client.openTable(TABLE).openAfterPass(pass)) {
      return view.get(Key.of("4")).orElseThrow().getText("city");
    }
  }

  /** Runs enough passes for the shards to archive the fixture's rewrite log. */
  private static void runPassesOnNewRows(FdRepairClient client) {
    for (int pass = 0; pass < 24; pass++) {
      String prefix = "new" + pass + "-";
      List<List<String>> rows =
          IntStream.range(0, 150)
              .mapToObj(row ->
                  List.of(
                      prefix + row, prefix + row / 5, row % 5 == 0 ? "wrong" : "town" + row / 5))
              .toList();
      client
          .getLoader()
          .loadRows(
              LoadRequest.of(TABLE, List.of(), List.of()),
              new ListRowSource(List.of("id", "zip", "city"), rows),
              _ -> {});
      PassOptions options = PassOptions.newBuilder().setMaxRewriteShare(1).build();
      assertThat(client.getPassClient().repairTable(TABLE, options).getStatistics().getRewrites())
          .isPositive();
    }
  }

  /** Returns two cells that the pass has rewritten. A client has edited the first one since. */
  private static List<String> readCities(Table table) {
    return Stream.of("0", "5")
        .map(id -> table.get(Key.of(id)).orElseThrow().getText("city"))
        .toList();
  }

  /** Combines the fixture's data directories with new credentials and free ports. */
  private LocalCluster restoreCluster(String release) throws IOException {
    ClusterDirectory created =
        LocalCluster.create(directory, 3, OptionalInt.empty()).getDirectory();
    created.writeConfig(
        ClusterConfig.of(FIXTURE_CLUSTER_ID, created.readConfig().nodes())
            .withFoundingVersion(ClusterVersion.MINIMUM));
    LocalCluster cluster = LocalCluster.open(directory);
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("/data-" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        String[] nodeAndPath = entry.getName().split("/", 2);
        Path file =
            cluster
                .getNode(Integer.parseInt(nodeAndPath[0]))
                .getDataDirectory()
                .resolve(nodeAndPath[1]);
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return cluster;
  }
}
