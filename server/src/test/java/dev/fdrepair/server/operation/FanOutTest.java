package dev.fdrepair.server.operation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FanOutTest {
  @Test
  void eachResponseStartsOneMoreCall() {
    List<CompletableFuture<Integer>> calls = new ArrayList<>();
    List<CompletableFuture<Integer>> results =
        FanOut.startCalls(
            200,
            _ -> {
              calls.add(new CompletableFuture<>());
              return calls.getLast();
            });

    for (int index = 0; index < 200; index++) {
      assertThat(calls).hasSize(Math.min(200, index + FanOut.MAX_CALLS_IN_FLIGHT));
      calls.get(index).complete(index);
      assertThat(results.get(index)).isCompletedWithValue(index);
    }
  }
}
