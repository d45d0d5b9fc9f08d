package dev.fdrepair.server.controller;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Publishes the local replica's latest catalog and wakes those who await a change. Thread-safe. */
final class CatalogWatch {
  private final Scheduler scheduler;
  private final List<Waiter> waiters = new CopyOnWriteArrayList<>();
  private volatile Catalog catalog = Catalog.EMPTY;

  CatalogWatch(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /**
   * Ignores a catalog that is older than the published one. A replica that restarts replays its
   * log, and a reader that has passed a read barrier must not see those earlier states.
   */
  void publishCatalog(Catalog newCatalog) {
    if (newCatalog.state().getPosition() <= catalog.state().getPosition()) {
      return;
    }
    catalog = newCatalog;
    waiters.forEach(waiter -> waiter.testCatalog(newCatalog));
  }

  /** Wakes the waiters whose conditions depend on more than the catalog. */
  void retestWaiters() {
    waiters.forEach(waiter -> waiter.testCatalog(catalog));
  }

  CompletableFuture<Catalog> awaitCatalog(Predicate<Catalog> condition, Duration timeout) {
    var waiter = new Waiter(condition, new CompletableFuture<>());
    Scheduler.Timer timer = scheduler.schedule(timeout, () -> waiter.result().complete(catalog));
    waiters.add(waiter);
    Futures.onCompletion(
        waiter.result(),
        (_, _) -> {
          timer.cancel();
          waiters.remove(waiter);
        });
    waiter.testCatalog(catalog);
    return waiter.result();
  }

  private record Waiter(Predicate<Catalog> condition, CompletableFuture<Catalog> result) {
    void testCatalog(Catalog catalog) {
      try {
        if (!result.isDone() && condition.test(catalog)) {
          result.complete(catalog);
        }
      } catch (FdRepairException failure) {
        result.completeExceptionally(failure);
      }
    }
  }
}
