package dev.fdrepair.bench.job;

import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench churn}. */
@Command(
    name = "churn",
    description = {
      "Measure passes under writes: aimed at the repair, held open, incremental and scheduled.",
      "The cluster must run on this machine, where its heaps and directories are measured."
    })
final class ChurnCommand implements Callable<Integer> {
  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--write-rate", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int writeRate = 20_000;

  @Option(
      names = "--scheduled-write-rate",
      paramLabel = "N",
      description = "Writes per second during the scheduled passes. Default: ${DEFAULT-VALUE}.")
  int scheduledWriteRate = 2_000;

  @Option(
      names = "--scheduled-passes",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  int scheduledPassCount = 100;

  @Override
  public Integer call() {
    if (writeRate < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--write-rate must be positive, but is " + writeRate);
    }
    try (var client = cluster.connect()) {
      new MainJob(client, terminal, workload, new JobOptions()).loadTable();
      var job =
          new ChurnJob(
              client,
              client.openTable(workload.getTableName()),
              WorkloadOptions.createWorkload(workload.toArguments()),
              terminal::printNotice);
      job.writeToCellsUnderRepair(writeRate);
      job.holdPassOpen(writeRate);
      job.compareIncrementalPasses(writeRate);
      job.runScheduledPasses(scheduledWriteRate, scheduledPassCount);
      ChurnJob.Report report = job.createReport();
      terminal.printResult(report, report.formatSummary());
      return report.isCorrect() ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
    }
  }
}
