package dev.fdrepair.cli.command;

import static java.util.stream.Collectors.joining;

import dev.fdrepair.cli.result.RewriteView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteLogReader.RowRewrites;
import dev.fdrepair.client.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Explains the rewrites of one row. */
@Command(name = "explain", description = "Show every rewrite of one row, and why its value won.")
final class ExplainCommand extends RowCommand {
  @Option(
      names = "--column",
      paramLabel = "C",
      description = "Show only the rewrites of this column.")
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
    List<RewriteView> rewrites =
        rows.getRewriteLog().findRewritesByPass(key).stream()
            .filter(RowRewrites::isCommitted)
            .flatMap(group ->
                group.entries().stream()
                    .filter(entry -> column.isEmpty() || column.get() == entry.column())
                    .map(entry -> RewriteView.of(logOpener.apply(group.pass()), entry)))
            .toList();
    terminal.printResult(
        Map.of("rewrites", rewrites),
        rewrites.isEmpty()
            ? "No rewrites."
            : rewrites.stream().map(RewriteView::toText).collect(joining("\n")));
    return ExitCodes.SUCCESS;
  }
}
