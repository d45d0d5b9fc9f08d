package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.ResolverStrategy;
import dev.fdrepair.workload.Workload;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times full passes under each combination of the count options. */
@Command(name = "pass", description = "Time full passes.")
final class PassBenchmark extends Comparison {
  @Option(
      names = "--resolver",
      split = ",",
      defaultValue = "GREEDY",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  ResolverStrategy[] strategies = {};

  @Option(names = "--also-unsplit", description = "Also run without splitting heavy groups.")
  boolean alsoRunsUnsplit;

  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    List<Boolean> splitChoices = alsoRunsUnsplit ? List.of(true, false) : List.of(true);
    return List.of(strategies).stream()
        .flatMap(strategy -> splitChoices.stream().map(splits -> createSetting(strategy, splits)))
        .toList();
  }

  private static Setting createSetting(ResolverStrategy strategy, boolean splitsHeavyGroups) {
    return new Setting(
        strategy.name().toLowerCase(Locale.ROOT) + (splitsHeavyGroups ? "" : ", unsplit"),
        (context, hashSeed) -> {
          var countOptions =
              new CountOptions(
                  hashSeed, strategy, splitsHeavyGroups, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);
          return RepairPass.runFullPass(
              context,
              new RepairOptions(
                  RepairPolicy.GUARDED, RepairOptions.DEFAULT_MAX_REWRITE_SHARE, countOptions));
        });
  }
}
