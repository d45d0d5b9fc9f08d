package dev.fdrepair.server.controller;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term in which this node leads the controller, with that term's soft state. Thread-safe. */
public final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
  private static final Duration TASK_RESTART_DELAY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final int term;
  private final Cancellation cancellation;
  private final NodeLiveness liveness;
  private final VersionPins versionPins;
  private final LockWaiters lockWaiters;

  Leadership(Scheduler scheduler, int term, Supplier<List<Integer>> nodesSupplier) {
    this.scheduler = scheduler;
    this.term = term;
    this.cancellation = new Cancellation(scheduler);
    this.liveness = new NodeLiveness(scheduler::getNanoTime, nodesSupplier);
    this.versionPins = new VersionPins(scheduler::getNanoTime);
    this.lockWaiters = new LockWaiters(scheduler::getNanoTime);
  }

  public int getTerm() {
    return term;
  }

  /** Returns the cancellation that throws NOT_LEADER once this leadership has ended. */
  public Cancellation getCancellation() {
    return cancellation;
  }

  public NodeLiveness getLiveness() {
    return liveness;
  }

  public VersionPins getVersionPins() {
    return versionPins;
  }

  public LockWaiters getLockWaiters() {
    return lockWaiters;
  }

  /** Runs {@code task}, and restarts it after each failure for as long as this leadership lasts. */
  public void startTask(String name, Runnable task) {
    Futures.onCompletion(
        scheduler.startTask(name, Executors.callable(task)),
        (_, failure) -> {
          if (failure != null) {
            scheduler.schedule(TASK_RESTART_DELAY, () -> restartTask(name, task, failure));
          }
        });
  }

  private void restartTask(String name, Runnable task, FdRepairException failure) {
    if (!cancellation.isCancelled()) {
      LOGGER.warn("Restarting the controller task {}", name, failure);
      startTask(name, task);
    }
  }
}
