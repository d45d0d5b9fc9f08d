package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reverts single decisions of a pass, and keeps later passes from repeating them. */
@Command(
    name = "reject",
    description = {
      "Revert decisions of a pass, or remove them from a dry run.",
      "Passes then leave each value until its cell or its determinant changes; see `exceptions`."
    },
    customSynopsis =
        "fdrepair reject TABLE --pass N (--decision ID... | --max-confidence F) [OPTIONS]")
final class RejectCommand extends PassCommand {
  @Option(
      names = "--decision",
      paramLabel = "ID",
      arity = "1..*",
      split = ",",
      converter = DecisionIdConverter.class,
      description = "The ids, as `decisions`, `log` and `explain` show them.")
  List<Long> decisionIds = new ArrayList<>();

  @Option(
      names = "--max-confidence",
      paramLabel = "F",
      description = "Reject all decisions with at most this confidence, from 0 to 1.")
  @Nullable Double maxConfidence;

  @Override
  int runCommand(FdRepairClient client) {
    Double confidence = maxConfidence;
    if (decisionIds.isEmpty() == (confidence == null)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected either --decision or --max-confidence");
    }
    return runAndPrintPass(
        client,
        passes ->
            confidence == null
                ? passes.startReject(table, passNumber, decisionIds)
                : passes.startRejectUpTo(table, passNumber, confidence));
  }
}
