package dev.fdrepair.core.env;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.Executor;

/** An executor whose actions run one at a time, and that can also run one after a delay. */
public interface TimedExecutor extends Executor {
  /** Queues {@code action} after {@code delay}, behind the actions that are waiting by then. */
  @CanIgnoreReturnValue
  Scheduler.Timer schedule(Duration delay, Runnable action);
}
