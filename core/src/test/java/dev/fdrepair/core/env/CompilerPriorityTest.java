package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
final class CompilerPriorityTest {
  private static final String THREAD_NAME = "C2 CompilerTest";

  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  @AutoClose private final Scheduler scheduler = new ThreadScheduler();
  private int threadId;
  private int normalValue;

  /** The tests' JVM may have no optimizing compiler, so a thread takes its name. */
  @BeforeEach
  void startCompiler() {
    assumeTrue(LinuxCalls.isAvailable());
    var start = new CompletableFuture<Boolean>();
    Thread.ofPlatform()
        .name(THREAD_NAME)
        .start(() -> {
          start.complete(true);
          end.join();
        });
    start.join();
    threadId = CompilerPriority.listThreadIds(THREAD_NAME).getLast();
    normalValue = ThreadPriorities.getNiceValue(threadId);
  }

  @AfterEach
  void stopCompiler() {
    end.complete(true);
  }

  @Test
  void priorityIsLowUntilTheLastStepEndsIfItCanBeRestored() {
    int value =
        scheduler.callWithDeferredCompilation(() -> {
          var _ = scheduler.callWithDeferredCompilation(() -> true);
          return ThreadPriorities.getNiceValue(threadId);
        });

    assertThat(value).isEqualTo(canRaisePriority() ? ThreadPriorities.MAX_NICE_VALUE : normalValue);
    assertThat(ThreadPriorities.getNiceValue(threadId)).isEqualTo(normalValue);
  }

  @Test
  void failedStepRestoresThePriority() {
    assertThatThrownBy(() -> scheduler.callWithDeferredCompilation(() -> Integer.valueOf("x")))
        .isInstanceOf(NumberFormatException.class);

    assertThat(ThreadPriorities.getNiceValue(threadId)).isEqualTo(normalValue);
  }

  private boolean canRaisePriority() {
    CompletableFuture<Boolean> result =
        scheduler.startBackgroundTask(
            "test",
            () -> ThreadPriorities.trySetNiceValue(ThreadPriorities.CALLING_THREAD, normalValue));
    return scheduler.await(result);
  }
}
