package dev.fdrepair.server.balance;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.time.Duration;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a worker's speed in one job, as its load per second of busy time. One task owns it. */
public final class SpeedMeter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpeedMeter.class);

  /** A shorter job measures mostly fixed costs and single pauses. */
  private static final double MIN_MEDIAN_BUSY_SECONDS = 1;

  private final Scheduler scheduler;
  private final SpeedEstimator estimator;
  private final Exchange exchange;
  private final Estimate estimate;
  private final double load;
  private final long startBusyNanos;
  private final Duration startCpuTime = readCpuTime();

  /** Starts the measurement. {@code load} is that of {@link WorkPlan#computeLoad}. */
  SpeedMeter(
      Scheduler scheduler,
      SpeedEstimator estimator,
      Exchange exchange,
      Estimate estimate,
      double load) {
    this.scheduler = scheduler;
    this.estimator = estimator;
    this.exchange = exchange;
    this.estimate = estimate;
    this.load = load;
    startBusyNanos = readBusyNanos();
  }

  /** Ends the measurement, and passes it to the estimator. Every worker calls it. */
  public void recordSpeed(boolean isPass) {
    double busySeconds = Math.max(1, readBusyNanos() - startBusyNanos) / 1e9;
    double cpuSeconds = readCpuTime().minus(startCpuTime).toMillis() / 1e3;
    byte[] sample =
        ByteBuffer.allocate(2 * Double.BYTES)
            .putDouble(busySeconds)
            .putDouble(load / busySeconds)
            .array();
    DoubleBuffer samples =
        ByteBuffer.wrap(exchange.reduceAll(sample, Bytes::concat)).asDoubleBuffer();
    double medianBusySeconds = computeMedian(samples, 0);
    if (medianBusySeconds >= MIN_MEDIAN_BUSY_SECONDS && estimate.probeSpeed() > 0) {
      double speed = load / busySeconds / computeMedian(samples, 1);
      estimator.recordJob(estimate, speed, isPass);
      LOGGER.info(
          "Measured speed %.2f (estimate %.2f, probe %.0f): load %.2f, busy %.2f s (median %.2f),"
                  .formatted(
                      speed,
                      estimate.jobSpeed(),
                      estimate.probeSpeed(),
                      load,
                      busySeconds,
                      medianBusySeconds)
              + " process CPU %.2f s".formatted(cpuSeconds));
    }
  }

  private double computeMedian(DoubleBuffer samples, int field) {
    return RelativeSpeeds.computeMedian(
        IntStream.range(0, exchange.getWorkerCount())
            .mapToDouble(worker -> samples.get(2 * worker + field)));
  }

  private long readBusyNanos() {
    return scheduler.getNanoTime() - exchange.getWaitNanos();
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
