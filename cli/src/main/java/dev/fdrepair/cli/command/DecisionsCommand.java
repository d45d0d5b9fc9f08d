package dev.fdrepair.cli.command;

import com.google.common.collect.Iterables;
import dev.fdrepair.cli.result.ReviewText;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.DecisionLine;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.ReviewQueue;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.csv.FormulaFinder;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import dev.fdrepair.formats.io.StagedOutput;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the decisions of a pass. */
@Command(
    name = "decisions",
    description = {
      "List the decisions of a pass or dry run, the riskiest first.",
      "`accept` and `reject` take their ids."
    })
final class DecisionsCommand extends PassCommand {
  private static final int DEFAULT_TEXT_LIMIT = 100;

  @Option(
      names = "--max-confidence",
      paramLabel = "F",
      description = "List only the decisions with at most this confidence, from 0 to 1.")
  double maxConfidence = 1;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List only the first N. Default: 100 as text, and all in JSON or in a file.")
  @Nullable Integer limit;

  @Option(names = "--output", paramLabel = "FILE", description = "Write a CSV or Parquet file.")
  @Nullable Path output;

  @Option(
      names = "--pending",
      description = "Omit the decisions that are accepted or rejected, or whose group is resolved.")
  boolean isPendingOnly;

  @Mixin CsvDialectOptions csv;

  @Override
  int runCommand(FdRepairClient client) {
    checkOptions();
    PassLog log = openLog(client);
    PassStatistics statistics = log.pass().getStatistics();
    if (log.pass().getScheduled() && statistics.getWithheldDecisions() > 0) {
      terminal.printNotice(
          "This pass has "
              + TerminalText.formatCount(statistics.getWithheldDecisions(), "withheld decision")
              + ". Under a schedule of less than an hour, only a dry run lists them.");
    }
    Iterable<DecisionLine> decisions =
        isPendingOnly
            ? Iterables.transform(
                ReviewQueue.openQueue(client, log).readPendingDecisions(maxConfidence),
                decision -> DecisionLine.of(log, decision))
            : log.readDecisions(maxConfidence);
    Iterable<DecisionLine> selected = limit == null ? decisions : Iterables.limit(decisions, limit);
    if (output != null) {
      long count = writeFile(selected, output);
      terminal.printResult(
          new FileJson(passNumber, output.toString(), count),
          "Wrote " + TerminalText.formatCount(count, "decision") + " to " + output + ".");
    } else if (terminal.isJson()) {
      terminal.printJsonWithArray(Map.of("pass", passNumber), "decisions", selected);
    } else {
      terminal.printResult(
          Map.of(),
          ReviewText.formatDecisions(
              decisions.iterator(), Objects.requireNonNullElse(limit, DEFAULT_TEXT_LIMIT)));
    }
    return ExitCodes.SUCCESS;
  }

  private void checkOptions() {
    if (Double.isNaN(maxConfidence) || maxConfidence < 0 || maxConfidence > 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--max-confidence must be from 0 to 1, but is " + maxConfidence);
    }
    if (limit != null && limit < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--limit must be at least 1, but is " + limit);
    }
  }

  private long writeFile(Iterable<DecisionLine> decisions, Path file) {
    long count = 0;
    FileFormat format = FileFormats.chooseFormat(file, csv.toCsvOptions());
    try (StagedOutput staged = StagedOutput.createFile(file)) {
      try (RowWriter writer = format.createWriter(staged.getPath(), DecisionLine.COLUMN_NAMES)) {
        for (DecisionLine decision : decisions) {
          writer.writeRow(
              decision.toCells().stream()
                  .<@Nullable Value>map(
                      cell -> FormulaFinder.toDisplayedCell(format, cell.toString()))
                  .toList());
          count++;
        }
      }
      staged.commit();
    }
    return count;
  }

  record FileJson(int pass, String output, long decisionCount) {}
}
