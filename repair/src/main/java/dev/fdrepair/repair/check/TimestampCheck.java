package dev.fdrepair.repair.check;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Timestamps;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Locale;

/**
 * Stops a pass whose {@code prefer latest} column is in an unsupported format. A row whose time
 * does not parse has no time, so such a pass would silently let the majority overwrite the newest
 * values.
 */
public final class TimestampCheck {
  /** Fewer unparsable times than this share are errors in the data, not another format. */
  private static final double MAX_UNPARSABLE_SHARE = 0.1;

  private long timeCount;
  private long unparsableCount;

  private TimestampCheck() {}

  /** Throws ABORTED on every worker, or on none. Collective. */
  public static void checkColumns(WorkingTable table, Exchange exchange) {
    table.getRuleSet().preferences().stream()
        .filter(PreferLatest.class::isInstance)
        .map(preference -> ((PreferLatest) preference).timestampColumn())
        .distinct()
        .forEach(column -> new TimestampCheck().checkColumn(table, column, exchange));
  }

  private void checkColumn(WorkingTable table, int column, Exchange exchange) {
    Snapshot snapshot = table.getSnapshot();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      countTimes(snapshot.getBatch(batchIndex), column);
    }
    long[] totals = exchange.sumLongs(unparsableCount, timeCount);
    if ((double) totals[0] > MAX_UNPARSABLE_SHARE * (double) totals[1]) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          String.format(
              Locale.ROOT,
              "prefer latest expects ISO 8601 times or numbers in column \"%s\", but %,d of its %,d values are neither",
              table.getSchema().getColumnName(column),
              totals[0],
              totals[1]));
    }
  }

  private void countTimes(RowBatch batch, int column) {
    ColumnVector times = batch.getColumn(column);
    int[] rowCounts = new int[times.getDictionarySize()];
    for (int row = 0; row < batch.getRowCount(); row++) {
      rowCounts[times.getCode(row)] += batch.getDeletedRows().get(row) ? 0 : 1;
    }
    for (int code = ColumnVector.NULL_CODE + 1; code < rowCounts.length; code++) {
      timeCount += rowCounts[code];
      if (Timestamps.parseTimestamp(times.decodeValue(code)) == Timestamps.NONE) {
        unparsableCount += rowCounts[code];
      }
    }
  }
}
