package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads send their rows without the table's lock, and commit one after another. */
class ConcurrentLoadTest {
  private static final List<String> COLUMNS = List.of("id", "zip", "city");
  private static final LoadRequest REQUEST = LoadRequest.of(TABLE, List.of(), List.of());
  private static final int NODE_COUNT = 3;
  private static final int FEED_ROW_COUNT = 50;

  private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);
  private final Scheduler scheduler = fixture.client.getEnvironment().scheduler();
  private final AtomicInteger readCount = new AtomicInteger();

  @BeforeEach
  void createTable() {
    fixture.loadDirtyTable(1);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void thirtyLoadsReadTheirInputsOnceAndAtTheSameTime() {
    long startNanos = scheduler.getNanoTime();

    List<LoadResult> results = awaitAll(startFeeds(30, Duration.ofMinutes(1)));

    assertThat(Duration.ofNanos(scheduler.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMinutes(2));
    assertThat(readCount).hasValue(30);
    assertThat(results).map(result -> result.table().getVersion()).doesNotHaveDuplicates();
    assertFeedCount(30);
  }

  @Test
  void smallLoadTakesOneFileRequestAndOneChunkPerFollower() {
    List<String> methods = new ArrayList<>();
    fixture.simulation.getNetwork().setRequestListener(methods::add);

    var _ = awaitAll(startFeeds(1, Duration.ZERO));

    int followerCount = 2 * fixture.client.getControllerClient().getShardMap().getShardCount();
    assertThat(methods).filteredOn("files.fetch"::equals).hasSize(followerCount);
    assertThat(methods).filteredOn("files.readChunk"::equals).hasSize(followerCount);
  }

  @Test
  void loadsWhoseUploadsEndSecondsApartShareOneCommit() {
    var _ =
        awaitAll(
            IntStream.range(0, 30)
                .mapToObj(feed ->
                    startFeed(fixture.client, REQUEST, feed, Duration.ofSeconds(10 + 4L * feed)))
                .toList());

    assertThat(countCommits()).isOne();
    assertFeedCount(30);
  }

  @Test
  void longerLoadsAtMostDoubleTheTimeOfAShortOne() {
    List<CompletableFuture<LoadResult>> longLoads = startFeeds(3, Duration.ofMinutes(1));
    CompletableFuture<LoadResult> shortLoad =
        startFeed(fixture.client, REQUEST, 3, Duration.ofSeconds(2));

    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.admin.getLoadHistory(TABLE).getLoadsList()).hasSize(2);
    assertThat(shortLoad).isCompleted();
    var _ = awaitAll(longLoads);
    assertFeedCount(4);
  }

  /** After 63 s, the first loads have waited for longer than one request does. */
  @ParameterizedTest
  @ValueSource(ints = {10, 63})
  void waitingLoadsCommitInTheOrderOfTheirUploads(int lockSeconds) {
    List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    try (var _ = fixture.admin.beginLoad(TABLE)) {
      for (int feed = 0; feed < 8; feed++) {
        loads.add(startFeed(fixture.client, REQUEST, feed, Duration.ZERO));
        fixture.simulation.runFor(Duration.ofMillis(730));
      }
      fixture.simulation.runFor(Duration.ofSeconds(lockSeconds).minusMillis(8 * 730));
    }

    assertThat(awaitAll(loads)).map(LoadResult::number).isSorted();
    assertThat(countCommits()).isOne();
  }

  @Test
  void waitingLoadsKeepTheirOrderUnderANewLeaderOfTheController() {
    List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    try (var _ = fixture.admin.beginLoad(TABLE)) {
      for (int feed = 0; feed < 6; feed++) {
        loads.add(startFeed(connectClient(), REQUEST, feed, Duration.ZERO));
        fixture.simulation.runFor(Duration.ofMillis(730));
      }
      int leader = fixture.cluster.getStatus().getControllerLeader();
      fixture.cluster.getProcess(leader).kill();
      fixture.cluster.startNode(leader);
      fixture.simulation.runFor(Duration.ofSeconds(10));
    }

    assertThat(awaitAll(loads)).map(LoadResult::number).isSorted();
  }

  @Test
  void loadsThatARefusedOneExcludesKeepTheirOrder() {
    List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    CompletableFuture<LoadResult> refusedLoad;
    try (var _ = fixture.admin.beginLoad(TABLE)) {
      BulkLoader loader =
          fixture
              .client
              .getLoader()
              .withRejects(
                  0,
                  _ -> {
                    scheduler.sleep(Duration.ofSeconds(1));
                    throw new FdRepairException(ErrorCode.INVALID_INPUT, "refused");
                  });
      var rows = new ListRowSource(COLUMNS, List.of(List.of("refused", "zip", "city")));
      refusedLoad = scheduler.startTask("refused", () -> loader.loadRows(REQUEST, rows, _ -> {}));
      for (int feed = 0; feed < 4; feed++) {
        // The earlier loads are larger, so their repeated uploads end later.
        loads.add(startFeed(fixture.client, REQUEST, feed, Duration.ofSeconds(4L - feed)));
        fixture.simulation.runFor(Duration.ofSeconds(5));
      }
    }

    assertThat(awaitAll(loads)).map(LoadResult::number).isSorted();
    assertThat(refusedLoad).isCompletedExceptionally();
    assertThat(readCount).hasValue(8);
    assertFeedCount(4);
  }

  @Test
  void excludedLoadThatIsRefusedItselfDelaysNoLaterOne() {
    try (var first = fixture.admin.beginSharedLoad(TABLE, "");
        var second = fixture.admin.beginSharedLoad(TABLE, "")) {
      first.abort("refused");
      second.abort("refused");
      assertThat(second.isExcluded()).isTrue();
    }
    CompletableFuture<LoadResult> load = startFeed(fixture.client, REQUEST, 0, Duration.ZERO);

    fixture.simulation.runFor(LoadOperation.LEASE_DURATION.dividedBy(2));

    assertThat(load).isCompleted();
    assertFeedCount(1);
  }

  @Test
  void killedClientOfAWaitingLoadDelaysTheNextOneByOneLease() {
    SimulatedProcess process = fixture.cluster.startClientProcess();
    try (var _ = fixture.admin.beginLoad(TABLE)) {
      var _ = startFeed(fixture.cluster.connectClient(process), REQUEST, 0, Duration.ZERO);
      fixture.simulation.runFor(Duration.ofSeconds(1));
      process.kill();
      fixture.simulation.runFor(Duration.ofSeconds(5));
    }
    CompletableFuture<LoadResult> load = startFeed(fixture.client, REQUEST, 1, Duration.ZERO);

    fixture.simulation.runFor(LoadOperation.LEASE_DURATION);

    assertThat(load).isCompleted();
    assertFeedCount(1);
  }

  @Test
  void waitingLoadThatIsRejectedDelaysNoOther() {
    CompletableFuture<LoadOperation> rejectedLoad;
    try (LoadOperation first = fixture.admin.beginLoad(TABLE)) {
      var expectedTable =
          new ExpectedTable(first.getTable().getTableId(), first.getTable().getVersion());
      rejectedLoad =
          scheduler.startTask(
              "load", () -> fixture.admin.withExpectedTable(expectedTable).beginLoad(TABLE));
      fixture.simulation.runFor(Duration.ofSeconds(1));
      first.commit();
    }
    CompletableFuture<LoadResult> load = startFeed(fixture.client, REQUEST, 0, Duration.ZERO);

    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(rejectedLoad).isCompletedExceptionally();
    assertThat(load).isCompleted();
  }

  private FdRepairClient connectClient() {
    return fixture.cluster.connectClient(fixture.cluster.startClientProcess());
  }

  @Test
  void blocksThatTimeOutOnLiveNodesAreSentAgainWithoutAnotherRead() {
    SimulatedNetwork network = fixture.simulation.getNetwork();
    network.setRequestDelays(
        method -> Duration.ofMinutes(method.equals("load.append_batch") ? 5 : 0));
    List<CompletableFuture<LoadResult>> loads = startFeeds(1, Duration.ZERO);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    network.setRequestDelays(_ -> Duration.ZERO);

    var _ = awaitAll(loads);

    assertThat(readCount).hasValue(1);
    assertFeedCount(1);
  }

  @Test
  void loadsThatWaitForANewColumnKeepTheirOrder() {
    List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    try (LoadOperation addition = fixture.admin.beginLoad(TABLE, List.of("added"))) {
      for (int feed = 0; feed < 4; feed++) {
        // The earlier loads are larger, so their repeated uploads end later.
        loads.add(startFeed(fixture.client, REQUEST, feed, Duration.ofSeconds(4L - feed)));
        fixture.simulation.runFor(Duration.ofSeconds(5));
      }
      addition.commit();
    }

    assertThat(awaitAll(loads)).map(LoadResult::number).isSorted();
  }

  @Test
  void passCommitsWhileALoadReadsItsInput() {
    List<CompletableFuture<LoadResult>> loads = startFeeds(1, Duration.ofMinutes(5));
    fixture.simulation.runFor(Duration.ofSeconds(1));

    Pass pass =
        fixture.passes.repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());

    assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
    assertThat(loads.getFirst()).isNotDone();
    var _ = awaitAll(loads);
    assertFeedCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadedLoadsOutlastALongLock(boolean restartsNode) {
    List<CompletableFuture<LoadResult>> loads;
    try (var _ = fixture.admin.beginLoad(TABLE)) {
      loads = startFeeds(3, Duration.ZERO);
      fixture.simulation.runFor(Duration.ofMinutes(1));
      if (restartsNode) {
        fixture.cluster.getProcess(1).kill();
        fixture.cluster.startNode(1);
      }
      fixture.simulation.runFor(Duration.ofMinutes(1));
    }

    var _ = awaitAll(loads);

    assertThat(readCount).hasValue(restartsNode ? 6 : 3);
    assertFeedCount(3);
  }

  @Test
  void loadsTakeTheLockFirstOnANodeWithLittleMemory() {
    try (MemoryAccount memory = getMemory(1).openAccount(MemoryPool.LOADS)) {
      memory.reserveBytes(memory.getAvailableBytes() * 3 / 4);
      long startNanos = scheduler.getNanoTime();

      var _ = awaitAll(startFeeds(4, Duration.ofSeconds(30)));

      assertThat(Duration.ofNanos(scheduler.getNanoTime() - startNanos))
          .isGreaterThan(Duration.ofMinutes(2));
    }
    assertThat(readCount).hasValue(4);
    assertFeedCount(4);
  }

  @Test
  void loadsShareCommitsIfANodeRestartsDuringTheirUploads() {
    List<CompletableFuture<LoadResult>> loads = startFeeds(8, Duration.ofSeconds(10));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    fixture.cluster.getProcess(1).kill();
    fixture.cluster.startNode(1);

    var _ = awaitAll(loads);

    assertThat(countCommits()).isLessThanOrEqualTo(3);
    assertFeedCount(8);
  }

  @Test
  void loadsThatExceedTheMemoryForUploadsWaitForTheOthers() {
    try (MemoryAccount memory = getMemory(1).openAccount(MemoryPool.LOADS)) {
      // An upload needs as much free memory as the pool holds, so about eight of them fit.
      memory.reserveBytes(memory.getAvailableBytes() / 2 - (16 << 20));
      long startNanos = scheduler.getNanoTime();

      var _ = awaitAll(startFeeds(14, Duration.ofSeconds(30)));

      assertThat(Duration.ofNanos(scheduler.getNanoTime() - startNanos))
          .isBetween(Duration.ofSeconds(60), Duration.ofSeconds(100));
    }
    assertThat(readCount).hasValue(14);
    assertFeedCount(14);
  }

  @Test
  void loadsThatWaitForANewColumnDoNotWaitForEachOthersMemory() {
    try (MemoryAccount memory = getMemory(1).openAccount(MemoryPool.LOADS)) {
      memory.reserveBytes(memory.getAvailableBytes() / 2 - (50 << 20));
      List<CompletableFuture<LoadResult>> loads;
      try (LoadOperation addition = fixture.admin.beginLoad(TABLE, List.of("added"))) {
        loads = startFeeds(20, Duration.ofSeconds(1));
        fixture.simulation.runFor(Duration.ofSeconds(3));
        addition.commit();
      }
      long reservedBytes = memory.getReservedBytes();
      long peakBytes = 0;

      while (!loads.stream().allMatch(CompletableFuture::isDone)) {
        fixture.simulation.runFor(Duration.ofMillis(100));
        peakBytes = Math.max(peakBytes, getMemory(1).getReservedBytes(MemoryPool.LOADS));
      }

      // Each of the node's two shards takes 4 MiB for a load that opens it under the lock.
      assertThat(peakBytes - reservedBytes).isLessThan(80L << 20);
      var _ = awaitAll(loads);
    }
    assertFeedCount(20);
  }

  @Test
  void nodesReleaseTheUploadOfAKilledClient() {
    SimulatedProcess process = fixture.cluster.startClientProcess();
    var _ = startFeed(fixture.cluster.connectClient(process), REQUEST, 0, Duration.ofMinutes(5));
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(getMemory(1).getReservedBytes(MemoryPool.LOADS)).isPositive();

    process.kill();
    fixture.simulation.runFor(LoadMethods.UPLOAD_LEASE_DURATION.plusSeconds(5));

    for (int node = 0; node < NODE_COUNT; node++) {
      assertThat(getMemory(node).getReservedBytes(MemoryPool.LOADS)).isZero();
    }
    assertFeedCount(0);
  }

  @Test
  void onlyOneOfTwoLoadsWithTheSameIdCommits() {
    LoadRequest request = REQUEST.withLoadId("night");

    var _ =
        awaitAll(
            IntStream.range(0, 2)
                .mapToObj(feed -> startFeed(fixture.client, request, feed, Duration.ofSeconds(5)))
                .toList());

    assertFeedCount(1);
  }

  private List<CompletableFuture<LoadResult>> startFeeds(int feedCount, Duration readTime) {
    return IntStream.range(0, feedCount)
        .mapToObj(feed -> startFeed(fixture.client, REQUEST, feed, readTime))
        .toList();
  }

  private CompletableFuture<LoadResult> startFeed(
      FdRepairClient client, LoadRequest request, int feed, Duration readTime) {
    Scheduler clientScheduler = client.getEnvironment().scheduler();
    var rows =
        new ListRowSource(
            COLUMNS,
            IntStream.range(0, FEED_ROW_COUNT)
                .mapToObj(
                    row -> List.of("feed" + feed + "row" + row, "zip" + feed + "x" + row, "city"))
                .toList());
    var source =
        new RowSource() {
          @Override
          public List<String> getColumnNames() {
            return COLUMNS;
          }

          @Override
          public int getSplitCount() {
            return 1;
          }

          @Override
          public void readSplit(int split, RowSink sink) {
            readCount.incrementAndGet();
            rows.readSplit(split, sink);
            clientScheduler.sleep(readTime);
          }
        };
    return clientScheduler.startTask(
        "feed", () -> client.getLoader().loadRows(request, source, _ -> {}));
  }

  private List<LoadResult> awaitAll(List<CompletableFuture<LoadResult>> loads) {
    return scheduler.await(Futures.collectResults(loads));
  }

  private long countCommits() {
    return fixture.admin.getLoadHistory(TABLE).getLoadsList().stream()
        .skip(1)
        .map(LoadRecord::getTimeMillis)
        .distinct()
        .count();
  }

  private MemoryBudget getMemory(int node) {
    return fixture.cluster.getProcess(node).getEnvironment().memory();
  }

  private void assertFeedCount(int feedCount) {
    assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList())
        .hasSize(5 + feedCount * FEED_ROW_COUNT);
  }
}
