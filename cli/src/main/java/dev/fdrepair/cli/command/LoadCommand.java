package dev.fdrepair.cli.command;

import dev.fdrepair.cli.ExitCodes;
import dev.fdrepair.cli.file.CsvOptions;
import dev.fdrepair.cli.file.CsvRecords;
import dev.fdrepair.cli.file.NodeFilesProvider;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.proto.OnDuplicate;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
      description = "Replace a stored row only if this ISO 8601 time or number is greater.")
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
    var json =
        new LoadJson(
            table,
            result.rowCount(),
            result.duplicateRowCount(),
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
    CsvOptions options =
        csv.toCsvOptions().withOption(CsvOptions.OMIT_ROW_INDEX, !storesRowIndex(client));
    BulkLoader loader = client.getLoader();
    if (isOnNodes) {
      NodeSource source =
          NodeFilesProvider.createSource(
              paths, options, client.getControllerClient().getShardMap());
      return loader.loadRows(request, source, createProgressListener(terminal));
    }
    return loader.loadRows(
        request,
        CsvInputOptions.openFiles(paths, options, terminal),
        createProgressListener(terminal));
  }

  /** Whether the existing table, or else the key of the new one, has the row index column. */
  private boolean storesRowIndex(FdRepairClient client) {
    try {
      return client
          .openTable(table)
          .getSchema()
          .columnNames()
          .contains(CsvOptions.ROW_INDEX_COLUMN);
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw failure;
      }
      return CsvRecords.parseColumnNames(keyColumns).contains(CsvOptions.ROW_INDEX_COLUMN);
    }
  }

  private static String formatResult(LoadJson load) {
    String duplicates =
        load.duplicates() == 0
            ? ""
            : " and dropped " + TerminalText.formatCount(load.duplicates(), "duplicate");
    return "Loaded %s into %s%s in %s."
        .formatted(
            TerminalText.formatCount(load.rows() - load.duplicates(), "row"),
            TerminalText.escapeControls(load.table()),
            duplicates,
            TerminalText.formatSeconds(load.seconds()));
  }

  record LoadJson(String table, long rows, long duplicates, long version, double seconds) {}
}
