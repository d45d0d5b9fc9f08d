package dev.fdrepair.rpc.netty;

import dev.fdrepair.core.env.Scheduler;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why a network thread was late. Other nodes see only a silence, whether its cause was a
 * garbage collection, a blocked handler, a burst of messages or a machine without free cores.
 */
final class StallLogger {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallLogger.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Below Raft's failure timeout, so that a stall that can cost a leadership is logged. */
  private static final Duration MIN_LOGGED_DELAY = Duration.ofSeconds(1);

  private static final int MAX_FRAME_COUNT = 8;

  private final Scheduler scheduler;
  private final Executor eventLoop;
  private final IntSupplier connectionCount;

  StallLogger(Scheduler scheduler, Executor eventLoop, IntSupplier connectionCount) {
    this.scheduler = scheduler;
    this.eventLoop = eventLoop;
    this.connectionCount = connectionCount;
  }

  /** Runs until the scheduler or the event loop is closed. */
  void start() {
    submitAction(this::scheduleCheck);
  }

  private void scheduleCheck() {
    Thread thread = Thread.currentThread();
    long dueNanos = scheduler.getNanoTime() + CHECK_INTERVAL.toNanos();
    long collectionMillis = getCollectionMillis();
    long cpuMillis = getThreadCpuMillis();
    var frames = new AtomicReference<>(List.<StackTraceElement>of());
    scheduler.schedule(
        CHECK_INTERVAL,
        () -> {
          long timerDelayNanos = scheduler.getNanoTime() - dueNanos;
          Scheduler.Timer sampler =
              scheduler.schedule(MIN_LOGGED_DELAY, () -> frames.set(sampleFrames(thread)));
          submitAction(() -> {
            sampler.cancel();
            long delayNanos = scheduler.getNanoTime() - dueNanos;
            if (delayNanos >= MIN_LOGGED_DELAY.toNanos()) {
              LOGGER.info(
                  "The thread {} was {} ms late, and the timer {} ms. It computed for {} ms, and garbage collections took {} ms. {} connections are open. Its stack was {}",
                  thread.getName(),
                  TimeUnit.NANOSECONDS.toMillis(delayNanos),
                  TimeUnit.NANOSECONDS.toMillis(timerDelayNanos),
                  getThreadCpuMillis() - cpuMillis,
                  getCollectionMillis() - collectionMillis,
                  connectionCount.getAsInt(),
                  frames.get());
            }
            scheduleCheck();
          });
        });
  }

  private void submitAction(Runnable action) {
    try {
      eventLoop.execute(action);
    } catch (RejectedExecutionException closed) {
      LOGGER.debug("The event loop has ended", closed);
    }
  }

  /** Returns the top frame, and the innermost ones of this project. */
  private static List<StackTraceElement> sampleFrames(Thread thread) {
    StackTraceElement[] frames = thread.getStackTrace();
    return Arrays.stream(frames)
        .filter(
            frame -> frame.equals(frames[0]) || frame.getClassName().startsWith("dev.fdrepair."))
        .limit(MAX_FRAME_COUNT)
        .toList();
  }

  private static long getCollectionMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  private static long getThreadCpuMillis() {
    return TimeUnit.NANOSECONDS.toMillis(
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }
}
