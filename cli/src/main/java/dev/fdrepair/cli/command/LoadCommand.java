package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.ReportingRows;
import dev.fdrepair.formats.TypedColumns;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.csv.CsvRecords;
import dev.fdrepair.formats.nodes.NodeFilesProvider;
import dev.fdrepair.formats.nodes.NodeListings;
import dev.fdrepair.formats.proto.ReadReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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
  private static final int SAMPLED_KEY_COUNT = 200;

  /** Longer keys are not numbers, times or UUIDs. */
  private static final int MAX_SAMPLED_KEY_LENGTH = 100;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description = "A CSV or Parquet file, or a directory of them.")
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
          "Each node reads PATH on its own machine. {node} in PATH stands for the node's id.")
  boolean isOnNodes;

  @Option(
      names = "--if-newer",
      paramLabel = "COLUMN",
      description = "Replace a stored row only if this ISO 8601 time, number or LSN is greater.")
  @Nullable String ifNewerColumn;

  @Option(
      names = "--on-duplicate",
      paramLabel = "error|first|last|newest",
      description =
          "Which of several input rows with one key to keep. Default: newest with --if-newer, otherwise error.")
  @Nullable OnDuplicate onDuplicate;

  @Mixin CsvInputOptions csv;

  @Override
  int runCommand(FdRepairClient client) {
    long startNanos = System.nanoTime();
    LoadResult result;
    try {
      result = loadFiles(client);
    } catch (FdRepairException failure) {
      throw failure.getCode() == ErrorCode.DUPLICATE_KEY
          ? new FdRepairException(
              failure.getCode(),
              failure.getMessage() + "; pass --on-duplicate first or last to keep one of the rows",
              failure)
          : failure;
    }
    result.notices().forEach(terminal::printNotice);
    if (!result.isSkippedRowCountExact()) {
      terminal.printNotice(
          "the load has committed, but a node did not confirm its count of skipped rows; the count may omit rows that clients wrote during the load");
    }
    var json =
        new LoadJson(
            table,
            result.rowCount(),
            result.duplicateRowCount(),
            result.skippedRowCount(),
            result.table().getVersion(),
            (System.nanoTime() - startNanos) / 1e9);
    terminal.printResult(json, formatResult(json));
    return ExitCodes.SUCCESS;
  }

  static LongConsumer createProgressListener(Terminal terminal) {
    return rowCount -> {
      if (rowCount > 0) {
        terminal.printProgress("load: " + TerminalText.formatCount(rowCount, "row") + " read");
      }
    };
  }

  private LoadResult loadFiles(FdRepairClient client) {
    var request =
        new LoadRequest(
            table,
            CsvRecords.parseColumnNames(keyColumns),
            CsvRecords.parseColumnNames(partitionColumns),
            Objects.requireNonNullElse(
                onDuplicate, ifNewerColumn == null ? OnDuplicate.ERROR : OnDuplicate.NEWEST),
            Optional.ofNullable(ifNewerColumn));
    Optional<Table> existingTable = findTable(client);
    CsvOptions options =
        csv.toCsvOptions()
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
    Map<String, List<String>> storedKeys = sampleKeys(existingTable);
    Consumer<ReadReport> reportListener = createReportListener();
    if (isOnNodes) {
      NodeSource source =
          NodeFilesProvider.createSource(
              NodeListings.fetchAssignments(client, paths, options, terminal::printNotice),
              options,
              storedKeys,
              reportListener);
      return loader.loadRows(request, source, createProgressListener(terminal));
    }
    InputFiles files = CsvInputOptions.openFiles(paths, options, terminal);
    new TypedColumns(files).checkKeyFormats(storedKeys);
    return loader.loadRows(
        request, new ReportingRows(files, reportListener), createProgressListener(terminal));
  }

  /** Each attempt of the load repeats the notices. */
  private Consumer<ReadReport> createReportListener() {
    Set<String> printedNotices = new HashSet<>();
    return report ->
        report.getNoticesList().stream().filter(printedNotices::add).forEach(terminal::printNotice);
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

  /** Returns some stored values of each key column. */
  private static Map<String, List<String>> sampleKeys(Optional<Table> existingTable) {
    Map<String, List<String>> valuesByColumn = new TreeMap<>();
    existingTable.ifPresent(existing -> {
      Schema schema = existing.getSchema();
      List<String> columns = schema.keyColumns().stream().map(schema::getColumnName).toList();
      for (Row row :
          existing.scan(Scan.ALL.withColumns(columns).withLimit(SAMPLED_KEY_COUNT)).toList()) {
        for (String column : columns) {
          String value = Objects.requireNonNull(row.getText(column));
          if (value.length() <= MAX_SAMPLED_KEY_LENGTH) {
            valuesByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(value);
          }
        }
      }
    });
    return valuesByColumn;
  }

  private static String formatResult(LoadJson load) {
    String duplicates =
        load.duplicates() == 0
            ? ""
            : " and dropped " + TerminalText.formatCount(load.duplicates(), "duplicate");
    String skipped =
        load.skipped() == 0
            ? ""
            : " Skipped %s not newer than the stored."
                .formatted(TerminalText.formatCount(load.skipped(), "row"));
    return "Loaded %s into %s%s in %s.%s"
        .formatted(
            TerminalText.formatCount(load.rows() - load.duplicates() - load.skipped(), "row"),
            TerminalText.escapeControls(load.table()),
            duplicates,
            TerminalText.formatSeconds(load.seconds()),
            skipped);
  }

  record LoadJson(
      String table, long rows, long duplicates, long skipped, long version, double seconds) {}
}
