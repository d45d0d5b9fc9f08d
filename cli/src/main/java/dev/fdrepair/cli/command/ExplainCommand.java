package dev.fdrepair.cli.command;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.cli.result.CellView;
import dev.fdrepair.cli.result.RewriteView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.Provenance;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteLogReader.RowRewrites;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Explains the cells and the rewrites of one row. */
@Command(
    name = "explain",
    description = "Show where each cell of one row came from, and why each rewrite won.")
final class ExplainCommand extends RowCommand {
  @Option(names = "--column", paramLabel = "C", description = "Show only this column.")
  @Nullable String columnName;

  @Override
  int runCommand(FdRepairClient client, Table rows, Key key) {
    Optional<Integer> column =
        Optional.ofNullable(columnName)
            .map(name ->
                ColumnNames.resolveColumns(
                        rows.getSchema().columnNames(), List.of(name), "--column")
                    .getFirst());
    Function<Pass, PassLog> logOpener = PassLog.createOpener(client, rows);
    List<RewriteView> rewrites = new ArrayList<>();
    List<RowRewrites> passes = rows.getRewriteLog().findRewritesByPass(key);
    for (RowRewrites group : Iterables.filter(passes, RowRewrites::isCommitted)) {
      PassLog log = logOpener.apply(group.pass());
      group.entries().stream()
          .filter(entry -> column.isEmpty() || column.get() == entry.column())
          .forEach(entry ->
              rewrites.add(RewriteView.of(log, entry, Provenance.findSupportingRows(log, entry))));
    }
    List<CellView> cells =
        Lists.transform(new Provenance(client, rows).readCells(key), CellView::of);
    if (cells.isEmpty() && passes.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND,
          "table \"%s\" has no row with the key %s, and no pass has rewritten one"
              .formatted(table, keyText));
    }
    boolean hasRow = !cells.isEmpty();
    List<CellView> selected =
        hasRow && column.isPresent() ? List.of(cells.get(column.get())) : cells;
    terminal.printResult(
        new ExplainJson(hasRow, selected, rewrites),
        (hasRow ? CellView.formatCells(selected) : "The row has been deleted.")
            + "\n\n"
            + (rewrites.isEmpty()
                ? "No rewrites."
                : rewrites.stream().map(RewriteView::toText).collect(joining("\n"))));
    return ExitCodes.SUCCESS;
  }

  record ExplainJson(boolean exists, List<CellView> cells, List<RewriteView> rewrites) {}
}
