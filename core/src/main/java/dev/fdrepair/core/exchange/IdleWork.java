package dev.fdrepair.core.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Implements {@link Exchange#runWithIdleWork}. The worker's task owns an instance. */
public final class IdleWork {
  /** The work of each running step, the innermost first. */
  private final Deque<BooleanSupplier> works = new ArrayDeque<>();

  public void runStep(Runnable step, BooleanSupplier idleWork) {
    works.push(idleWork);
    try {
      step.run();
    } finally {
      works.pop();
    }
  }

  /** Works until {@code round} has ended or no work is left. */
  public void workUntil(Future<?> round) {
    for (BooleanSupplier work : works) {
      boolean hasWork = true;
      while (hasWork && !round.isDone()) {
        hasWork = work.getAsBoolean();
      }
    }
  }
}
