package dev.fdrepair.client.routing;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the promise of every blocking write, load and administrative change: after any error other
 * than OUTCOME_UNKNOWN, the change has not been applied and never will be.
 */
public final class ChangeOutcomes {
  private ChangeOutcomes() {}

  /**
   * Sends a change with {@code sender} and waits for its result. Only the future knows whether a
   * failure is definite, so a wait that ends before it, as after an interrupt, is OUTCOME_UNKNOWN.
   */
  public static <R> R awaitChange(Scheduler scheduler, Supplier<CompletableFuture<R>> sender) {
    if (Thread.currentThread().isInterrupted()) {
      throw FdRepairException.from(new InterruptedException());
    }
    CompletableFuture<R> change = sender.get();
    try {
      return scheduler.await(change);
    } catch (FdRepairException failure) {
      return switch (change.state()) {
        case SUCCESS -> change.resultNow();
        case FAILED -> throw FdRepairException.from(change.exceptionNow());
        case RUNNING, CANCELLED -> throw createUnknownOutcomeError(failure);
      };
    }
  }

  /**
   * Runs {@code reader}, which reads the outcome of a started change. Any failure is
   * OUTCOME_UNKNOWN.
   */
  public static <R> R readOutcome(Supplier<R> reader) {
    try {
      return reader.get();
    } catch (FdRepairException failure) {
      throw createUnknownOutcomeError(failure);
    }
  }

  /**
   * Returns the error for {@code failure}, which occurred after a change may have been executed.
   */
  public static FdRepairException createUnknownOutcomeError(FdRepairException failure) {
    return failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? failure
        : new FdRepairException(
            ErrorCode.OUTCOME_UNKNOWN,
            "the change may or may not commit: " + failure.getMessage(),
            failure);
  }
}
