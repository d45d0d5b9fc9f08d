package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.LoadView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.load.proto.LoadHistory;
import picocli.CommandLine.Command;

/** Lists a table's loads. */
@Command(name = "loads", description = "Show the latest loads, with their files and counts.")
final class LoadsCommand extends TableCommand {
  @Override
  int runCommand(FdRepairClient client) {
    LoadHistory history = client.getAdminClient().getLoadHistory(table);
    terminal.printResult(LoadView.toJson(history), LoadView.formatHistory(history));
    return ExitCodes.SUCCESS;
  }
}
