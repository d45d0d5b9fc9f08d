package dev.fdrepair.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.SetRulesResponse;
import dev.fdrepair.core.Schema;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Stores a new version of a table's rules. */
@Command(
    name = "set",
    description = "Validate a rules file, print the difference and store a new version.",
    footer = {
      "%nA rules file has one statement per line:",
      "  phone -> street, zip",
      "  plan, tier -> premium where country = 'US'",
      "  plan -> fee where status != 'closed' and region in ('NE', 'SE') and ended_on is null",
      "  email ~> name                           # true of most rows",
      "  zip -> city, state from zip_codes       # another table is the authority",
      "  ignore phone = '000-000-0000'           # treated like NULL",
      "  protect policy_no                       # never rewritten",
      "  trust feed = 'F07' weight 3             # these rows' votes count three times",
      "  prefer latest updated_at for premium    # the newest row wins",
      "  prefer edits for street, zip            # a client's edit beats loaded values",
      "  prefer majority for fee                 # edits are no evidence"
    })
final class RulesSetCommand extends TableCommand {
  @Parameters(index = "1", paramLabel = "FILE", description = "The rules file.")
  Path file;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      converter = CsvDialectOptions.EncodingConverter.class,
      description = "The file's encoding. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Override
  int runCommand(FdRepairClient client) {
    RulesFile rules = RulesFile.readFile(file, encoding, "--encoding");
    Schema schema = fetchSchema(client);
    rules.checkRules(schema);
    SetRulesResponse response = client.getAdminClient().setRules(table, rules.text());
    List<String> previous = RulesCommand.listStatements(response.getPrevious(), schema);
    List<String> current = RulesCommand.listStatements(response.getCurrent(), schema);
    var change =
        new RulesChange(
            response.getCurrent().getVersion(),
            subtractLines(current, previous),
            subtractLines(previous, current),
            response.getScheduleDisabled());
    boolean isStored = response.getPrevious().getVersion() != change.version();
    terminal.printResult(
        change,
        isStored ? formatChange(change) : "Rules version " + change.version() + " is unchanged.");
    return ExitCodes.SUCCESS;
  }

  private static List<String> subtractLines(List<String> lines, List<String> otherLines) {
    return lines.stream().filter(line -> !otherLines.contains(line)).toList();
  }

  private static String formatChange(RulesChange change) {
    List<String> lines = new ArrayList<>();
    change.removed().forEach(statement -> lines.add("- " + statement));
    change.added().forEach(statement -> lines.add("+ " + statement));
    lines.add(
        "Stored rules version %d: %d added, %d removed."
            .formatted(change.version(), change.added().size(), change.removed().size()));
    if (change.scheduleDisabled()) {
      lines.add(PassText.SCHEDULE_DISABLED);
    }
    return TerminalText.joinLines(lines);
  }

  record RulesChange(
      int version, List<String> added, List<String> removed, boolean scheduleDisabled) {}
}
