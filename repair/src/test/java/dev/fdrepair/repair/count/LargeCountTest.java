package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts a table that is large enough for parallel scans and scratch files. Every replay also
 * compares each worker's results with the reference.
 */
final class LargeCountTest {
  private static final int BATCH_COUNT = 2 * CounterComparison.BATCHES_PER_WORKER;
  private static final int ROWS_PER_BATCH = 12_000;
  private static final Schema SCHEMA =
      Schema.of(List.of("a", "b", "c", "d", "e", "f"), List.of("a"), List.of());

  @AutoClose private final Environment environment = Environment.createReal();
  private final AtomicInteger readHashCount = new AtomicInteger();
  private final List<HeapRowBatch> batches = generateBatches();

  @Test
  void storedRowHashesFindTheSameDuplicatesAsComputedOnes() {
    List<RowBatch> mixedBatches =
        List.of(
            addRowHashes(batches.get(0), 7),
            batches.get(1),
            addRowHashes(batches.get(2), 8),
            addRowHashes(batches.get(3), 7));

    long byteCount =
        replayCalls(recordCalls(mixedBatches), CountOptions.DEFAULT_MEMORY_BUDGET_BYTES)
            .getTotalByteCount();

    assertThat(readHashCount).hasValue(2 * ROWS_PER_BATCH);
    InMemoryCluster withoutHashes =
        replayCalls(recordCalls(List.copyOf(batches)), CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);
    assertThat(byteCount).isLessThan(withoutHashes.getTotalByteCount() * 6 / 5);
  }

  @Test
  void smallMemoryBudgetCostsRoundsAndScratchFiles(@TempDir Path directory) {
    var directorySpace = new ScratchDirectory(environment.disk(), directory).openSpace();
    var fileCount = new AtomicInteger();
    CounterComparison comparison = recordCalls(List.copyOf(batches));
    comparison.setScratchSpace(length -> {
      fileCount.incrementAndGet();
      return directorySpace.allocateBytes(length);
    });

    int roundCount =
        replayCalls(comparison, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES).getRoundCount();
    assertThat(fileCount).hasValue(0);

    assertThat(replayCalls(comparison, 400_000).getRoundCount()).isGreaterThan(roundCount);
    assertThat(fileCount).hasPositiveValue();
  }

  @Test
  void longChangesSinceARetainedIndexTakeSeveralRounds() {
    List<Value[]> rows = new ArrayList<>();
    for (int row = 0; row < ROWS_PER_BATCH; row++) {
      Value[] cells = new Value[SCHEMA.getColumnCount()];
      for (int column = 0; column < cells.length; column++) {
        cells[column] = batches.getFirst().getValue(row, column);
      }
      cells[1] = row < 100 ? Value.of(row + "-".repeat(40_000)) : cells[1];
      rows.add(cells);
    }
    List<RowBatch> changedBatches = new ArrayList<>(batches);
    int columnCount = SCHEMA.getColumnCount();
    changedBatches.set(
        0,
        OverlaidRowBatch.of(batches.getFirst(), HeapRowBatch.of(columnCount, rows), columnCount));
    var comparison =
        new CounterComparison(
            SCHEMA, RulesParser.parseRules("rules", "a -> b", SCHEMA), changedBatches);
    comparison.setIndexedBatches(List.copyOf(batches));
    comparison.findViolations(List.of(1), RowSelection.MINORITY);

    InMemoryCluster cluster = replayCalls(comparison, 4 << 20);

    assertThat(comparison.getPlans()).containsExactly(CountPlan.INDEXED);
    assertThat(cluster.getMaxMessageBytes()).isLessThan(1 << 20);
  }

  private static CounterComparison recordCalls(List<RowBatch> batches) {
    var comparison =
        new CounterComparison(
            SCHEMA,
            RulesParser.parseRules("rules", "a -> b\nb -> c\nc -> d\ne -> f", SCHEMA),
            batches);
    comparison.findViolations(List.of(1, 2, 3), RowSelection.MINORITY);
    comparison.findViolations(List.of(5), RowSelection.ALL);
    comparison.findViolations(List.of(1, 2, 3), RowSelection.ALL);
    return comparison;
  }

  private InMemoryCluster replayCalls(CounterComparison comparison, long budgetBytes) {
    return comparison.replayCalls(environment.scheduler(), new CountOptions(1, true, budgetBytes));
  }

  private static List<HeapRowBatch> generateBatches() {
    var random = new SplittableRandom(1);
    List<Value[]> rows =
        Stream.generate(() -> drawRow(random)).limit((long) BATCH_COUNT * ROWS_PER_BATCH).toList();
    return Lists.partition(rows, ROWS_PER_BATCH).stream()
        .map(batchRows -> HeapRowBatch.of(SCHEMA.getColumnCount(), batchRows))
        .toList();
  }

  private static Value[] drawRow(SplittableRandom random) {
    int entity = random.nextInt(10_000);
    int category = random.nextInt(20);
    return IntStream.of(entity, entity / 2, entity / 4, entity / 100, category, category / 2)
        .mapToObj(cell -> Value.of(random.nextInt(5_000) == 0 ? "error" : Integer.toString(cell)))
        .toArray(Value[]::new);
  }

  private RowBatch addRowHashes(HeapRowBatch batch, long seed) {
    return ComputedRowHashes.addRowHashes(batch, SCHEMA.getColumnCount(), seed, readHashCount);
  }
}
