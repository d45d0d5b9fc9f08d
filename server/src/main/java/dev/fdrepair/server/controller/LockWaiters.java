package dev.fdrepair.server.controller;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.QueuedLoad;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Queues the requests that wait for a table's lock, so that neither scheduled passes nor other
 * clients starve one. A request keeps its position for as long as it polls. Thread-safe.
 */
public final class LockWaiters {
  /** Longer than the interval between a waiting client's retries. */
  private static final Duration PRIORITY_DURATION = Duration.ofSeconds(2);

  /** How long later loads wait for a queued one whose client is silent, as for a lock's holder. */
  private static final Duration TICKET_DURATION = LoadOperation.LEASE_DURATION;

  private final LongSupplier nanoClock;
  private final long startNanos;
  private final Map<Long, Long> renewalNanosByTicket = new HashMap<>();

  /** Needed only until the tickets that this leader has never seen have expired. */
  private final Set<Long> cancelledTickets = new HashSet<>();

  private final Map<String, SequencedMap<Long, Waiter>> queuesByTable = new HashMap<>();

  private static final class Waiter {
    long pollNanos;
    boolean isLoad;
    boolean isProposed;
    long ticket;

    /** Orders the loads, as in {@link LoadQueue}. */
    long loadPosition;
  }

  LockWaiters(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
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
    queuesByTable
            .computeIfAbsent(table, _ -> new LinkedHashMap<>())
            .computeIfAbsent(requestId, _ -> new Waiter())
            .pollNanos =
        nanoClock.getAsLong();
  }

  /** Like {@link #recordWaiter}. A load that has waited before moves ahead of the later loads. */
  synchronized void recordLoad(String table, BeginLoadRequest request, Catalog catalog) {
    long requestId = request.getRequestId();
    recordWaiter(table, requestId);
    renewTicket(request.getTicket());
    Map<Long, Waiter> queue = getQueue(table);
    Waiter load = requireNonNull(queue.get(requestId));
    load.loadPosition =
        LoadQueue.findEntry(catalog, request.getTicket())
            .map(QueuedLoad::getPosition)
            .orElse(load.isLoad ? load.loadPosition : catalog.state().getPosition());
    load.isLoad = true;
    load.ticket = request.getTicket();
    Iterator<Long> orderedLoadIds =
        queue.entrySet().stream()
            .filter(waiter -> waiter.getValue().isLoad)
            .sorted(Comparator.comparingLong(waiter -> waiter.getValue().loadPosition))
            .map(Map.Entry::getKey)
            .iterator();
    SequencedMap<Long, Waiter> ordered = new LinkedHashMap<>();
    queue.forEach((id, waiter) -> {
      long orderedId = waiter.isLoad ? orderedLoadIds.next() : id;
      ordered.put(orderedId, requireNonNull(queue.get(orderedId)));
    });
    queuesByTable.put(table, ordered);
  }

  public synchronized void renewTicket(long ticket) {
    renewalNanosByTicket.values().removeIf(this::hasTicketExpired);
    renewalNanosByTicket.put(ticket, nanoClock.getAsLong());
    cancelledTickets.removeIf(cancelled -> cancelled == ticket || hasTicketExpired(startNanos));
  }

  /** A load that has been rejected or has given up keeps its entry, but does not return. */
  public synchronized void cancelTicket(long ticket) {
    renewalNanosByTicket.remove(ticket);
    cancelledTickets.add(ticket);
  }

  /**
   * Whether a queued load that precedes {@code request} has not asked this leader for the lock, but
   * may still do so. Those that have asked are ordered among the waiters.
   */
  synchronized boolean expectsEarlierLoad(String table, BeginLoadRequest request, Catalog catalog) {
    List<Long> tickets = LoadQueue.listEarlierTickets(catalog, request);
    if (tickets.isEmpty()) {
      return false;
    }
    removeExpiredWaiters();
    Set<Long> waitingTickets =
        getQueue(table).values().stream().map(waiter -> waiter.ticket).collect(Collectors.toSet());
    return tickets.stream()
        .anyMatch(ticket ->
            !waitingTickets.contains(ticket)
                && !cancelledTickets.contains(ticket)
                && !hasTicketExpired(renewalNanosByTicket.getOrDefault(ticket, startNanos)));
  }

  private boolean hasTicketExpired(long renewalNanos) {
    return nanoClock.getAsLong() - renewalNanos > TICKET_DURATION.toNanos();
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
