package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class SchedulerTest {
  @AutoClose private final Environment environment = Environment.createReal();
  private final Scheduler scheduler = environment.scheduler();
  private final Queue<Integer> completedIndexes = new ConcurrentLinkedQueue<>();

  @Test
  void smallHeapLimitsTheParallelism() {
    assertThat(ThreadScheduler.computeParallelism(32, 125L << 20)).isEqualTo(4);
    assertThat(ThreadScheduler.computeParallelism(32, 1L << 30)).isEqualTo(32);
    assertThat(ThreadScheduler.computeParallelism(2, 1L << 30)).isEqualTo(2);
  }

  @Test
  void stepRunsOnTheCallerAndEachActionOnce() {
    Queue<Thread> stepThreads = new ConcurrentLinkedQueue<>();

    scheduler.runBesideStep(
        () -> stepThreads.add(Thread.currentThread()), 3, completedIndexes::add);

    assertThat(stepThreads).containsExactly(Thread.currentThread());
    assertThat(completedIndexes).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void foregroundStepReturnsItsResultOrThrowsItsOwnException() {
    var failure = new IllegalStateException("the step failed");

    assertThat(scheduler.callInForeground("step", Thread::currentThread))
        .isNotSameAs(Thread.currentThread());
    assertThatThrownBy(() ->
            scheduler.callInForeground(
                "step",
                () -> {
                  throw failure;
                }))
        .isSameAs(failure);
  }

  /** The caller may release the memory that an action reads. */
  @Test
  void failedStepWaitsForTheRunningAction() {
    assumeTrue(scheduler.getParallelism() > 1);
    var actionStart = new CompletableFuture<Boolean>();
    var failure = new IllegalStateException("the step failed");
    Runnable step =
        () -> {
          scheduler.await(actionStart);
          throw failure;
        };

    assertThatThrownBy(() ->
            scheduler.runBesideStep(
                step,
                1,
                index -> {
                  actionStart.complete(true);
                  scheduler.sleep(Duration.ofMillis(50));
                  completedIndexes.add(index);
                }))
        .isSameAs(failure);
    assertThat(completedIndexes).containsExactly(0);
  }

  @Test
  void serialExecutorResumesAfterAFailedThreadCreation() {
    var remainingFailures = new AtomicInteger(2);
    ThreadFactory threads =
        body -> {
          if (remainingFailures.getAndDecrement() > 0) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return Thread.ofPlatform().daemon().unstarted(body);
        };
    try (var limited = new ThreadScheduler(threads)) {
      Executor executor = limited.createSerialExecutor("serial");

      CompletableFuture<Integer> result =
          limited.startBackgroundTask(
              "submit", () -> CompletableFuture.supplyAsync(() -> 1, executor).join());

      assertThat(result).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(1);
    }
  }
}
