package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadTimedExecutorTest {
  private final ThreadScheduler scheduler = new ThreadScheduler();
  private final TimedExecutor executor = scheduler.createTimedExecutor("test");
  private final List<String> events = new ArrayList<>();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void overdueTimersRunInOrderBehindTheWaitingActions() {
    executor.execute(() -> {
      executor.schedule(Duration.ZERO, () -> events.add("first timer"));
      executor.schedule(Duration.ofMillis(1), () -> events.add("cancelled timer")).cancel();
      executor.schedule(Duration.ofMillis(2), () -> events.add("second timer"));
      executor.schedule(Duration.ofMillis(30), () -> end.complete(true));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      executor.execute(() -> events.add("action"));
    });

    scheduler.await(end);

    assertThat(events).containsExactly("action", "first timer", "second timer");
  }

  @Test
  void actionsOfManyThreadsRunOneAtATimeWhileALongTimerIsPending() {
    executor.schedule(Duration.ofDays(1), () -> events.add("long timer"));

    IntStream.range(0, 2_000)
        .parallel()
        .forEach(_ -> CompletableFuture.runAsync(() -> events.add("action"), executor).join());
    executor.schedule(Duration.ofMillis(1), () -> end.complete(true));
    scheduler.await(end);

    assertThat(events).hasSize(2_000).containsOnly("action");
  }

  @Test
  void endlessChainOfActionsDoesNotStarveATimer() {
    executor.schedule(Duration.ofMillis(5), () -> end.complete(true));
    executor.execute(this::repeatUntilEnd);

    assertThat(scheduler.await(end)).isTrue();
  }

  @Test
  void failureOrInterruptOfAnActionDoesNotAffectTheNext() {
    executor.execute(() -> {
      executor.execute(() -> end.complete(Thread.currentThread().isInterrupted()));
      Thread.currentThread().interrupt();
      throw new AssertionError("expected by the test");
    });

    assertThat(scheduler.await(end)).isFalse();
  }

  @Test
  void closeEndsTheThreadOfAPendingTimer() throws InterruptedException {
    executor.schedule(Duration.ofDays(1), () -> end.complete(true));
    Thread worker = CompletableFuture.supplyAsync(Thread::currentThread, executor).join();

    scheduler.close();

    assertThat(worker.join(Duration.ofMinutes(1))).isTrue();
    assertThat(end).isNotDone();
  }

  private void repeatUntilEnd() {
    if (!end.isDone()) {
      executor.execute(this::repeatUntilEnd);
    }
  }
}
