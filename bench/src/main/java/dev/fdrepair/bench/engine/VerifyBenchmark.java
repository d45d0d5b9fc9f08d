package dev.fdrepair.bench.engine;

import dev.fdrepair.bench.local.WorkloadTable;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.verify.RuleViolations;
import dev.fdrepair.repair.verify.Verifier;
import dev.fdrepair.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import picocli.CommandLine.Command;

/** Times the exact scan. */
@Command(name = "verify", description = "Time the exact scan for violations.")
final class VerifyBenchmark extends Comparison {
  @Override
  List<Setting> listSettings(Workload workload, WorkloadTable table) {
    return List.of(new Setting("default", (context, _) -> countViolations(context)));
  }

  private static LongList countViolations(WorkerContext context) {
    return LongArrayList.toList(
        Verifier.verifyTable(context).stream().mapToLong(RuleViolations::groupCount));
  }
}
