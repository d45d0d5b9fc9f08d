package dev.fdrepair.server.job;

import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.NodeLiveness;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.PollRequest;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerFailure;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's connection to one worker. It starts the worker and keeps a long poll open until
 * {@link #getOutput} completes. One call is outstanding at a time, and its callback owns the state.
 */
final class WorkerMonitor {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(3_400);

  /** The hold time of a poll whose phase nobody shows. It keeps the coordinator's load low. */
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** Grows for a node that keeps exceeding it, so that a job completes despite its pauses. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(8);

  private static final int MAX_SILENCE_MULTIPLIER = 4;

  private final Context context;
  private final int nodeId;

  private final JobId jobId;
  private final Duration holdTime;
  private final @Nullable Consumer<String> phaseListener;
  private final CompletableFuture<WorkerOutput> output = new CompletableFuture<>();
  private @Nullable StartJobRequest unacknowledgedRequest;
  private long lastResponseNanos;
  private int consecutiveFailureCount;

  /** What a job's monitors share. */
  record Context(Scheduler scheduler, Transport transport, NodeLiveness liveness) {}

  WorkerMonitor(Context context, int nodeId, long jobId, @Nullable Consumer<String> phaseListener) {
    this.context = context;
    this.nodeId = nodeId;

    this.jobId = JobId.newBuilder().setId(jobId).build();
    this.phaseListener = phaseListener;
    this.holdTime = phaseListener == null ? MAX_HOLD_TIME : Controller.LONG_POLL_TIMEOUT;
    this.lastResponseNanos = context.scheduler().getNanoTime();
  }

  void startWorker(StartJobRequest request) {
    unacknowledgedRequest = request;
    pollWorker();
  }

  CompletableFuture<WorkerOutput> getOutput() {
    return output;
  }

  /** Sends the next request: the start request until it is acknowledged, and then polls. */
  void pollWorker() {
    if (!output.isDone()) {
      Futures.onCompletion(
          unacknowledgedRequest == null
              ? callWorker(
                  JobMethods.POLL,
                  PollRequest.newBuilder()
                      .setJobId(jobId.getId())
                      .setHoldMillis(holdTime.toMillis())
                      .build())
              : callWorker(JobMethods.START, unacknowledgedRequest),
          (status, failure) -> {
            if (failure == null) {
              handleStatus(status);
            } else {
              handleCallFailure(failure);
            }
          });
    }
  }

  void stopPolling() {
    output.cancel(false);
  }

  /** If the request is lost, the worker ends with its lease or when the next attempt starts. */
  void cancelWorker() {
    stopPolling();
    context.transport().send(nodeId, JobMethods.FINISH, jobId);
  }

  /** Releases a worker that has delivered its output. An unreachable one yields no traffic. */
  CompletableFuture<WorkerTraffic> finishWorker() {
    context.liveness().setSilenceCount(nodeId, 0);
    return callWorker(JobMethods.FINISH, jobId)
        .exceptionally(_ -> WorkerTraffic.getDefaultInstance());
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callWorker(
      Method<Q, R> method, Q message) {
    return context.transport().call(nodeId, method, message, CALL_TIMEOUT);
  }

  private void handleStatus(WorkerStatus status) {
    unacknowledgedRequest = null;
    consecutiveFailureCount = 0;
    lastResponseNanos = context.scheduler().getNanoTime();
    if (status.hasOutput()) {
      output.complete(status.getOutput());
    } else if (status.hasFailure()) {
      handleWorkerFailure(status.getFailure());
    } else {
      if (phaseListener != null) {
        phaseListener.accept(status.getPhase());
      }
      pollWorker();
    }
  }

  private void handleWorkerFailure(WorkerFailure failure) {
    ErrorCode code = ErrorCode.valueOf(failure.getCode());
    if (code == ErrorCode.NOT_LEADER) {
      // The next assignment must not rely on the same outdated heartbeat.
      context.liveness().markDown(nodeId);
    }
    output.completeExceptionally(new FdRepairException(code, failure.getMessage()));
  }

  /**
   * Refused connections show at once that the process is gone. Silence may be a pause, and a single
   * failure may be a pause of this node.
   */
  private void handleCallFailure(FdRepairException failure) {
    long silentNanos = context.scheduler().getNanoTime() - lastResponseNanos;
    int multiplier =
        Math.min(context.liveness().getSilenceCount(nodeId) + 1, MAX_SILENCE_MULTIPLIER);
    boolean isSilent = silentNanos >= SILENCE_TIMEOUT.toNanos() * multiplier;
    boolean appearsLost = isSilent || failure.getCode() == ErrorCode.UNAVAILABLE;
    consecutiveFailureCount++;
    if (!appearsLost || consecutiveFailureCount == 1) {
      context.scheduler().schedule(RETRY_DELAY, this::pollWorker);
    } else if (!output.isDone()) {
      context.liveness().setSilenceCount(nodeId, isSilent ? multiplier : 0);
      context.liveness().markDown(nodeId);
      output.completeExceptionally(
          new FdRepairException(
              ErrorCode.UNAVAILABLE,
              "node " + nodeId + " is unreachable: " + failure.getMessage()));
    }
  }
}
