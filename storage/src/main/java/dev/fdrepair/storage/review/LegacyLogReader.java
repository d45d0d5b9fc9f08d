package dev.fdrepair.storage.review;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterators;
import com.google.common.collect.Table;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads the {@link LegacyCellLog}s of one reject, a batch of rows at a time. It reads nothing for a
 * pass that follows all legacy ones. Confined to one thread.
 */
final class LegacyLogReader {
  /** The rows of a batch share the decompression of an archived log. */
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private static final long ROW_OVERHEAD_BYTES = 512;

  private final ReviewPatches.LogFinder logFinder;
  private final TableSnapshot snapshot;
  private final RewriteLog rejectedLog;
  private final boolean isDryRun;
  private final boolean hasLegacyLogs;
  private final Table<List<Value>, Integer, LegacyCellLog> cellLogs = HashBasedTable.create();

  LegacyLogReader(
      ReviewPatches.LogFinder logFinder,
      TableSnapshot snapshot,
      RewriteLog rejectedLog,
      boolean isDryRun) {
    this.logFinder = logFinder;
    this.snapshot = snapshot;
    this.rejectedLog = rejectedLog;
    this.isDryRun = isDryRun;
    // An earlier reject may have replaced a dry run's patch with one in the current format.
    this.hasLegacyLogs =
        rejectedLog.hasLegacyFormat()
            || (isDryRun
                && Iterators.any(
                    logFinder.findLogsOfRows(List.of(), rejectedLog.getOperationId()),
                    RewriteLog::hasLegacyFormat));
  }

  /**
   * Replaces the batch with the rows of a prefix of the rejected log's {@code entryIndexes}, and
   * returns its length.
   */
  int readBatch(List<Integer> entryIndexes) {
    cellLogs.clear();
    if (!hasLegacyLogs) {
      return entryIndexes.size();
    }
    Map<List<Value>, MergedRow> changedRows = new LinkedHashMap<>();
    int entryCount = 0;
    for (long byteCount = 0;
        entryCount < entryIndexes.size() && byteCount < MAX_BATCH_BYTES;
        entryCount++) {
      List<Value> key = rejectedLog.getEntry(entryIndexes.get(entryCount)).rewrite().key();
      MergedRow row = snapshot.findRowWithHistory(key);
      if (row != null && row.getHistory().getWritePosition() > rejectedLog.getMarkerPosition()) {
        changedRows.put(key, row);
        byteCount +=
            ROW_OVERHEAD_BYTES
                + row.estimateHeapBytes()
                + key.stream().mapToLong(Value::getLength).sum();
      }
    }
    logFinder
        .findLogsOfRows(changedRows.keySet(), 0)
        .forEachRemaining(log -> changedRows.forEach((key, row) -> addEntries(log, key, row)));
    return entryCount;
  }

  /** Returns the log of a cell of {@code row}, whose {@code key} is in the batch. */
  LegacyCellLog getCellLog(List<Value> key, MergedRow row, int column) {
    return Objects.requireNonNullElseGet(
        cellLogs.get(key, column),
        () -> new LegacyCellLog(row, column, rejectedLog.getMarkerPosition()));
  }

  private void addEntries(RewriteLog log, List<Value> key, MergedRow row) {
    if (!isDryRun || log.getOperationId() != rejectedLog.getOperationId()) {
      for (LogEntry entry : log.findEntries(key)) {
        LegacyCellLog cellLog = getCellLog(key, row, entry.rewrite().column());
        cellLog.addEntry(log, entry);
        cellLogs.put(key, entry.rewrite().column(), cellLog);
      }
    }
  }
}
