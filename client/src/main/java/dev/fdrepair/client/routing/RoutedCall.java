package dev.fdrepair.client.routing;

import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call to a group's leader.
 *
 * <p>The call is in one state at a time: an attempt, a backoff, or waiting for a leader. Each state
 * ends exactly once, and the thread that ends it owns this object's fields until the next begins.
 * The response of an abandoned attempt is ignored.
 */
final class RoutedCall<Q extends MessageLite, R extends MessageLite> {
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** One attempt gets this fraction of the timeout, so that a lost message is sent again. */
  private static final int ATTEMPT_TIMEOUT_DIVISOR = 4;

  /** An attempt without a response checks, at growing intervals, that its node still leads. */
  private static final long MIN_LEADER_CHECK_MILLIS = 200;

  private static final long MAX_LEADER_CHECK_MILLIS = 400;

  /**
   * A bulk call is often slow, and its probes would open a second connection between each two nodes
   * that share bulk work. This is still shorter than an election.
   */
  private static final long FIRST_BULK_CHECK_MILLIS = 1_500;

  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 320;

  private final LeaderRouter router;
  private final Scheduler scheduler;
  private final LeaderHint hint;
  private final RoutedRequest<Q, R> request;
  private final long deadlineNanos;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final Runnable abort = this::abortCall;
  private volatile Scheduler.Timer deadlineTimer = () -> {};
  private @Nullable FdRepairException lastFailure;

  /** The latest failure other than a timeout, which a short last attempt would otherwise hide. */
  private @Nullable FdRepairException lastRefusal;

  private long backoffMillis;
  private boolean mayHaveExecuted;

  RoutedCall(LeaderRouter router, LeaderHint hint, RoutedRequest<Q, R> request) {
    this.router = router;
    this.scheduler = router.getScheduler();
    this.hint = hint;
    this.request = request;
    this.deadlineNanos = scheduler.getNanoTime() + request.timeout().toNanos();
  }

  /** Starts the call. Cancelling the returned future prevents further attempts. */
  CompletableFuture<R> start() {
    if (router.isClosed()) {
      failAsClosed(ErrorCode.ABORTED);
    } else if (hint.isLeaderless()) {
      router.addWaitingCall(abort, result);
      waitForLeader();
    } else {
      startAttempt(hint.getPresumedLeader());
    }
    return result;
  }

  /** Fails the call because its client is closed. Thread-safe. */
  private void abortCall() {
    failAsClosed(request.isWrite() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.ABORTED);
  }

  private void failAsClosed(ErrorCode code) {
    result.completeExceptionally(new FdRepairException(code, "the client is closed"));
  }

  private void startAttempt(int nodeId) {
    deadlineTimer.cancel();
    long remainingNanos = getRemainingNanos();
    if (remainingNanos <= 0 || result.isDone()) {
      failAtDeadline();
      return;
    }
    long limitNanos =
        Math.max(MIN_ATTEMPT_TIMEOUT_NANOS, request.timeout().toNanos() / ATTEMPT_TIMEOUT_DIVISOR);
    Duration timeout = Duration.ofNanos(Math.min(remainingNanos, limitNanos));
    Q message = request.getMessage(mayHaveExecuted);
    var attempt = new Attempt(nodeId);
    attempt.scheduleLeaderCheck();
    Futures.onCompletion(
        router.getTransport().call(nodeId, request.method(), message, timeout),
        attempt::handleResponse);
  }

