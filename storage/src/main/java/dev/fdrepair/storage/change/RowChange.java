package dev.fdrepair.storage.change;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a load did to one row.
 *
 * @param position the log position of the load's commit
 * @param cells for an update, the cells whose value changed, or that several files wrote; for a
 *     delete, all that were not NULL; for an insert, none, unless the row combines the rows of
 *     several files
 * @param fileNumber the load's input file that had the row, or {@link #UNKNOWN_FILE}
 */
public record RowChange(
    List<Value> key, Type type, long position, List<ChangedCell> cells, int fileNumber) {
  /** The file number of every row of a large load into an empty shard. */
  public static final int UNKNOWN_FILE = -1;

  /** Whether the row existed before and after the change. */
  public enum Type {
    INSERT,
    UPDATE,
    DELETE
  }

  /** One cell before and after the change. */
  public record ChangedCell(
      int column, @Nullable Value oldValue, @Nullable Value newValue, int fileNumber) {}
}
