package dev.fdrepair.cli.command;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.repair.RepairPolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a pass, which {@code repair} and {@code run} share. */
final class RepairOptions {
  @Option(
      names = "--dry-run",
      order = 20,
      description = "Compute the rewrites without committing them.")
  boolean isDryRun;

  @Option(
      names = "--full",
      order = 21,
      description = "Examine all rows, not only the changed groups.")
  boolean isFull;

  @Option(
      names = "--policy",
      order = 22,
      paramLabel = "guarded|merge",
      description =
          "guarded (default) detaches a row that links two large groups; merge joins the groups.")
  RepairPolicy policy = RepairPolicy.GUARDED;

  @Option(
      names = "--max-rewrite-share",
      order = 23,
      paramLabel = "F",
      description =
          "Abort if one rule rewrites more than this share of its rows, and more than 200. Default: 0.1.")
  @Nullable Double maxRewriteShare;

  @Option(
      names = "--timeout",
      order = 24,
      paramLabel = "D",
      description = "Abort after this time, such as 30s or 5m. Default: 2h.")
  @Nullable Duration timeout;

  @Option(
      names = "--require-all-nodes",
      order = 25,
      description = "After a node loss, wait for the node instead of using its replicas.")
  boolean requiresAllNodes;

  PassOptions toPassOptions() {
    PassOptions.Builder options =
        PassOptions.newBuilder()
            .setDryRun(isDryRun)
            .setFull(isFull)
            .setPolicy(PassOptions.Policy.valueOf(policy.name()))
            .setRequireAllNodes(requiresAllNodes);
    if (maxRewriteShare != null) {
      if (!(maxRewriteShare >= 0 && maxRewriteShare <= 1)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "expected --max-rewrite-share from 0 to 1, but got " + maxRewriteShare);
      }
      options.setMaxRewriteShare(maxRewriteShare);
    }
    if (timeout != null) {
      options.setTimeoutMillis(timeout.toMillis());
    }
    return options.build();
  }
}
