package dev.fdrepair.rpc.netty;

import com.google.common.collect.EvictingQueue;
import dev.fdrepair.core.env.Scheduler;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how late a network thread is, and logs the cause of a long delay. Other nodes see only a
 * silence, whether its cause was a garbage collection, a blocked handler, a burst of messages or a
 * machine without free cores.
 */
final class StallMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** A thread that gets its share of a core is never this late. */
  private static final Duration MIN_OVERLOAD_DELAY = Duration.ofMillis(200);

  /** A single long delay may be a pause, which says nothing about the next seconds. */
  private static final int MIN_OVERLOAD_DELAY_COUNT = 3;

  private static final Duration OVERLOAD_WINDOW = Duration.ofSeconds(20);

  /** Below Raft's failure timeout, so that a stall that can cost a leadership is logged. */
  private static final Duration MIN_LOGGED_DELAY = Duration.ofSeconds(1);

  private static final int MAX_FRAME_COUNT = 8;

  // Looking these up for each check would take 6% of an idle node's CPU time.
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Scheduler scheduler;
  private final Executor eventLoop;
  private final IntSupplier connectionCount;

  /** The times of the last late checks. The event loop owns it. */
  private final Queue<Long> lateCheckNanos = EvictingQueue.create(MIN_OVERLOAD_DELAY_COUNT);

  private volatile long overloadEndNanos;
  private volatile long dueNanos;

  StallMonitor(Scheduler scheduler, Executor eventLoop, IntSupplier connectionCount) {
    this.scheduler = scheduler;
    this.eventLoop = eventLoop;
    this.connectionCount = connectionCount;
    overloadEndNanos = scheduler.getNanoTime();
    dueNanos = overloadEndNanos;
  }

  /** Runs until the scheduler or the event loop is closed. */
  void start() {
    submitAction(this::scheduleCheck);
  }

  /** Whether the thread is late now, or has repeatedly been. Thread-safe. */
  boolean isOverloaded() {
    long nowNanos = scheduler.getNanoTime();
    return nowNanos - overloadEndNanos < 0 || nowNanos - dueNanos >= MIN_OVERLOAD_DELAY.toNanos();
  }

  private void recordLateCheck() {
    lateCheckNanos.add(scheduler.getNanoTime());
    if (lateCheckNanos.size() == MIN_OVERLOAD_DELAY_COUNT) {
      overloadEndNanos = lateCheckNanos.element() + OVERLOAD_WINDOW.toNanos();
    }
  }

  private void scheduleCheck() {
    Thread thread = Thread.currentThread();
    dueNanos = scheduler.getNanoTime() + CHECK_INTERVAL.toNanos();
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
            if (delayNanos >= MIN_OVERLOAD_DELAY.toNanos()) {
              recordLateCheck();
            }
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
    return COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }

  private static long getThreadCpuMillis() {
    return TimeUnit.NANOSECONDS.toMillis(THREADS.getCurrentThreadCpuTime());
  }
}
