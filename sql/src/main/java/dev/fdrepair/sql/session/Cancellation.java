package dev.fdrepair.sql.session;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a statement by interrupting the session's thread. A statement that has begun to write
 * cannot be cancelled, because its outcome would be unknown. Thread-safe.
 */
public final class Cancellation {
  private @Nullable Thread interruptibleThread;
  private long statementNumber;
  private volatile boolean hasTimedOut;

  /** Does nothing unless a cancellable statement is running. */
  public synchronized void cancelStatement() {
    if (interruptibleThread != null) {
      interruptibleThread.interrupt();
    }
  }

  /** Runs {@code statement} on the session's thread. A zero {@code timeout} is none. */
  public void runCancellably(Runnable statement, Duration timeout, Scheduler scheduler) {
    long number = beginStatement();
    Scheduler.Timer timer =
        timeout.isZero() ? () -> {} : scheduler.schedule(timeout, () -> timeOutStatement(number));
    try {
      statement.run();
    } catch (RuntimeException failure) {
      throw hasTimedOut && SqlException.from(failure).getState() == SqlState.QUERY_CANCELED
          ? new SqlException(
              SqlState.QUERY_CANCELED, "canceling statement due to statement timeout")
          : failure;
    } finally {
      timer.cancel();
      setInterruptibleThread(null);
      Thread.interrupted();
    }
  }

  private synchronized long beginStatement() {
    interruptibleThread = Thread.currentThread();
    hasTimedOut = false;
    return ++statementNumber;
  }

  private synchronized void timeOutStatement(long number) {
    if (number == statementNumber) {
      hasTimedOut = true;
      cancelStatement();
    }
  }

  /**
   * Throws if the statement has been cancelled, and otherwise makes the rest of it uncancellable.
   */
  void beginWrite() {
    setInterruptibleThread(null);
    if (Thread.interrupted()) {
      throw SqlException.ofCancellation();
    }
  }

  private synchronized void setInterruptibleThread(@Nullable Thread thread) {
    interruptibleThread = thread;
  }
}
