package dev.fdrepair.storage.row;

import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size to which a patch may grow a row, so that a compaction can still copy it. As for writes,
 * only a value above its column's share of the row limit costs a read. Immutable.
 */
public final class RowGrowthLimit {
  /** Writes can grow a row to twice their limit, and a pass must be able to repair such a row. */
  private static final long MIN_LIMIT_BYTES = 16 << 20;

  private static final int HEAP_DIVISOR = 8;

  private final int columnCount;
  private final long maxRowBytes;

  public RowGrowthLimit(Schema schema, long heapBytes) {
    columnCount = schema.getColumnCount();
    maxRowBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / HEAP_DIVISOR);
  }

  /** Whether a row that gets {@code value} must be checked. */
  public boolean requiresCheck(@Nullable Value value) {
    return 2 * getLength(value) * columnCount > MIN_LIMIT_BYTES;
  }

  /** Throws LIMIT_EXCEEDED if the row with {@code key} may not grow to {@code rowBytes}. */
  public void checkRow(List<?> key, long rowBytes) {
    if (rowBytes > maxRowBytes) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the pass would grow the row with the key %s to %d bytes, and the limit is %d; shrink the row, or start the nodes with a larger --memory"
              .formatted(
                  Abbreviations.abbreviateText(key.toString(), Abbreviations.MAX_LABEL_LENGTH),
                  rowBytes,
                  maxRowBytes));
    }
  }

  public static long getLength(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }
}
