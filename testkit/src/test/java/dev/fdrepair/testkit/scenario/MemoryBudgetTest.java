package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes in the simulator, whose memory budgets are exhausted or whose rows are large. */
class MemoryBudgetTest {
  private static final int NODE_COUNT = 4;
  private static final int WORKER_ONLY_NODE = 3;
  private static final long SMALL_HEAP_BYTES = 128 << 20;
  private static final String LARGE_CELL = "x".repeat(1 << 20);
  private static final Key KEY = Key.of("0");
  private static final PassOptions DEFAULTS = PassOptions.getDefaultInstance();

  private ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REQUESTS", "REPLICATION"})
  void writeIsRefusedOnlyWhileItsPoolIsExhausted(MemoryPool pool) {
    fixture.loadDirtyTable(20);
    Table table = fixture.client.openTable(TABLE).withTimeout(Duration.ofSeconds(1));
    List<MemoryAccount> accounts =
        IntStream.range(0, NODE_COUNT).mapToObj(node -> fillPool(node, pool)).toList();

    assertThatThrownBy(() -> table.put(KEY, Map.of("city", "refused")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(fixture.passes.repairTable(TABLE, DEFAULTS).getState())
        .isEqualTo(Pass.State.COMMITTED);

    accounts.forEach(MemoryAccount::close);
    assertThat(table.get(KEY).orElseThrow().getText("city")).isNotEqualTo("refused");
    table.put(KEY, Map.of("city", "accepted"));
    assertPoolIsEmpty(MemoryPool.REQUESTS);
  }

  @Test
  void retryOfAnAppliedWriteSucceedsWhileNewWritesAreRefused() {
    fixture.loadDirtyTable(20);
    Table table = fixture.client.openTable(TABLE);
    table.put(KEY, Map.of("city", "first"));
    fixture.simulation.getNetwork().setPartition((_, target) -> target >= NODE_COUNT);
    CompletableFuture<Boolean> result = table.writeAsync(Mutation.put(KEY).set("city", "second"));
    fixture.simulation.runFor(Duration.ofMillis(100));

    for (int node = 0; node < NODE_COUNT; node++) {
      var _ = fillPool(node, MemoryPool.REPLICATION);
    }
    fixture.simulation.getNetwork().healPartition();
    fixture.simulation.runFor(Duration.ofSeconds(20));

    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void passOverOneNodesBudgetAbortsAndReleasesAllWorkers() {
    fixture.loadDirtyTable(20);
    try (var _ = fillPool(WORKER_ONLY_NODE, MemoryPool.JOBS)) {
      Pass pass = fixture.awaitPass(fixture.passes.startRepair(TABLE, DEFAULTS));

      assertThat(pass.getState()).isEqualTo(Pass.State.ABORTED);
      assertThat(pass.getAbortReason()).contains("exceeds the memory budget", "--memory");
    }
    assertPoolIsEmpty(MemoryPool.JOBS);
    assertThat(fixture.countViolations()).isEqualTo(20);
  }

  @Test
  void passesThatExceedTheBudgetTogetherRunOneAfterAnother() {
    fixture.loadDirtyTable(20);
    var _ =
        fixture
            .client
            .getLoader()
            .loadRows(
                LoadRequest.of("other", List.of("id"), List.of()),
                new ListRowSource(
                    List.of("id", "zip", "city"),
                    List.of(List.of("1", "a", "b"), List.of("2", "a", "c"))),
                _ -> {});
    fixture.admin.setRules("other", "zip -> city");
    MemoryAccount exhaustedPool = fillPool(WORKER_ONLY_NODE, MemoryPool.JOBS);
    List<String> jobCalls = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("job.start") ? 500 : 0));
    fixture
        .simulation
        .getNetwork()
        .setRequestListener(method -> {
          if (method.equals("job.start") || method.equals("job.finish")) {
            jobCalls.add(method);
          }
          if (jobCalls.size() == 4 * NODE_COUNT) {
            exhaustedPool.close();
          }
        });

    int number = fixture.passes.startRepair(TABLE, DEFAULTS);
    Pass other = fixture.passes.repairTable("other", DEFAULTS);

    assertThat(List.of(fixture.awaitPass(number), other))
        .map(Pass::getState)
        .containsOnly(Pass.State.COMMITTED);
    assertThat(jobCalls.subList(5 * NODE_COUNT, 6 * NODE_COUNT)).containsOnly("job.finish");
  }

  @Test
  void passThatEndsEveryNodeIsAbandonedAcrossRestarts() {
    fixture.loadDirtyTable(20);
    var crashCount = new AtomicInteger();
    int number = 0;
    for (int attempt = 1; attempt <= 5; attempt++) {
      fixture.runOnNextRequest("exchange.deliver", crashCount::incrementAndGet);
      number = attempt == 1 ? fixture.passes.startRepair(TABLE, DEFAULTS) : number;
      int expectedCount = attempt;
      fixture.simulation.runUntil(() -> crashCount.get() == expectedCount, Duration.ofSeconds(60));
      IntStream.range(0, NODE_COUNT).forEach(node -> fixture.cluster.getProcess(node).kill());
      IntStream.range(0, NODE_COUNT).forEach(fixture.cluster::startNode);
    }

    assertThat(fixture.awaitPass(number).getAbortReason()).contains("abandoned", "5 attempts");
  }

  @Test
  void rowThatLoadsHaveGrownIsReadableAndCanOnlyShrink() {
    Table table = createTableWithLargeRow(10);

    assertThat(table.scan(Scan.ALL).toList())
        .extracting(row -> row.getText("c10"))
        .containsExactlyInAnyOrder(LARGE_CELL, "c10");
    assertThatThrownBy(() -> table.put(KEY, Map.of("c11", LARGE_CELL)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    table.put(KEY, Map.of("c1", LARGE_CELL.substring(1)));
    assertThat(table.get(KEY).orElseThrow().getText("c1")).hasSize(LARGE_CELL.length() - 1);
    assertPoolIsEmpty(MemoryPool.REQUESTS);
  }

  @Test
  void loadCannotGrowARowBeyondWhatCompactionHolds() {
    replaceCluster(SMALL_HEAP_BYTES);
    Table table = createTableWithLargeRow(7);

    assertThatThrownBy(() -> loadLargeCell("c8"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining("the key [0]");
    assertThat(table.get(Key.of("1")).orElseThrow().getText("c8")).isNull();
    loadLargeCell("c7");
    assertPoolIsEmpty(MemoryPool.LOADS);
  }

  @Test
  void getFallsBackToAScanIfItsResponseExceedsThePool() {
    replaceCluster(96 << 20);
    Table table = createTableWithLargeRow(7);

    assertThatThrownBy(() -> table.getAll(List.of(KEY)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    assertThat(table.get(KEY).orElseThrow().getText("c7")).isEqualTo(LARGE_CELL);
    assertPoolIsEmpty(MemoryPool.REQUESTS);
  }

  @Test
  void raftLogsStayBoundedInBytesBetweenCountedSnapshots() {
    replaceCluster(SMALL_HEAP_BYTES);
    Table table = createTableWithLargeRow(0).withTimeout(Duration.ofSeconds(1));

    // 50 MB in all, which exceeds the pool and is far below the snapshot interval.
    for (int index = 0; index < 500; index++) {
      table.put(KEY, Map.of("c1", index + "x".repeat(100_000)));
      for (int node = 0; node < NODE_COUNT; node++) {
        assertThat(getBudget(node).getReservedBytes(MemoryPool.REPLICATION))
            .isLessThan(SMALL_HEAP_BYTES / 10);
      }
    }
  }

  @Test
  void idleCursorsAreEvictedAndTheirScansResume() {
    replaceCluster(SMALL_HEAP_BYTES);
    int rowCount = 2_000;
    fixture.loadRows(
        List.of("id", "note"),
        IntStream.range(0, rowCount)
            .mapToObj(row -> List.of(Integer.toString(row), row + "x".repeat(1_000)))
            .toList());
    Table table = fixture.client.openTable(TABLE);

    // Without eviction, these cursors would need twice their share of the pool.
    List<RowCursor> cursors = Stream.generate(() -> table.scan(Scan.ALL)).limit(50).toList();
    cursors.forEach(cursor -> assertThat(cursor.iterator()).hasNext());

    assertThat(getBudget(0).getReservedBytes(MemoryPool.REQUESTS))
        .isBetween(1L, SMALL_HEAP_BYTES / 8);
    assertThat(cursors.getFirst().toList())
        .extracting(row -> row.getText("id"))
        .hasSize(rowCount)
        .doesNotHaveDuplicates();
    cursors.forEach(RowCursor::close);
    assertPoolIsEmpty(MemoryPool.REQUESTS);
  }

  @Test
  void loadWaitsUntilItsPoolHasRoom() {
    MemoryAccount otherLoads = fillPool(0, MemoryPool.LOADS);
    fixture.simulation.schedule(Duration.ofSeconds(5), otherLoads::close);
    fixture.simulation.schedule(Duration.ofMinutes(1), () -> fail("the load has not ended"));

    fixture.loadDirtyTable(20);

    assertThat(otherLoads.getReservedBytes()).isZero();
    assertThat(fixture.countViolations()).isEqualTo(20);
    assertPoolIsEmpty(MemoryPool.LOADS);
  }

  @Test
  void checkOverItsBudgetKeepsExactCountsWithoutSamples() {
    int groupCount = 40_000;
    fixture.loadDirtyTable(groupCount);
    MemoryAccount otherJobs = getBudget(WORKER_ONLY_NODE).openAccount(MemoryPool.JOBS);
    otherJobs.reserveBytes(otherJobs.getLimitBytes() - (5 << 20));

    ViolationReport report = fixture.passes.checkTable(TABLE, _ -> {});

    assertThat(report.getOmitsSamples()).isTrue();
    assertThat(report.getViolations()).isEqualTo(groupCount);
  }

  @Test
  void logAndDecisionPagesAreReservedWhileTheyAreRead() {
    fixture.loadDirtyTable(20);
    Pass pass = fixture.passes.repairTable(TABLE, DEFAULTS);
    MemoryAccount logMemory = MemoryAccount.createUnlimited();
    MemoryAccount decisionMemory = MemoryAccount.createUnlimited();
    Table table = fixture.client.openTable(TABLE);

    assertThat(table.withResultMemory(() -> logMemory).getRewriteLog().readPass(1)).hasSize(20);
    assertThat(
            table.withResultMemory(() -> decisionMemory).getReviewReader().readDecisions(pass, 1))
        .hasSize(20);
    assertThat(List.of(logMemory, decisionMemory))
        .allMatch(memory -> memory.getPeakBytes() > 0 && memory.getReservedBytes() == 0);
  }

  @Test
  void checkWhosePassExceedsTheBudgetNamesAFalseRule() {
    fixture.loadRows(
        List.of("id", "zip", "city"),
        IntStream.range(0, 200_000)
            .mapToObj(id ->
                List.of(
                    Integer.toString(id),
                    "z" + id / 1000,
                    Long.toHexString(Hashes.mixBits(id % 2000 < 300 ? ~(id / 1000) : id / 1000))))
            .toList());
    fixture.admin.setRules(TABLE, "zip -> city");
    MemoryAccount otherJobs = getBudget(WORKER_ONLY_NODE).openAccount(MemoryPool.JOBS);
    otherJobs.reserveBytes(otherJobs.getLimitBytes() - (1200 << 10));

    ViolationReport report = fixture.passes.checkTable(TABLE, _ -> {});

    assertThat(report.getOmitsForecast()).isTrue();
    assertThat(report.getRules(0).getAbortReasonsList())
        .singleElement()
        .asString()
        .contains("looks false");
  }

  private void replaceCluster(long heapBytes) {
    fixture.close();
    var simulation = new Simulation(1);
    simulation.setHeapBytes(heapBytes);
    fixture =
        new ClusterFixture(simulation, NODE_COUNT, 10_000, NodeOptions.DEFAULT_RECENT_PASS_COUNT);
  }

  private Table createTableWithLargeRow(int largeCellCount) {
    List<String> columns =
        IntStream.range(0, 12).mapToObj(index -> index == 0 ? "id" : "c" + index).toList();
    Table table =
        fixture.client.openTable(
            fixture.admin.createTable(TABLE, Schema.of(columns, List.of("id"), List.of())));
    columns.subList(1, 1 + largeCellCount).forEach(this::loadLargeCell);
    return table;
  }

  private void loadLargeCell(String column) {
    fixture.loadRows(
        List.of("id", column), List.of(List.of("0", LARGE_CELL), List.of("1", column)));
  }

  private MemoryBudget getBudget(int node) {
    return fixture.cluster.getProcess(node).getEnvironment().memory();
  }

  private MemoryAccount fillPool(int node, MemoryPool pool) {
    MemoryAccount account = getBudget(node).openAccount(pool);
    // Twice the limit also exhausts the overdraft.
    account.forceReserveBytes(2 * getBudget(node).getLimitBytes(pool));
    return account;
  }

  private void assertPoolIsEmpty(MemoryPool pool) {
    fixture.simulation.runFor(Duration.ofSeconds(1));
    for (int node = 0; node < NODE_COUNT; node++) {
      assertThat(getBudget(node).getReservedBytes(pool)).isZero();
    }
  }
}
