package dev.fdrepair.cli.command;

import dev.fdrepair.cli.export.Exporter;
import dev.fdrepair.cli.export.NodeExporter;
import dev.fdrepair.cli.export.SelectedRows;
import dev.fdrepair.cli.export.ShardedRows;
import dev.fdrepair.cli.export.proto.ExportShardsRequest;
import dev.fdrepair.cli.export.proto.RowSelection;
import dev.fdrepair.cli.remote.S3Location;
import dev.fdrepair.cli.remote.UploadedOutput;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.FileTypes;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say where and how {@code export} and {@code changes} write their rows. */
final class OutputOptions {
  @Option(
      names = "--output",
      paramLabel = "PATH",
      required = true,
      description =
          "A file, or without an extension, a new or empty directory that gets one file per shard. May be s3://BUCKET/KEY.")
  Path path;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet",
      description = "The format, unless PATH's extension names one. Default: csv.")
  Format format = Format.CSV;

  @Option(
      names = "--on-nodes",
      description =
          "Each node writes its shards to the directory PATH on its own machine. {node} in PATH stands for the node's id.")
  boolean isOnNodes;

  @Mixin CsvDialectOptions csv;

  enum Format {
    CSV,
    PARQUET
  }

  String describePath() {
    return S3Location.tryParse(path).map(S3Location::toString).orElse(path.toString());
  }

  /**
   * Writes the {@code selection} of {@code view}, without {@code skippedShards}. Returns the row
   * count.
   */
  long writeRows(
      FdRepairClient client,
      Table table,
      TableView view,
      RowSelection selection,
      List<Integer> skippedShards,
      Terminal terminal) {
    try (TableView cut =
        view.withShards(shard -> !skippedShards.contains(shard)).openCut(Filter.ALL)) {
      return writeCut(client, table, cut, selection, skippedShards, terminal);
    }
  }

  private long writeCut(
      FdRepairClient client,
      Table table,
      TableView view,
      RowSelection selection,
      List<Integer> skippedShards,
      Terminal terminal) {
    LongConsumer progressListener =
        rowCount -> terminal.printProgress(TerminalText.formatCount(rowCount, "row") + " written");
    CsvOptions options = csv.toCsvOptions();
    // This also validates the selection before a node writes.
    ShardedRows rows = SelectedRows.selectRows(table, view, selection);
    if (isOnNodes) {
      var request =
          ExportShardsRequest.newBuilder()
              .setTable(table.getDescriptor())
              .setView(view.getSelector())
              .setSelection(selection)
              .setDirectory(path.toAbsolutePath().toString())
              .setParquet(format == Format.PARQUET || FileTypes.hasParquetExtension(path))
              .putAllCsvOptions(options.arguments());
      S3Location.tryParse(path)
          .ifPresent(location -> {
            UploadedOutput.checkEmptyPrefix(location);
            // A node of an earlier release ignores the location, and then fails on this directory.
            request.setUploadLocation(location.toMessage()).setDirectory("/dev/null/s3");
          });
      return new NodeExporter(client, progressListener)
          .exportShards(request.build(), terminal::printNotice);
    }
    FileFormat requestedFormat =
        format == Format.PARQUET ? FileFormats.PARQUET : options.getOutputFormat();
    var exporter =
        new Exporter(
            client.getEnvironment().scheduler(),
            rows.withoutShards(skippedShards),
            FileFormats.chooseFormat(path, requestedFormat, options),
            progressListener);
    Consumer<Path> writer =
        localPath -> {
          if (FileFormats.isDirectoryOutput(localPath)) {
            exporter.writeDirectory(
                localPath, /* namesPartCount= */ S3Location.tryParse(path).isPresent());
          } else {
            exporter.writeFile(localPath);
          }
        };
    S3Location.tryParse(path)
        .ifPresentOrElse(
            location ->
                UploadedOutput.writeOutput(client.getEnvironment().scheduler(), location, writer),
            () -> writer.accept(path));
    exporter.findNotice().ifPresent(terminal::printNotice);
    return exporter.getWrittenRowCount();
  }
}