  private void handleFailure(FdRepairException failure) {
    ErrorCode code = failure.getCode();
    if (code != ErrorCode.TIMEOUT) {
      lastRefusal = failure;
    }
    lastFailure =
        code == ErrorCode.TIMEOUT && lastRefusal != null
            ? new FdRepairException(
                code,
                failure.getMessage() + "; an earlier attempt failed: " + lastRefusal.getMessage(),
                failure)
            : failure;
    mayHaveExecuted |= isAmbiguous(code);
    Duration backoff = Duration.ofMillis(backoffMillis);
    backoffMillis = Math.clamp(2 * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
    if (isFinal(code)) {
      failCall(failure);
    } else if (backoff.toNanos() >= getRemainingNanos()) {
      failAtDeadline();
    } else {
      router.addWaitingCall(abort, result);
      scheduler.schedule(backoff, this::waitForLeader);
    }
  }

  private void waitForLeader() {
    IntConsumer waiter = this::startAttempt;
    hint.addWaiter(waiter, /* hasFailed= */ true);
    deadlineTimer =
        scheduler.schedule(
            Duration.ofNanos(getRemainingNanos()),
            () -> {
              if (hint.removeWaiter(waiter)) {
                failAtDeadline();
              }
            });
    // An attempt that has already started has missed this timer, which would retain the response.
    Scheduler.Timer timer = deadlineTimer;
    Futures.onCompletion(result, (_, _) -> timer.cancel());
  }

  private void failAtDeadline() {
    boolean isOverloaded = lastFailure != null && lastFailure.getCode() == ErrorCode.OVERLOADED;
    failCall(
        new FdRepairException(
            isOverloaded ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE,
            "%s did not serve %s within %d ms: %s"
                .formatted(
                    hint.describeGroup(),
                    request.method().name(),
                    request.timeout().toMillis(),
                    lastFailure == null ? "it has no reachable leader" : lastFailure.getMessage()),
            lastFailure));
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

  /** The caller decides how long to wait for a table's lock, and where to go after a split. */
  private static boolean isFinal(ErrorCode code) {
    return code == ErrorCode.TABLE_LOCKED
        || code == ErrorCode.SHARD_SPLIT
        || (!code.isRetryable() && code != ErrorCode.OUTCOME_UNKNOWN);
  }

  /** Whether a request that failed with {@code code} may nevertheless have been executed. */
  private static boolean isAmbiguous(ErrorCode code) {
    return switch (code) {
      case CONNECTION_LOST, TIMEOUT, OUTCOME_UNKNOWN, CORRUPT_DATA, IO_ERROR, ABORTED, INTERNAL ->
          true;
      default -> false;
    };
  }

  /** One request to one node. It ends with the response, or when another node leads. */
  private final class Attempt {
    private final int nodeId;
    private final AtomicBoolean ended = new AtomicBoolean();
    private final IntConsumer leaderWaiter = this::handleLeader;
    private volatile Scheduler.Timer checkTimer = () -> {};

    private volatile long checkMillis;

    Attempt(int nodeId) {
      this.nodeId = nodeId;
    }

    void scheduleLeaderCheck() {
      long delayMillis =
          checkMillis == 0 && request.method().trafficClass() != TrafficClass.INTERACTIVE
              ? FIRST_BULK_CHECK_MILLIS
              : Math.clamp(2 * checkMillis, MIN_LEADER_CHECK_MILLIS, MAX_LEADER_CHECK_MILLIS);
      checkMillis = delayMillis;
      checkTimer = scheduler.schedule(Duration.ofMillis(delayMillis), this::checkLeader);
    }

    private void checkLeader() {
      if (!hint.hasJustLed(nodeId)) {
        hint.addWaiter(leaderWaiter, /* hasFailed= */ false);
      } else if (!ended.get()) {
        scheduleLeaderCheck();
      }
    }

    void handleResponse(R response, @Nullable FdRepairException failure) {
      if (!ended.compareAndSet(false, true)) {
        return;
      }
      checkTimer.cancel();
      hint.removeWaiter(leaderWaiter);
      if (failure == null) {
        hint.recordResponse(nodeId);
        result.complete(response);
      } else {
        handleFailure(failure);
      }
    }

    private void handleLeader(int leader) {
      if (leader != nodeId && ended.compareAndSet(false, true)) {
        mayHaveExecuted = true;
        startAttempt(leader);
      } else if (!ended.get()) {
        scheduleLeaderCheck();
      }
    }
  }
}
