package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FanOutTest {
  @Test
  void callsThatFailAtOnceStartAllOthersWithoutRecursion() {
    var callCount = new AtomicInteger();

    FanOut.startCalls(
        100_000,
        _ -> {
          callCount.incrementAndGet();
          return CompletableFuture.failedFuture(new IllegalStateException());
        });

    assertThat(callCount).hasValue(100_000);
  }

  @Test
  void eachResponseStartsOneMoreCall() {
    List<CompletableFuture<Integer>> calls = new ArrayList<>();
    FanOut.startCalls(
        200,
        _ -> {
          calls.add(new CompletableFuture<>());
          return calls.getLast();
        });

    for (int index = 0; index < 200; index++) {
      assertThat(calls).hasSize(Math.min(200, index + FanOut.MAX_CALLS_IN_FLIGHT));
      calls.get(index).complete(index);
    }
  }
}
