package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.ViolationJson;
import dev.fdrepair.cli.result.ViolationText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ViolationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Counts violations exactly. */
@Command(
    name = "verify",
    description = {
      "Count the violations with an exact full scan.",
      "Exits with 1 if there are any."
    })
final class VerifyCommand extends TableCommand {
  @Option(
      names = "--pass",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "Scan pass N's repaired snapshot instead of the live table.")
  int passNumber;

  @Override
  int runCommand(FdRepairClient client) {
    ViolationReport report =
        client
            .getPassClient()
            .verifyTable(table, passNumber, phase -> terminal.printProgress("verify: " + phase));
    terminal.printResult(ViolationJson.toVerifyJson(report), ViolationText.formatVerify(report));
    return ExitCodes.getExitCode(report);
  }
}
