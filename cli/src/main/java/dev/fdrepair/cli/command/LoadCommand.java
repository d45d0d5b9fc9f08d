package dev.fdrepair.cli.command;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.remote.DownloadedInput;
import dev.fdrepair.cli.remote.NodeDownloads;
import dev.fdrepair.cli.result.LoadView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.load.BadRowsException;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.ReportingRows;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.csv.CsvRecords;
import dev.fdrepair.formats.io.TableFile;
import dev.fdrepair.formats.nodes.NodeFilesProvider;
import dev.fdrepair.formats.proto.ReadReport;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads files into a table. */
@Command(
    name = "load",
    description = {
      "Upsert CSV or Parquet files, all or nothing.",
      "The first load needs --key and creates the table from the header. Columns match by name."
    })
final class LoadCommand extends TableCommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description = "A CSV or Parquet file, or a directory of them. May be s3://BUCKET/KEY.")
  List<Path> paths;

  @Option(names = "--key", paramLabel = "COLUMNS", description = "The primary key of a new table.")
  @Nullable String keyColumns;

  @Option(
      names = "--partition-by",
      paramLabel = "COLUMNS",
      description = "The key columns that select a row's shard. Default: the whole key.")
  @Nullable String partitionColumns;

  @Option(
      names = "--on-nodes",
      description =
          "Each node reads PATH on its own machine. {node} in PATH stands for the node's id. The nodes divide the objects of an s3:// PATH.")
  boolean isOnNodes;

  @Mixin FeedOptions feed;
  @Mixin RejectOptions rejects;
  @Mixin CsvInputOptions csv;

  @Override
  int runCommand(FdRepairClient client) {
    long startNanos = System.nanoTime();
    LoadResult result;
    try (var downloads = new DownloadedInput(client.getEnvironment().scheduler());
        var nodeDownloads = new NodeDownloads(client)) {
      try {
        result = loadFiles(client, downloads, nodeDownloads);
      } catch (BadRowsException failure) {
        throw failure;
      } catch (FdRepairException failure) {
        String hint =
            failure.getCode() == ErrorCode.DUPLICATE_KEY
                ? "; pass --on-duplicate first or last to keep one of the rows"
                : "";
        throw new FdRepairException(
            failure.getCode(),
            nodeDownloads.restoreNames(downloads.restoreNames(failure.getMessage())) + hint,
            failure);
      }
    }
    result.notices().forEach(terminal::printNotice);
    if (!result.isSkippedRowCountExact()) {
      terminal.printNotice(
          "the load has committed, but a node did not confirm its count of skipped rows; the count may omit rows that clients wrote during the load");
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    terminal.printResult(LoadView.toJson(result, seconds), LoadView.formatResult(result, seconds));
    return ExitCodes.SUCCESS;
  }

  static LongConsumer createProgressListener(Terminal terminal) {
    return rowCount -> {
      if (rowCount > 0) {
        terminal.printProgress("load: " + TerminalText.formatCount(rowCount, "row") + " read");
      }
    };
  }

  private LoadResult loadFiles(
      FdRepairClient client, DownloadedInput downloads, NodeDownloads nodeDownloads) {
    LoadRequest request =
        feed.applyOptions(
            LoadRequest.of(
                table,
                CsvRecords.parseColumnNames(keyColumns),
                CsvRecords.parseColumnNames(partitionColumns)));
    Optional<Table> existingTable = findTable(client);
    String loadId = request.settings().getLoadId();
    // The first attempt's job may have moved the files.
    Optional<LoadResult> repeated =
        existingTable
            .filter(_ -> !loadId.isEmpty())
            .flatMap(existing ->
                LoadResult.findRepeated(
                    existing.getDescriptor(),
                    client.getAdminClient().getLoadHistory(table, loadId)));
    if (repeated.isPresent()) {
      return repeated.get();
    }
    CsvOptions options =
        csv.toCsvOptions()
            .withOption(CsvOptions.UNION_COLUMNS, true)
            .withOption(CsvOptions.OMIT_ROW_INDEX, !storesRowIndex(existingTable))
            .withTableColumns(
                existingTable
                    .map(existing -> existing.getSchema().columnNames())
                    .orElse(List.of()));
    BulkLoader loader =
        client
            .getLoader()
            .withExpectedTable(
                existingTable
                    .map(existing -> ExpectedTable.of(existing.getDescriptor()))
                    .orElse(ExpectedTable.ANY));

    Consumer<ReadReport> reportListener =
        createReportListener(isOnNodes ? nodeDownloads::restoreNames : downloads::restoreNames);
    if (isOnNodes) {
      checkNodesKnowOptions(client, options);
      NodeSource source =
          NodeFilesProvider.createSource(
              nodeDownloads.fetchAssignments(paths, options, terminal::printNotice),
              options,
              reportListener);
      return rejects
          .applyOptions(loader, paths, terminal)
          .loadRows(request, source, createProgressListener(terminal));
    }
    var files = new InputFiles(downloads.resolvePaths(paths), options);
    files.getNotices().forEach(notice -> terminal.printNotice(downloads.restoreNames(notice)));

    return rejects
        .applyOptions(loader, Lists.transform(files.getFiles(), TableFile::getPath), terminal)
        .loadRows(
            request,
            downloads.restoreNames(new ReportingRows(files, reportListener)),
            createProgressListener(terminal));
  }

  private static void checkNodesKnowOptions(FdRepairClient client, CsvOptions options) {
    if (options.createDialect(',').escapesOnlyInQuotes()
        && !client
            .getEnvironment()
            .scheduler()
            .await(client.getControllerClient().refreshShardMap())
            .getClusterVersion()
            .hasEscapeScope()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "--escape-scope quoted with --on-nodes needs a finalized upgrade; until then, omit --on-nodes");
    }
  }

  /** Each attempt of the load repeats the notices. */
  private Consumer<ReadReport> createReportListener(UnaryOperator<String> nameRestorer) {
    Set<String> printedNotices = new HashSet<>();
    return report ->
        report.getNoticesList().stream()
            .filter(printedNotices::add)
            .map(nameRestorer)
            .forEach(terminal::printNotice);
  }

  private Optional<Table> findTable(FdRepairClient client) {
    try {
      return Optional.of(client.openTable(table));
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /** Whether the existing table, or else the key of the new one, has the row index column. */
  private boolean storesRowIndex(Optional<Table> existingTable) {
    return existingTable
        .map(existing -> existing.getSchema().columnNames())
        .orElseGet(() -> CsvRecords.parseColumnNames(keyColumns))
        .contains(CsvOptions.ROW_INDEX_COLUMN);
  }
}
