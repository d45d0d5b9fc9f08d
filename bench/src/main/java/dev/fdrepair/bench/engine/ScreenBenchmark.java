package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import picocli.CommandLine.Command;

/** Times the construction of the indexes and the first search for violations. */
@Command(name = "screen", description = "Time the fingerprint scan and the first exact count.")
final class ScreenBenchmark extends Comparison {
  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    return List.of(new Setting("default", ScreenBenchmark::countViolations));
  }

  private static LongList countViolations(WorkerContext context, long hashSeed) {
    var table = new WorkingTable(context.schema(), context.rules(), context.batches());
    List<Integer> dependents = context.rules().rules().stream().map(Rule::dependent).toList();
    return LongList.of(
        context
            .createCounter(table, CountOptions.createDefault(hashSeed))
            .findViolations(dependents, RowSelection.DISSENTING)
            .groupCountsByRule());
  }
}
