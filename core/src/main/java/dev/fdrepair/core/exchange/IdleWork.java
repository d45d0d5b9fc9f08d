package dev.fdrepair.core.exchange;

import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Implements {@link Exchange#runWithIdleWork}. The worker's task owns an instance. */
public final class IdleWork {
  private @Nullable BooleanSupplier work;

  public void runStep(Runnable step, BooleanSupplier idleWork) {
    work = idleWork;
    try {
      step.run();
    } finally {
      work = null;
    }
  }

  /** Works until {@code round} has ended or no work is left. */
  public void workUntil(Future<?> round) {
    while (work != null && !round.isDone()) {
      if (!work.getAsBoolean()) {
        work = null;
      }
    }
  }
}
