package dev.fdrepair.bench.job;

import dev.fdrepair.cli.command.BackupLocations;
import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench backup}. It fails if a request fails or a write is lost. */
@Command(
    name = "backup",
    description = "Time one backup under load, of a cluster with a table that bench has loaded.")
final class BackupBenchmark implements Callable<Integer> {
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

  record Report(
      long newBytes, double seconds, double megabytesPerNodeSecond, RequestsDuringAction requests) {
    String formatSummary() {
      return "Wrote %.0f MB in %.2f s: %.0f MB/s per node; %s"
          .formatted(
              newBytes / 1e6,
              seconds,
              megabytesPerNodeSecond,
              requests.formatSummary("the backup"));
    }
  }

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      Report report = measureBackup(client);
      terminal.printResult(report, report.formatSummary());
      return report.requests.computeExitCode();
    }
  }

  private Report measureBackup(FdRepairClient client) {
    BackupJobStatus.Builder job = BackupJobStatus.newBuilder();
    Runnable backup =
        () ->
            job.mergeFrom(
                client
                    .getBackupClient()
                    .createBackup(
                        BackupLocations.parseLocation(uri),
                        BackupOptions.getDefaultInstance(),
                        _ -> {}));
    var requests = RequestsDuringAction.measureRequests(client, workloadOptions, rate, backup);
    long newBytes = job.getSummary().getNewBytes();
    int nodeCount = client.getControllerClient().getShardMap().getNodeCount();
    return new Report(
        newBytes, job.getSeconds(), newBytes / 1e6 / job.getSeconds() / nodeCount, requests);
  }
}
