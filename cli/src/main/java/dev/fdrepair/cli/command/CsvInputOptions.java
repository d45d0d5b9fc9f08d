package dev.fdrepair.cli.command;

import dev.fdrepair.cli.file.InputFiles;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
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

  /** Reads the headers of the files, and prints what was skipped or inferred. */
  InputFiles openFiles(List<Path> paths, Terminal terminal) {
    var input = new InputFiles(paths, toCsvOptions());
    input.getNotices().forEach(terminal::printNotice);
    return input;
  }

  @Override
  OptionalInt getSkippedLineCount() {
    if (skippedLineCount == null) {
      return OptionalInt.empty();
    }
    if (skippedLineCount < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --skip-lines of at least 0, but got " + skippedLineCount);
    }
    return OptionalInt.of(skippedLineCount);
  }
}
