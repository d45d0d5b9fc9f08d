package dev.fdrepair.sql.session;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;

/** Row changes of one table that fit in one atomic write. */
public final class ChangeSet {
  public static final int MAX_CHANGE_COUNT = RowLimits.MAX_MUTATIONS_PER_WRITE;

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

  static void checkByteCount(long byteCount) {
    RowLimits.checkLimit(
        "the size of the transaction in bytes", byteCount, RowLimits.MAX_WRITE_BYTES);
  }

  public void addChange(RowChange change) {
    long newByteCount = byteCount + change.getByteCount(schema);
    checkChangeCount(changes.size() + 1L);
    checkByteCount(newByteCount);
    changes.add(change);
    byteCount = newByteCount;
    cellCount += change.cells().columns().length();
  }

  long estimateHeapBytes() {
    return HEAP_BYTES_PER_ENCODED_BYTE * byteCount
        + CHANGE_OVERHEAD_BYTES * changes.size()
        + CELL_OVERHEAD_BYTES * cellCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a view, so that only one mutation at a time has an object per cell. */
  List<Mutation> toMutations() {
    return Lists.transform(changes, change -> change.toMutation(schema));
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
