package dev.fdrepair.server.operation;

import dev.fdrepair.core.env.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Starts numbered calls in order, with a bounded number in flight. At 1,000 nodes, calling every
 * shard at once opened so many TLS connections that the controller's leader lost its leadership.
 */
final class FanOut<T> {
  static final int MAX_CALLS_IN_FLIGHT = 64;

  private final IntFunction<CompletableFuture<T>> call;
  private final List<CompletableFuture<T>> results;
  private final AtomicInteger nextIndex = new AtomicInteger();

  private FanOut(int callCount, IntFunction<CompletableFuture<T>> call) {
    this.call = call;
    this.results = Stream.generate(CompletableFuture<T>::new).limit(callCount).toList();
  }

  /**
   * Returns each call's result. A failed call starts no successor, so await the first failure too.
   */
  static <T> List<CompletableFuture<T>> startCalls(
      int callCount, IntFunction<CompletableFuture<T>> call) {
    var fanOut = new FanOut<>(callCount, call);
    for (int count = 0; count < MAX_CALLS_IN_FLIGHT; count++) {
      fanOut.startNextCall();
    }
    return fanOut.results;
  }

  private void startNextCall() {
    int index = nextIndex.getAndIncrement();
    if (index < results.size()) {
      Futures.onCompletion(
          call.apply(index),
          (response, failure) -> {
            if (failure == null) {
              results.get(index).complete(response);
              startNextCall();
            } else {
              results.get(index).completeExceptionally(failure);
            }
          });
    }
  }
}
