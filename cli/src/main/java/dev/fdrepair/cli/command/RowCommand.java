package dev.fdrepair.cli.command;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.formats.csv.CsvRecords;
import java.util.List;
import picocli.CommandLine.Parameters;

/** A command whose arguments are a table and the key of one row. */
abstract class RowCommand extends TableCommand {
  @Parameters(
      index = "1",
      paramLabel = "KEY",
      description = "The row's primary key. A composite key is one CSV record.")
  String keyText;

  @Override
  final int runCommand(FdRepairClient client) {
    Table rows = client.openTable(table);
    return runCommand(client, rows, parseKey(rows.getSchema()));
  }

  /** Returns the exit code. */
  abstract int runCommand(FdRepairClient client, Table rows, Key key);

  private Key parseKey(Schema schema) {
    List<String> keyNames = schema.getKeyNames();
    List<String> cells = keyNames.size() == 1 ? List.of(keyText) : CsvRecords.parseRecord(keyText);
    if (cells.size() != keyNames.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a KEY with the values of %s, but got '%s'"
              .formatted(String.join(",", keyNames), keyText));
    }
    return Key.of(cells);
  }
}
