package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times full passes. */
@Command(name = "pass", description = "Time full passes.")
final class PassBenchmark extends Comparison {
  @Option(names = "--also-unsplit", description = "Also run without splitting heavy groups.")
  boolean alsoRunsUnsplit;

  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    return alsoRunsUnsplit
        ? List.of(createSetting(true), createSetting(false))
        : List.of(createSetting(true));
  }

  private static Setting createSetting(boolean splitsHeavyGroups) {
    return new Setting(
        splitsHeavyGroups ? "default" : "unsplit",
        (context, hashSeed) -> {
          var countOptions =
              new CountOptions(
                  hashSeed, splitsHeavyGroups, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);
          return RepairPass.runFullPass(
              context,
              new RepairOptions(
                  RepairPolicy.GUARDED, RepairOptions.DEFAULT_MAX_REWRITE_SHARE, countOptions));
        });
  }
}
