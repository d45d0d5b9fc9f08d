package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkLoadTest {
  private static final List<String> COLUMNS = List.of("id", "note");

  private static final LoadRequest IF_NEWER =
      LoadRequest.of(TABLE, List.of(), List.of()).withIfNewerColumn("note");

  private static final List<List<String>> ROWS = createRows(2000);

  private static List<List<String>> createRows(int paddingLength) {
    return IntStream.range(0, 2000)
        .mapToObj(id -> List.of(Integer.toString(id), id + "x".repeat(paddingLength)))
        .toList();
  }

  /** Only the longer rows fill blocks, which then travel in requests of their own. */
  @ParameterizedTest
  @CsvSource({
    "load.open_shard,false,2000",
    "load.append_batch,false,2000",
    "load.append_batch,true,2000",
    "load.append_block,false,20000",
    "load.append_block,true,20000",
    "load.finish_shard,false,2000",
    "load.finish_shard,true,2000"
  })
  void commitsEveryRowAfterANodeIsKilled(String methodName, boolean restarts, int paddingLength) {
    List<List<String>> rows = createRows(paddingLength);
    try (var fixture = new ClusterFixture(1, 3)) {
      SimulatedProcess killedProcess = fixture.cluster.getProcess(0);
      fixture.runOnNextRequest(
          methodName,
          () -> {
            killedProcess.kill();
            if (restarts) {
              fixture.cluster.startNode(0);
            }
          });

      fixture.loadRows(COLUMNS, rows);

      assertThat(killedProcess.isAlive()).isFalse();
      assertThat(
              fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
                  .map(row -> List.of(row.getText(0), row.getText(1)))
                  .sorted(Comparator.comparingInt(row -> Integer.parseInt(row.getFirst())))
                  .toList())
          .isEqualTo(rows);
    }
  }

  @Test
  void returnsOnceTheShardsHaveCompactedTheLoad() {
    try (var fixture = new ClusterFixture(3, 3)) {
      fixture.loadRows(COLUMNS, List.of(List.of("first", "")));

      fixture.loadRows(COLUMNS, createCompactedRows(fixture));

      for (int node = 0; node < 3; node++) {
        CompletableFuture<BoolValue> isCompacting =
            fixture
                .client
                .getTransport()
                .call(
                    node,
                    AdminMethods.IS_COMPACTING,
                    Empty.getDefaultInstance(),
                    Duration.ofSeconds(1));
        assertThat(fixture.client.getEnvironment().scheduler().await(isCompacting).getValue())
            .isFalse();
      }
    }
  }

  @Test
  void reportsItsCommitIfTheShardsFailBeforeTheirCompaction() {
    try (var fixture = new ClusterFixture(4, 3)) {
      fixture.loadRows(COLUMNS, List.of(List.of("first", "")));
      fixture.runOnNextRequest(
          LoadMethods.AWAIT_COMPACTION.name(),
          () -> IntStream.range(0, 3).forEach(node -> fixture.cluster.getProcess(node).kill()));

      fixture.loadRows(COLUMNS, ROWS);

      assertThat(fixture.cluster.getProcess(0).isAlive()).isFalse();
      IntStream.range(0, 3).forEach(fixture.cluster::startNode);
      assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList()).hasSize(ROWS.size() + 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, n/a, 1", "1, 9, 1", "9, 2, 0"})
  void countsTheRowsThatItsCommitSkips(String storedNote, String laterNote, long expectedCount) {
    try (var fixture = new ClusterFixture(5, 3)) {
      fixture.loadRows(COLUMNS, List.of(List.of("0", storedNote)));
      Table table = fixture.client.openTable(TABLE);
      List<List<String>> rows =
          createCompactedRows(fixture).stream().map(row -> List.of(row.getFirst(), "5")).toList();
      // This write follows the staging, and reaches its shard before the commit does.
      fixture.runOnNextRequest(
          AdminMethods.COMMIT_LOAD.name(),
          () -> {
            var _ = table.writeAsync(Mutation.put(Key.of("0")).set("note", laterNote));
          });

      LoadResult result =
          fixture.client.getLoader().loadRows(IF_NEWER, new ListRowSource(COLUMNS, rows), _ -> {});

      assertThat(result.skippedRowCount()).isEqualTo(expectedCount);
      assertThat(result.isSkippedRowCountExact()).isTrue();
      assertThat(table.get(Key.of("0")).orElseThrow().getText("note"))
          .isEqualTo(expectedCount == 1 ? laterNote : "5");
    }
  }

  @Test
  void reportsItsCommitWithTheEarlierCountIfTheShardsFailBeforeTheirRecount() {
    try (var fixture = new ClusterFixture(6, 3)) {
      List<List<String>> rows = List.of(List.of("0", "5"));
      fixture.loadRows(COLUMNS, rows);
      fixture.runOnNextRequest(
          LoadMethods.RECOUNT.name(),
          () -> IntStream.range(0, 3).forEach(node -> fixture.cluster.getProcess(node).kill()));

      LoadResult result =
          fixture.client.getLoader().loadRows(IF_NEWER, new ListRowSource(COLUMNS, rows), _ -> {});

      assertThat(result.skippedRowCount()).isEqualTo(1);
      assertThat(result.isSkippedRowCountExact()).isFalse();
    }
  }

  /** Returns enough rows to start a compaction on every shard. */
  private static List<List<String>> createCompactedRows(ClusterFixture fixture) {
    int shardCount = fixture.client.getControllerClient().getShardMap().getShardCount();
    return IntStream.range(0, 9_000 * shardCount)
        .mapToObj(id -> List.of(Integer.toString(id), "x"))
        .toList();
  }

  @Test
  void createsNoTableIfTheLastRowHasAnOversizedCell() {
    try (var fixture = new ClusterFixture(2, 3)) {
      List<List<String>> rows = new ArrayList<>(ROWS);
      rows.add(List.of("last", "x".repeat(RowLimits.MAX_CELL_BYTES + 1)));

      assertThatThrownBy(() -> fixture.loadRows(COLUMNS, rows))
          .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
          .hasMessageContainingAll("row 2001", "\"note\"");
      assertThat(fixture.admin.listTables()).isEmpty();
    }
  }
}
