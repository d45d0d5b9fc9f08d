package dev.fdrepair.server.pass;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aborts a pass that would grow a row of one batch until no compaction can copy it. As for writes,
 * only a value above its column's share of the row limit costs a read. One task owns an instance.
 */
final class RowGrowthCheck {
  /** Writes can grow a row to twice their limit, and a pass must be able to repair such a row. */
  private static final long MIN_LIMIT_BYTES = 2L * RowLimits.MAX_ROW_BYTES;

  private static final int HEAP_DIVISOR = 8;

  private final Schema schema;
  private final RowBatch batch;
  private final long maxRowBytes;
  private final BitSet rowsWithLargeValues = new BitSet();

  RowGrowthCheck(Schema schema, RowBatch batch, long heapBytes) {
    this.schema = schema;
    this.batch = batch;
    this.maxRowBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / HEAP_DIVISOR);
  }

  void recordRewrite(Rewrite rewrite) {
    if (getLength(rewrite.newValue()) * schema.getColumnCount() > RowLimits.MAX_ROW_BYTES) {
      rowsWithLargeValues.set(rewrite.row());
    }
  }

  /** Throws LIMIT_EXCEEDED for an oversized row. Each of {@code rewrites} has been recorded. */
  void checkRows(List<Rewrite> rewrites) {
    if (rowsWithLargeValues.isEmpty()) {
      return;
    }
    Map<Integer, Long> growthByRow = new TreeMap<>();
    for (Rewrite rewrite : rewrites) {
      if (rowsWithLargeValues.get(rewrite.row())) {
        growthByRow.merge(
            rewrite.row(),
            getLength(rewrite.newValue()) - readLength(rewrite.row(), rewrite.column()),
            Long::sum);
      }
    }
    growthByRow.values().removeIf(growthBytes -> growthBytes <= 0);
    growthByRow.forEach(this::checkRow);
  }

  private void checkRow(int row, long growthBytes) {
    long rowBytes =
        growthBytes
            + IntStream.range(0, schema.getColumnCount())
                .mapToLong(column -> readLength(row, column))
                .sum();
    if (rowBytes > maxRowBytes) {
      String key =
          schema.keyColumns().stream()
              .map(column -> String.valueOf(batch.getColumn(column).getValue(row)))
              .toList()
              .toString();
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the pass would grow the row with the key %s to %d bytes, and the limit is %d; shrink the row, or start the nodes with a larger --memory"
              .formatted(
                  Abbreviations.abbreviateText(key, Abbreviations.MAX_LABEL_LENGTH),
                  rowBytes,
                  maxRowBytes));
    }
  }

  private long readLength(int row, int column) {
    return getLength(batch.getColumn(column).getValue(row));
  }

  private static long getLength(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }
}
