package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.Schema;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** Lists the tables. */
@Command(name = "tables", description = "List the tables.")
final class TablesCommand extends ClientCommand {
  @Override
  int runCommand(FdRepairClient client) {
    List<TableJson> tables =
        client.getAdminClient().listTables().stream().map(TablesCommand::toJson).toList();
    var text = new TextTable("TABLE", "KEY", "COLUMNS", "VERSION", "RULES VERSION");
    for (TableJson table : tables) {
      text.addRow(
          table.name(),
          String.join(", ", table.key()),
          (long) table.columns().size(),
          table.version(),
          table.rulesVersion());
    }
    terminal.printResult(
        Map.of("tables", tables), tables.isEmpty() ? "No tables." : text.toString());
    return ExitCodes.SUCCESS;
  }

  private static TableJson toJson(TableDescriptor table) {
    Schema schema = Schemas.fromTable(table);
    return new TableJson(
        table.getName(),
        schema.columnNames(),
        schema.getKeyNames(),
        schema.partitionColumns().stream().map(schema::getColumnName).toList(),
        table.getVersion(),
        table.getRulesVersion());
  }

  record TableJson(
      String name,
      List<String> columns,
      List<String> key,
      List<String> partitionBy,
      long version,
      long rulesVersion) {}
}
