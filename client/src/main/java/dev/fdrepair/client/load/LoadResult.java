package dev.fdrepair.client.load;

import dev.fdrepair.client.controller.proto.TableDescriptor;
import java.util.List;

/**
 * A committed load.
 *
 * @param table the table with its new version
 * @param rowCount the number of rows in the source
 * @param duplicateRowCount the rows that lost to another row of the source with the same key
 * @param skippedRowCount the other rows that were not newer than their stored row at the commit
 * @param isSkippedRowCountExact false if a failure after the commit left some shard with its count
 *     from before the commit
 * @param notices describes the inserted keys that are another spelling of a stored key
 */
public record LoadResult(
    TableDescriptor table,
    long rowCount,
    long duplicateRowCount,
    long skippedRowCount,
    boolean isSkippedRowCountExact,
    List<String> notices) {
  /** Creates a result without notices. */
  public LoadResult(
      TableDescriptor table,
      long rowCount,
      long duplicateRowCount,
      long skippedRowCount,
      boolean isSkippedRowCountExact) {
    this(table, rowCount, duplicateRowCount, skippedRowCount, isSkippedRowCountExact, List.of());
  }
}
