package dev.fdrepair.bench.job;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code fdrepair bench rebuild}. It fails if a write is lost. */
@Command(
    name = "rebuild",
    description = "Load a table, wait until you stop a node, and time its rebuild under load.")
final class RebuildCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin JobOptions options = new JobOptions();
  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  /**
   * The figures of one run.
   *
   * @param delaySeconds from the loss to the first new replica
   * @param rebuildSeconds from then until all new replicas are active
   */
  record Report(
      long bytesPerNode,
      double delaySeconds,
      double rebuildSeconds,
      Map<String, LatencyWindow.Summary> latencies,
      long lostWrites) {
    String formatSummary() {
      return "Rebuilt a node of %.0f MB in %.0f s, after %.0f s; %d writes lost\n%s"
          .formatted(
              bytesPerNode / 1e6,
              rebuildSeconds,
              delaySeconds,
              lostWrites,
              latencies.entrySet().stream()
                  .map(entry -> entry.getValue().formatSummary(entry.getKey()))
                  .collect(Collectors.joining("\n")));
    }
  }

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var job = new MainJob(client, terminal, workload, options);
      var _ = job.prepareTable(/* coreCount= */ 1);
      try (ClientGroup clients = job.startClients(cluster.getDirectory())) {
        Report report = measureRebuild(client, clients);
        terminal.printResult(report, report.formatSummary());
        return report.lostWrites() == 0 ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
      }
    }
  }

  private Report measureRebuild(FdRepairClient client, ClientGroup clients) {
    var nodes = new NodePoller(client, terminal);
    client.getEnvironment().scheduler().sleep(options.warmupTime);
    nodes.waitUntilIdle(AdminMethods.IS_WARMING_UP, "warming up");
    nodes.waitUntilIdle(AdminMethods.IS_COMPACTING, "compacting");
    clients.startPeriod("idle");
    client.getEnvironment().scheduler().sleep(options.idleTime);
    long bytesPerNode =
        new DiskMeter.Usage(nodes.measureFiles(), 0).getTotalBytes()
            / client.getControllerClient().getShardMap().getNodeCount();
    long replicaCount = countReplicas(client, _ -> true);
    clients.startPeriod("failover");
    terminal.printNotice("Waiting for the loss of a node");
    var _ = awaitReplicas(client, _ -> true, count -> count < replicaCount);
    long survivorCount = countReplicas(client, _ -> true);
    double delaySeconds = awaitReplicas(client, _ -> true, count -> count > survivorCount);
    clients.startPeriod("rebuild");
    double rebuildSeconds =
        awaitReplicas(client, ReplicaStatus::getActive, count -> count >= replicaCount);
    clients.stopRequests();
    return new Report(
        bytesPerNode,
        delaySeconds,
        rebuildSeconds,
        Maps.transformValues(clients.mergeWindows(), LatencyWindow::getSummary),
        clients.countLostWrites());
  }

  /** Returns the seconds until the number of the shards' matching replicas is expected. */
  private static double awaitReplicas(
      FdRepairClient client, Predicate<ReplicaStatus> filter, LongPredicate isExpected) {
    var time = Stopwatch.createStarted();
    while (!isExpected.test(countReplicas(client, filter))) {
      client.getEnvironment().scheduler().sleep(POLL_INTERVAL);
    }
    return MainJob.getSeconds(time);
  }

  private static long countReplicas(FdRepairClient client, Predicate<ReplicaStatus> filter) {
    return client.getAdminClient().getClusterStatus().getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .filter(replica -> replica.getGroup() >= 0 && filter.test(replica))
        .count();
  }
}
