package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants bugs that leave the counts free of violations, which the recheck must find. */
class RecheckTest {
  @ParameterizedTest
  @CsvSource({
    "LOSE_REWRITTEN_TUPLES, the recheck found that the rows differ from the counts",
    "MISS_CANDIDATE_GROUPS, the recheck found that the rows differ from the counts",
    "MISS_VIOLATED_COLUMNS, the recheck found 1 groups that violate"
  })
  void passAbortsIfItsCountsAreWrong(PlantedBug bug, String expectedMessage)
      throws ReflectiveOperationException {
    Runnable pass = loadWithBug(Pass.class, bug);

    assertThatThrownBy(pass::run).hasMessageContainingAll(expectedMessage, "zip -> city");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "LOSE_SNAPSHOT_CHANGES",
        "MISS_CHANGED_ROWS",
        "MISS_INSERTED_ROWS",
        "MISS_DELETED_ROWS"
      })
  void passScreensAllRowsIfItsRetainedIndexFailsTheRecheck(PlantedBug bug)
      throws ReflectiveOperationException {
    loadWithBug(IndexedPass.class, bug).run();
  }

  private static Runnable loadWithBug(Class<? extends Runnable> type, PlantedBug bug)
      throws ReflectiveOperationException {
    return (Runnable)
        new IsolatedClassLoader(bug::transformClass)
            .loadClass(type.getName())
            .getConstructor()
            .newInstance();
  }

  /** Repairs a table that has changed since its index was built, on a simulated cluster. */
  public static final class IndexedPass implements Runnable {
    private static final int GROUP_COUNT = 12;

    @Override
    public void run() {
      List<String> loggedErrors = new ArrayList<>();
      try (var fixture = new ClusterFixture(1, 3);
          var _ = new ErrorLogCollector(loggedErrors)) {
        fixture.loadDirtyTable(GROUP_COUNT);
        fixture.simulation.runFor(Duration.ofSeconds(10));
        fixture.client.openTable(TABLE).put(Key.of("0"), Map.of("city", "city0"));
        fixture.client.openTable(TABLE).put(Key.of("new"), Map.of("zip", "zip1", "city", "city1"));
        assertThat(fixture.client.openTable(TABLE).delete(Key.of("11"))).isTrue();

        var pass = fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());

        assertThat(pass.getAbortReason()).isEmpty();
        assertThat(pass.getStatistics().getPlan()).isEqualTo("full");
        assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT - 1);
        assertThat(fixture.countViolations()).isZero();
      }
      assertThat(loggedErrors).anyMatch(error -> error.contains("retained index"));
    }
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
