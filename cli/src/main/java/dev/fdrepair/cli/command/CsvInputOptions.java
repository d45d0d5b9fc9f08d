package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.csv.CsvOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe CSV input. */
final class CsvInputOptions extends CsvDialectOptions {
  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      order = 52,
      description = "The number of lines above the CSV header. Default: those of a title.")
  @Nullable Integer skippedLineCount;

  @Option(
      names = "--columns",
      paramLabel = "NAMES",
      order = 52,
      description = "The column names of CSV files without a header.")
  @Nullable String columnNames;

  @Option(
      names = "--escape-scope",
      paramLabel = "quoted|all",
      order = 52,
      description =
          "The fields in which --escape applies: quoted for Spark's files, all for MySQL's.")
  CsvOptions.@Nullable EscapeScope escapeScope;

  /** Reads the headers of the files, and prints what was skipped or inferred. */
  static InputFiles openFiles(List<Path> paths, CsvOptions options, Terminal terminal) {
    var input = new InputFiles(paths, options);
    input.getNotices().forEach(terminal::printNotice);
    return input;
  }

  @Override
  CsvOptions toCsvOptions() {
    if (skippedLineCount != null && skippedLineCount < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --skip-lines of at least 0, but got " + skippedLineCount);
    }
    if (escapeScope == CsvOptions.EscapeScope.QUOTED
        && Objects.equals(quote, CsvOptions.NO_QUOTE)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "pass only one of --escape-scope quoted and --quote none");
    }
    return super.toCsvOptions()
        .withOption(CsvOptions.ESCAPE_SCOPE, escapeScope)
        .withOption(CsvOptions.SKIP_LINES, skippedLineCount)
        .withOption(CsvOptions.COLUMNS, columnNames);
  }
}
