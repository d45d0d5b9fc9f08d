package dev.fdrepair.rpc.netty;

import com.google.protobuf.MessageLite;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Method;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A call that awaits its response. */
record PendingCall<R extends MessageLite>(
    int id, Method<?, R> method, CompletableFuture<R> response) {
  /** Completes the call from a RESPONSE or an ERROR frame. */
  void completeFrom(Frame frame) {
    try {
      response.complete(frame.parsePayload(method.responseParser()));
    } catch (FdRepairException failure) {
      response.completeExceptionally(failure);
    }
  }

  /**
   * Fails the call with TIMEOUT unless it completes within the {@code remainingTime} of its {@code
   * timeout}.
   */
  void scheduleTimeout(EventLoop eventLoop, int nodeId, Duration timeout, Duration remainingTime) {
    Future<?> timer =
        eventLoop.schedule(
            () ->
                response.completeExceptionally(
                    new FdRepairException(
                        ErrorCode.TIMEOUT,
                        "node %d did not answer %s within %d ms"
                            .formatted(nodeId, method.name(), timeout.toMillis()))),
            remainingTime.toNanos(),
            TimeUnit.NANOSECONDS);
    Futures.onCompletion(response, (_, _) -> timer.cancel(false));
  }
}
