package dev.fdrepair.core.env;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Scheduler} of a real process. All of its threads are daemon threads. */
final class ThreadScheduler implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadScheduler.class);

  private static final Duration THREAD_RETRY_DELAY = Duration.ofMillis(200);

  /** Each parallel task has buffers of a few MiB that no budget can spill. */
  private static final long HEAP_BYTES_PER_TASK = 32 << 20;

  private final ScheduledThreadPoolExecutor timerExecutor =
      new ScheduledThreadPoolExecutor(
          1, createThreadFactory("timer"), new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService foregroundPool;
  private final ThreadCpuMeter backgroundCpu = new ThreadCpuMeter();
  private final ExecutorService backgroundPool =
      Executors.newCachedThreadPool(
          body -> new BackgroundThread(() -> backgroundCpu.runThread(body)));

  ThreadScheduler() {
    this(createThreadFactory("foreground"));
  }

  ThreadScheduler(ThreadFactory foregroundThreads) {
    foregroundPool = Executors.newCachedThreadPool(foregroundThreads);
    timerExecutor.setRemoveOnCancelPolicy(true);
    timerExecutor.prestartCoreThread();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getCurrentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    Future<?> future =
        timerExecutor.schedule(() -> runTimerAction(action), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Executor createSerialExecutor(String name) {
    return createSequentialExecutor(name, this::executeInForeground);
  }

  @Override
  public TimedExecutor createTimedExecutor(String name) {
    return new ThreadTimedExecutor(
        name, ignoreRejections(name, this::executeInForeground), foregroundPool::isShutdown);
  }

  @Override
  public Executor createBackgroundExecutor(String name) {
    return createSequentialExecutor(name, action -> executeInPool(backgroundPool, action));
  }

  private static Executor createSequentialExecutor(String name, Executor pool) {
    return MoreExecutors.newSequentialExecutor(ignoreRejections(name, pool));
  }

  private static Executor ignoreRejections(String name, Executor pool) {
    return action -> {
      try {
        pool.execute(action);
      } catch (RejectedExecutionException closed) {
        LOGGER.debug("Executor {} dropped an action after shutdown", name, closed);
      }
    };
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> startTask(
      String name, Callable<T> task) {
    return submitTask(this::executeInForeground, name, task);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> startBackgroundTask(
      String name, Callable<T> task) {
    return submitTask(action -> executeInPool(backgroundPool, action), name, task);
  }

  @Override
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw FdRepairException.from(interrupted);
    } catch (ExecutionException | CancellationException failure) {
      throw FdRepairException.from(failure);
    }
  }

  @Override
  public int getParallelism() {
    Runtime runtime = Runtime.getRuntime();
    return computeParallelism(runtime.availableProcessors(), runtime.maxMemory());
  }

  @Override
  public long getBackgroundCpuNanos() {
    return backgroundCpu.getCpuNanos();
  }

  @Override
  public Supplier<OptionalDouble> monitorAvailableCpu() {
    var availability = new CpuAvailability(Path.of("/proc"));
    schedule(CpuAvailability.SAMPLE_INTERVAL, () -> availability.startSampling(this));
    return availability::getShare;
  }

  @Override
  public <T> T callWithDeferredCompilation(Supplier<T> step) {
    CompilerPriority.INSTANCE.lowerPriority();
    try {
      return step.get();
    } finally {
      CompilerPriority.INSTANCE.restorePriority();
    }
  }

  static int computeParallelism(int coreCount, long heapBytes) {
    return Math.clamp(Math.ceilDiv(heapBytes, HEAP_BYTES_PER_TASK), 1, coreCount);
  }

  @Override
  public void close() {
    timerExecutor.shutdownNow();
    foregroundPool.shutdownNow();
    backgroundPool.shutdownNow();
  }

  @Override
  public void awaitTermination(Duration timeout) {
    long deadlineNanos = getNanoTime() + timeout.toNanos();
    for (ExecutorService pool : List.of(timerExecutor, foregroundPool, backgroundPool)) {
      var _ =
          Uninterruptibles.awaitTerminationUninterruptibly(
              pool, Duration.ofNanos(deadlineNanos - getNanoTime()));
    }
  }

  /** A pool thread that a background thread started would inherit its low priority. */
  private void executeInForeground(Runnable action) {
    if (ThreadPriorities.isBackgroundThread()) {
      timerExecutor.execute(() -> executeInPool(foregroundPool, action));
    } else {
      executeInPool(foregroundPool, action);
    }
  }

  /**
   * At the operating system's limit on threads, the JVM throws an OutOfMemoryError and keeps
   * running. A lost action would stop its serial executor or its chain of timers for good.
   */
  private void executeInPool(Executor pool, Runnable action) {
    try {
      pool.execute(action);
    } catch (OutOfMemoryError failure) {
      LOGGER.warn(
          "Cannot start a thread, and retrying in {} ms: {}",
          THREAD_RETRY_DELAY.toMillis(),
          failure.getMessage());
      schedule(THREAD_RETRY_DELAY, () -> executeInPool(pool, action));
    }
  }

  private static <T extends @Nullable Object> CompletableFuture<T> submitTask(
      Executor pool, String name, Callable<T> task) {
    var result = new CompletableFuture<T>();
    try {
      pool.execute(() -> runTask(name, task, result));
    } catch (RejectedExecutionException _) {
      result.cancel(false);
    }
    return result;
  }

  private static <T extends @Nullable Object> void runTask(
      String name, Callable<T> task, CompletableFuture<T> result) {
    Thread thread = Thread.currentThread();
    String poolThreadName = thread.getName();
    thread.setName(name);
    try {
      result.complete(UnreadablePageException.checkResult(task.call()));
    } catch (Throwable failure) {
      result.completeExceptionally(failure);
    } finally {
      thread.setName(poolThreadName);
    }
  }

  private static void runTimerAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error failure) {
      LOGGER.error("A timer action failed", failure);
    }
  }

  private static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
  }

  static final class BackgroundThread extends Thread {
    BackgroundThread(Runnable body) {
      super(body, "background");
      setDaemon(true);
    }

    @Override
    public void run() {
      ThreadPriorities.lowerCurrentThreadPriority();
      super.run();
    }
  }
}
