package dev.fdrepair.server.files;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * The number of chunks that one download keeps in flight. It grows while the chunks arrive about as
 * fast as the fastest one did, and shrinks once they queue, because client requests wait in the
 * same queues of the network. A machine that stalls delays chunks too, and those requests with
 * them, so the tolerated delay grows with the stalls. Thread-safe.
 */
final class TransferWindow {
  /** 2 MiB sustain 1 GB/s at a round trip of 2 ms. */
  static final int MAX_CHUNK_COUNT = 16;

  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** A long round trip may vary by this fraction without any queue. */
  private static final int JITTER_DIVISOR = 4;

  /** A queue changes the latency from one chunk to the next by at most so many least latencies. */
  private static final int MAX_QUEUE_STEP_FACTOR = 2;

  /** One long pause must not open the window for many chunks. */
  private static final long MAX_STALL_NANOS = Duration.ofMillis(20).toNanos();

  /** The mean stall covers about so many chunks. */
  private static final int STALL_SAMPLE_COUNT = 64;

  /** The chunks in flight share a stall, so only about one in this many shows it. */
  private static final int STALL_FACTOR = MAX_CHUNK_COUNT;

  private int chunkCount = 1;
  private long lastLatencyNanos;
  private long meanStallNanos;
  private long minLatencyNanos = Long.MAX_VALUE;

  synchronized int getChunkCount() {
    return chunkCount;
  }

  /** Adapts the window to the time from a chunk's request to its arrival. */
  synchronized void recordLatency(long latencyNanos) {
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    long stallNanos =
        Math.clamp(
            Math.abs(latencyNanos - lastLatencyNanos) - MAX_QUEUE_STEP_FACTOR * minLatencyNanos,
            0,
            MAX_STALL_NANOS);
    lastLatencyNanos = latencyNanos;
    meanStallNanos += (stallNanos - meanStallNanos) / STALL_SAMPLE_COUNT;
    long maxDelayNanos =
        Longs.max(
            TARGET_DELAY_NANOS, minLatencyNanos / JITTER_DIVISOR, STALL_FACTOR * meanStallNanos);
    int change = latencyNanos - minLatencyNanos <= maxDelayNanos ? 1 : -1;
    chunkCount = Math.clamp(chunkCount + (long) change, 1, MAX_CHUNK_COUNT);
  }
}
