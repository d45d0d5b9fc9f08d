package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.QueuedLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The order of the loads that have sent their rows and wait for a lock. Of two loads with one key
 * the later must win, so that order is replicated, and an excluded load returns to its position.
 * The leader enforces it through {@link LockWaiters}.
 */
final class LoadQueue {
  /** Bounds the catalog. Further loads are ordered only in the leader's memory. */
  private static final int MAX_LOAD_COUNT = 4096;

  private LoadQueue() {}

  static boolean hasTicket(Catalog catalog, BeginLoadRequest request) {
    return request.getTicket() != 0
        && request.getTableId() != 0
        && catalog.getClusterVersion().queuesLoads();
  }

  /** Whether {@code request} would get an entry that it lacks. */
  static boolean canAdd(Catalog catalog, BeginLoadRequest request) {
    return hasTicket(catalog, request)
        && findEntry(catalog, request.getTicket()).isEmpty()
        && !hasBegun(catalog, request.getTicket())
        && catalog.state().getQueuedLoadsCount() < MAX_LOAD_COUNT;
  }

  static Optional<QueuedLoad> findEntry(Catalog catalog, long ticket) {
    return catalog.state().getQueuedLoadsList().stream()
        .filter(entry -> entry.getTicket() == ticket)
        .findAny();
  }

  /** Returns the entry of {@code request}, or else one that follows all others. */
  static QueuedLoad getEntry(Catalog catalog, BeginLoadRequest request) {
    return findEntry(catalog, request.getTicket())
        .orElseGet(() ->
            QueuedLoad.newBuilder()
                .setTableId(request.getTableId())
                .setTicket(request.getTicket())
                .setPosition(catalog.state().getPosition())
                .build());
  }

  /** Returns the tickets of the loads that precede {@code request}. */
  static List<Long> listEarlierTickets(Catalog catalog, BeginLoadRequest request) {
    return catalog.state().getQueuedLoadsList().stream()
        .filter(entry -> entry.getTableId() == request.getTableId())
        .map(QueuedLoad::getTicket)
        .takeWhile(ticket -> ticket != request.getTicket())
        .toList();
  }

  /** A delayed command can follow the load's start. */
  static Catalog addLoad(Catalog catalog, QueuedLoad entry) {
    return hasBegun(catalog, entry.getTicket())
        ? catalog
        : insertEntry(
            catalog, entry.toBuilder().setPosition(catalog.state().getPosition()).build());
  }

  private static boolean hasBegun(Catalog catalog, long ticket) {
    return catalog.state().getOperationsMap().values().stream()
        .anyMatch(operation -> operation.getQueueEntry().getTicket() == ticket);
  }

  static Catalog addExcludedLoad(Catalog catalog, OperationRecord member) {
    return member.getIsExcluded() && member.hasQueueEntry()
        ? insertEntry(catalog, member.getQueueEntry())
        : catalog;
  }

  /** The leader begins a load only if the clients of the earlier ones have disappeared. */
  static Catalog removeLoadsUpTo(Catalog catalog, QueuedLoad begun) {
    return replaceEntries(
        catalog,
        catalog.state().getQueuedLoadsList().stream()
            .filter(entry ->
                entry.getTableId() != begun.getTableId()
                    || entry.getPosition() > begun.getPosition()));
  }

  /** It also removes the entries of dropped tables. */
  private static Catalog insertEntry(Catalog catalog, QueuedLoad added) {
    if (findEntry(catalog, added.getTicket()).isPresent()) {
      return catalog;
    }
    Set<Long> tableIds =
        catalog.state().getTablesMap().values().stream()
            .map(table -> table.getTable().getTableId())
            .collect(Collectors.toSet());
    return replaceEntries(
        catalog,
        Stream.concat(catalog.state().getQueuedLoadsList().stream(), Stream.of(added))
            .filter(entry -> tableIds.contains(entry.getTableId()))
            .sorted(Comparator.comparingLong(QueuedLoad::getPosition)));
  }

  private static Catalog replaceEntries(Catalog catalog, Stream<QueuedLoad> entries) {
    return new Catalog(
        catalog.state().toBuilder().clearQueuedLoads().addAllQueuedLoads(entries.toList()).build());
  }
}
