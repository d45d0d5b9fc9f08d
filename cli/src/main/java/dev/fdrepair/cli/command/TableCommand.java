package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.PassJson;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.Schema;
import java.util.function.ToIntFunction;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a table. */
abstract class TableCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  String table;

  Schema fetchSchema(FdRepairClient client) {
    return Schemas.fromTable(client.getAdminClient().getTable(table));
  }

  /** Runs a pass and shows its progress, then prints its result and returns its exit code. */
  int runAndPrintPass(FdRepairClient client, ToIntFunction<PassClient> starter) {
    Pass pass =
        client
            .getPassClient()
            .runPass(
                table,
                starter,
                running -> terminal.printProgress(PassText.formatProgress(running)));
    pass = PassKind.resolveAbortedApply(pass);
    terminal.printResult(
        PassJson.toJson(pass), PassText.formatPass(pass) + PassText.formatNextSteps(table, pass));
    return ExitCodes.getExitCode(pass);
  }
}
