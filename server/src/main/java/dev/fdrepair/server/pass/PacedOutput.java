package dev.fdrepair.server.pass;

import com.google.common.collect.Comparators;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Writes a large file that is not urgent with pauses of four times its write time. All nodes save
 * their indexes at the same moment, which at full speed saturates storage that they share. One
 * thread uses it.
 */
final class PacedOutput {
  /** Bounds the dirty pages behind which an fsync of a Raft log can queue. */
  private static final int BYTES_PER_SYNC = 6 << 20;

  private static final int PAUSE_PER_WRITE_TIME = 4;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final Disk.OutputFile output;
  private final Consumer<Duration> sleeper;
  private long unsyncedBytes;
  private long batchStartNanos;

  PacedOutput(Scheduler scheduler, Disk.OutputFile output, Consumer<Duration> sleeper) {
    this.scheduler = scheduler;
    this.output = output;
    this.sleeper = sleeper;
    batchStartNanos = scheduler.getNanoTime();
  }

  void append(ByteBuffer buffer) {
    unsyncedBytes += buffer.remaining();
    output.append(buffer);
    if (unsyncedBytes >= BYTES_PER_SYNC) {
      output.sync();
      Duration writeTime = Duration.ofNanos(scheduler.getNanoTime() - batchStartNanos);
      sleeper.accept(Comparators.min(writeTime.multipliedBy(PAUSE_PER_WRITE_TIME), MAX_PAUSE));
      unsyncedBytes = 0;
      batchStartNanos = scheduler.getNanoTime();
    }
  }
}
