package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a statement by interrupting the session's thread. A statement that has begun to write
 * cannot be cancelled, because its outcome would be unknown. Thread-safe.
 */
public final class Cancellation {
  private @Nullable Thread interruptibleThread;

  /** Does nothing unless a cancellable statement is running. */
  public synchronized void cancelStatement() {
    if (interruptibleThread != null) {
      interruptibleThread.interrupt();
    }
  }

  /** Runs {@code statement} on the session's thread. */
  public void runCancellably(Runnable statement) {
    setInterruptibleThread(Thread.currentThread());
    try {
      statement.run();
    } finally {
      setInterruptibleThread(null);
      Thread.interrupted();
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
