package dev.fdrepair.server.raft.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
  private static final int REQUEST_COUNT = 100_000;

  @AutoClose private final Environment environment = Environment.createReal();
  private final Queue<Runnable> executorQueue = new ArrayDeque<>();
  private final RequestBatcher<Integer> batcher =
      new RequestBatcher<>(
          environment.scheduler(), executorQueue::add, () -> false, this::handleBatch);
  private int handledRequestCount;

  /** A group with one voter confirms its leadership, and serves its reads, synchronously. */
  @Test
  void synchronousBatchesNeitherRecurseNorOccupyTheCallingThread() {
    batcher.addRequest(0);
    assertThat(handledRequestCount).isEqualTo(1);

    while (!executorQueue.isEmpty()) {
      executorQueue.remove().run();
    }
    assertThat(handledRequestCount).isEqualTo(REQUEST_COUNT);
  }

  /** Adds the next request during each batch, as another network thread would. */
  private CompletableFuture<?> handleBatch(List<Integer> requests) {
    handledRequestCount += requests.size();
    if (handledRequestCount < REQUEST_COUNT) {
      batcher.addRequest(handledRequestCount);
    }
    return CompletableFuture.completedFuture(true);
  }
}
