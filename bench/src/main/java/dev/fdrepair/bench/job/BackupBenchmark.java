package dev.fdrepair.bench.job;

import dev.fdrepair.cli.command.BackupLocations;
import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench backup}. It fails if a request fails or a write is lost. */
@Command(
    name = "backup",
    description = "Time one backup under load, of a cluster with a table that bench has loaded.")
final class BackupBenchmark implements Callable<Integer> {
  private static final Duration WARMUP_TIME = Duration.ofSeconds(10);
  private static final Duration IDLE_TIME = Duration.ofSeconds(5);

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--output",
      paramLabel = "URI",
      required = true,
      description = "As for backup. An empty location gives a full backup.")
  String uri;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Reads per second, and as many writes. Default: 1000.")
  int rate = 1_000;

  /** The latencies of the requests that were due within one period. */
  record Latencies(LatencyWindow.Summary reads, LatencyWindow.Summary writes) {
    String formatSummary(String period) {
      return reads.formatSummary("reads " + period)
          + "\n"
          + writes.formatSummary("writes " + period);
    }

    long countFailures() {
      return reads.failures() + writes.failures();
    }
  }

  record Report(
      long newBytes,
      double seconds,
      double megabytesPerNodeSecond,
      Latencies idle,
      Latencies backup,
      long lostWrites) {
    String formatSummary() {
      return "Wrote %.0f MB in %.2f s: %.0f MB/s per node; %d writes lost\n%s\n%s"
          .formatted(
              newBytes / 1e6,
              seconds,
              megabytesPerNodeSecond,
              lostWrites,
              idle.formatSummary("when idle"),
              backup.formatSummary("during the backup"));
    }
  }

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      Report report = measureBackup(client);
      terminal.printResult(report, report.formatSummary());
      return report.idle.countFailures() + report.backup.countFailures() + report.lostWrites == 0
          ? ExitCodes.SUCCESS
          : ExitCodes.VIOLATIONS_FOUND;
    }
  }

  private Report measureBackup(FdRepairClient client) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    var traffic =
        new LiveTraffic(
            client.openTable(workloadOptions.getTableName()),
            WorkloadOptions.createWorkload(workloadOptions.toArguments()));
    var reader = new OpenLoopDriver(scheduler, rate, traffic::sendRead);
    var writer = new OpenLoopDriver(scheduler, rate, () -> traffic.sendWrite(_ -> true));
    scheduler.sleep(WARMUP_TIME);
    LatencyWindow idleReads = reader.startWindow();
    LatencyWindow idleWrites = writer.startWindow();
    scheduler.sleep(IDLE_TIME);
    LatencyWindow reads = reader.startWindow();
    LatencyWindow writes = writer.startWindow();
    BackupJobStatus job;
    try {
      job =
          client
              .getBackupClient()
              .createBackup(
                  BackupLocations.parseLocation(uri), BackupOptions.getDefaultInstance(), _ -> {});
    } finally {
      reader.stopAndDrain();
      writer.stopAndDrain();
    }
    long newBytes = job.getSummary().getNewBytes();
    int nodeCount = client.getControllerClient().getShardMap().getNodeCount();
    return new Report(
        newBytes,
        job.getSeconds(),
        newBytes / 1e6 / job.getSeconds() / nodeCount,
        new Latencies(idleReads.getSummary(), idleWrites.getSummary()),
        new Latencies(reads.getSummary(), writes.getSummary()),
        traffic.countLostWrites());
  }
}
