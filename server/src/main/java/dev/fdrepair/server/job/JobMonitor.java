package dev.fdrepair.server.job;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.exchange.Membership;
import dev.fdrepair.server.controller.NodeLostException;
import dev.fdrepair.server.job.proto.WorkerOutput;
import java.time.Duration;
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
   * A new membership in the last round can leave some workers with the whole result, and the others
   * waiting for them. Otherwise all end within this time.
   */
  private static final Duration LAST_OUTPUT_TIMEOUT = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final boolean toleratesLoss;
  private final List<WorkerMonitor> monitors;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @GuardedBy("this")
  private Membership membership = Membership.INITIAL;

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

  synchronized Membership getMembership() {
    return membership;
  }

  /** Records a worker's request for a rebalance, or what an earlier coordinator has told it. */
  void mergeMembership(Membership other) {
    for (int node : other.listLostNodes()) {
      recordLoss(
          node, new FdRepairException(ErrorCode.UNAVAILABLE, "node " + node + " is unreachable"));
    }
    synchronized (this) {
      Membership merged = membership.merge(other);
      if (end.isDone() || merged.equals(membership)) {
        return;
      }
      membership = merged;
    }
    monitors.forEach(WorkerMonitor::sendMembership);
    checkEnd();
  }

  private void recordEnd(
      WorkerMonitor monitor, WorkerOutput output, @Nullable FdRepairException failure) {
    if (failure == null) {
      synchronized (this) {
        runningNodes.remove(monitor.getNodeId());
        output.getSpareNodesList().forEach(runningNodes::remove);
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
      if (end.isDone() || membership.isLost(node)) {
        return;
      }
      membership = membership.withChange(node);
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
        monitor.sendMembership();
      }
    }
    checkEnd();
  }

  private void checkEnd() {
    FdRepairException loss;
    boolean isRunning;
    boolean isWhole;
    boolean hasChanged;
    synchronized (this) {
      loss = firstLoss;
      isRunning = !runningNodes.isEmpty();
      isWhole = hasWholeResult;
      hasChanged = membership.getEpoch() > 0;
    }
    if (isRunning) {
      if (hasChanged && isWhole) {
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
    int lostCount = membership.listLostNodes().size();
    boolean isMinority = lostCount == 1 || 2 * lostCount < monitors.size();
    return loss.getCode() == ErrorCode.UNAVAILABLE && isMinority
        ? new NodeLostException(loss.getMessage() + suffix)
        : new FdRepairException(loss.getCode(), loss.getMessage() + suffix, loss);
  }
}
