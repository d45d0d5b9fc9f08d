package dev.fdrepair.storage.load;

import dev.fdrepair.core.Value;
import java.util.List;

/**
 * What one shard's part of a load does to a snapshot. The first four counts add up to its keys.
 *
 * @param updatedCount includes the rows whose cells already have the loaded values
 * @param skippedCount the rows that are not newer, and the deletions and updates without a row
 * @param overwrittenEditCount the changed cells whose value was a client's edit
 * @param incompleteInsertCount the inserted rows for which the load has no value of some column
 *     that their file has
 * @param deletedRows see {@link KeyChangeSampler}, also for {@code incompleteInserts}
 * @param cellCounts empty unless the cells have been compared
 * @param sample a uniform sample of the inserted rows
 * @param keyFormats see {@link NearDuplicateScan#listKeyFormats}
 */
public record LoadEffect(
    long insertedCount,
    long updatedCount,
    long deletedCount,
    long skippedCount,
    long overwrittenEditCount,
    long incompleteInsertCount,
    List<HashedRow> deletedRows,
    List<HashedRow> incompleteInserts,
    List<CellCount> cellCounts,
    List<InsertedRow> sample,
    List<String> keyFormats) {
  /** The cells that one file writes in one column, and those that replace another value. */
  public record CellCount(int file, int column, long writtenCount, long changedCount) {}

  /**
   * A row of the sample.
   *
   * @param cellHashes the {@link NearDuplicateScan#hashCell} of the load's first columns
   */
  public record InsertedRow(long sourceTag, List<Value> key, List<Long> cellHashes) {}

  public record HashedRow(long sourceTag, List<Integer> cellHashes) {}

  LoadEffect withSample(List<InsertedRow> rows, List<String> formats) {
    return new LoadEffect(
        insertedCount,
        updatedCount,
        deletedCount,
        skippedCount,
        overwrittenEditCount,
        incompleteInsertCount,
        deletedRows,
        incompleteInserts,
        cellCounts,
        rows,
        formats);
  }
}
