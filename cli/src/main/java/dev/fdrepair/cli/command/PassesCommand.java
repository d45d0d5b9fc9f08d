package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.PassJson;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.PassList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists a table's passes. */
@Command(name = "passes", description = "Show the pass history and the running pass's progress.")
final class PassesCommand extends TableCommand {
  @Option(
      names = "--delete-before",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "First delete the passes before pass N, with their rewrite logs.")
  @Nullable Integer firstKeptPass;

  @Option(
      names = "--from",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "Show 1,000 passes from pass N on, instead of the latest.")
  int firstShownPass;

  @Override
  int runCommand(FdRepairClient client) {
    PassClient passes = client.getPassClient();
    if (firstKeptPass != null) {
      passes.deletePassesBefore(table, firstKeptPass);
    }
    PassList list = passes.listPasses(table, firstShownPass);
    terminal.printResult(PassJson.toJson(list), PassText.formatHistory(list));
    return ExitCodes.SUCCESS;
  }
}
