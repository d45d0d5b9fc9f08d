package dev.fdrepair.server.files;

import java.time.Duration;

/**
 * The number of chunks that one download keeps in flight. It grows while the chunks arrive about as
 * fast as the fastest one did, and shrinks once they queue, because client requests wait in the
 * same queues of the network. Thread-safe.
 */
final class TransferWindow {
  /** 2 MiB sustain 1 GB/s at a round trip of 2 ms. */
  static final int MAX_CHUNK_COUNT = 16;

  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** A long round trip may vary by this fraction without any queue. */
  private static final int JITTER_DIVISOR = 4;

  private int chunkCount = 1;
  private long minLatencyNanos = Long.MAX_VALUE;

  synchronized int getChunkCount() {
    return chunkCount;
  }

  /** Adapts the window to the time from a chunk's request to its arrival. */
  synchronized void recordLatency(long latencyNanos) {
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    long maxDelayNanos = Math.max(TARGET_DELAY_NANOS, minLatencyNanos / JITTER_DIVISOR);
    int change = latencyNanos - minLatencyNanos <= maxDelayNanos ? 1 : -1;
    chunkCount = Math.clamp(chunkCount + (long) change, 1, MAX_CHUNK_COUNT);
  }
}
