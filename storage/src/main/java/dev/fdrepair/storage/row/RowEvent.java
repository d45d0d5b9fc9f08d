package dev.fdrepair.storage.row;

import dev.fdrepair.core.Value;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One input row of a load.
 *
 * @param file the index of its input file
 * @param cells those that it writes, or for a deletion those that it has
 */
public record RowEvent(int file, boolean isDeletion, List<Cell> cells) {
  /** Returns the columns of {@link #cells}, as a new set. */
  public BitSet listColumns() {
    var columns = new BitSet();
    cells.forEach(cell -> columns.set(cell.column()));
    return columns;
  }

  /** Returns null also if the event has no such cell. */
  public @Nullable Value findValue(int column) {
    for (Cell cell : cells) {
      if (cell.column() == column) {
        return cell.value();
      }
    }
    return null;
  }
}
