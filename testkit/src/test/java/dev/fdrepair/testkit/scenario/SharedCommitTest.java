package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Loads that share a commit have the effects and the counts of one load after another. */
class SharedCommitTest {
  private static final List<String> COLUMNS = List.of("id", "value", "op");
  private static final LoadRequest REQUEST =
      LoadRequest.of(TABLE, List.of(), List.of()).withDeleteCondition("op", "d");
  private static final int NODE_COUNT = 3;
  private static final int FEED_COUNT = 8;
  private static final int KEY_COUNT = 40;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("fdrepair.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void historyExplainsTheRowsAndCountsAfterRefusalsAndFaults(long seed) {
    var random = new Random(seed * 7919);
    try (ClusterFixture fixture = createFixture(seed)) {
      List<List<List<String>>> feeds = new ArrayList<>();
      List<CompletableFuture<Optional<LoadResult>>> results = new ArrayList<>();
      int refusedFeed = random.nextInt(2 * FEED_COUNT);
      for (int feed = 0; feed < FEED_COUNT; feed++) {
        feeds.add(createRows(random, feed));
        results.add(
            startLoad(
                    fixture.client,
                    REQUEST.withLoadId("" + feed),
                    feeds.getLast(),
                    feed == refusedFeed)
                .handle((result, _) -> Optional.ofNullable(result)));
      }
      int node = random.nextInt(NODE_COUNT);
      fixture.runOnNextRequest(
          random.nextBoolean() ? "admin.commitLoad" : "admin.awaitLoadBegin",
          () ->
              fixture.simulation.schedule(
                  Duration.ofMillis(random.nextInt(80)),
                  fixture.cluster.getProcess(node)::losePower));
      fixture.simulation.runFor(Duration.ofSeconds(3));
      fixture.cluster.startNode(node);
      List<Optional<LoadResult>> outcomes = awaitAll(fixture, results);

      Map<String, String> expectedRows = new TreeMap<>(Map.of("k", "initial"));
      List<LoadRecord> loads = fixture.admin.getLoadHistory(TABLE).getLoadsList();
      for (LoadRecord load : loads.subList(1, loads.size())) {
        int feed = Integer.parseInt(load.getLoadId());
        assertThat(load.getCounts().getInserted())
            .isEqualTo(applyRows(feeds.get(feed), expectedRows));
        assertThat(load.getTableVersion()).isEqualTo(load.getNumber());
        assertThat(outcomes.get(feed).map(LoadResult::number)).hasValue(load.getNumber());
      }
      assertThat(loads).hasSize(refusedFeed < FEED_COUNT ? FEED_COUNT : FEED_COUNT + 1);
      assertThat(loads).map(LoadRecord::getLogicalTime).isSorted().doesNotHaveDuplicates();
      assertThat(readRows(fixture)).isEqualTo(expectedRows);
    }
  }

  @Test
  void undoRevertsOneLoadOfASharedCommit() {
    try (ClusterFixture fixture = createFixture(1)) {
      List<LoadResult> results =
          loadTogether(
              fixture,
              REQUEST,
              IntStream.range(0, 3)
                  .mapToObj(feed ->
                      List.of(List.of("k", "v" + feed, "u"), List.of("own" + feed, "x", "u")))
                  .toList());
      int lastFeed =
          results.indexOf(
              results.stream().max(Comparator.comparingInt(LoadResult::number)).orElseThrow());
      int middleFeed = results.stream().map(LoadResult::number).toList().indexOf(3);

      undoLoad(fixture, 3);

      assertThat(readRows(fixture))
          .hasSize(3)
          .containsEntry("k", "v" + lastFeed)
          .doesNotContainKey("own" + middleFeed);
    }
  }

  @Test
  void conditionalLoadsCountWhatEarlierLoadsOfTheCommitHaveWritten() {
    try (ClusterFixture fixture = createFixture(1)) {
      List<List<String>> rows = List.of(List.of("new", "5", "u"));

      List<LoadResult> results =
          loadTogether(fixture, REQUEST.withIfNewerColumn("value"), List.of(rows, rows, rows));

      assertThat(results).allMatch(LoadResult::isSkippedRowCountExact);
      assertThat(results).map(LoadResult::skippedRowCount).containsExactlyInAnyOrder(0L, 1L, 1L);
    }
  }

  @Test
  void nearDuplicateOfAnEarlierLoadOfTheCommitIsRefused() {
    try (ClusterFixture fixture = createFixture(1)) {
      assertThatThrownBy(() ->
              loadTogether(
                  fixture,
                  REQUEST,
                  List.of(List.of(List.of("a7", "x", "u")), List.of(List.of("a7 ", "x", "u")))))
          .hasMessageContaining("near duplicates");
    }
  }

  @Test
  void stagedMembersSurviveCheckpointsAndAPowerLossOfAllNodes() {
    try (ClusterFixture fixture = createFixture(1)) {
      var isReleased = new CompletableFuture<Boolean>();
      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
      for (int feed = 0; feed < 3; feed++) {
        var source =
            new ListRowSource(
                COLUMNS, List.of(List.of("k", "v" + feed, "u"), List.of("own" + feed, "x", "u")));
        loads.add(
            scheduler.startTask(
                "feed",
                () ->
                    fixture
                        .client
                        .getLoader()
                        .withRejects(0, _ -> scheduler.await(isReleased))
                        .loadRows(REQUEST, source, _ -> {})));
        fixture.simulation.runFor(Duration.ofSeconds(1));
      }
      Table table = fixture.client.openTable(TABLE);
      for (int write = 0; write < 500; write++) {
        table.put(Key.of("k"), Map.of("value", "edit" + write));
      }
      IntStream.range(0, NODE_COUNT).forEach(node -> fixture.cluster.getProcess(node).losePower());
      IntStream.range(0, NODE_COUNT).forEach(fixture.cluster::startNode);
      fixture.cluster.awaitReady();

      isReleased.complete(true);

      assertThat(awaitAll(fixture, loads)).map(LoadResult::number).containsExactly(2, 3, 4);
      assertOneDecision(fixture);
      assertThat(readRows(fixture)).hasSize(4).containsEntry("k", "v2");
    }
  }

