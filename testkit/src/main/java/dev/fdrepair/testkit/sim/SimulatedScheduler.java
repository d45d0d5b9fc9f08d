package dev.fdrepair.testkit.sim;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Scheduler} of a simulated process. Every thread switch has a random delay. */
public final class SimulatedScheduler implements Scheduler {
  private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;
  private static final long MAX_SWITCH_NANOS = 100_000;
  private static final long MAX_STALL_NANOS = 20_000_000;
  private static final int SWITCHES_PER_STALL = 200;

  private static final Duration AWAIT_TIMEOUT = Duration.ofHours(3);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final long nanoTimeOrigin;
  private final Set<Coroutine> suspendedTasks = new LinkedHashSet<>();
  private final List<Runnable> deferredActions = new ArrayList<>();
  private long clockSkewMillis;
  private int taskCount;
  private int peakTaskCount;

  private final Map<String, Duration> durationsByTaskName = new HashMap<>();
  private Duration taskDuration = Duration.ZERO;
  private Runnable yieldListener = () -> {};
  private OptionalDouble availableCpuShare = OptionalDouble.empty();
  private int parallelism = 1;
  private boolean isPaused;
  private boolean areSerialExecutorsBlocked;
  private boolean isClosed;

  SimulatedScheduler(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.nanoTimeOrigin = random.nextLong(Duration.ofDays(100).toNanos());
  }

  /** Stops running the process's callbacks and tasks, like SIGSTOP. Its clock keeps advancing. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    deferredActions.forEach(this::runSoon);
    deferredActions.clear();
  }

  /**
   * Stops every serial executor permanently, as a hung disk does. Handlers and timers still run.
   */
  public void blockSerialExecutors() {
    areSerialExecutorsBlocked = true;
  }

  public void setParallelism(int taskCount) {
    parallelism = taskCount;
  }

  /** Makes each later {@link #yieldTask} take {@code duration}. */
  public void setTaskDuration(Duration duration) {
    taskDuration = duration;
  }

  /** Makes each later task with {@code name} take {@code duration}. */
  public void setNamedTaskDuration(String name, Duration duration) {
    durationsByTaskName.put(name, duration);
  }

  /** Sets the result of {@link #monitorAvailableCpu}, and delays nothing. */
  public void setAvailableCpuShare(double share) {
    availableCpuShare = OptionalDouble.of(share);
  }

  @Override
  public Supplier<OptionalDouble> monitorAvailableCpu() {
    return () -> availableCpuShare;
  }

  /** Calls {@code listener} in each later {@link #yieldTask}. */
  public void setYieldListener(Runnable listener) {
    yieldListener = listener;
  }

  @Override
  public void yieldTask() {
    yieldListener.run();
    if (taskDuration.isPositive()) {
      sleep(taskDuration);
    }
  }

  /** Returns the greatest number of concurrent tasks, each of which is a thread in a real node. */
  public int getPeakTaskCount() {
    return peakTaskCount;
  }

  public void resetPeakTaskCount() {
    peakTaskCount = taskCount;
  }

  /** Sets the offset of the process's wall clock. */
  public void setClockSkew(Duration skew) {
    clockSkewMillis = skew.toMillis();
  }

  @Override
  public long getNanoTime() {
    return nanoTimeOrigin + simulation.getNanoTime();
  }

  @Override
  public long getCurrentTimeMillis() {
    return START_EPOCH_MILLIS
        + TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime())
        + clockSkewMillis;
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    var isCancelled = new AtomicBoolean();
    runAfter(
        delay.toNanos(),
        () -> {
          if (!isCancelled.get()) {
            action.run();
          }
        });
    return () -> isCancelled.set(true);
  }

  @Override
  public Executor createSerialExecutor(String name) {
    Queue<Runnable> actions = new ArrayDeque<>();
    return action -> {
      actions.add(action);
      if (!areSerialExecutorsBlocked) {
        runSoon(() -> actions.remove().run());
      }
    };
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> startTask(
      String name, Callable<T> task) {
    var result = new CompletableFuture<T>();
    peakTaskCount = Math.max(peakTaskCount, ++taskCount);
    Duration duration = durationsByTaskName.get(name);
    Callable<T> delayedTask =
        duration == null
            ? task
            : () -> {
              sleep(duration);
              return task.call();
            };
    runSoon(new Coroutine(name, () -> runTask(delayedTask, result))::resume);
    return result;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> startBackgroundTask(
      String name, Callable<T> task) {
    return startTask(name, task);
  }

  /** Suspends the calling task. On the test's own thread, it runs the simulation instead. */
  @Override
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    Coroutine task = Coroutine.getCurrent();
    if (task == null) {
      simulation.runUntil(future::isDone, AWAIT_TIMEOUT);
    } else {
      suspendTask(task, future);
    }
    try {
      return future.join();
    } catch (CompletionException | CancellationException failure) {
      throw FdRepairException.from(failure);
    }
  }

  @Override
  public int getParallelism() {
    return parallelism;
  }

  @Override
  public void close() {
    isClosed = true;
    simulation.scheduleNanos(0, this::unwindTasks);
  }

  boolean isClosed() {
    return isClosed;
  }

  void unwindTasks() {
    List.copyOf(suspendedTasks).forEach(Coroutine::resume);
  }

  /** Runs {@code action} in this process now, after it resumes, or never if it is closed. */
  void runInProcess(Runnable action) {
    if (isClosed) {
      return;
    }
    if (isPaused) {
      deferredActions.add(action);
      return;
    }
    try {
      action.run();
    } catch (ProcessKilledError | RuntimeException failure) {
      if (!isClosed) {
        throw failure;
      }
    }
  }

  private void suspendTask(Coroutine task, CompletableFuture<?> future) {
    if (!isClosed && !future.isDone()) {
      suspendedTasks.add(task);
      var _ = future.whenComplete((_, _) -> runSoon(task::resume));
      task.suspend();
      suspendedTasks.remove(task);
    }
    if (isClosed) {
      throw new ProcessKilledError();
    }
  }

  private <T extends @Nullable Object> void runTask(Callable<T> task, CompletableFuture<T> result) {
    try {
      result.complete(task.call());
    } catch (Throwable failure) {
      if (!isClosed) {
        result.completeExceptionally(failure);
      }
    } finally {
      taskCount--;
    }
  }

  private void runSoon(Runnable action) {
    boolean isStalled = random.nextInt(SWITCHES_PER_STALL) == 0;
    runAfter(random.nextLong(isStalled ? MAX_STALL_NANOS : MAX_SWITCH_NANOS), action);
  }

  private void runAfter(long delayNanos, Runnable action) {
    simulation.scheduleNanos(delayNanos, () -> runInProcess(action));
  }
}
