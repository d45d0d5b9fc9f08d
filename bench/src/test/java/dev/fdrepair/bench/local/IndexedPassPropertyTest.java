package dev.fdrepair.bench.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.CountPlan;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pass with the index of a table that had other errors, and some rows on other workers. */
final class IndexedPassPropertyTest {
  @AutoClose private static final Environment ENVIRONMENT = Environment.createReal();

  private static final int ROW_COUNT = 3000;

  @ParameterizedTest
  @CsvSource({
    "insurer, 1",
    "claims, 2",
    "logistics, 3",
    "random, 4",
    "random, 5",
    "random, 6",
    "random, 7",
    "random, 8"
  })
  void indexedPassEqualsAFullPass(String workloadName, int seed) {
    int workerCount = new SplittableRandom(seed).nextInt(3, 8);
    // A row that changes its worker is a delete and an insert.
    var oldTable =
        new WorkloadTable(
            createWorkload(workloadName, seed, "0.005"),
            workerCount,
            ENVIRONMENT.scheduler(),
            id -> WorkloadTable.getWorker(id % 100 == 0 ? ~id : id, workerCount));
    List<RetainedIndex> indexes =
        oldTable
            .runJob(context ->
                context.buildRetainedIndex(
                    CountOptions.createDefault(seed),
                    MemoryAccount.createUnlimited(),
                    ScratchSpace.HEAP))
            .results();
    var table =
        new WorkloadTable(
            createWorkload(workloadName, seed, "0.02"), workerCount, ENVIRONMENT.scheduler());
    var options = new RepairOptions(RepairPolicy.GUARDED, 1, ~seed);

    List<RepairResult> actual =
        table
            .runJob(context ->
                RepairPass.runPass(
                    context, options, null, indexes.get(context.exchange().getWorkerIndex())))
            .results();
    List<RepairResult> expected =
        table.runJob(context -> RepairPass.runFullPass(context, options)).results();

    assertThat(actual).allMatch(result -> result.plan() == CountPlan.INDEXED);
    assertThat(describeRewrites(actual)).isNotEmpty().isEqualTo(describeRewrites(expected));
  }

  private static Workload createWorkload(String name, int seed, String errorRate) {
    return Workloads.createWorkload(name, ROW_COUNT, seed, Map.of("error-rate", errorRate));
  }

  private static List<String> describeRewrites(List<RepairResult> results) {
    return results.stream()
        .flatMap(result -> result.rewritesByBatch().stream())
        .flatMap(List::stream)
        .map(Object::toString)
        .toList();
  }
}
