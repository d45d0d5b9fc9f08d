package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Marks decisions as reviewed. */
@Command(
    name = "accept",
    description = {
      "Mark decisions of a pass as reviewed. No cell changes.",
      "`decisions --pending` then omits them, also where a later pass repeats them."
    },
    customSynopsis = "fdrepair accept TABLE --pass N --decision ID... [OPTIONS]")
final class AcceptCommand extends PassCommand {
  @Option(
      names = "--decision",
      paramLabel = "ID",
      required = true,
      arity = "1..*",
      split = ",",
      converter = DecisionIdConverter.class,
      description = "The ids, as `decisions`, `log` and `explain` show them.")
  Set<Long> decisionIds = new LinkedHashSet<>();

  @Override
  int runCommand(FdRepairClient client) {
    client.getPassClient().acceptDecisions(table, passNumber, decisionIds);
    terminal.printResult(
        new AcceptJson(passNumber, decisionIds.stream().map(PassLog::formatId).toList()),
        "Accepted %s of pass %d."
            .formatted(TerminalText.formatCount(decisionIds.size(), "decision"), passNumber));
    return ExitCodes.SUCCESS;
  }

  record AcceptJson(int pass, List<String> decisionIds) {}
}
