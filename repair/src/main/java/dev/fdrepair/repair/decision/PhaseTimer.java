package dev.fdrepair.repair.decision;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Measures the phases of the engine for the node's log. The pass task owns it. */
final class PhaseTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTimer.class);

  /** A shorter run is logged at level DEBUG, because scheduled passes are frequent. */
  private static final Duration MIN_REPORTED_DURATION = Duration.ofSeconds(1);

  private record Usage(long nanos, long waitNanos, int roundCount) {
    Usage plus(Usage other) {
      return new Usage(
          nanos + other.nanos, waitNanos + other.waitNanos, roundCount + other.roundCount);
    }

    Usage minus(Usage other) {
      return new Usage(
          nanos - other.nanos, waitNanos - other.waitNanos, roundCount - other.roundCount);
    }
  }

  private final Scheduler scheduler;
  private final Exchange exchange;
  private final Map<String, Usage> usagesByPhase = new LinkedHashMap<>();
  private String currentPhase = "";
  private Usage phaseStart;

  PhaseTimer(Scheduler scheduler, Exchange exchange) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    phaseStart = getTotalUsage();
  }

  /** Ends the current phase. A phase that occurs several times is summed. */
  void startPhase(String name) {
    endPhase();
    currentPhase = name;
    exchange.getTrace().startStep(name);
  }

  void logPhases() {
    endPhase();
    long nanos = usagesByPhase.values().stream().mapToLong(Usage::nanos).sum();
    var text = new StringJoiner(", ");
    usagesByPhase.forEach((name, usage) ->
        text.add(
            name
                + " "
                + TimeUnit.NANOSECONDS.toMillis(usage.nanos)
                + "/"
                + TimeUnit.NANOSECONDS.toMillis(usage.waitNanos)
                + "/"
                + usage.roundCount));
    LOGGER
        .atLevel(nanos < MIN_REPORTED_DURATION.toNanos() ? Level.DEBUG : Level.INFO)
        .log("Inference phases (ms/ms waiting/rounds): {}", text);
  }

  private void endPhase() {
    Usage total = getTotalUsage();
    if (!currentPhase.isEmpty()) {
      usagesByPhase.merge(currentPhase, total.minus(phaseStart), Usage::plus);
    }
    phaseStart = total;
  }

  private Usage getTotalUsage() {
    return new Usage(scheduler.getNanoTime(), exchange.getWaitNanos(), exchange.getRoundCount());
  }
}
