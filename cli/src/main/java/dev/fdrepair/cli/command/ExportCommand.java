package dev.fdrepair.cli.command;

import dev.fdrepair.cli.export.Exporter;
import dev.fdrepair.cli.export.NodeExporter;
import dev.fdrepair.cli.export.ShardedRows;
import dev.fdrepair.cli.export.UnavailableShards;
import dev.fdrepair.cli.export.proto.ExportShardsRequest;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.FileTypes;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes one version of a table to files. */
@Command(
    name = "export",
    description = {
      "Write one consistent version of a table to CSV or Parquet.",
      "Rows are in no particular order."
    })
final class ExportCommand extends TableCommand {
  @Option(
      names = "--output",
      paramLabel = "PATH",
      required = true,
      description =
          "A file, or without an extension, a new or empty directory that gets one file per shard.")
  Path output;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet",
      description = "The format, unless PATH's extension names one. Default: csv.")
  Format format = Format.CSV;

  @Option(
      names = "--before-pass",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "Export the snapshot that pass N read.")
  @Nullable Integer beforePass;

  @Option(
      names = "--after-pass",
      paramLabel = "N",
      converter = PassNumberConverter.class,
      description = "Export pass N's repaired snapshot, without later writes.")
  @Nullable Integer afterPass;

  @Option(
      names = "--on-nodes",
      description =
          "Each node writes its shards to the directory PATH on its own machine. {node} in PATH stands for the node's id.")
  boolean isOnNodes;

  @Option(
      names = "--skip-unavailable",
      description = "Omit the rows of shards that have no leader or have lost the table's version.")
  boolean skipsUnavailable;

  @Mixin CsvDialectOptions csv;

  @Override
  int runCommand(FdRepairClient client) {
    if (beforePass != null && afterPass != null) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "pass only one of --before-pass and --after-pass");
    }
    if (skipsUnavailable && isOnNodes) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "pass only one of --skip-unavailable and --on-nodes");
    }
    long startNanos = System.nanoTime();
    Table rows = client.openTable(table);
    try (TableView view = openView(rows)) {
      List<Integer> skippedShards =
          skipsUnavailable
              ? UnavailableShards.findShards(client.getEnvironment().scheduler(), rows, view)
              : List.of();
      long rowCount =
          isOnNodes
              ? exportOnNodes(client, rows, view)
              : exportLocally(client, ShardedRows.ofView(rows, view).withoutShards(skippedShards));
      var json =
          new ExportJson(
              output.toString(), rowCount, (System.nanoTime() - startNanos) / 1e9, skippedShards);
      if (!skippedShards.isEmpty()) {
        terminal.printNotice(
            "the output is incomplete: it omits the unavailable shards %s of %d"
                .formatted(skippedShards, rows.getShardCount()));
      }
      terminal.printResult(
          json,
          "Wrote %s to %s in %s."
              .formatted(
                  TerminalText.formatCount(rowCount, "row"),
                  output,
                  TerminalText.formatSeconds(json.seconds())));
    }
    return ExitCodes.SUCCESS;
  }

  private TableView openView(Table rows) {
    if (beforePass != null) {
      return rows.openBeforePass(beforePass);
    }
    return afterPass != null ? rows.openAfterPass(afterPass) : rows.pinVersion();
  }

  private long exportLocally(FdRepairClient client, ShardedRows rows) {
    CsvOptions options = csv.toCsvOptions();
    FileFormat requestedFormat =
        format == Format.PARQUET ? FileFormats.PARQUET : options.getOutputFormat();
    var exporter =
        new Exporter(
            client.getEnvironment().scheduler(),
            rows,
            FileFormats.chooseFormat(output, requestedFormat, options),
            this::printProgress);
    if (FileFormats.isDirectoryOutput(output)) {
      exporter.writeDirectory(output);
    } else {
      exporter.writeFile(output);
    }
    exporter.findNotice().ifPresent(terminal::printNotice);
    return exporter.getWrittenRowCount();
  }

  private long exportOnNodes(FdRepairClient client, Table rows, TableView view) {
    var request =
        ExportShardsRequest.newBuilder()
            .setTable(rows.getDescriptor())
            .setView(view.getSelector())
            .setDirectory(output.toAbsolutePath().toString())
            .setParquet(format == Format.PARQUET || FileTypes.hasParquetExtension(output))
            .putAllCsvOptions(csv.toCsvOptions().arguments());
    return new NodeExporter(client, this::printProgress)
        .exportShards(request.build(), terminal::printNotice);
  }

  private void printProgress(long rowCount) {
    terminal.printProgress("export: " + TerminalText.formatCount(rowCount, "row") + " written");
  }

  enum Format {
    CSV,
    PARQUET
  }

  record ExportJson(String output, long rows, double seconds, List<Integer> skippedShards) {}
}
