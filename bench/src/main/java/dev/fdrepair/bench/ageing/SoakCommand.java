package dev.fdrepair.bench.ageing;

import dev.fdrepair.cli.cluster.LocalCluster;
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
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench soak}. */
@Command(
    name = "soak",
    description =
        "Run a 1s schedule, loads, scans and writes on three nodes, and sample what they hold.")
public final class SoakCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final NodeOptions NODE_OPTIONS = NodeOptions.TEMPORARY.withHeapBytes(768 << 20);
  private static final int GROUP_COUNT = 10_000;
  private static final int LOADED_ROW_COUNT = 60_000;
  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(15);
  private static final int SAMPLE_COUNT = 10;
  private static final String HEADER =
      "minute passes rewrites heap_mb resident_mb mappings mapped_files descriptors threads  files disk_mb\n";

  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--duration", paramLabel = "D", description = "Default: 30m.")
  Duration duration = Duration.ofMinutes(30);

  /**
   * Measuring the heap forces a collection, which would hide what only a collection releases. So
   * {@code heapBytes} is that of node 1, and {@code usage} that of node 0.
   */
  record Sample(double minutes, int passCount, long rewrites, long heapBytes, NodeUsage usage) {
    String formatText() {
      return "%6.1f %6d %8d %7.1f %11.0f %8d %12d %11d %7d %6d %7.1f"
          .formatted(
              minutes,
              passCount,
              rewrites,
              heapBytes / 1e6,
              usage.residentBytes() / 1e6,
              usage.mappingCount(),
              usage.mappedFileCount(),
              usage.descriptorCount(),
              usage.threadCount(),
              usage.fileCount(),
              usage.diskBytes() / 1e6);
    }
  }

  record Report(List<Sample> samples) {}

  @Override
  public Integer call() throws IOException {
    try (var directory = new TemporaryDirectory()) {
      LocalCluster cluster = LocalCluster.createTemporary(directory, NODE_COUNT);
      cluster.start(NODE_OPTIONS);
      try (var client = FdRepairClient.connect(directory.getPath(), Role.ADMIN)) {
        List<Sample> samples = collectSamples(cluster, new AgeingTable(client, GROUP_COUNT));
        terminal.printResult(
            new Report(samples),
            HEADER + samples.stream().map(Sample::formatText).collect(Collectors.joining("\n")));
      }
    }
    return ExitCodes.SUCCESS;
  }

  private List<Sample> collectSamples(LocalCluster cluster, AgeingTable table) throws IOException {
    List<Sample> samples = new ArrayList<>();
    table.setSchedule(Duration.ofSeconds(1));
    long startNanos = System.nanoTime();
    for (int sample = 1; sample <= SAMPLE_COUNT; sample++) {
      while (System.nanoTime() - startNanos < duration.toNanos() / SAMPLE_COUNT * sample) {
        table.loadNotes(LOADED_ROW_COUNT);
        table.scanRows();
        long endNanos = System.nanoTime() + LOAD_INTERVAL.toNanos();
        table.writeWhile(() -> System.nanoTime() < endNanos);
      }
      samples.add(
          new Sample(
              (System.nanoTime() - startNanos) / 60e9,
              table.getLastPassNumber(),
              table.summarizeRewrites().getSum(),
              NodeUsage.measureHeapBytes(cluster.getNode(1)),
              NodeUsage.measureNode(cluster.getNode(0))));
      terminal.printNotice(samples.getLast().formatText());
    }
    table.undoFirstPass();
    return samples;
  }
}
