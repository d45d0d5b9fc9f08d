package dev.fdrepair.cli.command;

import dev.fdrepair.cli.report.HtmlReport;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes a pass's HTML report. */
@Command(name = "report", description = "Write a self-contained HTML page about a pass or dry run.")
final class ReportCommand extends PassCommand {

  @Option(
      names = "--output",
      paramLabel = "FILE.html",
      required = true,
      description = "The file to write.")
  Path output;

  @Override
  int runCommand(FdRepairClient client) {
    HtmlReport.writeReport(client, openLog(client), output, true);
    terminal.printResult(new ReportJson(passNumber, output.toString()), "Wrote " + output + ".");
    return ExitCodes.SUCCESS;
  }

  record ReportJson(int pass, String output) {}
}
