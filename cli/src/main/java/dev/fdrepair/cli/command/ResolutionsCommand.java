package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.ResolutionView;
import dev.fdrepair.cli.result.ReviewText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists a table's resolutions, or deletes one. */
@Command(
    name = "resolutions",
    description = "List or delete the values that `resolve` has recorded.",
    customSynopsis = "fdrepair resolutions TABLE [--delete N] [OPTIONS]")
final class ResolutionsCommand extends TableCommand {
  @Option(
      names = "--delete",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "Delete the resolution of pass N. The cells keep their values.")
  int deletedPass;

  @Override
  int runCommand(FdRepairClient client) {
    if (deletedPass != 0) {
      return runAndPrintPass(client, passes -> passes.startResolutionDeletion(table, deletedPass));
    }
    List<Resolution> resolutions =
        client.getPassClient().getReviewState(table, 0).getResolutionsList();
    List<ResolutionView> views = List.of();
    if (!resolutions.isEmpty()) {
      Schema schema = fetchSchema(client);
      RuleSet rules =
          RulesParser.parseRules(
              "the rules", client.getAdminClient().getRules(table).getText(), schema);
      views =
          resolutions.stream()
              .map(resolution -> ResolutionView.of(resolution, rules, schema))
              .toList();
    }
    terminal.printResult(Map.of("resolutions", views), ReviewText.formatResolutions(views));
    return ExitCodes.SUCCESS;
  }
}
