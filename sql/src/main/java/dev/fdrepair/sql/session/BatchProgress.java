package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;

/**
 * Counts the statements that a batch has committed early because it exceeds one transaction. After
 * an error, pgjdbc reports those as failed too, so the error must not claim that nothing was
 * written.
 */
public final class BatchProgress {
  private int startedCount;
  private int committedCount;

  public void beginBatch() {
    startedCount = 0;
    committedCount = 0;
  }

  /** Returns what the client must receive in place of {@code error}. */
  public SqlException describeFailure(SqlException error) {
    return committedCount == 0
        ? error
        : new SqlException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "this batch exceeds one transaction, so the first %d statements since the last Sync are committed, although the driver marks them as failed; the rest failed with %s: %s",
            committedCount,
            error.getState().getCode(),
            error.getMessage());
  }

  void beginStatement() {
    startedCount++;
  }

  void recordEarlierStatements() {
    committedCount = startedCount - 1;
  }

  void recordRunningStatement() {
    committedCount = startedCount;
  }
}
