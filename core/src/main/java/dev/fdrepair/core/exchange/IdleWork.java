package dev.fdrepair.core.exchange;

import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Implements {@link Exchange#runWithIdleWork}. The worker's task owns an instance. */
public final class IdleWork {
  private static final BooleanSupplier NONE = () -> false;

  private BooleanSupplier work = NONE;

  public void runStep(Runnable step, BooleanSupplier idleWork) {
    work = idleWork;
    try {
      step.run();
    } finally {
      work = NONE;
    }
  }

  /** Works until {@code round} has ended or no work is left. */
  public void workUntil(Future<?> round) {
    boolean hasWork = true;
 while (hasWork && !round.isDone()) {
 hasWork = work.getAsBoolean();
}
  }
}
