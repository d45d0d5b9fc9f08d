package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.storage.file.ReadScope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Queues all work until the test runs it on its own thread. */
public final class FakeScheduler implements Scheduler {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> timerActions = new ArrayDeque<>();

  /** If set, the first helper of a loop does all of its work before the caller begins. */
  public boolean runsHelpersAtOnce;

  public long nanoTime;

  public void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  public void expireTimers() {
    tasks.addAll(timerActions);
    timerActions.clear();
    runTasks();
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    timerActions.add(action);
    return () -> timerActions.remove(action);
  }

  @Override
  public Executor createSerialExecutor(String name) {
    return tasks::add;
  }

  @Override
  public <T> CompletableFuture<T> startTask(String name, Callable<T> task) {
    var result = new CompletableFuture<T>();
    tasks.add(() -> {
      try {
        result.complete(task.call());
      } catch (Exception failure) {
        result.completeExceptionally(failure);
        assertThat(FdRepairException.from(failure).getCode()).isNotEqualTo(ErrorCode.INTERNAL);
      }
    });
    return result;
  }

  @Override
  public <T> CompletableFuture<T> startBackgroundTask(String name, Callable<T> task) {
    if (runsHelpersAtOnce && name.equals("helper")) {
      return CompletableFuture.completedFuture(ReadScope.readVerified(task));
    }
    return startTask(name, task);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      runTasks();
    }
    return future.resultNow();
  }

  @Override
  public long getNanoTime() {
    return nanoTime;
  }

  @Override
  public long getCurrentTimeMillis() {
    return 0;
  }

  @Override
  public int getParallelism() {
    return runsHelpersAtOnce ? 2 : 1;
  }

  @Override
  public void close() {}
}
