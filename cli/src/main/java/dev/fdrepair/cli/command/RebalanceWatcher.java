package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Shows the progress of a resize, which continues in the cluster if the command ends. */
record RebalanceWatcher(FdRepairClient client, Terminal terminal) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * Returns once {@code isDone} accepts the progress. An outage of the controller only delays that.
   */
  void awaitProgress(Predicate<RebalanceProgress> isDone) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    var membership = new MembershipClient(client.getControllerClient());
    while (true) {
      try {
        RebalanceProgress progress = scheduler.await(membership.getRebalanceProgress());
        if (isDone.test(progress)) {
          return;
        }
        terminal.printProgress(describeProgress(progress));
      } catch (FdRepairException failure) {
        if (!failure.getCode().isRetryable() || isClusterDown()) {
          throw new FdRepairException(
              failure.getCode(),
              failure.getMessage()
                  + "; the change is recorded, and the resize continues whenever the cluster runs",
              failure);
        }
        terminal.printProgress("waiting for the controller");
      }
      scheduler.sleep(POLL_INTERVAL);
    }
  }

  private boolean isClusterDown() {
    return client.getAdminClient().getClusterStatus().getNodesList().stream()
        .allMatch(node -> node.getState() == NodeStatus.State.DOWN);
  }

  private static String describeProgress(RebalanceProgress progress) {
    List<String> parts = new ArrayList<>();
    if (progress.getJoiningNodeIdsCount() > 0) {
      parts.add("waiting for nodes %s to start".formatted(progress.getJoiningNodeIdsList()));
    }
    parts.add(
        "%d replicas to copy, %d groups to settle"
            .formatted(progress.getRemainingReplicaCount(), progress.getUnsettledGroupCount()));
    if (progress.getNextShardCount() > 0) {
      parts.add("then %d shards".formatted(progress.getNextShardCount()));
    } else if (progress.getUnsplitTablesCount() > 0) {
      parts.add("%d tables to split".formatted(progress.getUnsplitTablesCount()));
    }
    if (!progress.getSplitError().isEmpty()) {
      parts.add("a split will be repeated: " + progress.getSplitError());
    }
    if (progress.getDownNodeIdsCount() > 0) {
      parts.add("nodes %s are down".formatted(progress.getDownNodeIdsList()));
    }
    return String.join("; ", parts);
  }
}
