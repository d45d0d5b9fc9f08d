package dev.fdrepair.server.pass;

import static dev.fdrepair.storage.row.RowGrowthLimit.getLength;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.row.RowGrowthLimit;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Applies the {@link RowGrowthLimit} to the rewrites of one batch. One task owns an instance. */
final class RowGrowthCheck {
  private final Schema schema;
  private final RowBatch batch;
  private final RowGrowthLimit limit;
  private final BitSet rowsWithLargeValues = new BitSet();

  RowGrowthCheck(Schema schema, RowBatch batch, long heapBytes) {
    this.schema = schema;
    this.batch = batch;
    limit = new RowGrowthLimit(schema, heapBytes);
  }

  void recordRewrite(Rewrite rewrite) {
    if (limit.requiresCheck(rewrite.newValue())) {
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
    limit.checkRow(
        schema.keyColumns().stream().map(column -> batch.getColumn(column).getValue(row)).toList(),
        rowBytes);
  }

  private long readLength(int row, int column) {
    return getLength(batch.getColumn(column).getValue(row));
  }
}
