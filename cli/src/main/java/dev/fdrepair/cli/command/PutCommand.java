package dev.fdrepair.cli.command;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.formats.io.TextFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Writes cells of one row. */
@Command(
    name = "put",
    description = {"Write the named cells of one row.", "Creates the row if it does not exist."})
final class PutCommand extends TableCommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COLUMN=VALUE",
      description =
          "The key columns and the cells to write. As in CSV, COLUMN= is NULL and 'COLUMN=\"\"' is the empty string.")
  List<String> assignments;

  @Override
  int runCommand(FdRepairClient client) {
    Table rows = client.openTable(table);
    Schema schema = rows.getSchema();
    Map<String, @Nullable String> cells = parseAssignments(schema);
    List<String> key = new ArrayList<>();
    for (int column : schema.keyColumns()) {
      String value = cells.remove(schema.getColumnName(column));
      if (value == null) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "the key column \"" + schema.getColumnName(column) + "\" needs a value");
      }
      key.add(value);
    }
    rows.put(Key.of(key), cells);
    terminal.printResult(
        new PutJson(key, cells.size()),
        "Wrote " + TerminalText.formatCount(cells.size(), "cell") + ".");
    return ExitCodes.SUCCESS;
  }

  private Map<String, @Nullable String> parseAssignments(Schema schema) {
    List<String> names = assignments.stream().map(PutCommand::parseColumnName).toList();
    List<Integer> columns = ColumnNames.resolveColumns(schema.columnNames(), names, table);
    Map<String, @Nullable String> cells = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      cells.put(
          schema.getColumnName(columns.get(index)),
          parseValue(assignments.get(index).substring(names.get(index).length() + 1)));
    }
    return cells;
  }

  private static String parseColumnName(String assignment) {
    int separatorIndex = assignment.indexOf('=');
    if (separatorIndex < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected COLUMN=VALUE, but got '" + assignment + "'");
    }
    return assignment.substring(0, separatorIndex);
  }

  private static @Nullable String parseValue(String text) {
    if (text.indexOf(TextFiles.REPLACEMENT_CHARACTER) >= 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the locale cannot decode the value '" + text + "'; set LC_ALL=C.UTF-8");
    }
    return switch (text) {
      case "" -> null;
      case "\"\"" -> "";
      default -> text;
    };
  }

  record PutJson(List<String> key, int cellsWritten) {}
}
