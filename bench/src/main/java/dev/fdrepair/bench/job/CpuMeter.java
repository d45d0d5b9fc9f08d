package dev.fdrepair.bench.job;

import com.google.protobuf.DoubleValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.core.env.Futures;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Measures the CPU use of all node processes from its construction on. No node may restart. */
final class CpuMeter {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final FdRepairClient client;
  private final int nodeCount;
  private final List<DoubleValue> startSeconds;
  private final long startNanos;

  /** The busy cores of the average node and of the busiest. */
  record Usage(double meanCores, double maxCores) {
    String formatSummary() {
      return "CPU per node: mean %.2f cores, maximum %.2f".formatted(meanCores, maxCores);
    }
  }

  CpuMeter(FdRepairClient client) {
    this.client = client;
    nodeCount = client.getAdminClient().getClusterStatus().getNodesCount();
    startSeconds = readCpuSeconds();
    startNanos = System.nanoTime();
  }

  Usage measureUsage() {
    List<DoubleValue> endSeconds = readCpuSeconds();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    DoubleSummaryStatistics seconds =
        IntStream.range(0, nodeCount)
            .mapToDouble(
                node -> endSeconds.get(node).getValue() - startSeconds.get(node).getValue())
            .summaryStatistics();
    return new Usage(seconds.getAverage() / elapsedSeconds, seconds.getMax() / elapsedSeconds);
  }

  private List<DoubleValue> readCpuSeconds() {
    List<CompletableFuture<DoubleValue>> responses =
        IntStream.range(0, nodeCount)
            .mapToObj(node ->
                client
                    .getTransport()
                    .call(node, AdminMethods.GET_CPU_SECONDS, Empty.getDefaultInstance(), TIMEOUT))
            .toList();
    return client.getEnvironment().scheduler().await(Futures.collectResults(responses));
  }
}
