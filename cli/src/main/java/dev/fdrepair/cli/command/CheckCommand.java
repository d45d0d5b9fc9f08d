package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.ViolationJson;
import dev.fdrepair.cli.result.ViolationText;
import dev.fdrepair.cli.run.KeyedInput;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Describes the violations in a table or in files. */
@Command(
    name = "check",
    description = {
      "Find violations, rules that look false and placeholder values.",
      "Changes nothing. Exits with 1 if there are violations."
    },
    customSynopsis = {
      "fdrepair check [OPTIONS] TABLE [--rules FILE]",
      "       fdrepair check [OPTIONS] --input PATH --rules FILE"
    })
final class CheckCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "TABLE", description = "A table of the cluster.")
  @Nullable String table;

  @Option(
      names = "--input",
      paramLabel = "PATH",
      description = "A CSV or Parquet file, or a directory of them.")
  @Nullable Path inputPath;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "The rules for --input, or those to try on TABLE in place of its own.")
  @Nullable Path rulesPath;

  @Mixin TemporaryTableOptions temporaryTable;
  @Mixin ClusterOption cluster;
  @Mixin Terminal terminal;

  @Override
  public Integer call() {
    ViolationReport report = createReport();
    terminal.printResult(ViolationJson.toCheckJson(report), ViolationText.formatCheck(report));
    return ExitCodes.getExitCode(report);
  }

  private ViolationReport createReport() {
    if (table != null && inputPath == null) {
      try (FdRepairClient client = cluster.connect()) {
        if (rulesPath == null) {
          return checkTable(client, table);
        }
        RulesFile rules =
            RulesFile.readFile(rulesPath, temporaryTable.rulesEncoding, "--rules-encoding");
        rules.checkRules(Schemas.fromTable(client.getAdminClient().getTable(table)));
        return client
            .getPassClient()
            .checkRules(table, rules.text(), phase -> terminal.printProgress("check: " + phase));
      }
    }
    if (table == null && inputPath != null && rulesPath != null) {
      KeyedInput input = temporaryTable.openInput(inputPath, terminal);
      return temporaryTable.runOnTable(
          input, rulesPath, terminal, client -> checkTable(client, input.getTableName()));
    }
    throw new FdRepairException(
        ErrorCode.INVALID_INPUT, "pass either TABLE, or --input and --rules");
  }

  private ViolationReport checkTable(FdRepairClient client, String tableName) {
    return client
        .getPassClient()
        .checkTable(tableName, phase -> terminal.printProgress("check: " + phase));
  }
}
