package dev.fdrepair.cli.command;

import com.google.common.base.Stopwatch;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prepares nodes for a planned outage. */
@Command(
    name = "maintenance",
    description = {
      "Move leaders and new work off a node or a zone, and postpone the rebuild of its replicas.",
      "Returns once the nodes lead nothing, so that they can be stopped."
    })
final class MaintenanceCommand extends ClientCommand {
  private static final Duration DEFAULT_DURATION = Duration.ofHours(1);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @ArgGroup(multiplicity = "1")
  Selection selection = new Selection();

  @Option(
      names = "--for",
      paramLabel = "D",
      description =
          "The time after which the maintenance ends by itself, such as 30m. Default: 1h.")
  @Nullable Duration duration;

  @Option(names = "--off", description = "End the maintenance now.")
  boolean endsMaintenance;

  static final class Selection {
    @Option(
        names = "--node",
        paramLabel = "K",
        split = ",",
        description = "A node's id. Repeatable.")
    List<Integer> nodeIds = new ArrayList<>();

    @Option(names = "--zone", paramLabel = "Z", description = "All nodes of this zone.")
    @Nullable String zone;
  }

  @Override
  int runCommand(FdRepairClient client) {
    if (endsMaintenance && duration != null) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected either --for or --off, but got both");
    }
    Scheduler scheduler = client.getEnvironment().scheduler();
    List<Integer> nodeIds =
        selectNodes(scheduler.await(client.getControllerClient().readShardMap()));
    var membership = new MembershipClient(client.getControllerClient());
    if (endsMaintenance) {
      var _ = scheduler.await(membership.endMaintenance(nodeIds));
      terminal.printResult(
          new MaintenanceJson(nodeIds, false),
          "Nodes %s are not in maintenance.".formatted(nodeIds));
      return ExitCodes.SUCCESS;
    }
    Duration effectiveDuration = Objects.requireNonNullElse(duration, DEFAULT_DURATION);
    var _ = scheduler.await(membership.startMaintenance(nodeIds, effectiveDuration));
    awaitHandover(client, nodeIds);
    terminal.printResult(
        new MaintenanceJson(nodeIds, true),
        "Nodes %s are in maintenance for %s, and can be stopped."
            .formatted(nodeIds, Quantities.formatDuration(effectiveDuration)));
    return ExitCodes.SUCCESS;
  }

  private List<Integer> selectNodes(ShardMap shardMap) {
    String zone = selection.zone;
    if (zone == null) {
      return selection.nodeIds;
    }
    List<Integer> nodeIds =
        shardMap.listNodes().stream()
            .filter(nodeId -> shardMap.getZone(nodeId).equals(zone))
            .toList();
    if (nodeIds.isEmpty()) {
      List<String> zones =
          shardMap.listNodes().stream()
              .map(shardMap::getZone)
              .filter(name -> !name.isEmpty())
              .distinct()
              .toList();
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "no node has the zone \"%s\"; the cluster's zones are %s".formatted(zone, zones));
    }
    return nodeIds;
  }

  private void awaitHandover(FdRepairClient client, List<Integer> nodeIds) {
    Stopwatch elapsedTime = Stopwatch.createStarted();
    while (true) {
      long leaderCount =
          client.getAdminClient().getClusterStatus().getNodesList().stream()
              .filter(node -> nodeIds.contains(node.getId()) && node.getMaintenanceEndMillis() > 0)
              .flatMap(node -> node.getReplicasList().stream())
              .filter(ReplicaStatus::getLeader)
              .count();
      if (leaderCount == 0) {
        return;
      }
      if (elapsedTime.elapsed().compareTo(HANDOVER_TIMEOUT) > 0) {
        throw new FdRepairException(
            ErrorCode.TIMEOUT,
            "nodes %s are in maintenance, but still lead %d groups, which no other replica can take; see `cluster status`"
                .formatted(nodeIds, leaderCount));
      }
      terminal.printProgress(leaderCount + " leaders to hand over");
      client.getEnvironment().scheduler().sleep(POLL_INTERVAL);
    }
  }

  record MaintenanceJson(List<Integer> nodes, boolean maintenance) {}
}
