package dev.fdrepair.server.job;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.RetryTimeouts;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.NodeLiveness;
import dev.fdrepair.server.job.proto.FinishRequest;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.PollRequest;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerFailure;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's connection to one worker. It starts the worker and keeps a long poll open until
 * {@link #getOutput} completes. One call is outstanding at a time, and its callback owns the state.
 */
final class WorkerMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerMonitor.class);

  /** The last call before the liveness timeout is shortened, but to no less than this. */
  private static final Duration MIN_RESPONSE_TIMEOUT = Duration.ofMillis(1_500);

  /** The hold time of most polls, which keeps the coordinator's load low. */
  static final Duration MAX_HOLD_TIME = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** Allows for two lost packets, and ends before the call that follows it. */
  private static final Duration HOST_PROBE_TIMEOUT = Duration.ofMillis(2_500);

  /** The timeout grows for a node that keeps exceeding it, so that a job completes nevertheless. */
  private static final int MAX_TIMEOUT_MULTIPLIER = 4;

  private static final Duration MAX_REPORT_AGE = NeighborMonitor.PROBE_INTERVAL.multipliedBy(2);

  private final Context context;
  private final int nodeId;
  private final JobId jobId;
  private final Duration holdTime;
  private final Consumer<Progress> progressListener;
  private final CompletableFuture<WorkerOutput> output = new CompletableFuture<>();
  private final Map<Integer, Long> reportNanosByNeighbor = new ConcurrentHashMap<>();
  private final AtomicBoolean isProbingHost = new AtomicBoolean();

  private @Nullable StartJobRequest unacknowledgedRequest;
  private long lastResponseNanos;
  private long responseDueNanos;
  private int consecutiveFailureCount;
  private boolean wasRefused;
  private volatile boolean isHostSilent;
  private volatile boolean isNodeLost;
  private volatile boolean isWorkerCancelled;

  /** What a job's monitors share. */
  record Context(
      Scheduler scheduler,
      Transport transport,
      NodeLiveness liveness,
      ClusterDelays delays,
      int coordinatorNode,
      JobMonitor job) {}

  /** Workers advance in lockstep, so only the first one is polled often for its phase. */
  WorkerMonitor(Context context, int nodeId, JobAttempt attempt, boolean isFirst) {
    this.context = context;
    this.nodeId = nodeId;
    this.jobId = JobId.newBuilder().setId(attempt.getJobId()).build();
    this.progressListener = attempt.progressListener();
    this.holdTime = isFirst ? Controller.LONG_POLL_TIMEOUT : MAX_HOLD_TIME;
    Futures.onCompletion(output, (_, _) -> context.delays().setSilent(nodeId, false));
  }

  /** Like {@link #startPolling}, but first repeats {@code request} until it is acknowledged. */
  CompletableFuture<?> startWorker(StartJobRequest request) {
    unacknowledgedRequest = request;
    return startPolling();
  }

  /** Returns the future of the first call, to which the worker responds at once. */
  CompletableFuture<?> startPolling() {
    lastResponseNanos = context.scheduler().getNanoTime();
    responseDueNanos = lastResponseNanos;
    return pollWorker(Duration.ZERO);
  }

  int getNodeId() {
    return nodeId;
  }

  CompletableFuture<WorkerOutput> getOutput() {
    return output;
  }

  boolean hasFailedWith(ErrorCode code) {
    return output.state() == Future.State.FAILED
        && FdRepairException.from(output.exceptionNow()).getCode() == code;
  }

  /** Whether the worker has failed only because of its node. */
  boolean isNodeLost() {
    return isNodeLost;
  }

  /** Reports a new membership before the next poll does. */
  void sendMembership() {
    if (!output.isDone()) {
      context.transport().send(nodeId, JobMethods.POLL, createPoll(Duration.ZERO));
    }
  }

  void stopPolling() {
    output.cancel(false);
  }

  /**
   * Fails the worker if both of its neighbors report it; a single report may mean a broken link. A
   * node that has returned from an earlier timeout gets the whole timeout. In a busy cluster the
   * reporters may be late themselves, so this node's probe must fail too.
   */
  void recordUnreachable(int reporterNode) {
    long nowNanos = context.scheduler().getNanoTime();
    reportNanosByNeighbor.put(reporterNode, nowNanos);
    reportNanosByNeighbor.values().removeIf(nanos -> nowNanos - nanos > MAX_REPORT_AGE.toNanos());
    if (reportNanosByNeighbor.size() > 1 && context.liveness().getTimeoutCount(nodeId) == 0) {
      if (isHostSilent || !context.delays().isClusterBusy()) {
        failWorker(1, "its machine does not answer");
      } else {
        probeHost();
      }
    }
  }

  /** If the request is lost, the worker ends with its lease or when the next attempt starts. */
  void cancelWorker() {
    cancelWorker(null);
  }

  /** Also tells the node its {@link Slowdown}. */
  void cancelWorker(@Nullable Double slowdownFactor) {
    isWorkerCancelled = true;
    stopPolling();
    context.transport().send(nodeId, JobMethods.FINISH, createFinishRequest(slowdownFactor));
  }

  /** Does nothing unless {@link #cancelWorker} has been called. */
  void repeatCancellation() {
    if (isWorkerCancelled) {
      cancelWorker();
    }
  }

  /** Stops the worker, waits for its end, and yields the damage that it found in what it read. */
  CompletableFuture<Optional<FdRepairException>> stopAndFindCorruption() {
    stopPolling();
    return context
        .transport()
        .call(nodeId, JobMethods.STOP, jobId, context.delays().getTimeout())
        .handle((status, _) -> {
          cancelWorker();
          return Optional.ofNullable(status)
              .map(WorkerStatus::getFailure)
              .filter(failure -> failure.getCode().equals(ErrorCode.CORRUPT_DATA.name()))
              .map(this::recordWorkerFailure);
        });
  }

  /** Releases a worker that has delivered its output, and yields its traffic if that is known. */
  CompletableFuture<WorkerTraffic> finishWorker(@Nullable Double slowdownFactor) {
    CompletableFuture<WorkerTraffic> response =
        context
            .transport()
            .call(
                nodeId,
                JobMethods.FINISH,
                createFinishRequest(slowdownFactor),
                RetryTimeouts.FIRST_TIMEOUT)
            .exceptionally(_ -> WorkerTraffic.getDefaultInstance());
    WorkerOutput result = output.resultNow();
    return result.hasTraffic() ? CompletableFuture.completedFuture(result.getTraffic()) : response;
  }

  @CanIgnoreReturnValue
  private CompletableFuture<?> pollWorker(Duration pollHoldTime) {
    if (output.isDone()) {
      return output;
    }
    long startNanos = context.scheduler().getNanoTime();
    CompletableFuture<WorkerStatus> response =
        unacknowledgedRequest == null
            ? callWorker(JobMethods.POLL, createPoll(pollHoldTime), pollHoldTime)
            : sendStartRequest(unacknowledgedRequest);
    Futures.onCompletion(
        response,
        (status, failure) -> {
          if (failure == null) {
            handleStatus(status);
          } else {
            handleCallFailure(failure, context.scheduler().getNanoTime() - startNanos);
          }
        });
    return response;
  }

  FinishRequest createFinishRequest(@Nullable Double slowdownFactor) {
    FinishRequest.Builder request = FinishRequest.newBuilder().setJobId(jobId.getId());
    if (slowdownFactor != null) {
      request.setSlowdownFactor(slowdownFactor.floatValue());
    }
    return request.build();
  }

  PollRequest createPoll(Duration pollHoldTime) {
    return PollRequest.newBuilder()
        .setJobId(jobId.getId())
        .setCoordinatorNode(context.coordinatorNode())
        .setHoldMillis(pollHoldTime.toMillis())
        .setMembership(JobMethods.toMessage(context.job().getMembership()))
        .build();
  }

  /** All copies of the request name the same process, so that the worker starts at most once. */
  private CompletableFuture<WorkerStatus> sendStartRequest(StartJobRequest request) {
    if (request.hasIncarnation()) {
      return callWorker(JobMethods.START, request, Duration.ZERO);
    }
    return callWorker(JobMethods.GET_INCARNATION, Empty.getDefaultInstance(), Duration.ZERO)
        .thenCompose(incarnation -> {
          if (output.isDone()) {
            throw new FdRepairException(ErrorCode.ABORTED, "the job has been cancelled");
          }
          recordResponse();
          unacknowledgedRequest = request.toBuilder().setIncarnation(incarnation.getId()).build();
          return sendStartRequest(unacknowledgedRequest);
        });
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callWorker(
      Method<Q, R> method, Q message, Duration callHoldTime) {
    long overdueNanos = context.scheduler().getNanoTime() - responseDueNanos;
    long responseNanos =
        Math.clamp(
            getNanosUntilTimeout(),
            MIN_RESPONSE_TIMEOUT.toNanos(),
            RetryTimeouts.computeTimeout(overdueNanos).toNanos());
    if (consecutiveFailureCount == 0) {
      responseDueNanos = context.scheduler().getNanoTime() + callHoldTime.toNanos();
    }
    return context.transport().call(nodeId, method, message, callHoldTime.plusNanos(responseNanos));
  }

  private int getTimeoutMultiplier() {
    return Math.min(context.liveness().getTimeoutCount(nodeId) + 1, MAX_TIMEOUT_MULTIPLIER);
  }

  /** While its machine answers, a node's heartbeats and the delays of others extend its time. */
  private long getNanosUntilTimeout() {
    long silentNanos = context.scheduler().getNanoTime() - lastResponseNanos;
    long timeoutNanos = ClusterDelays.MIN_TIMEOUT.toNanos() * getTimeoutMultiplier();
    if (isHostSilent) {
      return timeoutNanos - silentNanos;
    }
    return Math.min(
        Math.max(timeoutNanos, context.delays().getTimeout().toNanos())
            - Math.min(silentNanos, context.liveness().getHeartbeatAge(nodeId).toNanos()),
        ClusterDelays.MAX_TIMEOUT.toNanos() - silentNanos);
  }

  private void recordResponse() {
    lastResponseNanos = context.scheduler().getNanoTime();
    Duration delay = Duration.ofNanos(lastResponseNanos - responseDueNanos);
    if (context.delays().recordDelay(delay)) {
      LOGGER.info(
          "Node {} has answered a job's poll {} ms late, and {} nodes are silent",
          nodeId,
          delay.toMillis(),
          context.delays().getSilentNodeCount());
    }
    context.delays().setSilent(nodeId, false);
    responseDueNanos = lastResponseNanos;
    consecutiveFailureCount = 0;
    wasRefused = false;
    isHostSilent = false;
  }

  private void probeHost() {
    if (isProbingHost.compareAndSet(false, true)) {
      Futures.onCompletion(
          context.transport().probeHost(nodeId, HOST_PROBE_TIMEOUT),
          (_, failure) -> {
            isHostSilent = failure != null;
            if (isHostSilent) {
              context.delays().setSilent(nodeId, false);
            }
            isProbingHost.set(false);
          });
    }
  }

  private void handleStatus(WorkerStatus status) {
    unacknowledgedRequest = null;
    recordResponse();
    if (status.hasOutput() || status.hasFailure()) {
      recordEnd(status);
    } else {
      if (!output.isDone()) {
        progressListener.accept(Phase.valueOf(status.getPhase()));
      }
      context.job().mergeMembership(JobMethods.fromMessage(status.getMembership()));
      if (status.getNeedsRejoin()) {
        context.job().rejoinNodes();
      }
      pollWorker(holdTime);
    }
  }

  /** Takes the final {@code status} of the worker, which has an output or a failure. */
  void recordEnd(WorkerStatus status) {
    if (status.hasOutput()) {
      output.complete(status.getOutput());
    } else {
      isNodeLost = status.getFailure().getIsNodeLost();
      output.completeExceptionally(recordWorkerFailure(status.getFailure()));
    }
  }

  private FdRepairException recordWorkerFailure(WorkerFailure failure) {
    ErrorCode code = ErrorCode.valueOf(failure.getCode());
    if (code == ErrorCode.NOT_LEADER || code == ErrorCode.CORRUPT_DATA) {
      // The next assignment must not rely on the same outdated heartbeat.
      context.liveness().markDown(nodeId);
    }
    return new FdRepairException(code, failure.getMessage());
  }

  /**
   * Refused connections show at once that the process is gone, whereas a handshake that a busy node
   * has not completed fails late. Silence may be a pause, and a single failure may be a pause of
   * this node.
   */
  private void handleCallFailure(FdRepairException failure, long callNanos) {
    if (output.isDone()) {
      return;
    }
    boolean isRefused =
        failure.getCode() == ErrorCode.UNAVAILABLE && callNanos < MIN_RESPONSE_TIMEOUT.toNanos();
    if (!isRefused) {
      context.delays().setSilent(nodeId, !isHostSilent);
      probeHost();
    }
    consecutiveFailureCount++;
    if (consecutiveFailureCount > 1 && getNanosUntilTimeout() <= 0) {
      failWorker(getTimeoutMultiplier(), failure.getMessage() + describeSilence());
    } else if (isRefused && wasRefused) {
      failWorker(0, failure.getMessage());
    } else {
      wasRefused = isRefused;
      context.scheduler().schedule(RETRY_DELAY, () -> pollWorker(Duration.ZERO));
    }
  }

  private String describeSilence() {
    return " (its last response is %d ms old, its last heartbeat %d ms, and its machine %s)"
        .formatted(
            TimeUnit.NANOSECONDS.toMillis(context.scheduler().getNanoTime() - lastResponseNanos),
            context.liveness().getHeartbeatAge(nodeId).toMillis(),
            isHostSilent ? "is silent" : "answers");
  }

  private void failWorker(int timeoutCount, String cause) {
    if (!output.isDone()) {
      isNodeLost = true;
      context.liveness().setTimeoutCount(nodeId, timeoutCount);
      context.liveness().markDown(nodeId);
      output.completeExceptionally(
          new FdRepairException(
              ErrorCode.UNAVAILABLE, "node " + nodeId + " is unreachable: " + cause));
    }
  }
}
