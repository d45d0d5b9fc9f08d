package dev.fdrepair.repair.count.index;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds up the time of each step of building the indexes, for the node's log. The pass task owns it.
 */
final class StepTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StepTimer.class);
  private static final int MIN_LOGGED_ROW_COUNT = 1_000_000;

  private final CountContext context;
  private final Map<String, Duration> durationsByStep = new LinkedHashMap<>();
  private long stepStartNanos;

  StepTimer(CountContext context) {
    this.context = context;
    stepStartNanos = context.scheduler().getNanoTime();
  }

  /** Charges the time since the previous call to {@code step}. */
  void finishStep(String step) {
    Duration elapsed = Duration.ofNanos(context.scheduler().getNanoTime() - stepStartNanos);
    durationsByStep.merge(step, elapsed, Duration::plus);
    stepStartNanos += elapsed.toNanos();
  }

  /** Logs the steps since the previous call. */
  void logSteps(String stage) {
    if (context.maxWorkerRowCount() >= MIN_LOGGED_ROW_COUNT) {
      LOGGER.info(
          "Indexed {} in {} ms, with {} MiB in scratch files",
          stage,
          Maps.transformValues(durationsByStep, Duration::toMillis),
          context.slabs().getScratchBytes() >> 20);
    }
    durationsByStep.clear();
  }
}
