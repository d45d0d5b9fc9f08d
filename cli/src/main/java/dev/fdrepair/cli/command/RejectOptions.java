package dev.fdrepair.cli.command;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.RejectedRow;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.csv.CsvRecords;
import dev.fdrepair.formats.csv.FormulaFinder;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import dev.fdrepair.formats.io.StagedOutput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code load} writes bad rows to a file instead of failing. */
final class RejectOptions {
  private static final List<String> COLUMNS = List.of("file", "line", "cause", "row");

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      order = 30,
      description =
          "Load the good rows, and write the others to FILE with their file, line and cause.")
  @Nullable Path path;

  @Option(
      names = "--max-rejects",
      paramLabel = "N",
      order = 31,
      description =
          "With --rejects, load nothing if more than N rows are bad. Default and maximum: 100000.")
  @Nullable Integer maxCount;

  /** Returns {@code loader} with these options. The file must be none of {@code inputFiles}. */
  BulkLoader applyOptions(BulkLoader loader, List<Path> inputFiles, Terminal terminal) {
    Path output = path;
    if (output == null) {
      if (maxCount != null) {
        throw new FdRepairException(ErrorCode.INVALID_INPUT, "--max-rejects needs --rejects FILE");
      }
      return loader;
    }
    StagedOutput.checkDistinct(output, inputFiles);
    // A path that cannot be written fails before the rows are read.
    StagedOutput.createFile(output).close();
    return loader.withRejects(
        requireNonNullElse(maxCount, BulkLoader.MAX_REJECT_COUNT),
        rows -> writeRows(output, rows, terminal));
  }

  private static void writeRows(Path output, List<RejectedRow> rows, Terminal terminal) {
    FileFormat format =
        FileFormats.chooseFormat(output, CsvOptions.DEFAULT.getOutputFormat(), CsvOptions.DEFAULT);
    try (StagedOutput staged = StagedOutput.createFile(output)) {
      try (RowWriter writer = format.createWriter(staged.getPath(), COLUMNS)) {
        for (RejectedRow row : rows) {
          List<@Nullable Value> cells = new ArrayList<>();
          Stream.of(
                  row.file(),
                  Long.toString(row.line()),
                  row.cause(),
                  CsvRecords.formatRecord(row.cells()))
              .forEach(text -> cells.add(FormulaFinder.toDisplayedCell(format, text)));
          writer.writeRow(cells);
        }
      }
      staged.commit();
    }
    if (!rows.isEmpty()) {
      terminal.printNotice(
          "wrote " + TerminalText.formatCount(rows.size(), "rejected row") + " to " + output);
    }
  }
}
