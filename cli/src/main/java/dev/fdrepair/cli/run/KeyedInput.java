package dev.fdrepair.cli.run;

import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.TypedColumns;
import java.util.List;

/**
 * Input files as a table.
 *
 * @param rows the files' rows, followed by a row number if the user has named no key
 */
public record KeyedInput(InputFiles files, RowSource rows, LoadRequest loadRequest) {
  private static final String TABLE_NAME = "input";

  /** An empty {@code keyColumns} numbers the rows. */
  public static KeyedInput of(InputFiles files, List<String> keyColumns) {
    RowSource rows = keyColumns.isEmpty() ? new NumberedRows(files) : files;
    List<String> key = keyColumns.isEmpty() ? List.of(rows.getColumnNames().getLast()) : keyColumns;
    return new KeyedInput(files, rows, LoadRequest.of(TABLE_NAME, key, List.of()));
  }

  /** Returns this input's reference table {@code name}, whose rows are numbered. */
  public KeyedInput createReference(String name, InputFiles referenceFiles) {
    if (name.equals(TABLE_NAME)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the table name \""
              + TABLE_NAME
              + "\" is reserved for --input; rename the reference table");
    }
    var referenceRows =
        new NumberedRows(new ConvertedRows(referenceFiles, new TypedColumns(files)));
    return new KeyedInput(
        referenceFiles,
        referenceRows,
        LoadRequest.of(name, List.of(referenceRows.getColumnNames().getLast()), List.of()));
  }

  /** Returns {@link #rows} for another reading of the same files. */
  RowSource createRows(InputFiles sameFiles) {
    return rows instanceof NumberedRows ? new NumberedRows(sameFiles) : sameFiles;
  }

  public String getTableName() {
    return loadRequest.table();
  }

  public Schema getSchema() {
    return loadRequest.createSchema(rows.getColumnNames());
  }
}
