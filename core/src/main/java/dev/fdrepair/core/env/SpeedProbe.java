package dev.fdrepair.core.env;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.Deflater;

/**
 * Measures a machine by compressing bytes on all of its cores. The compressor is native code, so
 * the result does not depend on what the JVM has compiled.
 *
 * <p>The speed is the bytes per CPU-second times the cores that the whole process obtains. Other
 * processes and the hypervisor lower it. This process's own compiler, collector and compaction do
 * not, because their bursts say little about the next seconds.
 */
final class SpeedProbe {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int ALPHABET_SIZE = 16;

  private SpeedProbe() {}

  /** Returns megabytes per second. */
  static double measureSpeed(Scheduler scheduler, Duration duration) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    byte[] block = createBlock();
    var byteCount = new LongAdder();
    var probeCpuNanos = new LongAdder();
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = scheduler.getNanoTime();
    scheduler.runInParallel(
        scheduler.getParallelism(),
        _ -> {
          probeCpuNanos.add(-threads.getCurrentThreadCpuTime());
          byteCount.add(compressUntil(block, scheduler, startNanos + duration.toNanos()));
          probeCpuNanos.add(threads.getCurrentThreadCpuTime());
        });
    double elapsedNanos = (double) (scheduler.getNanoTime() - startNanos);
    double probeNanos = Math.max(1, probeCpuNanos.doubleValue());
    // The process's clock is coarse, and it includes cores on which no background task would run.
    double processNanos =
        Math.max(probeNanos, (double) (system.getProcessCpuTime() - startCpuNanos));
    double coreCount = Math.min(scheduler.getParallelism(), processNanos / elapsedNanos);
    return 1e3 * byteCount.doubleValue() / probeNanos * coreCount;
  }

  private static long compressUntil(byte[] block, Scheduler scheduler, long deadlineNanos) {
    byte[] output = new byte[block.length];
    long byteCount = 0;
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      do {
        deflater.reset();
        deflater.setInput(block);
        deflater.finish();
        deflater.deflate(output);
        byteCount += block.length;
      } while (scheduler.getNanoTime() - deadlineNanos < 0);
    }
    return byteCount;
  }

  private static byte[] createBlock() {
    var random = new SplittableRandom(0);
    byte[] block = new byte[BLOCK_BYTES];
    for (int i = 0; i < block.length; i++) {
      block[i] = (byte) random.nextInt(ALPHABET_SIZE);
    }
    return block;
  }
}
