package dev.fdrepair.testkit.scan;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.rpc.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Times scans of an existing table on a local cluster, with the CPU time of the nodes and the
 * client. Arguments: the cluster directory, the table, and a column to filter on.
 */
public final class ScanBenchmark {
  private static final int RUN_COUNT = 5;

  private final List<ProcessHandle> nodes;

  private ScanBenchmark(List<ProcessHandle> nodes) {
    this.nodes = nodes;
  }

  public static void main(String[] arguments) {
    checkArgument(arguments.length == 3, "expected the arguments CLUSTER_DIRECTORY TABLE COLUMN");
    Path directory = Path.of(arguments[0]);
    var benchmark =
        new ScanBenchmark(
            LocalCluster.open(directory).getNodes().stream()
                .map(node -> node.findProcess().orElseThrow())
                .toList());
    try (var client = FdRepairClient.connect(directory, Role.READER)) {
      Table table = client.openTable(arguments[1]);
      benchmark.timeScan("scan", () -> table.scan(Scan.ALL).stream().count());
      benchmark.timeScan("count", () -> table.count(Filter.ALL));
      benchmark.timeScan(
          "filtered count", () -> table.count(Filter.greaterThan(arguments[2], "m")));
    }
  }

  /** Prints the mean of several runs, after as many warm-up runs. */
  private void timeScan(String name, LongSupplier scan) {
    long rowCount = repeatScan(scan);
    List<ProcessHandle> client = List.of(ProcessHandle.current());
    long startNanos = System.nanoTime();
    long nodeCpuMillis = getCpuMillis(nodes);
    long clientCpuMillis = getCpuMillis(client);
    checkState(repeatScan(scan) == rowCount, "the table changed during the benchmark");
    System.out.printf(
        "%-14s %9d rows, %5d ms, node CPU %5d ms, client CPU %5d ms%n",
        name,
        rowCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / RUN_COUNT,
        (getCpuMillis(nodes) - nodeCpuMillis) / RUN_COUNT,
        (getCpuMillis(client) - clientCpuMillis) / RUN_COUNT);
  }

  private static long repeatScan(LongSupplier scan) {
    return LongStream.generate(scan).limit(RUN_COUNT).sum() / RUN_COUNT;
  }

  private static long getCpuMillis(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }
}
