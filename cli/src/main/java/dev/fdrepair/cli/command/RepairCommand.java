package dev.fdrepair.cli.command;

import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.client.DryRuns;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one pass, or commits a dry run. */
@Command(
    name = "repair",
    description = {
      "Run one repair pass.",
      "The pass continues if this command exits; `abort` cancels it."
    })
final class RepairCommand extends TableCommand {
  @Mixin RepairOptions options;

  @Option(
      names = "--apply",
      paramLabel = "N",
      order = 30,
      converter = PassNumberConverter.class,
      description =
          "Commit exactly what dry run N showed. Refused if the rules have changed, or a load or pass has changed the table.")
  @Nullable Integer dryRunNumber;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      order = 31,
      description = "With --dry-run, try these rules in place of the table's.")
  @Nullable Path rulesPath;

  @Option(
      names = "--rules-encoding",
      paramLabel = "NAME",
      order = 32,
      converter = CsvDialectOptions.EncodingConverter.class,
      description = "The encoding of --rules. Default: UTF-8.")
  Charset rulesEncoding = StandardCharsets.UTF_8;

  @Override
  int runCommand(FdRepairClient client) {
    PassOptions.Builder builder = options.toPassOptions().toBuilder();
    if (rulesPath != null) {
      RulesFile rules = RulesFile.readFile(rulesPath, rulesEncoding, "--rules-encoding");
      rules.checkRules(fetchSchema(client));
      builder.setTrialRules(rules.text());
    }
    PassOptions passOptions = builder.build();
    if (dryRunNumber == null) {
      return runAndPrintPass(client, passes -> passes.startRepair(table, passOptions));
    }
    if (!passOptions.equals(PassOptions.getDefaultInstance())) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--apply takes no pass options; pass them with --dry-run");
    }
    int appliedPass = dryRunNumber;
    return runAndPrintPass(
        client,
        passes ->
            new DryRuns(client, table)
                .startApply(
                    passes,
                    appliedPass,
                    running -> terminal.printProgress(PassText.formatProgress(running))));
  }
}
