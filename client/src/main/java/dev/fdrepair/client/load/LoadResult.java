package dev.fdrepair.client.load;

import dev.fdrepair.client.admin.Loads;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.LoadCounts;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.List;
import java.util.Optional;

/**
 * The result of a load that has committed, or of a dry run.
 *
 * @param table the table with its new version
 * @param number the load's number in the table's history; 0 for a dry run
 * @param isRepeated whether this is the result of an earlier load with the request's load id
 * @param counts as of the commit for a load with an if-newer column, and otherwise of the staging
 * @param isSkippedRowCountExact false if a failure after the commit left some shard with its counts
 *     from before the commit
 * @param columnChanges for a dry run or a maximum change share, the columns in which a file changes
 *     a stored cell
 * @param notices describes the few inserted rows that are near duplicates of stored rows, and those
 *     that had no value for a placeholder
 */
public record LoadResult(
    TableDescriptor table,
    int number,
    boolean isRepeated,
    LoadCounts counts,
    boolean isSkippedRowCountExact,
    List<ColumnChange> columnChanges,
    List<String> notices) {
  /**
   * Returns the result of the load of {@code history}, which is that of one load id, unless it has
   * been undone. Throws FAILED_PRECONDITION if only some of its files have.
   */
  public static Optional<LoadResult> findRepeated(TableDescriptor table, LoadHistory history) {
    Optional<LoadRecord> earlier =
        history.getLoadsList().stream().filter(load -> !Loads.isUndone(load)).findFirst();
    if (earlier.isPresent() && earlier.get().getUndosCount() > 0) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "load %d has this --load-id, but some of its files have been undone; load their corrections with another id, or undo the rest of that load first"
              .formatted(earlier.get().getNumber()));
    }
    return earlier.map(load ->
        new LoadResult(
            table, load.getNumber(), true, load.getCounts(), true, List.of(), List.of()));
  }

  /** Returns the number of rows in the source. */
  public long rowCount() {
    return counts.getRows();
  }

  /** Returns the number of rows that lost to another row of the source with the same key. */
  public long duplicateRowCount() {
    return counts.getDuplicates();
  }

  /** Returns the number of the other rows that left the table as it was. */
  public long skippedRowCount() {
    return counts.getSkipped();
  }
}
