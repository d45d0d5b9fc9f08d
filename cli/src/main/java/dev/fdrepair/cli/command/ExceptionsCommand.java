package dev.fdrepair.cli.command;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.result.ExceptionView;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.result.ReviewText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists or deletes a table's exceptions. */
@Command(
    name = "exceptions",
    description = "List or delete the exceptions that `reject` has recorded.",
    customSynopsis = "fdrepair exceptions TABLE [--delete ID...] [OPTIONS]")
final class ExceptionsCommand extends TableCommand {
  @Option(
      names = "--delete",
      paramLabel = "ID",
      arity = "1..*",
      split = ",",
      converter = DecisionIdConverter.class,
      description =
          "First delete these exceptions, so that the next repair decides their cells again.")
  List<Long> deletedIds = new ArrayList<>();

  @Override
  int runCommand(FdRepairClient client) {
    String deletionText = "";
    if (!deletedIds.isEmpty()) {
      Pass deletion =
          client
              .getPassClient()
              .runPass(
                  table,
                  passes -> passes.startExceptionDeletion(table, deletedIds),
                  running -> terminal.printProgress(PassText.formatProgress(running)));
      if (deletion.getState() == Pass.State.ABORTED) {
        throw new FdRepairException(
            ErrorCode.ABORTED, "no exception was deleted: " + deletion.getAbortReason());
      }
      deletionText = PassText.formatPass(deletion) + "\n";
    }
    Table rows = client.openTable(table);
    List<ExceptionView> exceptions =
        Lists.transform(
            rows.getReviewReader().listExceptions(),
            exception -> ExceptionView.of(rows.getSchema(), exception));
    terminal.printResult(
        new ExceptionsJson(exceptions, Lists.transform(deletedIds, PassLog::formatId)),
        deletionText + ReviewText.formatExceptions(exceptions));
    return ExitCodes.SUCCESS;
  }

  record ExceptionsJson(List<ExceptionView> exceptions, List<String> deleted) {}
}
