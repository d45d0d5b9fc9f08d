package dev.fdrepair.server.job;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.NodeLostException;
import dev.fdrepair.server.job.proto.WorkerOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the {@link WorkerMonitor}s when a job has ended. If the job may survive a lost node,
 * it tells the other workers, which either replay that node's work or fail. Thread-safe.
 */
final class JobMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobMonitor.class);

  /**
   * A node that is lost in the last round can leave some workers with the whole result, and the
   * others waiting for them. Otherwise all end within this time.
   */
  private static final Duration LAST_OUTPUT_TIMEOUT = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final boolean toleratesLoss;
  private final List<WorkerMonitor> monitors;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @GuardedBy("this")
  private final Set<Integer> lostNodes = new TreeSet<>();

  @GuardedBy("this")
  private final Set<Integer> runningNodes;

  @GuardedBy("this")
  private @Nullable FdRepairException firstLoss;

  @GuardedBy("this")
  private boolean hasWholeResult;

  /** {@code monitorFactory} returns the monitor of each of {@code nodes}. */
  JobMonitor(
      Scheduler scheduler,
      boolean toleratesLoss,
      List<Integer> nodes,
      Function<JobMonitor, List<WorkerMonitor>> monitorFactory) {
    this.scheduler = scheduler;
    this.toleratesLoss = toleratesLoss;
    runningNodes = new TreeSet<>(nodes);
    monitors = monitorFactory.apply(this);
    for (WorkerMonitor monitor : monitors) {
      Futures.onCompletion(
          monitor.getOutput(), (output, failure) -> recordEnd(monitor, output, failure));
    }
  }

  List<WorkerMonitor> getMonitors() {
    return monitors;
  }

  /** Completes once the outputs that have arrived are the job's result. */
  CompletableFuture<?> getEnd() {
    return end;
  }

  synchronized List<Integer> listLostNodes() {
    return new ArrayList<>(lostNodes);
  }

  /** Records the losses that an earlier coordinator has reported to a worker. */
  void addLostNodes(List<Integer> nodes) {
    for (int node : nodes) {
      recordLoss(
          node, new FdRepairException(ErrorCode.UNAVAILABLE, "node " + node + " is unreachable"));
    }
  }

  private void recordEnd(
      WorkerMonitor monitor, WorkerOutput output, @Nullable FdRepairException failure) {
    if (failure == null) {
      synchronized (this) {
        runningNodes.remove(monitor.getNodeId());
        hasWholeResult |= output.getIsWhole();
      }
      checkEnd();
    } else if (monitor.isNodeLost()) {
      recordLoss(monitor.getNodeId(), failure);
    } else if (!monitor.getOutput().isCancelled()) {
      end.completeExceptionally(explainFailure(failure));
    }
  }

  private void recordLoss(int node, FdRepairException cause) {
    synchronized (this) {
      if (end.isDone() || !lostNodes.add(node)) {
        return;
      }
      runningNodes.remove(node);
      firstLoss = firstLoss == null ? cause : firstLoss;
    }
    if (!toleratesLoss) {
      end.completeExceptionally(describeLoss(cause, ""));
      return;
    }
    LOGGER.info("A job has lost node {}: {}", node, cause.getMessage());
    for (WorkerMonitor monitor : monitors) {
      if (monitor.getNodeId() == node) {
        monitor.cancelWorker();
      } else {
        monitor.sendLostNodes();
      }
    }
    checkEnd();
  }

  private void checkEnd() {
    FdRepairException loss;
    boolean isRunning;
    boolean isWhole;
    synchronized (this) {
      loss = firstLoss;
      isRunning = !runningNodes.isEmpty();
      isWhole = hasWholeResult;
    }
    if (isRunning) {
      if (loss != null && isWhole) {
        scheduler.schedule(LAST_OUTPUT_TIMEOUT, () -> end.complete(true));
      }
    } else if (loss == null || isWhole) {
      end.complete(true);
    } else {
      end.completeExceptionally(describeLoss(loss, ""));
    }
  }

  /** A worker that cannot continue without a lost node reports only that. */
  private synchronized FdRepairException explainFailure(FdRepairException failure) {
    if (firstLoss == null || failure.getCode() != ErrorCode.UNAVAILABLE) {
      return failure;
    }
    return describeLoss(firstLoss, ", and " + failure.getMessage());
  }

  private synchronized FdRepairException describeLoss(FdRepairException loss, String suffix) {
    boolean isMinority = lostNodes.size() == 1 || 2 * lostNodes.size() < monitors.size();
    return loss.getCode() == ErrorCode.UNAVAILABLE && isMinority
        ? new NodeLostException(loss.getMessage() + suffix)
        : new FdRepairException(loss.getCode(), loss.getMessage() + suffix, loss);
  }
}
