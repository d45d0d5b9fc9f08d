package dev.fdrepair.repair.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassDecisionsTest {
  private static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());
  private static final int ZIP = 1;
  private static final int CITY = 2;
  private static final int ROW_COUNT = 3000;

  /** What one worker stores, and the confidences of its rewrites by decision id. */
  private record WorkerOutput(
      List<PassDecisions.Summary> summaries, Map<Long, Float> confidences, int roundCount) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void oneWorkerStoresEachDecisionWithItsTotalsOverAllWorkers(int workerCount) {
    List<WorkerOutput> workers =
        combineDecisions(
            workerCount,
            Long.MAX_VALUE,
            List.of(createDecision(7, 0.5f)),
            (table, id) -> {
              if (id < 12) {
                Value value = id % 2 == 0 ? null : Value.of("new");
                RewriteCause cause = createCause(7, id == 3 ? 0.9375f : 0.96875f);
                table.setValue(id / workerCount, CITY, value, cause);
              }
            });

    assertThat(workers).allMatch(worker -> worker.confidences.equals(Map.of(7L, 0.9375f)));
    assertThat(workers).allMatch(worker -> worker.roundCount == 2);
    assertThat(workers)
        .flatMap(WorkerOutput::summaries)
        .extracting(
            summary -> summary.representative().decodeDecision().key(),
            summary -> summary.totals().rewriteCount(),
            summary -> summary.totals().nulledCount(),
            summary -> summary.totals().getExpectedDamage())
        .containsExactlyInAnyOrder(
            tuple(List.of(Value.of("0.9375")), 12L, 6L, 0.40625f),
            tuple(List.of(Value.of("0.5")), 0L, 0L, 0.5f));
  }

  @Test
  void singleRowDecisionSumsItsCellsOfDifferentIterations() {
    List<WorkerOutput> workers =
        combineDecisions(
            1,
            Long.MAX_VALUE,
            List.of(),
            (table, id) -> {
              for (int column = ZIP; id == 5 && column <= CITY; column++) {
                var cell =
                    new WorkingTable.CellRewrite(
                        column,
                        Value.of("old"),
                        null,
                        createCause(7, column == ZIP ? 0.75f : 0.5f));
                table.applyRewrites(ByteSlice.of(table.encodeRewrites(id, List.of(cell), true)));
              }
            });

    assertThat(workers.getFirst().confidences).isEqualTo(Map.of(7L, 0.5f));
    assertThat(workers.getFirst().summaries)
        .extracting(
            summary -> summary.representative().decodeDecision().key(),
            summary -> summary.totals().rewriteCount(),
            summary -> summary.totals().getExpectedDamage())
        .containsExactly(tuple(List.of(Value.of("0.5")), 2L, 0.75f));
  }

  /** Worker 0 has too many decisions for one range, and shares ten of them with the others. */
  @Test
  void oneWorkerMakesAllUseSeveralRanges() {
    List<WorkerOutput> workers =
        combineDecisions(
            3,
            1 << 16,
            List.of(),
            (table, id) -> {
              if (id % 3 == 0 || id < 30) {
                table.setValue(id / 3, CITY, null, createCause(id / 3, id % 3 == 2 ? 0.5f : 0.75f));
              }
            });

    assertThat(workers).allMatch(worker -> worker.roundCount > 2);
    assertThat(workers)
        .flatMap(WorkerOutput::summaries)
        .hasSize(ROW_COUNT / 3)
        .allMatch(summary -> summary.totals().rewriteCount() == (summary.id() < 10 ? 3 : 1));
    assertThat(workers.getFirst().confidences)
        .hasSize(ROW_COUNT / 3)
        .allSatisfy((id, confidence) -> assertThat(confidence).isEqualTo(id < 10 ? 0.5f : 0.75f));
  }

  /**
   * Calls {@code rewriter} for each row id, on the worker that has it as row {@code id /
   * workerCount}.
   */
  private static List<WorkerOutput> combineDecisions(
      int workerCount,
      long budgetBytes,
      List<Decision> withheldDecisions,
      ObjIntConsumer<WorkingTable> rewriter) {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      return new InMemoryCluster(scheduler, workerCount)
          .runJob(exchange -> {
            WorkingTable table = createTable(budgetBytes);
            int worker = exchange.getWorkerIndex();
            for (int id = worker; id < ROW_COUNT; id += workerCount) {
              rewriter.accept(table, id);
            }
            List<PassDecisions.Summary> summaries = new ArrayList<>();
            PassDecisions decisions =
                PassDecisions.combineDecisions(
                    table.collectRewrites(),
                    worker == 0 ? withheldDecisions : List.of(),
                    exchange,
                    summaries::add);
            Map<Long, Float> confidences = new HashMap<>();
            for (Rewrite rewrite : decisions.listPatchRewrites(0)) {
              confidences.merge(
                  rewrite.decision().id(), rewrite.decision().confidence(), Math::max);
            }
            return new WorkerOutput(summaries, confidences, exchange.getRoundCount());
          });
    }
  }

  private static WorkingTable createTable(long budgetBytes) {
    List<@Nullable Value[]> rows =
        IntStream.range(0, ROW_COUNT)
            .<@Nullable Value[]>mapToObj(
                row -> new Value[] {Value.of("row" + row), Value.of("old"), Value.of("old")})
            .toList();
    return new WorkingTable(
        SCHEMA,
        RulesParser.parseRules("rules", "zip -> city", SCHEMA),
        List.of(HeapRowBatch.of(SCHEMA.getColumnCount(), rows)),
        null,
        new ChangeLog(budgetBytes, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));
  }

  private static RewriteCause createCause(long decisionId, float confidence) {
    var explanation = new Explanation("", List.of(), 0, List.of());
    return new RewriteCause(
        0, 0, RewriteReason.VOTE, explanation, createDecision(decisionId, confidence), 0);
  }

  private static Decision createDecision(long id, float confidence) {
    return new Decision(
        id,
        0,
        List.of(Value.of(Float.toString(confidence))),
        List.of(),
        List.of(),
        confidence,
        1 - confidence,
        false,
        false);
  }
}
