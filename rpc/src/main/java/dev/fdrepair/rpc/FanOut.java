package dev.fdrepair.rpc;

import dev.fdrepair.core.env.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Starts numbered calls in order, with a bounded number in flight. A call may open a connection,
 * and a thousand simultaneous TLS handshakes would delay the node's Raft heartbeats for seconds.
 * Thread-safe.
 */
public final class FanOut {
  static final int MAX_CALLS_IN_FLIGHT = 32;

  private final int callCount;
  private final IntFunction<CompletableFuture<?>> call;
  private final AtomicInteger nextIndex = new AtomicInteger();

  private FanOut(int callCount, IntFunction<CompletableFuture<?>> call) {
    this.callCount = callCount;
    this.call = call;
  }

  /** Returns at once. Each call that ends, with any result, starts the next one. */
  public static void startCalls(int callCount, IntFunction<CompletableFuture<?>> call) {
    var fanOut = new FanOut(callCount, call);
    for (int count = 0; count < MAX_CALLS_IN_FLIGHT; count++) {
      fanOut.startNextCall();
    }
  }

  private void startNextCall() {
    for (int index = nextIndex.getAndIncrement();
        index < callCount;
        index = nextIndex.getAndIncrement()) {
      CompletableFuture<?> response = call.apply(index);
      if (!response.isDone()) {
        Futures.onCompletion(response, (_, _) -> startNextCall());
        return;
      }
    }
  }
}
