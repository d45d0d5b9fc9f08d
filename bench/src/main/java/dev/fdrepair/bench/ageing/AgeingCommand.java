package dev.fdrepair.bench.ageing;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench ageing}. */
@Command(
    name = "ageing",
    description = "Run scheduled passes under writes on three nodes, and measure what grows.")
public final class AgeingCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int GROUP_COUNT = 100;
  private static final NodeOptions NODE_OPTIONS = NodeOptions.TEMPORARY.withHeapBytes(256 << 20);

  @Mixin Terminal terminal = new Terminal();

  @Option(
      names = "--passes",
      paramLabel = "N",
      split = ",",
      defaultValue = "100,1000,10000",
      description = "The ascending pass counts at which to measure. Default: ${DEFAULT-VALUE}.")
  List<Integer> passCounts = new ArrayList<>();

  @Option(
      names = "--every",
      paramLabel = "D",
      description = "The schedule's interval. Default: 1ms.")
  Duration interval = Duration.ofMillis(1);

  @Option(
      names = "--idle",
      paramLabel = "D",
      description = "The time that the nodes get to delete obsolete files. Default: 2m.")
  Duration idleTime = Duration.ofMinutes(2);

  /**
   * The times per pass cover the passes since the previous stage, with the writes, on all nodes.
   */
  record Passes(
      int count,
      long countWithRewrites,
      long rewrites,
      double secondsPerPass,
      double cpuSecondsPerPass) {}

  /** Everything but {@code idleUsage} is measured directly after the last pass. */
  record Stage(
      Passes passes,
      NodeUsage usage,
      long heapBytes,
      double rowHistorySeconds,
      int rowHistoryLength,
      double rebuildSeconds,
      double restartSeconds,
      NodeUsage idleUsage) {
    String formatText() {
      return """
      %,d passes, %,d of them with %,d rewrites; %.0f ms and %.0f ms of CPU per pass
        node 0: %d threads, %.1f MB of heap, %,d files of %.2f MB; when idle, %,d files of %.2f MB
        a row's %d rewrites in %.0f ms; rebuild %.1f s; restart %.1f s
      """
          .formatted(
              passes.count(),
              passes.countWithRewrites(),
              passes.rewrites(),
              passes.secondsPerPass() * 1e3,
              passes.cpuSecondsPerPass() * 1e3,
              usage.threadCount(),
              heapBytes / 1e6,
              usage.fileCount(),
              usage.diskBytes() / 1e6,
              idleUsage.fileCount(),
              idleUsage.diskBytes() / 1e6,
              rowHistoryLength,
              rowHistorySeconds * 1e3,
              rebuildSeconds,
              restartSeconds);
    }
  }

  record Report(List<Stage> stages, double undoSeconds) {}

  @Override
  public Integer call() throws IOException {
    try (var directory = new TemporaryDirectory()) {
      LocalCluster cluster = LocalCluster.createTemporary(directory, NODE_COUNT);
      cluster.start(NODE_OPTIONS);
      try (var client = FdRepairClient.connect(directory.getPath(), Role.ADMIN)) {
        var table = new AgeingTable(client, GROUP_COUNT);
        List<Stage> stages = new ArrayList<>();
        for (int passCount : passCounts) {
          stages.add(measureStage(cluster, client, table, runPasses(cluster, table, passCount)));
        }
        var report = new Report(stages, measureSeconds(table::undoFirstPass));
        terminal.printResult(
            report,
            stages.stream().map(Stage::formatText).collect(Collectors.joining())
                + "Undid pass 1 in %.2f s.".formatted(report.undoSeconds()));
      }
    }
    return ExitCodes.SUCCESS;
  }

  private Passes runPasses(LocalCluster cluster, AgeingTable table, int passCount) {
    int startCount = table.getLastPassNumber();
    double startCpuSeconds = getCpuSeconds(cluster);
    double seconds = measureSeconds(() -> table.runSchedule(interval, passCount));
    double cpuSeconds = getCpuSeconds(cluster) - startCpuSeconds;
    int newCount = table.getLastPassNumber() - startCount;
    LongSummaryStatistics rewrites = table.summarizeRewrites();
    return new Passes(
        table.getLastPassNumber(),
        rewrites.getCount(),
        rewrites.getSum(),
        seconds / newCount,
        cpuSeconds / newCount);
  }

  private Stage measureStage(
      LocalCluster cluster, FdRepairClient client, AgeingTable table, Passes passes)
      throws IOException {
    double rowHistorySeconds = measureSeconds(table::readRowHistory);
    NodeUsage usage = NodeUsage.measureNode(cluster.getNode(0));
    long heapBytes = NodeUsage.measureHeapBytes(cluster.getNode(0));
    LocalNode emptiedNode = cluster.getNode(1);
    emptiedNode.kill();
    client.getEnvironment().disk().deleteRecursively(emptiedNode.getDataDirectory());
    double rebuildSeconds = measureSeconds(() -> cluster.start(NODE_OPTIONS));
    cluster.kill();
    double restartSeconds = measureSeconds(() -> cluster.start(NODE_OPTIONS));
    client.getEnvironment().scheduler().sleep(idleTime);
    return new Stage(
        passes,
        usage,
        heapBytes,
        rowHistorySeconds,
        table.readRowHistory(),
        rebuildSeconds,
        restartSeconds,
        NodeUsage.measureNode(cluster.getNode(0)));
  }

  private static double getCpuSeconds(LocalCluster cluster) {
    return cluster.getNodes().stream()
        .map(node -> node.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow())
        .mapToDouble(duration -> duration.toMillis() / 1e3)
        .sum();
  }

  private static double measureSeconds(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
