package dev.fdrepair.server.pass;

import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a large file that is not urgent with a pause after each fsync. All nodes save their
 * indexes at the same moment, which at full speed saturates storage that they share. One thread
 * uses it.
 */
final class PacedOutput {
  /** Bounds the dirty pages behind which an fsync of a Raft log can queue. */
  private static final int BYTES_PER_SYNC = 6 << 20;

  private static final int PAUSE_PER_SYNC_TIME = 4;

  /**
   * The build waits for the slowest disk. Once a pause this much longer than the fsync has limited
   * the rate, that disk is therefore idle for only about half of the time.
   */
  private static final Duration MAX_EXTRA_PAUSE = Duration.ofMillis(40);

  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final Disk.OutputFile output;
  private final Consumer<Duration> sleeper;
  private long unsyncedBytes;

  PacedOutput(Scheduler scheduler, Disk.OutputFile output, Consumer<Duration> sleeper) {
    this.scheduler = scheduler;
    this.output = output;
    this.sleeper = sleeper;
  }

  void append(ByteBuffer buffer) {
    unsyncedBytes += buffer.remaining();
    output.append(buffer);
    if (unsyncedBytes >= BYTES_PER_SYNC) {
      // The time of the appends is mostly the wait for a core, which says nothing about the disk.
      long startNanos = scheduler.getNanoTime();
      output.sync();
      Duration syncTime = Duration.ofNanos(scheduler.getNanoTime() - startNanos);
      sleeper.accept(
          Collections.min(
              List.of(
                  syncTime.multipliedBy(PAUSE_PER_SYNC_TIME),
                  syncTime.plus(MAX_EXTRA_PAUSE),
                  MAX_PAUSE)));
      unsyncedBytes = 0;
    }
  }
}
