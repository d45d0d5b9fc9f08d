package dev.fdrepair.server.controller;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.PassAges;
import java.time.Duration;

/**
 * Measures for how long each undecided pass has run. Every node learns the ages from its heartbeats
 * and continues them in monotonic time, so a new leader's wall clock does not matter. Thread-safe.
 */
public final class PassClock {
  private final Scheduler scheduler;
  private PassAges lastAges = PassAges.getDefaultInstance();
  private long lastAgesNanos;

  PassClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the age of the pass that {@code operation} runs. */
  public synchronized long getAgeMillis(Catalog catalog, OperationRecord operation) {
    if (lastAges.containsMillisByOperation(operation.getId())) {
      return lastAges.getMillisByOperationOrThrow(operation.getId()) + getMillisSinceLastAges();
    }
    var history = new PassHistory(catalog.getTable(operation.getTable().getName()));
    long wallMillis =
        scheduler.getCurrentTimeMillis()
            - history.getPass(operation.getPassNumber()).getStartTimeMillis();
    // The pass has started after the last ages, if this process has received any.
    return Math.clamp(
        wallMillis,
        0,
        lastAges.getCatalogPosition() > 0 ? getMillisSinceLastAges() : Long.MAX_VALUE);
  }

  PassAges computeAges(Catalog catalog) {
    PassAges.Builder ages = PassAges.newBuilder().setCatalogPosition(catalog.state().getPosition());
    for (OperationRecord operation : catalog.listOpenOperations()) {
      if (operation.getPassNumber() > 0 && !operation.hasDecision()) {
        ages.putMillisByOperation(operation.getId(), getAgeMillis(catalog, operation));
      }
    }
    return ages.build();
  }

  /** Keeps a greater known age, because {@code ages} omit the latency of their message. */
  synchronized void recordAges(PassAges ages) {
    if (ages.getCatalogPosition() < lastAges.getCatalogPosition()) {
      return;
    }
    PassAges.Builder merged = ages.toBuilder();
    lastAges
        .getMillisByOperationMap()
        .forEach((id, millis) -> {
          if (ages.containsMillisByOperation(id)) {
            merged.putMillisByOperation(
                id,
                Math.max(ages.getMillisByOperationOrThrow(id), millis + getMillisSinceLastAges()));
          }
        });
    lastAges = merged.build();
    lastAgesNanos = scheduler.getNanoTime();
  }

  private long getMillisSinceLastAges() {
    return Duration.ofNanos(scheduler.getNanoTime() - lastAgesNanos).toMillis();
  }
}
