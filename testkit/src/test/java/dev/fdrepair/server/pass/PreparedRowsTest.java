package dev.fdrepair.server.pass;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.PatchRewrites;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many rows a worker has prepared depends on timing, and must not change its patch. */
final class PreparedRowsTest {
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());
  private static final int BATCH_COUNT = 3;
  private static final int ROWS_PER_BATCH = 400;
  private static final int CHANGE_COUNT = 3_000;

  @AutoClose private final Environment environment = Environment.createReal();
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"1000000000, 10", "1000000000, 100000", "1000000, 100000"})
  void patchEqualsThatWithoutPreparation(long budgetBytes, int maxStepCount) {
    List<RowBatch> batches = IntStream.range(0, BATCH_COUNT).mapToObj(this::createBatch).toList();
    var table =
        new WorkingTable(
            SCHEMA,
            RulesParser.parseRules("rules", "zip -> city", SCHEMA),
            batches,
            null,
            new ChangeLog(budgetBytes, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));
    var files = new TableFiles(environment, directory, SCHEMA);
    var preparedRows = new PreparedRows(files, table.createChangeReader());

    rewriteCells(table, CHANGE_COUNT);
    int stepCount = 0;
    while (stepCount < maxStepCount && preparedRows.tryPrepareRows()) {
      stepCount++;
    }
    rewriteCells(table, CHANGE_COUNT / 10);

    PatchRewrites rewrites = table.collectRewrites();
    PassDecisions decisions =
        new InMemoryCluster(environment.scheduler(), 1)
            .runJob(
                exchange -> PassDecisions.combineDecisions(rewrites, List.of(), exchange, _ -> {}))
            .getFirst();
    assertThat(
            IntStream.range(0, rewrites.getCount())
                .filter(index -> preparedRows.findRow(rewrites.getChange(index)) != null)
                .count())
        .isStrictlyBetween(0L, (long) rewrites.getCount());
    assertThat(writePatch(files, batches, decisions, preparedRows))
        .isEqualTo(writePatch(files, batches, decisions, null));
  }

  private byte[] writePatch(
      TableFiles files,
      List<RowBatch> batches,
      PassDecisions decisions,
      @Nullable PreparedRows preparedRows) {
    var content = new PatchContent(files, decisions.getRewrites().getPool());
    content.addRewrites(batches, PatchContent.createSource(decisions, 0, preparedRows));
    String name = content.writeFile(new DecisionRecords(decisions.getRewrites().getPool()));
    return environment.disk().readFile(directory.resolve(name));
  }

  /** Some changes replace or revert earlier ones, and lower the confidence of their decisions. */
  private void rewriteCells(WorkingTable table, int changeCount) {
    int row = 0;
    for (int change = 0; change < changeCount; change++) {
      row = (row + random.nextInt(3)) % (BATCH_COUNT * ROWS_PER_BATCH);
      int column = random.nextInt(1, SCHEMA.getColumnCount());
      Value value =
          random.nextInt(20) == 0 ? table.getSnapshot().getValue(row, column) : drawValue();
      var explanation =
          new Explanation("vote", List.of(0), 3, List.of(new ValueCount(drawValue(), 2)));
      table.setValue(
          row,
          column,
          value,
          new RewriteCause(
              random.nextLong(),
              0,
              RewriteReason.VOTE,
              explanation,
              Decision.fromId(random.nextInt(500), random.nextFloat()),
              random.nextInt(2)));
    }
  }

  private RowBatch createBatch(int batchIndex) {
    return HeapRowBatch.of(
        SCHEMA.getColumnCount(),
        IntStream.range(0, ROWS_PER_BATCH)
            .<@Nullable Value[]>mapToObj(row ->
                new @Nullable Value[] {Value.of(batchIndex + "-" + row), drawValue(), drawValue()})
            .toList());
  }

  private @Nullable Value drawValue() {
    return switch (random.nextInt(200)) {
      case 0 -> Value.of("x".repeat(3_000));
      case 1, 2, 3, 4, 5 -> null;
      default -> Value.of("v".repeat(random.nextInt(4)) + random.nextInt(50));
    };
  }
}
