package dev.fdrepair.cli.command;

import dev.fdrepair.cli.report.HtmlReport;
import dev.fdrepair.cli.result.PassJson;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.result.ViolationText;
import dev.fdrepair.cli.run.KeyedInput;
import dev.fdrepair.cli.run.RepairedFiles;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.RuleViolations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.StagedOutput;
import dev.fdrepair.formats.io.TemporaryDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Repairs files through a temporary cluster. */
@Command(
    name = "run",
    description = {
      "Repair files through a temporary cluster.",
      "Keeps the order of rows and columns, and never overwrites the input."
    },
    customSynopsis = "fdrepair run --input PATH --rules FILE --output PATH [OPTIONS]")
final class RunCommand implements Callable<Integer> {
  @Option(
      names = "--input",
      paramLabel = "PATH",
      required = true,
      description = "A CSV or Parquet file, or a directory of them.")
  Path inputPath;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      required = true,
      description = "The rules file; see `fdrepair rules set --help`.")
  Path rulesPath;

  @Option(
      names = "--output",
      paramLabel = "PATH",
      description =
          "A file, or without an extension, a new or empty directory that gets one file per input file. A dry run does not write it.")
  @Nullable Path outputPath;

  @Option(names = "--log", paramLabel = "FILE", description = "Also write the rewrite log.")
  @Nullable Path logPath;

  @Option(names = "--report", paramLabel = "FILE", description = "Also write the HTML report.")
  @Nullable Path reportPath;

  @Mixin TemporaryTableOptions temporaryTable;
  @Mixin RepairOptions repairOptions;
  @Mixin Terminal terminal;

  @Override
  public Integer call() {
    PassOptions options = repairOptions.toPassOptions();
    if (outputPath == null && !options.getDryRun()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "pass --output PATH or --dry-run");
    }
    KeyedInput input = temporaryTable.openInput(inputPath, terminal);
    checkOutputPaths(input.files());
    Pass pass =
        temporaryTable.runOnTable(
            input, rulesPath, terminal, client -> repairInput(client, input, options));
    terminal.printResult(PassJson.toJson(pass), PassText.formatPass(pass));
    return ExitCodes.getExitCode(pass);
  }

  /** Refuses, before any work is done, an output that is unwritable or is also another argument. */
  private void checkOutputPaths(InputFiles files) {
    List<Path> usedPaths = new ArrayList<>(List.of(inputPath, rulesPath));
    files.getFiles().forEach(file -> usedPaths.add(file.getPath()));
    for (Path referencePath : temporaryTable.referencePaths.values()) {
      usedPaths.add(referencePath);
      usedPaths.addAll(InputFiles.listPaths(referencePath));
    }
    if (outputPath != null) {
      checkOutputPath(outputPath, FileFormats.isDirectoryOutput(outputPath), usedPaths);
    }
    if (logPath != null) {
      checkOutputPath(logPath, false, usedPaths);
    }
    if (reportPath != null) {
      checkOutputPath(reportPath, false, usedPaths);
    }
  }

  private static void checkOutputPath(Path path, boolean isDirectory, List<Path> usedPaths) {
    StagedOutput.checkDistinct(path, usedPaths);
    (isDirectory ? StagedOutput.createDirectory(path) : StagedOutput.createFile(path)).close();
    usedPaths.add(path);
  }

  private Pass repairInput(FdRepairClient client, KeyedInput input, PassOptions options) {
    PassClient passes = client.getPassClient();
    String table = input.getTableName();
    Pass pass =
        passes.awaitPass(
            table,
            passes.startRepair(table, options),
            running -> terminal.printProgress(PassText.formatProgress(running)));
    if (pass.getState() != Pass.State.ABORTED) {
      try (var directory = new TemporaryDirectory();
          var scratchSpace =
              new ScratchDirectory(
                      client.getEnvironment().disk(), directory.getPath().resolve("scratch"))
                  .openSpace()) {
        writeOutputs(
            client,
            input,
            PassLog.openLog(client, client.openTable(table), pass.getNumber()),
            scratchSpace);
      }
    }
    if (!temporaryTable.referencePaths.isEmpty()) {
      reportUnmatchedReferences(passes, table);
    }
    return pass;
  }

  /** The outputs are complete, so a failure of the check does not fail the command. */
  private void reportUnmatchedReferences(PassClient passes, String table) {
    try {
      passes
          .checkTable(table, _ -> terminal.printProgress("checking the references"))
          .getRulesList()
          .stream()
          .filter(RuleViolations::getReferenceMatchesNoRow)
          .map(rule -> String.join(" ", ViolationText.describeUnmatchedReference(rule)))
          .forEach(terminal::printNotice);
    } catch (FdRepairException e) {
      terminal.printNotice(
          "could not check that each --reference matches a row: " + e.getMessage());
    }
  }

  /**
   * The repaired rows are written first, so that a cell that they cannot hold leaves all outputs
   * unchanged, and committed last, so that they never exist without their log.
   */
  private void writeOutputs(
      FdRepairClient client, KeyedInput input, PassLog log, ScratchDirectory.Space scratchSpace) {
    var repaired = new RepairedFiles(client.getEnvironment().scheduler(), input, log, scratchSpace);
    Runnable logWriter =
        () -> {
          if (logPath != null) {
            repaired.writeLog(logPath, FileFormats.chooseFormat(logPath, CsvOptions.DEFAULT));
          }
          if (reportPath != null) {
            HtmlReport.writeReport(client, log, reportPath, false);
          }
        };
    if (outputPath != null && log.pass().getState() == Pass.State.COMMITTED) {
      terminal.printProgress("writing " + outputPath);
      writeRows(repaired, outputPath, input.files(), logWriter);
    } else {
      logWriter.run();
    }
    repaired.findNotice().ifPresent(terminal::printNotice);
  }

  private void writeRows(
      RepairedFiles repaired, Path path, InputFiles input, Runnable beforeCommit) {
    if (FileFormats.isDirectoryOutput(path)) {
      repaired.writeDirectory(path, beforeCommit);
    } else {
      repaired.writeFile(path, chooseFormat(path, input), beforeCommit);
    }
  }

  private FileFormat chooseFormat(Path file, InputFiles input) {
    return FileFormats.chooseFormat(
        file, input.getFiles().getFirst().getFormat(), temporaryTable.csv.toCsvOptions());
  }
}
