package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.testkit.local.HeapRowBatch;
import dev.fdrepair.testkit.local.InMemoryCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants bugs that leave the counts free of violations, and expects the pass to abort. */
class RecheckTest {
  @ParameterizedTest
  @CsvSource({
    "LOSE_REWRITTEN_TUPLES, the recheck found that the rows differ from the counts",
    "MISS_CANDIDATE_GROUPS, the recheck found that the rows differ from the counts",
    "MISS_VIOLATED_COLUMNS, the recheck found 1 groups that violate"
  })
  void passAbortsIfItsCountsAreWrong(PlantedBug bug, String expectedMessage)
      throws ReflectiveOperationException {
    var pass =
        (Runnable)
            new IsolatedClassLoader(bug::transformClass)
                .loadClass(Pass.class.getName())
                .getConstructor()
                .newInstance();

    assertThatThrownBy(pass::run).hasMessageContainingAll(expectedMessage, "zip -> city");
  }

  /** Repairs a table with one wrong cell on three workers. */
  public static final class Pass implements Runnable {
    private final Schema schema = Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());

    @Override
    public void run() {
      try (Scheduler scheduler = Environment.createReal().scheduler()) {
        new InMemoryCluster(scheduler, 3)
            .runJob(exchange ->
                RepairPass.runFullPass(
                    new WorkerContext(
                        schema,
                        RulesParser.parseRules("rules", "zip -> city", schema),
                        List.of(createBatch(exchange.getWorkerIndex())),
                        exchange,
                        scheduler,
                        64 << 20,
                        ScratchSpace.HEAP,
                        _ -> {}),
                    new RepairOptions(RepairPolicy.GUARDED, 1, 1)));
      }
    }

    private static RowBatch createBatch(int worker) {
      return HeapRowBatch.of(
          3,
          IntStream.range(10 * worker, 10 * worker + 10)
              .mapToObj(id ->
                  Stream.of("R" + id, "Z" + id % 2, id == 7 ? "wrong" : "C" + id % 2)
                      .map(Value::of)
                      .toArray(Value[]::new))
              .toList());
    }
  }
}
