package dev.fdrepair.repair.verify;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.OverlaidRowBatch;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the verifier with a naive count, on tables whose keys determine each other. */
class VerifierTest {
  private static final Schema SCHEMA =
      Schema.of(
          List.of("id", "order", "customer", "email", "address", "kind", "zone"),
          List.of("id"),
          List.of());
  private static final RuleSet RULES =
      RulesParser.parseRules(
          "rules",
          """
          order -> customer, kind
          customer -> email, address
          email -> customer
          address -> zone
          address, kind -> customer
          customer -> zone where kind = 'K1'
          zone -> kind
          customer -> kind where zone is null
          email -> zone where kind != 'K0'
          ignore address = 'A00000000'
          """,
          SCHEMA);
  private static final int BATCHES_PER_WORKER = 3;

  private final List<Value[]> liveRows = new ArrayList<>();
  private final IdentityHashMap<Value[], Integer> markedColumnsByRow = new IdentityHashMap<>();
  private boolean hasExceptions;
  private int orderCount;

  @Test
  void countsEqualThoseOfANaiveScanUnderAnyMemoryBudget() {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      for (int seed = 0; seed < 48; seed++) {
        var random = new SplittableRandom(seed);
        int workerCount = 1 + seed % 3;
        long budgetBytes = 1L << (16 + seed % 8);
        double errorRate = random.nextBoolean() ? 0.002 : 0.1;
        liveRows.clear();
        orderCount = 300 << random.nextInt(6);
        hasExceptions = seed % 4 < 2;
        List<List<RowBatch>> batches =
            Stream.generate(() -> createBatches(random, errorRate)).limit(workerCount).toList();

        assertThat(verifyBatches(scheduler, batches, budgetBytes))
            .as("seed %d", seed)
            .containsOnly(RULES.rules().stream().map(this::countViolations).toList());
      }
    }
  }

  @Test
  void differentValuesHaveDifferentSelfDelimitingEncodings() {
    List<Value> dictionary = IntStream.range(0, 10_000).mapToObj(i -> Value.of("V" + i)).toList();
    Stream<Value> literals =
        IntStream.range(0, 70)
            .boxed()
            .flatMap(length -> Stream.of("", "1", ":", "@").map(end -> "0".repeat(length) + end))
            .map(Value::of);
    List<@Nullable Value> values = new ArrayList<>(literals.toList());
    values.add(null);
    List<@Nullable Value> sample = new ArrayList<>(values.subList(40, 120));
    sample.addAll(dictionary);
    values.addAll(dictionary);
    for (int i = 0; i < 1 << 16; i++) {
      values.add(Value.wrap(new byte[] {'x', (byte) i, (byte) (i >> Byte.SIZE)}));
    }

    for (CellCodec codec :
        List.of(
            new CellCodec(dictionary, sample),
            new CellCodec(List.of(), sample),
            new CellCodec(List.of(), List.of()))) {
      List<ByteOutput> cells = values.stream().map(codec::encodeCell).toList();

      assertThat(cells).allMatch(cell -> codec.skipCell(cell.getBytes(), 0) == cell.getBitCount());
      cells.forEach(ByteOutput::padToByte);
      assertThat(cells.stream().map(cell -> Value.wrap(cell.toByteArray())).distinct())
          .hasSameSizeAs(cells);
    }
  }

  @Test
  void longCellsEndBlocksEarlyAndLoseNoRow() {
    var random = new SplittableRandom(1);
    orderCount = 20_000;
    for (int i = 0; i < 2_000; i++) {
      Value[] row = createRow(random, 0.02);
      row[SCHEMA.getColumnIndex("email")] =
          Value.of(row[SCHEMA.getColumnIndex("email")] + "x".repeat(10_000));
      liveRows.add(row);
    }

    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      RowBatch batch = HeapRowBatch.of(SCHEMA.getColumnCount(), liveRows);
      assertThat(verifyBatches(scheduler, List.of(List.of(batch)), 1 << 28))
          .containsOnly(RULES.rules().stream().map(this::countViolations).toList());
    }
  }

  @Test
  void codesOfSkewedCountsArePrefixFreeAndWithinTheLengthLimit() {
    int[] counts = IntStream.range(0, 28).map(i -> 1 << i).toArray();

    int[] codes = HuffmanCodes.buildCodes(counts, 6);

    for (int bits = 0; bits < 1 << 6; bits++) {
      int input = bits;
      assertThat(
              IntStream.of(codes)
                  .filter(code -> input % (1 << Bits.getBitCount(code)) == Bits.getBits(code)))
          .hasSize(1);
    }
    assertThat(IntStream.of(codes).map(Bits::getBitCount)).allMatch(bitCount -> bitCount <= 6);
  }

  private static List<List<RuleViolations>> verifyBatches(
      Scheduler scheduler, List<List<RowBatch>> batchesByWorker, long budgetBytes) {
    return new InMemoryCluster(scheduler, batchesByWorker.size())
        .runJob(exchange ->
            Verifier.verifyTable(
                new WorkerContext(
                    SCHEMA,
                    RULES,
                    batchesByWorker.get(exchange.getWorkerIndex()),
                    exchange,
                    scheduler,
                    budgetBytes,
                    ScratchSpace.HEAP,
                    _ -> {})));
  }

  private List<RowBatch> createBatches(SplittableRandom random, double errorRate) {
    List<RowBatch> batches = new ArrayList<>();
    for (int i = 0; i < BATCHES_PER_WORKER; i++) {
      List<Value[]> rows =
          Stream.generate(() -> createRow(random, errorRate)).limit(random.nextInt(400)).toList();
      double deletedShare = random.nextInt(4) == 0 ? 0.9 : 0.05;
      var deletedRows = new BitSet();
      for (int row = 0; row < rows.size(); row++) {
        if (random.nextDouble() < deletedShare) {
          deletedRows.set(row);
        } else {
          liveRows.add(rows.get(row));
          if (hasExceptions && random.nextInt(10) == 0) {
            markedColumnsByRow.put(rows.get(row), random.nextInt(SCHEMA.getColumnCount()));
          }
        }
      }
      HeapRowBatch batch =
          HeapRowBatch.of(SCHEMA.getColumnCount(), rows)
              .withDeletedRows(deletedRows)
              .withHistories(row -> createHistory(rows.get(row)));
      batches.add(
          random.nextBoolean()
              ? batch
              : OverlaidRowBatch.of(batch, batch, SCHEMA.getColumnCount()));
    }
    return batches;
  }

  private RowHistory createHistory(Value[] row) {
    Integer column = markedColumnsByRow.get(row);
    return column == null
        ? RowHistory.LOADED
        : RowHistory.LOADED.withCell(
            column,
            RowHistory.LOADED.getCell(column).withException(new ExemptionMark(1, List.of())));
  }

  /** A wrong cell is NULL or another row's. */
  private Value[] createRow(SplittableRandom random, double errorRate) {
    Value[] row = createCleanRow(random);
    for (int column = 1; column < row.length; column++) {
      if (random.nextDouble() < errorRate) {
        row[column] = random.nextBoolean() ? null : createCleanRow(random)[column];
      }
    }
    return row;
  }

  private Value[] createCleanRow(SplittableRandom random) {
    int order = random.nextInt(orderCount);
    int customer = order / 2;
    int address = order < orderCount / 5 ? order / 4 % 2 : order / 4;
    return Stream.of(
            "I" + random.nextLong(),
            "O" + order,
            "C" + customer,
            "e".repeat(customer % 70) + customer,
            "A%08d".formatted(address),
            "K" + order % 3,
            "Z" + address % 7)
        .map(Value::of)
        .toArray(Value[]::new);
  }

  private RuleViolations countViolations(Rule rule) {
    List<List<Value[]>> groups =
        liveRows.stream()
            .filter(row -> isInGroup(row, rule))
            .filter(row -> !rule.listColumns().contains(markedColumnsByRow.getOrDefault(row, -1)))
            .collect(groupingBy(row -> rule.determinant().stream().map(i -> row[i]).toList()))
            .values()
            .stream()
            .filter(rows -> rows.stream().map(row -> row[rule.dependent()]).distinct().count() > 1)
            .toList();
    return new RuleViolations(
        rule.index(), groups.size(), groups.stream().mapToLong(List::size).sum());
  }

  private static boolean isInGroup(Value[] row, Rule rule) {
    return rule.conditions().stream()
            .allMatch(condition -> condition.matchesCell(row[condition.column()]))
        && rule.determinant().stream()
            .noneMatch(
                i -> row[i] == null || RULES.ignoredValues().contains(new Condition(i, row[i])));
  }
}
