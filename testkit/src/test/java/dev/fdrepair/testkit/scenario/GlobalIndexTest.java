package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.transaction.TransactionWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups by a column with a created index. */
class GlobalIndexTest {
  private static final int ROW_COUNT = 300;
  private static final List<String> COLUMNS = List.of("id", "zip", "phone");

  @ParameterizedTest
  @ValueSource(ints = {5, 12})
  void lookupAsksOnlyTheGlobalIndexAndTheShardsOfItsRows(int nodeCount) {
    try (var fixture = new ClusterFixture(1, nodeCount)) {
      // This handle precedes the index.
      Table table = createTable(fixture);

      awaitGlobalIndex(fixture, table);

      assertThat(
              listRequests(
                  fixture, () -> assertThat(findKeys(table, "phone7")).containsExactly("7")))
          .containsExactly("rows.findShards", "rows.lookUp");
      assertThat(listRequests(fixture, () -> assertThat(findKeys(table, "absent")).isEmpty()))
          .containsExactly("rows.findShards");
    }
  }

  @Test
  void lookupSeesEveryWriteLoadPassAndUndo() {
    try (var fixture = new ClusterFixture(2, 5)) {
      Table table = createTable(fixture);
      awaitGlobalIndex(fixture, table);

      table.put(Key.of("new"), Map.of("phone", "written"));
      assertFoundBeforeAndAfterBuild(fixture, table, "written", "new");

      fixture.loadRows(
          COLUMNS,
          List.of(
              List.of("1", "shared", "loaded"),
              List.of("2", "shared", "loaded"),
              List.of("3", "shared", "other")));
      assertFoundWithoutBroadcast(fixture, table, "loaded", "1", "2");

      fixture.admin.setRules(TABLE, "zip -> phone\nprotect zip");
      int pass =
          fixture
              .passes
              .repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build())
              .getNumber();
      assertFoundWithoutBroadcast(fixture, table, "loaded", "1", "2", "3");

      var _ = fixture.awaitPass(fixture.passes.startUndo(TABLE, pass));
      assertFoundWithoutBroadcast(fixture, table, "other", "3");
    }
  }

  @Test
  void smallCommitCostsAboutTwoRequestsPerShard() {
    try (var fixture = new ClusterFixture(6, 8)) {
      Table table = createTable(fixture);
      awaitGlobalIndex(fixture, table);
      fixture.loadRows(COLUMNS, List.of(List.of("1", "zip", "first")));
      fixture.loadRows(COLUMNS, List.of(List.of("2", "zip", "second")));

      List<String> requests =
          listRequests(
              fixture,
              () -> {
                assertThat(findKeys(table, "first")).containsExactly("1");
                assertThat(findKeys(table, "second")).containsExactly("2");
                for (int row = 3; row < ROW_COUNT; row++) {
                  assertThat(findKeys(table, "phone" + row)).containsExactly("" + row);
                }
              });

      assertThat(Collections.frequency(requests, "rows.lookUp")).isEqualTo(ROW_COUNT - 1);
      assertThat(requests)
          .filteredOn(method -> method.startsWith("globalIndex."))
          .hasSizeLessThanOrEqualTo(2 * table.getShardCount() + 2);
    }
  }

  @Test
  void buildReadsOnlyTheShardsThatHaveValuesForItsPart() {
    try (var fixture = new ClusterFixture(6, 12)) {
      fixture.loadRows(
          COLUMNS, List.of(List.of("0", "zip", "phone0"), List.of("1", "zip", "other")));
      fixture.admin.createIndex(TABLE, "phone", "phones");
      Table table = fixture.client.openTable(TABLE);

      List<String> requests = listRequests(fixture, () -> awaitGlobalIndex(fixture, table));

      assertThat(requests)
          .filteredOn(method -> method.startsWith("globalIndex."))
          .hasSizeLessThanOrEqualTo(6 * table.getShardCount());
      assertFoundWithoutBroadcast(fixture, table, "other", "1");
    }
  }

  /** The new part must not rely on what the shards had at the time of the first builds. */
  @Test
  void rebuiltPartHasTheWritesSinceTheFirstBuilds() {
    try (var fixture = new ClusterFixture(6, 8)) {
      fixture.loadRows(COLUMNS, List.of(List.of("0", "zip", "phone0")));
      fixture.admin.createIndex(TABLE, "phone", "phones");
      Table table = fixture.client.openTable(TABLE);
      awaitGlobalIndex(fixture, table);
      table.put(Key.of("new"), Map.of("phone", "written"));

      int node = findPartLeader(fixture, table, "written");
      fixture.cluster.getProcess(node).kill();
      fixture.simulation.runFor(Duration.ofSeconds(3));
      assertThat(findKeys(table, "written")).containsExactly("new");
      fixture.simulation.runFor(Duration.ofSeconds(1));

      assertFoundWithoutBroadcast(fixture, table, "written", "new");
    }
  }

  /** The values move between the rows, so a stale part would name the wrong shards. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void lookupsStayCompleteThroughCommitsLeaderChangesAndNewIndexes(int seed) {
    var random = new Random(seed);
    try (var fixture = new ClusterFixture(seed, 5)) {
      Table table = createTable(fixture);
      awaitGlobalIndex(fixture, table);
      Map<String, String> phonesByKey = new HashMap<>();
      for (int step = 0; step < 40; step++) {
        String key = "" + (1 + random.nextInt(50));
        String phone = "moved" + random.nextInt(12);
        boolean dropsIndex = random.nextInt(8) == 0;
        if (dropsIndex) {
          fixture.admin.dropIndex(TABLE, "phones");
          fixture.loadRows(COLUMNS, List.of(List.of("0", "zip" + step, "phone0")));
        } else if (random.nextInt(8) == 0) {
          int node = random.nextInt(5);
          fixture.cluster.getProcess(node).losePower();
          fixture.cluster.startNode(node);
          fixture.cluster.awaitReady();
        }
        if (dropsIndex || random.nextInt(3) == 0) {
          table.put(Key.of(key), Map.of("phone", phone));
        } else {
          fixture.loadRows(COLUMNS, List.of(List.of(key, "zip", phone)));
        }
        phonesByKey.put(key, phone);
        if (dropsIndex) {
          fixture.admin.createIndex(TABLE, "phone", "phones");
        }
        fixture.simulation.runFor(Duration.ofMillis(random.nextInt(500)));
        for (String sought : List.of(phone, "moved" + random.nextInt(12))) {
          assertThat(findKeys(table, sought))
              .containsExactlyInAnyOrderElementsOf(
                  Maps.filterValues(phonesByKey, sought::equals).keySet());
        }
      }
    }
  }

  @Test
  void nextLeaderAnnouncesAWriteThatItsClientHasAbandoned() {
    try (var fixture = new ClusterFixture(3, 5)) {
      Table table = createTable(fixture);
      awaitGlobalIndex(fixture, table);
      Key key = Key.of("abandoned");
      int leader =
          fixture.client.getControllerClient().getRouter().getPresumedLeader(table.getShard(key));
      // The value's part stays on another node.
      String phone =
          IntStream.range(0, 100)
              .mapToObj(index -> "written" + index)
              .filter(value -> findPartLeader(fixture, table, value) != leader)
              .findFirst()
              .orElseThrow();
      SimulatedProcess writer = fixture.cluster.startClientProcess();
      Table writerTable = fixture.cluster.connectClient(writer).openTable(TABLE);
      SimulatedNetwork network = fixture.simulation.getNetwork();
      network.setRequestDelays(
          method -> Duration.ofHours(method.equals("globalIndex.addValues") ? 1 : 0));
      fixture.runOnNextRequest(
          "globalIndex.addValues",
          () -> {
            writer.kill();
            fixture.cluster.getProcess(leader).losePower();
            network.setRequestDelays(_ -> Duration.ZERO);
          });

      var _ = writerTable.writeAsync(Mutation.put(key).set("phone", phone));
      fixture.simulation.runFor(Duration.ofSeconds(8));

      assertThat(table.get(key)).isPresent();
      assertThat(
              listRequests(
                  fixture, () -> assertThat(findKeys(table, phone)).containsExactly("abandoned")))
          .containsExactly("rows.findShards", "rows.lookUp");
    }
  }

  @Test
  void droppedIndexLeavesLookupsComplete() {
    try (var fixture = new ClusterFixture(4, 5)) {
      Table table = createTable(fixture);
      awaitGlobalIndex(fixture, table);

      fixture.admin.dropIndex(TABLE, "phones");
      for (int row = 0; row < 20; row++) {
        table.put(Key.of("new" + row), Map.of("phone", "written" + row));
        assertThat(findKeys(table, "written" + row)).containsExactly("new" + row);
      }
      fixture.loadRows(COLUMNS, List.of(List.of("1", "zip", "loaded")));

      assertThat(listRequests(fixture, () -> table.put(Key.of("1"), Map.of("phone", "last"))))
          .containsExactly("rows.write");
      assertThat(findKeys(table, "last")).containsExactly("1");
    }
  }

  @Test
  void indexAndTransactionsFollowASplit() {
    try (var fixture = new ClusterFixture(5, 5)) {
      Table table = createTable(fixture);
      awaitGlobalIndex(fixture, table);
      TransactionWorkload workload = TransactionWorkload.start(fixture.client, "accounts", 1, null);
      fixture.simulation.runFor(Duration.ofSeconds(1));

      fixture.splitShards(2 * table.getShardCount());
      table.put(Key.of("new"), Map.of("phone", "written"));
      fixture.simulation.runFor(Duration.ofSeconds(1));

      assertThat(workload.finish().findViolations()).isEmpty();
      assertFoundBeforeAndAfterBuild(fixture, table, "written", "new");
    }
  }

  private static Table createTable(ClusterFixture fixture) {
    fixture.loadRows(
        COLUMNS,
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> List.of("" + row, "zip" + row, "phone" + row))
            .toList());
    Table table = fixture.client.openTable(TABLE);
    fixture.admin.createIndex(TABLE, "phone", "phones");
    fixture.simulation.runFor(Duration.ofSeconds(1));
    return table;
  }

  /** The first lookup may only learn of the index, and the second starts the builds. */
  private static void awaitGlobalIndex(ClusterFixture fixture, Table table) {
    for (int lookup = 0; lookup < 2; lookup++) {
      assertThat(findKeys(table, "phone0")).containsExactly("0");
      fixture.simulation.runFor(Duration.ofSeconds(2));
    }
  }

  private static void assertFoundBeforeAndAfterBuild(
      ClusterFixture fixture, Table table, String phone, String... expectedKeys) {
    Runnable lookup =
        () -> assertThat(findKeys(table, phone)).containsExactlyInAnyOrder(expectedKeys);
    lookup.run();
    awaitGlobalIndex(fixture, table);
    assertThat(listRequests(fixture, lookup)).hasSizeLessThanOrEqualTo(1 + expectedKeys.length);
  }

  private static void assertFoundWithoutBroadcast(
      ClusterFixture fixture, Table table, String phone, String... expectedKeys) {
    assertThat(
            listRequests(
                fixture,
                () -> assertThat(findKeys(table, phone)).containsExactlyInAnyOrder(expectedKeys)))
        .filteredOn(method -> method.startsWith("rows."))
        .hasSizeLessThanOrEqualTo(1 + expectedKeys.length);
  }

  private static int findPartLeader(ClusterFixture fixture, Table table, String phone) {
    int shard = Hashes.getBucket(GlobalIndexes.hashValue(Value.of(phone)), table.getShardCount());
    return fixture.client.getControllerClient().getRouter().getPresumedLeader(shard);
  }

  private static List<String> findKeys(Table table, String phone) {
    return table.scan(Scan.ALL.withFilter(Filter.equalTo("phone", phone))).stream()
        .map(row -> requireNonNull(row.getText("id")))
        .toList();
  }

  private static List<String> listRequests(ClusterFixture fixture, Runnable action) {
    List<String> methods = new ArrayList<>();
    fixture.simulation.getNetwork().setRequestListener(methods::add);
    action.run();
    return methods.stream()
        .filter(method -> method.startsWith("rows.") || method.startsWith("globalIndex."))
        .toList();
  }
}
