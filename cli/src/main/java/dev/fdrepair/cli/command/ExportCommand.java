package dev.fdrepair.cli.command;

import dev.fdrepair.cli.export.UnavailableShards;
import dev.fdrepair.cli.export.proto.RowSelection;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.csv.CsvRecords;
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
  @Mixin OutputOptions output;

  @Option(
      names = "--select",
      paramLabel = "COLUMNS",
      description = "Export only these columns, in this order.")
  @Nullable String columns;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Export only the rows that match this SQL condition, such as \"state = 'MA'\".")
  @Nullable String condition;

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
      names = "--skip-unavailable",
      description = "Omit the rows of shards that have no leader or have lost the table's version.")
  boolean skipsUnavailable;

  @Override
  int runCommand(FdRepairClient client) {
    if (beforePass != null && afterPass != null) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "pass only one of --before-pass and --after-pass");
    }
    if (skipsUnavailable && output.isOnNodes) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "pass only one of --skip-unavailable and --on-nodes");
    }
    long startNanos = System.nanoTime();
    var selection = RowSelection.newBuilder().addAllColumns(CsvRecords.parseColumnNames(columns));
    if (condition != null) {
      selection.setCondition(condition);
    }
    // A cursor that precedes the handle and the pin misses no column and no change.
    String cursor =
        beforePass == null && afterPass == null && !skipsUnavailable
            ? client.openTable(table).fetchCursor().toString()
            : null;
    Table rows = client.openTable(table);
    try (TableView view = openView(rows)) {
      List<Integer> skippedShards =
          skipsUnavailable
              ? UnavailableShards.findShards(client.getEnvironment().scheduler(), rows, view)
              : List.of();
      long rowCount =
          output.writeRows(client, rows, view, selection.build(), skippedShards, terminal);
      var json =
          new ExportJson(
              output.describePath(),
              rowCount,
              (System.nanoTime() - startNanos) / 1e9,
              skippedShards,
              cursor);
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
                  json.output(),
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

  record ExportJson(
      String output,
      long rows,
      double seconds,
      List<Integer> skippedShards,
      @Nullable String cursor) {}
}
