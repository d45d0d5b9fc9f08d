package dev.fdrepair.sql.session;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * Row changes that fit in one atomic write. It refuses different partition keys even if they hash
 * to one shard, so that the number of shards does not decide whether a statement is accepted.
 */
public final class ChangeSet {
  public static final int MAX_CHANGE_COUNT = RowLimits.MAX_MUTATIONS_PER_WRITE;

  static final String AUTOCOMMIT_ADVICE =
      "commit each write by itself: use autocommit, and for a batch SET fdrepair.atomic_batches = off";

  private static final long CHANGE_OVERHEAD_BYTES = 500;
  private static final long HEAP_BYTES_PER_ENCODED_BYTE = 3;

  /** A cell's column index, in its change and at the commit also in the request. */
  private static final long CELL_OVERHEAD_BYTES = 10;

  private final OpenTable table;
  private final Schema schema;
  private final List<RowChange> changes = new ArrayList<>();
  private long byteCount;
  private long cellCount;

  public ChangeSet(OpenTable table) {
    this.table = table;
    this.schema = table.columns().getSchema();
  }

  public static void checkChangeCount(long changeCount) {
    if (changeCount > MAX_CHANGE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can change %d rows; narrow the statement, or use COPY FROM or `fdrepair load`",
          MAX_CHANGE_COUNT);
    }
  }

  public void addChange(RowChange change) {
    if (!changes.isEmpty()
        && !change.getPartitionKey(schema).equals(changes.getFirst().getPartitionKey(schema))) {
      throw SqlException.ofUnsupported(
          "an atomic write of rows that differ in the partition key "
              + table.columns().getNames(schema.partitionColumns()),
          "use COPY, or " + AUTOCOMMIT_ADVICE);
    }
    long newByteCount = byteCount + change.getByteCount(schema);
    checkChangeCount(changes.size() + 1L);
    RowLimits.checkLimit(
        "the size of the transaction in bytes", newByteCount, RowLimits.MAX_WRITE_BYTES);
    changes.add(change);
    byteCount = newByteCount;
    cellCount += change.cells().columns().length();
  }

  long estimateHeapBytes() {
    return HEAP_BYTES_PER_ENCODED_BYTE * byteCount
        + CHANGE_OVERHEAD_BYTES * changes.size()
        + CELL_OVERHEAD_BYTES * cellCount;
  }

  OpenTable getTable() {
    return table;
  }

  List<RowChange> getChanges() {
    return changes;
  }

  RowChange removeLastChange() {
    RowChange change = changes.removeLast();
    byteCount -= change.getByteCount(schema);
    cellCount -= change.cells().columns().length();
    return change;
  }
}
