package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  @Test
  void startsWaitingTasksByTheirStartTimeAfterAFailure() {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      var queue = new TaskQueue(scheduler);
      List<CompletableFuture<Boolean>> releases =
          Stream.generate(CompletableFuture<Boolean>::new)
              .limit(scheduler.getParallelism())
              .toList();
      for (CompletableFuture<Boolean> release : releases) {
        var _ = queue.submitTask(0, 0, () -> release);
      }
      List<Integer> order = new CopyOnWriteArrayList<>();
      List<CompletableFuture<Boolean>> results = new ArrayList<>();
      for (int startTimeMillis : List.of(3, 1, 2)) {
        results.add(
            queue.submitTask(
                startTimeMillis,
                0,
                () -> CompletableFuture.completedFuture(order.add(startTimeMillis))));
      }

      releases.getFirst().completeExceptionally(new IllegalStateException());
      scheduler.await(Futures.collectResults(results));

      assertThat(order).containsExactly(1, 2, 3);
    }
  }
}
