package dev.fdrepair.cli.command;

import dev.fdrepair.cli.export.Exporter;
import dev.fdrepair.cli.export.ShardedRows;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.formats.FileFormats;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a pass's rewrite log. */
@Command(
    name = "log",
    description = "Write the rewrite log of a pass or dry run, one line per cell.")
final class LogCommand extends PassCommand {

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "A CSV or Parquet file.")
  Path output;

  @Mixin CsvDialectOptions csv;

  @Override
  int runCommand(FdRepairClient client) {
    PassLog log = openLog(client);

    var exporter =
        new Exporter(
            client.getEnvironment().scheduler(),
            ShardedRows.ofLog(log, terminal::printNotice),
            FileFormats.chooseFormat(output, csv.toCsvOptions()),
            count ->
                terminal.printProgress(
                    "log: " + TerminalText.formatCount(count, "rewrite") + " written"));
    exporter.writeFile(output);
    exporter.findNotice().ifPresent(terminal::printNotice);
    var json = new LogJson(passNumber, output.toString(), exporter.getWrittenRowCount());
    terminal.printResult(
        json,
        "Wrote " + TerminalText.formatCount(json.rewrites(), "rewrite") + " to " + output + ".");
    return ExitCodes.SUCCESS;
  }

  record LogJson(int pass, String output, long rewrites) {}
}
