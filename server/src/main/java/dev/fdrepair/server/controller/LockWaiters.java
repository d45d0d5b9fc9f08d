package dev.fdrepair.server.controller;

import dev.fdrepair.server.controller.proto.CatalogCommand;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Queues the requests that wait for a table's lock, so that neither scheduled passes nor other
 * clients starve one. A request keeps its position for as long as it polls. Thread-safe.
 */
public final class LockWaiters {
  /** Longer than the interval between a waiting client's retries. */
  private static final Duration PRIORITY_DURATION = Duration.ofSeconds(2);

  private final LongSupplier nanoClock;
  private final Map<String, SequencedMap<Long, Waiter>> queuesByTable = new HashMap<>();

  private static final class Waiter {
    long pollNanos;
    boolean isLoad;
    boolean isProposed;
  }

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

  synchronized void recordWaiter(String table, long requestId, boolean isLoad) {
    Waiter waiter =
        queuesByTable
            .computeIfAbsent(table, _ -> new LinkedHashMap<>())
            .computeIfAbsent(requestId, _ -> new Waiter());
    waiter.pollNanos = nanoClock.getAsLong();
    waiter.isLoad = isLoad;
  }

  /** Whether no other request has waited for longer than {@code requestId}. */
  synchronized boolean isNext(String table, long requestId) {
    return isFirstOf(table, requestId, _ -> true);
  }

  /** Whether the commands of all loads that have waited for longer are on their way to the log. */
  synchronized boolean isNextLoad(String table, long requestId) {
    // More proposals than a commit has members would be rejected.
    return isFirstOf(table, requestId, waiter -> waiter.isLoad && !waiter.isProposed)
        && getQueue(table).values().stream().filter(waiter -> waiter.isProposed).count()
            <= LoadGroups.MAX_MEMBER_COUNT;
  }

  synchronized void setProposed(String table, long requestId, boolean isProposed) {
    Waiter waiter = getQueue(table).get(requestId);
    if (waiter != null) {
      waiter.isProposed = isProposed;
    }
  }

  synchronized void removeWaiter(String table, long requestId) {
    getQueue(table).remove(requestId);
  }

  public synchronized boolean hasWaiter(String table) {
    removeExpiredWaiters();
    return queuesByTable.containsKey(table);
  }

  private boolean isFirstOf(String table, long requestId, Predicate<Waiter> filter) {
    removeExpiredWaiters();
    return getQueue(table).entrySet().stream()
        .takeWhile(entry -> entry.getKey() != requestId)
        .noneMatch(entry -> filter.test(entry.getValue()));
  }

  private Map<Long, Waiter> getQueue(String table) {
    return queuesByTable.getOrDefault(table, new LinkedHashMap<>());
  }

  private void removeExpiredWaiters() {
    long now = nanoClock.getAsLong();
    for (Map<Long, Waiter> queue : queuesByTable.values()) {
      queue.values().removeIf(waiter -> now - waiter.pollNanos > PRIORITY_DURATION.toNanos());
    }
    queuesByTable.values().removeIf(Map::isEmpty);
  }
}
