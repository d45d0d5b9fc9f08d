package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.proto.GroupPlacement;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest {
  private static final int GROUP_COUNT = 40;
  private static final int ROW_COUNT = 5 * GROUP_COUNT;
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();
  private static final List<String> FEED_COLUMNS = List.of("id", "time", "note", "action");

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void promisesHoldWhileFaultsInterruptSplits(long seed) {
    ScenarioResult result = FaultScenario.runSplitSeed(seed);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("added shards")).isPositive();
  }

  @Test
  void handleAndViewsOfBeforeTheSplitKeepWorking() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.admin.createIndex(TABLE, "city", "by_city");
    Pass pass = fixture.passes.repairTable(TABLE, REPAIR);
    Table table = openOutdatedHandle();
    List<RewriteEntry> log = ImmutableList.copyOf(table.getRewriteLog().readPass(1));
    List<DecisionRecord> decisions =
        ImmutableList.copyOf(table.getReviewReader().readDecisions(pass, 1));
    List<Row> rowsBefore = table.openBeforePass(1).scan(Scan.ALL).toList();
    List<Table> handles = Stream.generate(this::openOutdatedHandle).limit(7).toList();

    try (TableView pinned = table.pinVersion()) {
      fixture.splitShards(12);
      fixture.splitShards(36);
      handles.get(0).put(Key.of("new"), Map.of("zip", "other"));

      assertThat(pinned.count(Filter.ALL)).isEqualTo(ROW_COUNT);
    }
    assertThat(fixture.client.openTable(TABLE).getShardCount()).isEqualTo(36);
    assertThat(handles.get(1).get(Key.of("new"))).isPresent();
    assertThat(handles.get(2).getRewriteLog().readPass(1))
        .containsExactlyInAnyOrderElementsOf(log)
        .isNotEmpty();
    assertThat(handles.get(3).getReviewReader().readDecisions(pass, 1))
        .containsExactlyElementsOf(decisions)
        .isNotEmpty();
    assertThat(handles.get(4).getRewriteLog().findRewrites(Key.of("5"))).hasSize(1);
    assertThat(handles.get(5).openBeforePass(1).scan(Scan.ALL).toList())
        .containsExactlyInAnyOrderElementsOf(rowsBefore);
    assertThat(
            handles
                .get(6)
                .tryIndexLookup(new Scan(List.of("id"), Filter.equalTo("city", "city7"), 100)))
        .hasValueSatisfying(rows -> assertThat(rows).hasSize(5));
    try (TableView view = table.pinVersion()) {
      List<Row> rows = new ArrayList<>();
      for (int shard = 0; shard < table.getShardCount(); shard++) {
        for (Row row : view.scanShard(shard, Scan.ALL).toList()) {
          assertThat(table.getShard(Key.of(row.getText("id")))).isEqualTo(shard);
          rows.add(row);
        }
      }
      assertThat(rows).hasSize(ROW_COUNT + 1);
    }
  }

  @Test
  void cursorsTombstonesAndLoadsOutliveASplit() {
    loadFeed(IntStream.range(0, ROW_COUNT), "1", "first", "upsert");
    Table table = fixture.client.openTable(TABLE);
    ChangeCursor cursor = table.fetchCursor();
    loadFeed(IntStream.range(0, 20), "3", "", "delete");
    loadFeed(IntStream.range(20, 50), "2", "wrong", "upsert");

    fixture.splitShards(18);
    table.put(Key.of("199"), Map.of("note", "edited"));
    loadFeed(IntStream.range(0, 20), "2", "late", "upsert");

    try (TableView view = table.pinVersion();
        ChangeScan changes = view.scanChanges(cursor)) {
      assertThat(
              Streams.stream(changes)
                  .map(change -> change.getOperation() + " " + change.row().getText("id")))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.concat(IntStream.range(0, 50), IntStream.of(199))
                  .mapToObj(id -> (id < 20 ? "delete " : "upsert ") + id)
                  .toList());
    }
    assertThat(fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, 3, "", false)).getState())
        .isEqualTo(Pass.State.COMMITTED);
    assertThat(
            table.scan(Scan.ALL).toList().stream()
                .collect(Collectors.groupingBy(row -> row.getText("note"), Collectors.counting())))
        .isEqualTo(Map.of("first", 179L, "edited", 1L));
  }

  /** Each insert fails if it is applied twice, and the lost responses make clients repeat them. */
  @Test
  void writesThatAreRetriedAfterASplitApplyOnce() {
    fixture.loadDirtyTable(GROUP_COUNT);
    var isDone = new AtomicBoolean();
    List<CompletableFuture<Integer>> insertCounts = new ArrayList<>();
    for (int writer = 0; writer < 20; writer++) {
      Table table = openOutdatedHandle();
      String prefix = "writer" + writer + "-";
      insertCounts.add(
          fixture
              .client
              .getEnvironment()
              .scheduler()
              .startTask(
                  "insert",
                  () -> {
                    int count = 0;
                    while (!isDone.get()) {
                      assertThat(table.write(Mutation.insert(Key.of(prefix + count++)))).isTrue();
                      fixture.client.getEnvironment().scheduler().sleep(Duration.ofMillis(20));
                    }
                    return count;
                  }));
    }
    fixture.simulation.runFor(Duration.ofMillis(200));
    int firstWriterId = 4;
    fixture.simulation.getNetwork().setPartition((_, target) -> target >= firstWriterId);

    fixture.splitShards(12);
    fixture.simulation.getNetwork().healPartition();
    fixture.simulation.runFor(Duration.ofSeconds(5));
    isDone.set(true);

    int insertCount =
        insertCounts.stream().mapToInt(fixture.client.getEnvironment().scheduler()::await).sum();
    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL))
        .isEqualTo(ROW_COUNT + insertCount);
  }

  @Test
  void loadThatUploadsDuringASplitSendsItsRowsAgain() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method ->
            method.equals(LoadMethods.APPEND_BATCH.name())
                    && fixture.cluster.getShardMap().getShardCount() == 6
                ? Duration.ofSeconds(3)
                : Duration.ZERO);
    fixture.runOnNextRequest(
        LoadMethods.OPEN_SHARD.name(),
        () -> {
          var _ = new MembershipClient(fixture.client.getControllerClient()).splitShards(12);
        });

    fixture.loadDirtyTable(2 * GROUP_COUNT);

    Table table = fixture.client.openTable(TABLE);
    assertThat(table.getShardCount()).isEqualTo(12);
    assertThat(table.getDescriptor().getVersion()).isEqualTo(3);
    assertThat(IntStream.range(0, 2 * ROW_COUNT))
        .allMatch(id -> table.get(Key.of(Integer.toString(id))).isPresent());
    assertThat(table.count(Filter.ALL)).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void splitWithSlowRoundsPausesTheWritesOnce() {
    fixture.loadDirtyTable(GROUP_COUNT);
    var requestCount = new AtomicInteger();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> {
          if (!method.equals("shard.split")) {
            return Duration.ZERO;
          }
          requestCount.incrementAndGet();
          return Duration.ofMillis(1_500);
        });

    fixture.splitShards(12);

    int parentCount = 6;
    assertThat(requestCount.get()).isLessThanOrEqualTo(3 * parentCount);
    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL)).isEqualTo(ROW_COUNT);
  }

  @Test
  void replicasMoveOnlyAfterARunningSplit() {
    try (var resizable = ClusterFixture.createResizable(1, 4, 4)) {
      resizable.loadDirtyTable(GROUP_COUNT);
      resizable
          .simulation
          .getNetwork()
          .setRequestDelays(
              method -> method.equals("shard.split") ? Duration.ofMillis(1_500) : Duration.ZERO);
      var hasStarted = new AtomicBoolean();
      resizable.runOnNextRequest("shard.split", () -> hasStarted.set(true));
      resizable.startSplit(16);
      resizable.simulation.runUntil(hasStarted::get, Duration.ofSeconds(30));
      List<GroupPlacement> placements =
          resizable.cluster.getShardMap().getChanges().getPlacementsList();

      var _ = new MembershipClient(resizable.client.getControllerClient()).removeNodes(List.of(3));
      resizable.simulation.runFor(Duration.ofSeconds(3));

      assertThat(resizable.getRebalanceProgress().getLeavingNodeIdsList()).containsExactly(3);
      assertThat(resizable.cluster.getShardMap().getChanges().getPlacementsList())
          .isEqualTo(placements);
      resizable.awaitBalance();
      assertThat(resizable.cluster.getShardMap().listNodes()).containsExactly(0, 1, 2);
    }
  }

  @Test
  void fullDisksAbortTheSplitUntilTheyHaveSpace() {
    fixture.loadDirtyTable(GROUP_COUNT);
    fixture.runOnNextRequest("shard.split", () -> setFreeBytes(32 << 20));
    fixture.startSplit(12);
    fixture.simulation.runFor(Duration.ofSeconds(8));

    assertThat(fixture.getRebalanceProgress().getSplitError()).contains("full");
    Table table = fixture.client.openTable(TABLE);
    table.put(Key.of("new"), Map.of("zip", "other"));

    setFreeBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    fixture.awaitBalance();
    assertThat(table.count(Filter.ALL)).isEqualTo(ROW_COUNT + 1);
  }

  @Test
  void splitThatWouldNotFitWritesNoFile() {
    fixture.loadDirtyTable(20_000);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    long segmentCount = countSegmentFiles();
    setFreeBytes((128 << 20) + fixture.cluster.getDisk(0).getUsedBytes() / 2);
    fixture.startSplit(12);
    fixture.simulation.runFor(Duration.ofSeconds(8));

    assertThat(fixture.getRebalanceProgress().getSplitError()).contains("the split needs");
    assertThat(countSegmentFiles()).isEqualTo(segmentCount);
  }

  @Test
  void wrongShardCountsAreRefused() {
    assertThatThrownBy(() -> fixture.startSplit(9))
        .hasMessageContaining("a multiple of the cluster's 6 shards");
    assertThatThrownBy(() -> fixture.startSplit(0))
        .hasMessageContaining("a multiple of the cluster's 6 shards");
    assertThatThrownBy(() -> fixture.startSplit(102)).hasMessageContaining("at most 96 shards");
    assertThat(fixture.getRebalanceProgress().getIsComplete()).isTrue();
  }

  /** The handle has a client of its own, which learns of no split until it is used. */
  private Table openOutdatedHandle() {
    return fixture.cluster.connectClient(fixture.cluster.startClientProcess()).openTable(TABLE);
  }

  private long countSegmentFiles() {
    return fixture.cluster.getDisk(0).listFiles().stream()
        .filter(file -> file.toString().endsWith(".segment"))
        .count();
  }

  private void setFreeBytes(long byteCount) {
    IntStream.range(0, 3)
        .mapToObj(fixture.cluster::getDisk)
        .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + byteCount));
  }

  private void loadFeed(IntStream ids, String time, String note, String action) {
    var source =
        new ListRowSource(
            FEED_COLUMNS,
            ids.mapToObj(id -> List.of(Integer.toString(id), time, note, action)).toList());
    var _ =
        fixture
            .client
            .getLoader()
            .loadRows(
                LoadRequest.of(TABLE, List.of("id"), List.of())
                    .withIfNewerColumn("time")
                    .withDeleteCondition("action", "delete"),
                source,
                _ -> {});
  }
}
