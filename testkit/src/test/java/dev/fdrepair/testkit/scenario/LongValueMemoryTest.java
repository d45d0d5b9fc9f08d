package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassOptions.Policy;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups with long values have the same rewrites under a small and a large memory budget. */
class LongValueMemoryTest {
  private static final long LARGE_HEAP_BYTES = 16L << 30;

  @ParameterizedTest
  @CsvSource({"1, 12", "1, 40", "3, 60"})
  void mergeAggregatesAClassOfManyLongValues(int nodeCount, int valueCount) {
    List<List<String>> rows =
        IntStream.rangeClosed(0, valueCount)
            .mapToObj(row -> List.of("" + row, "key", row % valueCount + "x".repeat(500_000), "1"))
            .toList();
    String rules = "k -> v";

    assertThat(hashRewrites(nodeCount, 128 << 20, rows, rules, Policy.MERGE))
        .hasSize(valueCount - 1)
        .isEqualTo(hashRewrites(1, LARGE_HEAP_BYTES, rows, rules, Policy.MERGE));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void longValueWinsAGroupOfManyBatches(int nodeCount) {
    List<List<String>> rows =
        IntStream.range(0, 300)
            .mapToObj(row ->
                row < 2
                    ? List.of("" + row, "key" + row, row + "x".repeat(200_000), "2")
                    : List.of("" + row, "key" + row % 2, "old", "1"))
            .toList();
    String rules = "k -> v\nprefer latest time for v";

    assertThat(hashRewrites(nodeCount, 24 << 20, rows, rules, Policy.GUARDED))
        .hasSize(298)
        .isEqualTo(hashRewrites(1, LARGE_HEAP_BYTES, rows, rules, Policy.GUARDED));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void mergeRepairsManyGroupsOfLongValues(int nodeCount) {
    List<List<String>> rows =
        IntStream.range(0, 300)
            .mapToObj(row ->
                List.of(
                    "" + row,
                    "key" + row / 3,
                    row % 3 == 0 ? "wrong" : row / 3 + "x".repeat(100_000),
                    "1"))
            .toList();
    String rules = "k -> v";

    assertThat(hashRewrites(nodeCount, 24 << 20, rows, rules, Policy.MERGE))
        .hasSize(100)
        .isEqualTo(hashRewrites(1, LARGE_HEAP_BYTES, rows, rules, Policy.MERGE));
  }

  /** Runs a pass, and returns the sorted hashes of its log's rows. */
  private static List<Integer> hashRewrites(
      int nodeCount, long heapBytes, List<List<String>> rows, String rules, Policy policy) {
    var simulation = new Simulation(1);
    simulation.setHeapBytes(heapBytes);
    try (var fixture =
        new ClusterFixture(simulation, nodeCount, 200, NodeOptions.DEFAULT_RECENT_PASS_COUNT)) {
      fixture.loadRows(List.of("id", "k", "v", "time"), rows);
      fixture.admin.setRules(TABLE, rules);

      Pass pass =
          fixture.passes.repairTable(
              TABLE,
              PassOptions.newBuilder()
                  .setPolicy(policy)
                  .setDryRun(true)
                  .setMaxRewriteShare(1)
                  .build());

      assertThat(pass.getAbortReason()).isEmpty();
      PassLog log = PassLog.openLog(fixture.client, fixture.client.openTable(TABLE), 1);
      return Streams.stream(log.table().getRewriteLog().readPass(1))
          .map(entry -> {
            assertThat(entry.explanation().topValues())
                .as("the explanation abbreviates long values")
                .map(top -> requireNonNull(top.value()).getLength())
                .isNotEmpty()
                .allMatch(length -> length <= 256 << 10);
            return log.toRow(entry).hashCode();
          })
          .sorted()
          .toList();
    }
  }
}
