package dev.fdrepair.bench.job;

import dev.fdrepair.bench.ageing.AgeingCommand;
import dev.fdrepair.bench.ageing.SoakCommand;
import dev.fdrepair.bench.engine.EngineBenchmarks;
import dev.fdrepair.bench.quality.QualityCommand;
import dev.fdrepair.bench.timeline.TimelineCommand;
import dev.fdrepair.cli.PluginCommand;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench}. */
@Command(
    name = "bench",
    description = "Time one full pass over a generated table under load, and check the result.",
    subcommands = {
      AgeingCommand.class,
      AuditCommand.class,
      ClientCommand.class,
      BackupBenchmark.class,
      CommandBenchmark.class,
      ContinuousCommand.class,
      LookupCommand.class,
      QualityCommand.class,
      RebuildCommand.class,
      SoakCommand.class,
      TimelineCommand.class,
      ChurnCommand.class,
      EngineBenchmarks.class
    })
public final class BenchCommand implements PluginCommand {
  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin JobOptions job = new JobOptions();
  @Mixin NightlyOptions nightly = new NightlyOptions();
  @Mixin Terminal terminal = new Terminal();

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      defaultValue = "${env:FDREPAIR_CLUSTER}",
      description =
          "A running cluster, in which the table stays. Default: the variable FDREPAIR_CLUSTER, or else a temporary cluster.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The size of the temporary cluster. Default: ${DEFAULT-VALUE}.")
  int nodeCount = 3;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Quantities.SizeConverter.class,
      description = "The heap of each node of the temporary cluster.")
  @Nullable Long heapBytes;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cluster's cores, for the rate per core. Default: this machine's.")
  int coreCount = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() {
    if (clusterDirectory != null) {
      return runJob(clusterDirectory);
    }
    terminal.printNotice("Starting " + TerminalText.formatCount(nodeCount, "node"));
    try (var directory = new TemporaryDirectory()) {
      LocalCluster cluster = LocalCluster.createTemporary(directory, nodeCount);
      cluster.start(
          heapBytes == null
              ? NodeOptions.TEMPORARY
              : NodeOptions.TEMPORARY.withHeapBytes(heapBytes),
          terminal::printProgress);
      return runJob(directory.getPath());
    }
  }

  private int runJob(Path directory) {
    try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
      if (nightly.isEnabled) {
        return new NightlyJob(client, terminal, workload, job, nightly)
            .runJob(new ClusterDirectory(directory), coreCount)
            .printReport(terminal);
      }
      return new MainJob(client, terminal, workload, job)
          .runJob(new ClusterDirectory(directory), coreCount)
          .printReport(terminal);
    }
  }
}
