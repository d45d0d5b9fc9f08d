package dev.fdrepair.testkit.history;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The row requests of a history, through the Java client or through SQL. Failures are
 * FdRepairExceptions, and a failed write that may have been applied has the code OUTCOME_UNKNOWN.
 * Implementations are thread-safe.
 */
public interface HistoryClient {
  /** Yields whether the write's condition held. */
  CompletableFuture<Boolean> writeRow(RowWrite write);

  /** Yields the row, or {@link RowState#ABSENT}. */
  CompletableFuture<RowState> readRow(int row);

  /** Yields those of {@code rows} that exist, from one table version. */
  CompletableFuture<Map<Integer, RowState>> readRows(List<Integer> rows);

  /** Blocks, and returns all rows of one table version. */
  Map<Integer, RowState> scanRows();
}
