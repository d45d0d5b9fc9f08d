package dev.fdrepair.core.env;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The clock and the threads of one process.
 *
 * <p>A <em>callback</em> (a timer action, a serial executor's action, an RPC handler) never waits
 * for a future. A <em>task</em> may wait, but only through {@link #await} and never while it holds
 * a lock. The simulator relies on both rules to run one callback or task at a time.
 */
public interface Scheduler extends AutoCloseable {
  /** Returns monotonic time, which is comparable only within this process. */
  long getNanoTime();

  /** Returns wall-clock time, which may be skewed between nodes. */
  long getCurrentTimeMillis();

  /** Runs a short {@code action} once, after {@code delay}, on the timer thread. */
  @CanIgnoreReturnValue
  Timer schedule(Duration delay, Runnable action);

  /** Returns an executor whose actions run one at a time, in order. They may block on the disk. */
  Executor createSerialExecutor(String name);

  /** Like {@link #createSerialExecutor}, for actions that set many timers. */
  default TimedExecutor createTimedExecutor(String name) {
    Executor executor = createSerialExecutor(name);
    return new TimedExecutor() {
      @Override
      public void execute(Runnable action) {
        executor.execute(action);
      }

      @Override
      public Timer schedule(Duration delay, Runnable action) {
        return Scheduler.this.schedule(delay, () -> executor.execute(action));
      }
    };
  }

  /** Like {@link #createSerialExecutor}, for bulk work that must yield to client requests. */
  default Executor createBackgroundExecutor(String name) {
    return createSerialExecutor(name);
  }

  /** Runs {@code task} on a thread of its own. Cancelling the future does not stop the task. */
  <T extends @Nullable Object> CompletableFuture<T> startTask(String name, Callable<T> task);

  /** Like {@link #startTask}, for CPU-bound work that must yield to client requests. */
  <T extends @Nullable Object> CompletableFuture<T> startBackgroundTask(
      String name, Callable<T> task);

  /** Blocks the calling task until {@code future} completes; a failure is an FdRepairException. */
  @CanIgnoreReturnValue
  <T extends @Nullable Object> T await(CompletableFuture<T> future);

  /** Returns the number of background tasks that can make progress simultaneously. */
  int getParallelism();

  /** Returns the CPU time of all background tasks and executors so far, or 0 if unknown. */
  default long getBackgroundCpuNanos() {
    return 0;
  }

  /**
   * Starts to measure the share of the cores that background tasks can get, between 0.1 and 1. The
   * supplier has the mean of the last 30 seconds, or nothing if that is unknown.
   */
  default Supplier<OptionalDouble> monitorAvailableCpu() {
    return OptionalDouble::empty;
  }

  /**
   * Calls {@code step}, during which the JVM's optimizing compiler yields to background tasks, if
   * the process may raise its priority again.
   */
  default <T> T callWithDeferredCompilation(Supplier<T> step) {
    return step.get();
  }

  /** Marks the start of a long computation. Only a simulated slow process takes time for it. */
  default void yieldTask() {}

  /** Stops the timers and executors, and interrupts the tasks. */
  @Override
  void close();

  /**
   * Blocks for at most {@code timeout} until the threads have ended that {@link #close} has
   * interrupted. A scheduler without threads of its own returns at once.
   */
  default void awaitTermination(Duration timeout) {}

  /** Starts a task whose result nobody awaits. Its failure is logged. */
  default void startDetachedTask(String name, Runnable task) {
    Futures.logFailure(name, startTask(name, Executors.callable(task)));
  }

  /**
   * Calls {@code step} at the priority of client requests, while the calling task waits. It is for
   * short computations between waits, each of which a busy core would otherwise delay. Its parallel
   * loops still use background tasks.
   */
  default <T> T callInForeground(String name, Supplier<T> step) {
    CompletableFuture<T> result = startTask(name, step::get);
    await(result.handle((_, thrown) -> Optional.ofNullable(thrown)))
        .ifPresent(Throwables::throwIfUnchecked);
    return await(result);
  }

  /** Blocks the calling task for {@code duration}. */
  default void sleep(Duration duration) {
    var elapsed = new CompletableFuture<Boolean>();
    schedule(duration, () -> elapsed.complete(true));
    await(elapsed);
  }

  /** Returns a copy of {@code future} that fails with TIMEOUT after {@code timeout}. */
  default <T extends @Nullable Object> CompletableFuture<T> withTimeout(
      CompletableFuture<T> future, Duration timeout, String operation) {
    CompletableFuture<T> result = future.copy();
    Timer timer =
        schedule(
            timeout,
            () ->
                result.completeExceptionally(
                    new FdRepairException(
                        ErrorCode.TIMEOUT,
                        operation + " timed out after " + timeout.toMillis() + " ms")));
    Futures.onCompletion(result, (_, _) -> timer.cancel());
    return result;
  }

  /**
   * Calls {@code action} for every index in {@code [0, count)}, on the calling task and on
   * background tasks. Returns, or throws one of the failures, only after every call has ended.
   */
  default void runInParallel(int count, IntConsumer action) {
    runInParallel(count, count, action);
  }

  /** Like {@link #runInParallel(int, IntConsumer)}, on at most {@code maxTaskCount} tasks. */
  default void runInParallel(int count, int maxTaskCount, IntConsumer action) {
    runOnTasks(Math.min(Math.min(count, maxTaskCount), getParallelism()), () -> {}, count, action);
  }

  /**
   * Like {@link #runInParallel}, but the calling task first runs {@code step}, which keeps a core
   * to itself.
   */
  default void runBesideStep(Runnable step, int count, IntConsumer action) {
    runOnTasks(Math.min(count + 1, getParallelism()), step, count, action);
  }

  private void runOnTasks(int taskCount, Runnable firstStep, int count, IntConsumer action) {
    var nextIndex = new AtomicInteger();
    Runnable loop =
        () -> {
          try {
            for (int i = nextIndex.getAndIncrement(); i < count; i = nextIndex.getAndIncrement()) {
              action.accept(i);
            }
          } finally {
            nextIndex.set(count);
          }
        };
    // Set by a task when it starts, or by the caller, who then need not wait for it to get a core.
    var claims = new AtomicIntegerArray(Math.max(0, taskCount - 1));
    var tasks = new CompletableFuture<?>[claims.length()];
    Arrays.setAll(
        tasks,
        task ->
            startBackgroundTask(
                "parallel",
                Executors.callable(() -> {
                  if (claims.getAndSet(task, 1) == 0) {
                    loop.run();
                  }
                })));
    try {
      firstStep.run();
      loop.run();
    } finally {
      nextIndex.set(count);
      for (int task = 0; task < tasks.length; task++) {
        if (claims.getAndSet(task, 1) == 0) {
          tasks[task] = CompletableFuture.allOf();
        }
      }
      await(CompletableFuture.allOf(tasks));
    }
  }

  /** Returns the results of {@code function} in order, computed by {@link #runInParallel}. */
  default <T, R> List<R> mapInParallel(List<T> elements, Function<T, R> function) {
    var results = new AtomicReferenceArray<R>(elements.size());
    runInParallel(
        elements.size(), index -> results.set(index, function.apply(elements.get(index))));
    return IntStream.range(0, elements.size()).mapToObj(results::get).toList();
  }

  /** A scheduled action. */
  @FunctionalInterface
  interface Timer {
    /** Prevents the action from running, unless it has already started. */
    void cancel();
  }
}