  @Test
  void slowMembersOfLiveClientsShareTheCommit() {
    try (ClusterFixture fixture = createFixture(1)) {
      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
      for (int feed = 0; feed < 4; feed++) {
        Duration stagingTime = Duration.ofSeconds(5 + 30L * feed);
        var source = new ListRowSource(COLUMNS, List.of(List.of("own" + feed, "x", "u")));
        loads.add(
            scheduler.startTask(
                "feed",
                () ->
                    fixture
                        .client
                        .getLoader()
                        .withRejects(0, _ -> scheduler.sleep(stagingTime))
                        .loadRows(REQUEST, source, _ -> {})));
        fixture.simulation.runFor(Duration.ofSeconds(1));
      }

      assertThat(awaitAll(fixture, loads)).map(LoadResult::number).containsExactly(2, 3, 4, 5);
      assertOneDecision(fixture);
    }
  }

  @Test
  void memberOfAKilledClientIsExcluded() {
    try (ClusterFixture fixture = createFixture(1)) {
      SimulatedProcess process = fixture.cluster.startClientProcess();
      CompletableFuture<LoadResult> laterLoad;
      try (LoadOperation first = fixture.admin.beginSharedLoad(TABLE, "")) {
        LoadOperation member =
            fixture.cluster.connectClient(process).getAdminClient().beginSharedLoad(TABLE, "");
        assertThat(member.getMembership().getFirstOperationId()).isEqualTo(first.getOperationId());
        assertThat(member.getLoadToken()).isNotEqualTo(first.getLoadToken());
        process.kill();
        laterLoad = startLoad(fixture.client, REQUEST, List.of(List.of("k", "later", "u")), false);
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(first.commit().getVersion()).isEqualTo(2);
      }

      assertThat(awaitAll(fixture, List.of(laterLoad)).getFirst().table().getVersion())
          .isEqualTo(3);
      assertThat(readRows(fixture)).isEqualTo(Map.of("k", "later"));
    }
  }

  private static ClusterFixture createFixture(long seed) {
    var fixture = new ClusterFixture(seed, NODE_COUNT);
    fixture.loadRows(List.of("id", "value"), List.of(List.of("k", "initial")));
    return fixture;
  }

  private static List<List<String>> createRows(Random random, int feed) {
    return IntStream.range(0, KEY_COUNT)
        .filter(_ -> random.nextBoolean())
        .mapToObj(key -> List.of("k" + key, "v" + feed, random.nextInt(3) == 0 ? "d" : "u"))
        .toList();
  }

  /** Returns the number of inserted rows. */
  private static long applyRows(List<List<String>> rows, Map<String, String> table) {
    long insertedCount = 0;
    for (List<String> row : rows) {
      if (row.get(2).equals("d")) {
        table.remove(row.getFirst());
      } else if (table.put(row.getFirst(), row.get(1)) == null) {
        insertedCount++;
      }
    }
    return insertedCount;
  }

  /** Holds the lock until all feeds are uploaded, and checks that they have one decision. */
  private static List<LoadResult> loadTogether(
      ClusterFixture fixture, LoadRequest request, List<List<List<String>>> feeds) {
    List<CompletableFuture<LoadResult>> loads;
    try (var _ = fixture.admin.beginLoad(TABLE)) {
      loads = feeds.stream().map(rows -> startLoad(fixture.client, request, rows, false)).toList();
      fixture.simulation.runFor(Duration.ofMillis(500));
    }
    List<LoadResult> results = awaitAll(fixture, loads);
    assertOneDecision(fixture);
    return results;
  }

  private static void assertOneDecision(ClusterFixture fixture) {
    assertThat(
            fixture.admin.getLoadHistory(TABLE).getLoadsList().stream()
                .skip(1)
                .map(LoadRecord::getTimeMillis)
                .distinct())
        .hasSize(1);
  }

  private static CompletableFuture<LoadResult> startLoad(
      FdRepairClient client, LoadRequest request, List<List<String>> rows, boolean isRefused) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    return scheduler.startTask(
        "feed",
        () ->
            client
                .getLoader()
                .withRejects(
                    0,
                    _ -> {
                      if (isRefused) {
                        throw new FdRepairException(
                            ErrorCode.INVALID_INPUT, "refused after staging");
                      }
                    })
                .loadRows(request, new ListRowSource(COLUMNS, rows), _ -> {}));
  }

  private static <T> List<T> awaitAll(ClusterFixture fixture, List<CompletableFuture<T>> futures) {
    return fixture.client.getEnvironment().scheduler().await(Futures.collectResults(futures));
  }

  private static void undoLoad(ClusterFixture fixture, int number) {
    Pass pass = fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, number, "", false));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
  }

  private static Map<String, String> readRows(ClusterFixture fixture) {
    return fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
        .collect(Collectors.toMap(row -> row.getText("id"), row -> row.getText("value")));
  }
}
