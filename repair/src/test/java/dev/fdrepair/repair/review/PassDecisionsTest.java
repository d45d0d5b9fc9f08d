package dev.fdrepair.repair.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.count.CountPlan;
import dev.fdrepair.testkit.local.InMemoryCluster;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassDecisionsTest {
  private static final int REWRITE_COUNT = 12;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void oneWorkerStoresEachDecisionWithItsTotalsOverAllWorkers(int workerCount) {
    List<PassDecisions> workers;
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      workers =
          new InMemoryCluster(scheduler, workerCount)
              .runJob(exchange -> PassDecisions.combineDecisions(createResult(exchange), exchange));
    }

    assertThat(workers).allMatch(worker -> worker.getConfidence(createDecision(7, 1)) == 0.9375f);
    assertThat(workers.stream().flatMap(PassDecisions::streamOwnDecisions))
        .extracting(
            summary -> summary.representative().key(),
            summary -> summary.totals().rewriteCount(),
            summary -> summary.totals().overruledCount(),
            summary -> summary.totals().getExpectedDamage())
        .containsExactlyInAnyOrder(
            tuple(List.of(Value.of("0.9375")), 12L, 6L, 0.40625f),
            tuple(List.of(Value.of("0.5")), 0L, 0L, 0.5f));
  }

  /** One decision, whose least confident rewrite is in row 3, and one withheld cell with its id. */
  private static RepairResult createResult(Exchange exchange) {
    var explanation = new Explanation("", List.of(), 0, List.of());
    List<Rewrite> rewrites =
        IntStream.range(0, REWRITE_COUNT)
            .filter(row -> row % exchange.getWorkerCount() == exchange.getWorkerIndex())
            .mapToObj(row ->
                new Rewrite(
                    row,
                    1,
                    Value.of("new"),
                    0,
                    0,
                    RewriteReason.VOTE,
                    explanation,
                    0,
                    createDecision(7, row == 3 ? 0.9375f : 0.96875f),
                    row % 2 == 0))
            .toList();
    List<Decision> withheld =
        exchange.getWorkerIndex() == 0 ? List.of(createDecision(7, 0.5f)) : List.of();
    return new RepairResult(
        List.of(rewrites),
        0,
        List.of(),
        List.of(),
        List.of(),
        withheld,
        OptionalInt.empty(),
        CountPlan.FULL);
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
