package dev.fdrepair.storage.compaction;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step of a store's background work while it is due, and retries it after a failure. A
 * step takes its immutable input under the store's lock, and works without it.
 */
public final class BackgroundJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundJob.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** What a job does. */
  interface Step {
    /** Called under the store's lock. */
    boolean isDue();

    /** Adds the name of each file that it writes to {@code newFileNames}, even if it fails. */
    void runStep(List<String> newFileNames);
  }

  private final String name;
  private final TableFiles files;
  private final StoreHost host;
  private final TableState state;
  private final Step step;

  /** Whether a step is running, or a retry is waiting for its timer. */
  private boolean isBusy;

  private boolean isAwaitingRetry;
  private boolean isClosed;

  public BackgroundJob(String name, TableFiles files, StoreHost host, TableState state, Step step) {
    this.name = name;
    this.files = files;
    this.host = host;
    this.state = state;
    this.step = step;
  }

  /** The caller holds the lock. */
  public void startIfDue() {
    if (!isBusy && !isClosed && step.isDue()) {
      isBusy = true;
      Futures.onCompletion(
          files.getScheduler().startBackgroundTask(name, Executors.callable(this::runStep)),
          (_, failure) -> finishStep(failure));
    }
  }

  /** The caller holds the lock. */
  public boolean isBusy() {
    return isBusy;
  }

  /** Like {@link #isBusy}, but false between a failure and its retry. */
  public boolean isRunning() {
    return isBusy && !isAwaitingRetry;
  }

  /** Prevents further steps. The caller holds the lock. */
  public void close() {
    isClosed = true;
  }

  private void runStep() {
    synchronized (state) {
      if (isClosed) {
        return;
      }
    }
    List<String> newFileNames = Collections.synchronizedList(new ArrayList<>());
    try (var _ = files.openLease()) {
      step.runStep(newFileNames);
    } finally {
      host.releaseFiles(newFileNames);
    }
  }

  private void finishStep(@Nullable FdRepairException failure) {
    synchronized (state) {
      if (failure == null || isClosed) {
        resumeSteps();
        return;
      }
      isAwaitingRetry = true;
    }
    LOGGER.warn(
        "The {} failed and will be retried in {} s", name, RETRY_DELAY.toSeconds(), failure);
    files.getScheduler().schedule(RETRY_DELAY, this::resumeSteps);
    host.reportReadFailure(failure);
  }

  private void resumeSteps() {
    synchronized (state) {
      isBusy = false;
      isAwaitingRetry = false;
      startIfDue();
    }
  }
}
