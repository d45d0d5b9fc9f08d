package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every replay also compares each worker's results with the reference. */
final class CountTrafficTest {
  private static final int WORKER_COUNT = 16;
  private static final int ROWS_PER_WORKER = 2_000;
  private static final int ROW_COUNT = WORKER_COUNT * ROWS_PER_WORKER;
  private static final List<Integer> DEPENDENTS = List.of(1, 2, 3);
  private static final Schema SCHEMA =
      Schema.of(List.of("a", "b", "c", "d"), List.of("a"), List.of());

  @AutoClose private final Environment environment = Environment.createReal();

  /** "loser" leads on 15 workers with 100 rows each, and "winner" has 1,501 rows on the last. */
  @Test
  void splittingSpreadsAHeavyGroupAndKeepsACloseVoteExact() {
    IntFunction<String> dependent =
        row -> {
          if (row >= ROW_COUNT - ROWS_PER_WORKER) {
            return row % ROWS_PER_WORKER <= 1_500 ? "winner" : "street " + row;
          }
          return row % ROWS_PER_WORKER < 100 ? "loser" : "street " + row;
        };
    CounterComparison comparison =
        createComparison("a -> b", row -> List.of("hot", dependent.apply(row), "", ""));

    Violations violations = comparison.findViolations(DEPENDENTS, RowSelection.MINORITY);

    assertThat(violations.localGroups().getFirst().summary().getColumn(1).topValues())
        .startsWith(
            new ValueAggregate(Value.of("winner"), 1_501, 1_501),
            new ValueAggregate(Value.of("loser"), 1_500, 1_500));
    assertThat(getImbalance(replayCalls(comparison, true))).isLessThan(1.2);
    assertThat(getImbalance(replayCalls(comparison, false))).isGreaterThan(8);
  }

  @Test
  void uniformGroupsShipAFewBytesPerEntryAndNoValues() {
    CounterComparison comparison =
        createComparison("a -> b", row -> List.of("key " + row % 8_000, "x".repeat(100), "", ""));
    comparison.findViolations(DEPENDENTS, RowSelection.MINORITY);

    assertThat(replayCalls(comparison, true).getTotalByteCount()).isLessThan(5L * ROW_COUNT);
  }

  @Test
  void representativesShipDuplicatesOnceForAllDeterminants() {
    long oneRuleByteCount = replayCalls(createCleanChain("a -> b"), true).getTotalByteCount();

    assertThat(replayCalls(createCleanChain(), true).getTotalByteCount())
        .isLessThan(2 * oneRuleByteCount);
  }

  @Test
  void incrementalCountShipsOnlyTheTouchedGroups() {
    CounterComparison comparison = createCleanChain();
    long fullByteCount = replayCalls(comparison, true).getTotalByteCount();

    comparison.setTouchedCells((_, _) -> BitSet.valueOf(new long[] {1}));

    assertThat(replayCalls(comparison, true).getTotalByteCount()).isLessThan(fullByteCount / 3);
  }

  @Test
  void lookupTakesOneRoundWithoutKeysAndOtherwiseThree() {
    CounterComparison comparison = createCleanChain();
    var indexedKey =
        new GroupKey(
            new Grouping(List.of(0), List.of(), List.of(1), List.of()), List.of(Value.of("a7")));
    var unindexedKey =
        new GroupKey(
            new Grouping(List.of(2), List.of(), List.of(0), List.of()), List.of(Value.of("c7")));

    assertThat(countAddedRounds(comparison, () -> comparison.lookUpGroups(List.of()))).isEqualTo(1);
    assertThat(countAddedRounds(comparison, () -> comparison.lookUpGroups(List.of(indexedKey))))
        .isEqualTo(3);
    assertThat(
            countAddedRounds(
                comparison, () -> comparison.lookUpGroups(List.of(indexedKey, unindexedKey))))
        .isEqualTo(3);
  }

  private int countAddedRounds(CounterComparison comparison, Runnable call) {
    int previousRoundCount = replayCalls(comparison, true).getRoundCount();
    call.run();
    return replayCalls(comparison, true).getRoundCount() - previousRoundCount;
  }

  private static CounterComparison createCleanChain() {
    return createCleanChain("a -> b\nb -> c\nc -> d");
  }

  private static CounterComparison createCleanChain(String rules) {
    CounterComparison comparison =
        createComparison(
            rules, row -> List.of("a" + row % 3_000, "b" + row % 3_000, "c" + row % 3_000, "d"));
    comparison.findViolations(DEPENDENTS, RowSelection.MINORITY);
    return comparison;
  }

  private static CounterComparison createComparison(String rules, IntFunction<List<String>> cells) {
    List<Value[]> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> cells.apply(row).stream().map(Value::of).toArray(Value[]::new))
            .toList();
    List<RowBatch> batches =
        Lists.partition(rows, ROWS_PER_WORKER / CounterComparison.BATCHES_PER_WORKER).stream()
            .<RowBatch>map(batchRows -> HeapRowBatch.of(SCHEMA.getColumnCount(), batchRows))
            .toList();
    return new CounterComparison(SCHEMA, RulesParser.parseRules("rules", rules, SCHEMA), batches);
  }

  private InMemoryCluster replayCalls(CounterComparison comparison, boolean splitsHeavyGroups) {
    return comparison.replayCalls(
        environment.scheduler(),
        new CountOptions(1, splitsHeavyGroups, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES));
  }

  private static double getImbalance(InMemoryCluster cluster) {
    return (double) Longs.max(cluster.getReceivedByteCounts())
        * WORKER_COUNT
        / (double) cluster.getTotalByteCount();
  }
}
