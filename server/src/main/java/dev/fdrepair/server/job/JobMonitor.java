package dev.fdrepair.server.job;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.exchange.Membership;
import dev.fdrepair.server.controller.NodeLostException;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the {@link WorkerMonitor}s when a job has ended. If the job may survive a lost node,
 * it sends each new {@link Membership} to the workers, which either continue with it or fail.
 * Thread-safe.
 */
final class JobMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobMonitor.class);

  /**
   * A new membership in the last round can leave some workers with the whole result, and the others
   * waiting for them. Otherwise all end within this time.
   */
  private static final Duration LAST_OUTPUT_TIMEOUT = Duration.ofMillis(500);

  private final WorkerMonitor.Context context;
  private final JobAttempt attempt;
  private final StartJobRequest request;
  private final boolean toleratesLoss;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @GuardedBy("this")
  private final SortedMap<Integer, WorkerMonitor> monitorsByNode = new TreeMap<>();

  /** The start time of the last process of each node that was asked to rejoin. */
  @GuardedBy("this")
  private final Map<Integer, Long> rejoinedProcesses = new HashMap<>();

  /** Those whose monitors have failed or been cancelled. The membership has lost all of them. */
  @GuardedBy("this")
  private final Set<Integer> lostNodes = new TreeSet<>();

  @GuardedBy("this")
  private final Set<Integer> runningNodes = new TreeSet<>();

  @GuardedBy("this")
  private Membership membership = Membership.INITIAL;

  @GuardedBy("this")
  private @Nullable FdRepairException firstLoss;

  @GuardedBy("this")
  private boolean hasWholeResult;

  /** {@code request} is that of any worker. */
  JobMonitor(
      Function<JobMonitor, WorkerMonitor.Context> contextFactory,
      JobAttempt attempt,
      StartJobRequest request,
      boolean toleratesLoss) {
    this.attempt = attempt;
    this.request = request;
    this.toleratesLoss = toleratesLoss;
    context = contextFactory.apply(this);
    for (int node : JobMethods.listWorkerNodes(request)) {
      var _ = addMonitor(node);
    }
  }

  /** Returns the latest monitor of each node, in order. */
  synchronized List<WorkerMonitor> getMonitors() {
    return List.copyOf(monitorsByNode.values());
  }

  /** Completes once the outputs that have arrived are the job's result. */
  CompletableFuture<?> getEnd() {
    return end;
  }

  synchronized Membership getMembership() {
    return membership;
  }

  /** Starts a worker without shards on each lost node that is up again. */
  void rejoinNodes() {
    List<NodeStatus> statuses = context.liveness().getStatuses();
    List<WorkerMonitor> monitors = new ArrayList<>();
    Membership rejoined;
    synchronized (this) {
      rejoined = membership;
      for (NodeStatus node : statuses) {
        if (!end.isDone()
            && lostNodes.contains(node.getId())
            && node.getState() == NodeStatus.State.UP
            && !Objects.equals(
                rejoinedProcesses.put(node.getId(), node.getStartNanos()), node.getStartNanos())) {
          LOGGER.info("Node {} rejoins a job", node.getId());
          lostNodes.remove(node.getId());
          rejoined = rejoined.withChange(node.getId());
          monitors.add(addMonitor(node.getId()));
        }
      }
      membership = rejoined;
    }
    StartJobRequest start =
        request.toBuilder()
            .clearShards()
            .clearIncarnation()
            .setCoordinatorNode(context.coordinatorNode())
            .setMembership(JobMethods.toMessage(rejoined))
            .build();
    for (WorkerMonitor monitor : monitors) {
      var _ = monitor.startWorker(start);
    }
    if (!monitors.isEmpty()) {
      getMonitors().forEach(WorkerMonitor::sendMembership);
    }
  }

  private synchronized WorkerMonitor addMonitor(int node) {
    var monitor = new WorkerMonitor(context, node, attempt, monitorsByNode.isEmpty());
    monitorsByNode.put(node, monitor);
    runningNodes.add(node);
    Futures.onCompletion(
        monitor.getOutput(), (output, failure) -> recordEnd(monitor, output, failure));
    return monitor;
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
      if (recordLoss(monitor.getNodeId(), failure)) {
        mergeMembership(Membership.INITIAL);
      }
    } else if (!monitor.getOutput().isCancelled()) {
      end.completeExceptionally(explainFailure(failure));
    }
  }

  /** Returns whether the job continues, and has not yet lost {@code node}. */
  private boolean recordLoss(int node, FdRepairException cause) {
    WorkerMonitor monitor;
    synchronized (this) {
      if (end.isDone() || !lostNodes.add(node)) {
        return false;
      }
      monitor = requireNonNull(monitorsByNode.get(node));
      runningNodes.remove(node);
      firstLoss = firstLoss == null ? cause : firstLoss;
    }
    if (!toleratesLoss) {
      end.completeExceptionally(describeLoss(cause, ""));
      return false;
    }
    LOGGER.info("A job has lost node {}: {}", node, cause.getMessage());
    monitor.cancelWorker();
    return true;
  }

  /**
   * Adds the lost nodes and a worker's membership to that of the job. The worker may have asked for
   * a rebalance, or learned of a loss or a rejoin from an earlier coordinator.
   */
  void mergeMembership(Membership other) {
    List<Integer> reportedNodes;
    synchronized (this) {
      Membership merged = membership.merge(other);
      for (int node : lostNodes) {
        merged = merged.isLost(node) ? merged : merged.withChange(node);
      }
      if (end.isDone() || merged.equals(membership)) {
        return;
      }
      membership = merged;
      reportedNodes = new ArrayList<>(merged.listLostNodes());
      reportedNodes.removeAll(lostNodes);
    }
    for (int node : reportedNodes) {
      var _ =
          recordLoss(
              node,
              new FdRepairException(ErrorCode.UNAVAILABLE, "node " + node + " is unreachable"));
    }
    getMonitors().forEach(WorkerMonitor::sendMembership);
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
        context.scheduler().schedule(LAST_OUTPUT_TIMEOUT, () -> end.complete(true));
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
    boolean isMinority = lostNodes.size() <= 1 || 2 * lostNodes.size() < monitorsByNode.size();
    return loss.getCode() == ErrorCode.UNAVAILABLE && isMinority
        ? new NodeLostException(loss.getMessage() + suffix)
        : new FdRepairException(loss.getCode(), loss.getMessage() + suffix, loss);
  }
}
