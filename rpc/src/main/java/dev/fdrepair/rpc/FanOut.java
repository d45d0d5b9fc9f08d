package dev.fdrepair.rpc;

import dev.fdrepair.core.env.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts calls in order, with a bounded number in flight. A call may open a connection, and a
 * thousand simultaneous TLS handshakes would delay the node's Raft heartbeats for seconds.
 * Thread-safe.
 */
public final class FanOut {
  public static final int MAX_CALLS_IN_FLIGHT = 32;

  private final Queue<Supplier<CompletableFuture<?>>> queuedCalls = new ArrayDeque<>();
  private int inFlightCount;

  /** Submits the calls with the indexes below {@code callCount} to a new instance. */
  public static void startCalls(int callCount, IntFunction<CompletableFuture<?>> call) {
    var fanOut = new FanOut();
    IntStream.range(0, callCount).forEach(index -> fanOut.submitCall(() -> call.apply(index)));
  }

  /** Returns at once. Each call that ends, with any result, starts the next one. */
  public void submitCall(Supplier<CompletableFuture<?>> call) {
    synchronized (this) {
      queuedCalls.add(call);
      if (inFlightCount == MAX_CALLS_IN_FLIGHT) {
        return;
      }
      inFlightCount++;
    }
    startNextCall();
  }

  private void startNextCall() {
    for (var call = takeCall(); call != null; call = takeCall()) {
      CompletableFuture<?> response = call.get();
      if (!response.isDone()) {
        Futures.onCompletion(response, (_, _) -> startNextCall());
        return;
      }
    }
  }

  /** Returns the next call, or else frees the caller's slot. */
  private synchronized @Nullable Supplier<CompletableFuture<?>> takeCall() {
    inFlightCount -= queuedCalls.isEmpty() ? 1 : 0;
    return queuedCalls.poll();
  }
}
