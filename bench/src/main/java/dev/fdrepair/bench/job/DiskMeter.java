package dev.fdrepair.bench.job;

import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Samples the size of a cluster's files from its construction until it is closed. */
final class DiskMeter implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final NodePoller nodes;
  private final Scheduler scheduler;
  private final AtomicLong peakBytes = new AtomicLong();
  private final CompletableFuture<?> sampling;
  private volatile boolean isClosed;

  /** The files of all replicas at one moment, and their greatest sampled size before it. */
  record Usage(Map<String, Long> bytesByExtension, long peakBytes) {
    long getTotalBytes() {
      return sumBytes(bytesByExtension);
    }
  }

  DiskMeter(NodePoller nodes) {
    this.nodes = nodes;
    this.scheduler = nodes.client().getEnvironment().scheduler();
    this.sampling = scheduler.startTask("disk-meter", this::sampleUntilClosed);
  }

  /** Returns the present size, and the peak since the previous call. */
  Usage measureUsage() {
    Map<String, Long> files = nodes.measureFiles();
    return new Usage(files, Math.max(sumBytes(files), peakBytes.getAndSet(0)));
  }

  @Override
  public void close() {
    isClosed = true;
    var _ = scheduler.await(sampling);
  }

  private boolean sampleUntilClosed() {
    while (!isClosed) {
      peakBytes.accumulateAndGet(sumBytes(nodes.measureFiles()), Math::max);
      scheduler.sleep(SAMPLE_INTERVAL);
    }
    return true;
  }

  private static long sumBytes(Map<String, Long> bytesByExtension) {
    return bytesByExtension.values().stream().mapToLong(Long::longValue).sum();
  }
}
