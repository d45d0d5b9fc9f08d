package dev.fdrepair.server.controller;

import dev.fdrepair.server.controller.proto.CatalogCommand;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Queues the requests that wait for a table's lock, so that neither scheduled passes nor other
 * clients starve one. A request keeps its position for as long as it polls. Thread-safe.
 */
public final class LockWaiters {
  /** Longer than the interval between a waiting client's retries. */
  private static final Duration PRIORITY_DURATION = Duration.ofSeconds(2);

  private final LongSupplier nanoClock;
  private final Map<String, SequencedMap<Long, Long>> pollNanosByTableAndRequest = new HashMap<>();

  LockWaiters(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns a number that the retries of {@code command} share, and other requests do not. */
  static long getRequestId(CatalogCommand.Builder command) {
    return switch (command.getActionCase()) {
      case CREATE_TABLE -> command.getCreateTable().getRequestId();
      case BEGIN_DROP -> command.getBeginDrop().getRequestId();
      case BEGIN_LOAD -> command.getBeginLoad().getRequestId();
      case BEGIN_PURGE -> command.getBeginPurge().getRequestId();
      case SET_RULES -> command.getSetRules().getRequest().getRequestId();
      case START_PASS -> command.getStartPass().getRequestId();
      case BACKUP -> command.getBackup().getJobId();
      // A table has one split at a time, and deletions of passes can share a position.
      default -> -command.getActionCase().getNumber();
    };
  }

  synchronized void recordWaiter(String table, long requestId) {
    pollNanosByTableAndRequest
        .computeIfAbsent(table, _ -> new LinkedHashMap<>())
        .put(requestId, nanoClock.getAsLong());
  }

  /** Whether no other request has waited for longer than {@code requestId}. */
  synchronized boolean isNext(String table, long requestId) {
    removeExpiredWaiters();
    SequencedMap<Long, Long> queue = pollNanosByTableAndRequest.get(table);
    return queue == null || queue.firstEntry().getKey() == requestId;
  }

  synchronized void removeWaiter(String table, long requestId) {
    SequencedMap<Long, Long> queue = pollNanosByTableAndRequest.get(table);
    if (queue != null) {
      queue.remove(requestId);
    }
  }

  public synchronized boolean hasWaiter(String table) {
    removeExpiredWaiters();
    return pollNanosByTableAndRequest.containsKey(table);
  }

  private void removeExpiredWaiters() {
    long now = nanoClock.getAsLong();
    for (Map<Long, Long> queue : pollNanosByTableAndRequest.values()) {
      queue.values().removeIf(nanos -> now - nanos > PRIORITY_DURATION.toNanos());
    }
    pollNanosByTableAndRequest.values().removeIf(Map::isEmpty);
  }
}
