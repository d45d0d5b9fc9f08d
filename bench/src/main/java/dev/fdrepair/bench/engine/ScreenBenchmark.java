package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.DistributedGroupCounter;
import dev.fdrepair.repair.count.ResolverStrategy;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.screen.ScreenOptions;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the first search for violations under each setting of the screen. */
@Command(name = "screen", description = "Time the screen and the exact count of its suspects.")
final class ScreenBenchmark extends Comparison {
  @Option(
      names = "--fingerprint-bits",
      split = ",",
      defaultValue = "" + ScreenOptions.DEFAULT_SHORT_FINGERPRINT_BITS,
      description = "Short fingerprint bits beyond log2(workers). Default: ${DEFAULT-VALUE}.")
  int[] fingerprintWidths = {};

  @Option(names = "--also-all-rows", description = "Also run without representatives.")
  boolean alsoScreensAllRows;

  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    List<Setting> settings = new ArrayList<>();
    for (int bitCount : fingerprintWidths) {
      settings.add(new Setting(bitCount + " bits", createJob(bitCount, true)));
      if (alsoScreensAllRows) {
        settings.add(new Setting(bitCount + " bits, all rows", createJob(bitCount, false)));
      }
    }
    return settings;
  }

  private static Job createJob(int fingerprintBits, boolean usesRepresentatives) {
    var options =
        new ScreenOptions(
            fingerprintBits, usesRepresentatives, true, CountOptions.DEFAULT_MEMORY_BUDGET_BYTES);
    return (context, hashSeed) -> {
      var table = new WorkingTable(context.schema(), context.rules(), context.batches());
      Worker worker =
          Worker.create(
              table, context.exchange(), context.scheduler(), context.scratchSpace(), hashSeed);
      List<Integer> dependents = context.rules().rules().stream().map(Rule::dependent).toList();
      return LongList.of(
          new DistributedGroupCounter(worker, options, ResolverStrategy.GREEDY)
              .findViolations(dependents, RowSelection.DISSENTING)
              .groupCountsByRule());
    };
  }
}
