package dev.fdrepair.cli.result;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.table.proto.ColumnText;
import dev.fdrepair.client.table.proto.ExceptionRecord;
import dev.fdrepair.client.table.proto.ExemptCell;
import dev.fdrepair.core.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One exception with names in place of indexes.
 *
 * @param cells the first few of its {@code cellCount} cells
 */
public record ExceptionView(String id, long cellCount, List<CellView> cells) {
  /** A cell that passes leave unchanged. */
  public record CellView(List<String> key, String column, @Nullable String value) {}

  public static ExceptionView of(Schema schema, ExceptionRecord exception) {
    List<CellView> cells = new ArrayList<>();
    for (ExemptCell exempt : exception.getCellsList()) {
      ColumnText cell = exempt.getCell();
      cells.add(
          new CellView(
              List.copyOf(exempt.getKeyList()),
              schema.getColumnName(cell.getColumn()),
              cell.hasValue() ? cell.getValue() : null));
    }
    return new ExceptionView(PassLog.formatId(exception.getId()), exception.getCellCount(), cells);
  }
}
