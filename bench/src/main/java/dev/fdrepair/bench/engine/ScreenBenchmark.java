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
import picocli.CommandLine.Option;

/** Times the construction of the indexes and the first search for violations. */
@Command(name = "screen", description = "Time the fingerprint scan and the first exact count.")
final class ScreenBenchmark extends Comparison {
  @Option(names = "--also-unsplit", description = "Also run without splitting heavy groups.")
  boolean alsoRunsUnsplit;

  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    var split = new Setting("default", (context, seed) -> countViolations(context, seed, true));
    var unsplit = new Setting("unsplit", (context, seed) -> countViolations(context, seed, false));
    return alsoRunsUnsplit ? List.of(split, unsplit) : List.of(split);
  }

  private static LongList countViolations(
      WorkerContext context, long hashSeed, boolean splitsHeavyGroups) {
    var table = new WorkingTable(context.schema(), context.rules(), context.batches());
    List<Integer> dependents = context.rules().rules().stream().map(Rule::dependent).toList();
    return LongList.of(
        context
            .createCounter(
                table,
                new CountOptions(
                    hashSeed, splitsHeavyGroups, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES))
            .findViolations(dependents, RowSelection.MINORITY)
            .groupCountsByRule());
  }
}
