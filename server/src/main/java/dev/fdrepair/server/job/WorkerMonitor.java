package dev.fdrepair.server.job;

import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.NodeLiveness;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerFailure;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The coordinator's connection to one worker. It starts the worker and keeps a long poll open until
 * {@link #getOutput} completes. One call is outstanding at a time, and its callback owns the state.
 */
final class WorkerMonitor {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(2_500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final Context context;
  private final int nodeId;
  private final StartJobRequest request;
  private final JobId jobId;
  private final Consumer<String> phaseListener;
  private final CompletableFuture<WorkerOutput> output = new CompletableFuture<>();
  private boolean isStarted;
  private long lastResponseNanos;

  /** What a job's monitors share. A worker that is silent for {@code silenceTimeout} is lost. */
  record Context(
      Scheduler scheduler, Transport transport, NodeLiveness liveness, Duration silenceTimeout) {}

  WorkerMonitor(
      Context context, int nodeId, StartJobRequest request, Consumer<String> phaseListener) {
    this.context = context;
    this.nodeId = nodeId;
    this.request = request;
    this.jobId = JobId.newBuilder().setId(request.getJobId()).build();
    this.phaseListener = phaseListener;
    this.lastResponseNanos = context.scheduler().getNanoTime();
  }

  CompletableFuture<WorkerOutput> getOutput() {
    return output;
  }

  /** Sends the next request: the start request until it is acknowledged, and then polls. */
  void pollWorker() {
    if (!output.isDone()) {
      Futures.onCompletion(
          isStarted ? callWorker(JobMethods.POLL, jobId) : callWorker(JobMethods.START, request),
          (status, failure) -> {
            if (failure == null) {
              handleStatus(status);
            } else {
              handleCallFailure(failure);
            }
          });
    }
  }

  /** Stops polling and releases the worker. An unreachable worker yields no traffic. */
  CompletableFuture<WorkerTraffic> finishWorker() {
    output.cancel(false);
    return callWorker(JobMethods.FINISH, jobId)
        .exceptionally(_ -> WorkerTraffic.getDefaultInstance());
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callWorker(
      Method<Q, R> method, Q message) {
    return context.transport().call(nodeId, method, message, CALL_TIMEOUT);
  }

  private void handleStatus(WorkerStatus status) {
    isStarted = true;
    lastResponseNanos = context.scheduler().getNanoTime();
    if (status.hasOutput()) {
      output.complete(status.getOutput());
    } else if (status.hasFailure()) {
      WorkerFailure failure = status.getFailure();
      output.completeExceptionally(
          new FdRepairException(ErrorCode.valueOf(failure.getCode()), failure.getMessage()));
    } else {
      phaseListener.accept(status.getPhase());
      pollWorker();
    }
  }

  /** A refused connection shows at once that the process is gone. Silence may be a pause. */
  private void handleCallFailure(FdRepairException failure) {
    long silentNanos = context.scheduler().getNanoTime() - lastResponseNanos;
    if (failure.getCode() != ErrorCode.UNAVAILABLE
        && silentNanos < context.silenceTimeout().toNanos()) {
      context.scheduler().schedule(RETRY_DELAY, this::pollWorker);
    } else if (!output.isDone()) {
      context.liveness().markDown(nodeId);
      output.completeExceptionally(
          new FdRepairException(
              ErrorCode.UNAVAILABLE,
              "node " + nodeId + " is unreachable: " + failure.getMessage()));
    }
  }
}
