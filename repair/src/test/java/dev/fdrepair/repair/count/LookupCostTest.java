package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replay also compares each worker's results with the reference. */
final class LookupCostTest {
  private static final int CUSTOMER = 1;
  private static final int STREET = 2;
  private static final int PLAN = 3;
  private static final int FEE = 4;
  private static final List<Integer> DEPENDENTS = List.of(STREET, FEE);
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "customer", "street", "plan", "fee"), List.of("id"), List.of());
  private static final RuleSet RULES =
      RulesParser.parseRules("rules", "customer -> street\nplan -> fee", SCHEMA);
  private static final int ROWS_PER_WORKER = 1_000;
  private static final int ROWS_PER_CUSTOMER = 4;
  private static final int ROWS_PER_PLAN = 100;
  private static final int KEYS_PER_WORKER = 200;

  @AutoClose private final Environment environment = Environment.createReal();

  /** A broadcast would send 8 times as many bytes for each key among 64 workers. */
  @ParameterizedTest
  @CsvSource({"routed, street", "size, street", "projected, fee"})
  void bytesPerKeyDoNotGrowWithTheWorkerCount(String kind, String columnName) {
    int column = SCHEMA.getColumnIndex(columnName);
    Grouping grouping =
        kind.equals("size")
            ? new Grouping(List.of(column), List.of(), List.of(), List.of())
            : Grouping.createReverse(List.of(column), List.of(), column - 1);

    assertThat(measureBytesPerKey(64, grouping)).isLessThan(1.5 * measureBytesPerKey(8, grouping));
  }

  @Test
  void reverseLookupsOmitNullKeysAndIncludeEarlierAndLaterRewrites() {
    CounterComparison comparison = createComparison(8, row -> "street" + row / ROWS_PER_CUSTOMER);
    List<GroupKey> keys =
        List.of(createReverseKey(STREET, "street1"), createReverseKey(FEE, "fee0"));
    comparison.setValue(4, CUSTOMER, null);
    comparison.setValue(4, PLAN, null);
    comparison.setValue(7_000, STREET, Value.of("street1"));
    comparison.setValue(7_000, FEE, Value.of("fee0"));
    assertThat(countRows(comparison, keys)).containsExactly(4L, 100L);
    comparison.setValue(5, STREET, Value.of("other"));
    comparison.setValue(5, FEE, null);
    assertThat(countRows(comparison, keys)).containsExactly(3L, 99L);

    var _ = replayCalls(comparison, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);
  }

  @Test
  void keyWithTooManyRowsForARouteTakesASecondAttemptOnlyOnce() {
    CounterComparison comparison =
        createComparison(8, row -> row < 5_000 ? "unknown" : "street" + row / ROWS_PER_CUSTOMER);
    List<GroupKey> keys =
        List.of(createReverseKey(STREET, "unknown"), createReverseKey(STREET, "street1500"));

    assertThat(countAddedRounds(comparison, () -> comparison.lookUpGroups(keys))).isEqualTo(7);
    assertThat(countAddedRounds(comparison, () -> comparison.lookUpGroups(keys))).isEqualTo(3);
  }

  @Test
  void searchAfterARewriteIntoALookedUpGroupTakesTwoRounds() {
    CounterComparison comparison = createComparison(8, row -> "street" + row / ROWS_PER_CUSTOMER);
    var grouping = new Grouping(List.of(CUSTOMER), List.of(), List.of(STREET), List.of());
    comparison.lookUpGroups(
        Stream.of("customer0", "customer9")
            .map(key -> new GroupKey(grouping, List.of(Value.of(key))))
            .toList());
    comparison.setValue(0, CUSTOMER, Value.of("customer9"));

    assertThat(
            countAddedRounds(
                comparison, () -> comparison.findViolations(DEPENDENTS, RowSelection.MINORITY)))
        .isEqualTo(2);
  }

  @Test
  void manyRewritesAndViolationsTakeMoreRoundsUnderASmallBudget() {
    CounterComparison comparison = createComparison(4, row -> "street" + row / ROWS_PER_CUSTOMER);
    long budgetBytes = 1 << 17;
    int previousRoundCount = replayCalls(comparison, budgetBytes).getRoundCount();
    for (int row = 0; row < 4 * ROWS_PER_WORKER; row += 3) {
      comparison.setValue(row, STREET, Value.of("wrong" + row));
    }
    comparison.findViolations(DEPENDENTS, RowSelection.MINORITY);

    assertThat(replayCalls(comparison, budgetBytes).getRoundCount() - previousRoundCount)
        .isBetween(12, 60);
  }

  @Test
  void groupHasAMajorityWorkerOnlyIfThatHasHalfOfItsSelectedRows() {
    CounterComparison comparison = createComparison(8, row -> "street" + row / ROWS_PER_CUSTOMER);
    List.of(3_000, 3_004, 5_000)
        .forEach(row -> comparison.setValue(row, CUSTOMER, Value.of("customer0")));
    List.of(4_000, 6_000, 7_000)
        .forEach(row -> comparison.setValue(row, CUSTOMER, Value.of("customer1")));
    comparison.findViolations(DEPENDENTS, RowSelection.MINORITY);

    var _ = replayCalls(comparison, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);

    assertThat(comparison.getMajorityWorkers().values())
        .containsExactlyInAnyOrder(3, GroupRows.NO_WORKER);
  }

  /** The key "customer0" has four equal rows in the index, and gains a quarter of the table. */
  @ParameterizedTest
  @ValueSource(longs = {0, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES})
  void keyThatGainsManyTuplesAfterItWasIndexedIsSplit(long budgetBytes) {
    IntFunction<String> streets = row -> "street" + row / ROWS_PER_CUSTOMER;
    var comparison =
        new CounterComparison(
            SCHEMA,
            RULES,
            createBatches(16, row -> row % 4 == 3 ? 0 : row / ROWS_PER_CUSTOMER, streets));
    comparison.setIndexedBatches(createBatches(16, row -> row / ROWS_PER_CUSTOMER, streets));
    comparison.findViolations(DEPENDENTS, RowSelection.ALL);
    comparison.lookUpGroups(List.of(createReverseKey(STREET, "street0")));
    IntStream.range(1, 4 * ROWS_PER_WORKER)
        .forEach(customer -> comparison.setValue(4 * customer + 3, CUSTOMER, null));
    comparison.recheckTable();

    InMemoryCluster cluster = replayCalls(comparison, budgetBytes);

    assertThat(comparison.getPlans()).containsExactly(CountPlan.INDEXED);
    assertThat((double) Longs.max(cluster.getReceivedByteCounts()))
        .isLessThan(1.5 * (double) cluster.getTotalByteCount() / 16);
  }

  /** Records a lookup, and returns the row counts that the replay must find. */
  private static List<Long> countRows(CounterComparison comparison, List<GroupKey> keys) {
    comparison.lookUpGroups(keys);
    return new HashMapGroupCounter(comparison.getWholeTable())
        .lookUpGroups(keys).stream().map(GroupSummary::rowCount).toList();
  }

  private double measureBytesPerKey(int workerCount, Grouping grouping) {
    CounterComparison comparison =
        createComparison(workerCount, row -> "street" + row / ROWS_PER_CUSTOMER);
    String prefix = SCHEMA.getColumnName(grouping.getKeyColumns().getFirst());
    List<GroupKey> keys =
        IntStream.range(0, workerCount * KEYS_PER_WORKER)
            .mapToObj(index -> new GroupKey(grouping, List.of(Value.of(prefix + index))))
            .toList();
    // The first call announces the grouping to all workers.
    comparison.lookUpGroups(keys);
    long previousByteCount =
        replayCalls(comparison, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES).getTotalByteCount();
    comparison.lookUpGroups(keys);
    long byteCount =
        replayCalls(comparison, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES).getTotalByteCount();
    return (double) (byteCount - previousByteCount) / keys.size();
  }

  private int countAddedRounds(CounterComparison comparison, Runnable call) {
    long budgetBytes = CountOptions.DEFAULT_MEMORY_BUDGET_BYTES;
    int previousRoundCount = replayCalls(comparison, budgetBytes).getRoundCount();
    call.run();
    return replayCalls(comparison, budgetBytes).getRoundCount() - previousRoundCount;
  }

  private InMemoryCluster replayCalls(CounterComparison comparison, long budgetBytes) {
    return comparison.replayCalls(environment.scheduler(), new CountOptions(1, true, budgetBytes));
  }

  /** The determinant of a dependent is the preceding column. */
  private static GroupKey createReverseKey(int dependent, String value) {
    return new GroupKey(
        Grouping.createReverse(List.of(dependent), List.of(), dependent - 1),
        List.of(Value.of(value)));
  }

  private static CounterComparison createComparison(int workerCount, IntFunction<String> streets) {
    var comparison =
        new CounterComparison(
            SCHEMA, RULES, createBatches(workerCount, row -> row / ROWS_PER_CUSTOMER, streets));
    comparison.findViolations(DEPENDENTS, RowSelection.MINORITY);
    return comparison;
  }

  private static List<RowBatch> createBatches(
      int workerCount, IntUnaryOperator customers, IntFunction<String> streets) {
    List<Value[]> rows =
        IntStream.range(0, workerCount * ROWS_PER_WORKER)
            .mapToObj(row ->
                Stream.of(
                        "id" + row,
                        "customer" + customers.applyAsInt(row),
                        streets.apply(row),
                        "plan" + row / ROWS_PER_PLAN,
                        "fee" + row / ROWS_PER_PLAN)
                    .map(Value::of)
                    .toArray(Value[]::new))
            .toList();
    return Lists.partition(rows, ROWS_PER_WORKER / CounterComparison.BATCHES_PER_WORKER).stream()
        .<RowBatch>map(batchRows -> HeapRowBatch.of(SCHEMA.getColumnCount(), batchRows))
        .toList();
  }
}
