package dev.fdrepair.client.routing;

import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call to a group's leader.
 *
 * <p>Exactly one attempt is current. It ends once, by its response or because a probe has found
 * another leader, and the thread that ends it owns this object's fields until the next attempt
 * starts. The response of an abandoned attempt is ignored.
 */
final class RoutedCall<Q extends MessageLite, R extends MessageLite> {
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** One attempt gets this fraction of the timeout, so that a lost message is sent again. */
  private static final int ATTEMPT_TIMEOUT_DIVISOR = 4;

  private static final long BACKOFF_STEP_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 160;

  private final LeaderRouter router;
  private final Scheduler scheduler;
  private final LeaderHint hint;
  private final RoutedRequest<Q, R> request;
  private final long deadlineNanos;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private int failureCount;
  private int backoffCount;
  private boolean mayHaveExecuted;

  RoutedCall(LeaderRouter router, LeaderHint hint, RoutedRequest<Q, R> request) {
    this.router = router;
    this.scheduler = router.getScheduler();
    this.hint = hint;
    this.request = request;
    this.deadlineNanos = scheduler.getNanoTime() + request.timeout().toNanos();
  }

  /** Starts the first attempt. Cancelling the returned future prevents further attempts. */
  CompletableFuture<R> start() {
    startAttempt(hint.getPresumedLeader());
    return result;
  }

  private void startAttempt(int nodeId) {
    if (result.isDone()) {
      return;
    }
    long limitNanos =
        Math.max(MIN_ATTEMPT_TIMEOUT_NANOS, request.timeout().toNanos() / ATTEMPT_TIMEOUT_DIVISOR);
    Duration timeout = Duration.ofNanos(Math.clamp(getRemainingNanos(), 1, limitNanos));
    Q message = request.getMessage(mayHaveExecuted);
    var attempt = new Attempt(nodeId);
    attempt.scheduleProbe();
    Futures.onCompletion(
        router.getTransport().call(nodeId, request.method(), message, timeout),
        attempt::handleResponse);
  }

  private void handleFailure(int nodeId, FdRepairException failure) {
    ErrorCode code = failure.getCode();
    mayHaveExecuted |= isAmbiguous(code);
    if (!code.isRetryable() && code != ErrorCode.OUTCOME_UNKNOWN) {
      failCall(failure);
    } else if (code == ErrorCode.TABLE_LOCKED) {
      // The leader has answered, and the caller decides how long to wait for a lock.
      failCall(failure);
    } else if (code == ErrorCode.OVERLOADED && nodeId == hint.getPresumedLeader()) {
      var _ = hint.probeLeader();
      retryAfterBackoff(nodeId, failure);
    } else {
      retryOnNextReplica(nodeId, failure);
    }
  }

  private void retryOnNextReplica(int failedNodeId, FdRepairException failure) {
    List<Integer> replicas = hint.getReplicas();
    int nextNodeId = replicas.get((replicas.indexOf(failedNodeId) + 1) % replicas.size());
    failureCount++;
    if (failureCount % replicas.size() != 0 && getRemainingNanos() > 0) {
      startAttempt(nextNodeId);
    } else {
      router.refreshReplicas();
      retryAfterBackoff(nextNodeId, failure);
    }
  }

  private void retryAfterBackoff(int nodeId, FdRepairException failure) {
    backoffCount++;
    Duration backoff =
        Duration.ofMillis(Math.min(backoffCount * BACKOFF_STEP_MILLIS, MAX_BACKOFF_MILLIS));
    if (backoff.toNanos() < getRemainingNanos()) {
      scheduler.schedule(backoff, () -> startAttempt(nodeId));
      return;
    }
    failCall(
        new FdRepairException(
            failure.getCode() == ErrorCode.OVERLOADED
                ? ErrorCode.OVERLOADED
                : ErrorCode.UNAVAILABLE,
            "%s (nodes %s) did not serve %s within %d ms: %s"
                .formatted(
                    hint.getGroupName(),
                    hint.getReplicas(),
                    request.method().name(),
                    request.timeout().toMillis(),
                    failure.getMessage()),
            failure));
  }

  private void failCall(FdRepairException failure) {
    if (request.isWrite() && mayHaveExecuted) {
      String message = "the write may or may not have been applied: " + failure.getMessage();
      result.completeExceptionally(
          new FdRepairException(ErrorCode.OUTCOME_UNKNOWN, message, failure));
    } else {
      result.completeExceptionally(failure);
    }
  }

  private long getRemainingNanos() {
    return deadlineNanos - scheduler.getNanoTime();
  }

  /** Whether a request that failed with {@code code} may nevertheless have been executed. */
  private static boolean isAmbiguous(ErrorCode code) {
    return switch (code) {
      case CONNECTION_LOST, TIMEOUT, OUTCOME_UNKNOWN, CORRUPT_DATA, IO_ERROR, ABORTED, INTERNAL ->
          true;
      default -> false;
    };
  }

  /** One request to one node. */
  private final class Attempt {
    private final int nodeId;
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile Scheduler.Timer probeTimer = () -> {};

    Attempt(int nodeId) {
      this.nodeId = nodeId;
    }

    void scheduleProbe() {
      probeTimer = scheduler.schedule(LeaderHint.PROBE_INTERVAL, this::probeGroup);
    }

    void handleResponse(R response, @Nullable FdRepairException failure) {
      probeTimer.cancel();
      if (!ended.compareAndSet(false, true)) {
        return;
      }
      if (failure == null) {
        hint.setLeader(nodeId);
        result.complete(response);
      } else {
        handleFailure(nodeId, failure);
      }
    }

    private void probeGroup() {
      if (ended.get() || result.isDone()) {
        return;
      }
      Futures.onCompletion(
          hint.probeLeader(),
          (leader, _) -> {
            if (leader != nodeId && ended.compareAndSet(false, true)) {
              mayHaveExecuted = true;
              startAttempt(leader);
            }
          });
      scheduleProbe();
    }
  }
}
