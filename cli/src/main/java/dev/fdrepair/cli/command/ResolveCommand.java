package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSelector;
import dev.fdrepair.formats.csv.CsvRecords;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Gives one group a value that later passes keep. */
@Command(
    name = "resolve",
    description = {
      "Give all rows of one group a value.",
      "Every later repair gives the group this value too; see `resolutions`."
    },
    customSynopsis = "fdrepair resolve TABLE --rule R --key K --value V [OPTIONS]")
final class ResolveCommand extends TableCommand {
  @Option(
      names = "--rule",
      paramLabel = "R",
      required = true,
      description = "A rule with one dependent, such as 'zip -> city'.")
  String ruleText;

  @Option(
      names = "--key",
      paramLabel = "K",
      required = true,
      description =
          "The group's determinant. Several columns are one CSV record, in the table's order.")
  String keyText;

  @Option(
      names = "--value",
      paramLabel = "V",
      required = true,
      description = "The dependent's value.")
  String value;

  @Override
  int runCommand(FdRepairClient client) {
    TableDescriptor descriptor = client.getAdminClient().getTable(table);
    Rule rule =
        RuleSelector.selectRule(
            client.getAdminClient().readRules(descriptor, 0),
            Schemas.fromTable(descriptor),
            ruleText);
    List<String> key =
        rule.determinant().size() == 1 ? List.of(keyText) : CsvRecords.parseRecord(keyText);
    return runAndPrintPass(client, passes -> passes.startResolve(table, ruleText, key, value));
  }
}
