package dev.fdrepair.server.job;

import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.core.Progress.Phase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Attributes time, sent bytes and exchange rounds to phases. A phase that occurs several times is
 * summed. One task owns the timer; any thread may call {@link #getCurrentPhase}.
 */
final class PhaseTimer {
  private final Supplier<Counters> counterSupplier;
  private final Map<Phase, PhaseTime> phases = new LinkedHashMap<>();
  private Counters phaseStart;
  private volatile Phase currentPhase;

  /** Cumulative readings, of which only differences are meaningful. */
  record Counters(long nanos, long waitNanos, long sentBytes, int roundCount) {}

  PhaseTimer(Phase firstPhase, Supplier<Counters> counterSupplier) {
    this.counterSupplier = counterSupplier;
    this.phaseStart = counterSupplier.get();
    this.currentPhase = firstPhase;
  }

  Phase getCurrentPhase() {
    return currentPhase;
  }

  /** Ends the current phase and starts {@code phase}. */
  void startPhase(Phase phase) {
    Counters now = counterSupplier.get();
    long elapsedNanos = now.nanos() - phaseStart.nanos();
    PhaseTime ended =
        PhaseTime.newBuilder()
            .setName(currentPhase.getLabel())
            .setSeconds(elapsedNanos / 1e9)
            .setBusySeconds((elapsedNanos - now.waitNanos() + phaseStart.waitNanos()) / 1e9)
            .setBytesShipped(now.sentBytes() - phaseStart.sentBytes())
            .setRounds(now.roundCount() - phaseStart.roundCount())
            .build();
    phases.merge(currentPhase, ended, PhaseTimer::addPhaseTimes);
    phaseStart = now;
    currentPhase = phase;
  }

  /** Returns the totals up to now, in order of first occurrence. */
  List<PhaseTime> getPhaseTimes() {
    startPhase(currentPhase);
    return List.copyOf(phases.values());
  }

  static PhaseTime addPhaseTimes(PhaseTime left, PhaseTime right) {
    return left.toBuilder()
        .setSeconds(left.getSeconds() + right.getSeconds())
        .setBusySeconds(left.getBusySeconds() + right.getBusySeconds())
        .setMaxBusySeconds(Math.max(left.getMaxBusySeconds(), right.getMaxBusySeconds()))
        .setBytesShipped(left.getBytesShipped() + right.getBytesShipped())
        .setRounds(left.getRounds() + right.getRounds())
        .build();
  }
}
