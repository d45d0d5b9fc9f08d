package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebalanceProgress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Raises the shard count while the cluster serves requests. */
@Command(
    name = "split",
    description = {
      "Split the shards of all tables, online, so that large nodes use more of their cores.",
      "add-node splits shards by itself."
    })
final class SplitCommand extends ClientCommand {
  @Option(
      names = "--shards",
      paramLabel = "N",
      required = true,
      description =
          "The new number of shards: a multiple of the current one, and at most 32 per node.")
  int shardCount;

  @Option(names = "--no-wait", description = "Return once the cluster has recorded the request.")
  boolean skipsWait;

  @Override
  int runCommand(FdRepairClient client) {
    client
        .getEnvironment()
        .scheduler()
        .await(new MembershipClient(client.getControllerClient()).splitShards(shardCount));
    if (!skipsWait) {
      new RebalanceWatcher(client, terminal).awaitProgress(RebalanceProgress::getIsComplete);
    }
    terminal.printResult(
        new SplitJson(shardCount, !skipsWait),
        (skipsWait ? "Splitting into %d shards." : "The cluster has %d shards, and is balanced.")
            .formatted(shardCount));
    return ExitCodes.SUCCESS;
  }

  record SplitJson(int shards, boolean balanced) {}
}
