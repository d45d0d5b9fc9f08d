package dev.fdrepair.bench.job;

import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.workload.Workload;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench audit}, with which many machines share the audit of a large table. */
@Command(
    name = "audit",
    description = "Compare some shards of a benchmark's pass with the ground truth and the log.")
final class AuditCommand implements Callable<Integer> {
  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--pass", paramLabel = "N", required = true)
  int passNumber;

  @Option(
      names = "--shards",
      paramLabel = "SHARD",
      split = ",",
      required = true,
      description = "Node K of N prefers to lead the shards K and N + K.")
  int[] shards = {};

  @Option(
      names = "--baseline",
      paramLabel = "generator|snapshot",
      description =
          "The source of the rows before the pass; snapshot for a nightly pass. Default: generator.")
  ShardAudit.Baseline baseline = ShardAudit.Baseline.GENERATOR;

  @Option(
      names = "--feeds",
      paramLabel = "N",
      description = "The feeds of a nightly pass. Default: 30.")
  int feedCount = new NightlyOptions().feedCount;

  @Option(
      names = "--nights",
      paramLabel = "N",
      description = "The night of a nightly pass. Default: 1.")
  int nightCount = 1;

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      String table = workload.getTableName();
      Workload day = WorkloadOptions.createWorkload(workload.toArguments());
      AuditCounts counts =
          ShardAudit.auditShards(
              client.openTable(table),
              baseline == ShardAudit.Baseline.SNAPSHOT
                  ? new NightlyWorkload(day, feedCount, nightCount)
                  : day,
              client.getPassClient().getPass(table, passNumber),
              baseline,
              IntStream.of(shards));
      terminal.printResult(counts, counts.formatSummary());
      return counts.logMismatches() == 0 ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
    }
  }
}
