package dev.fdrepair.sql.session;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.env.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The table versions that a transaction reads. Each is pinned by the first read of its table. */
final class PinnedVersions {
  private final Scheduler scheduler;

  /** Futures, so that a pin is also released if the statement was cancelled while it waited. */
  private final Map<Long, CompletableFuture<TableView>> viewsByTableId = new HashMap<>();

  PinnedVersions(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return viewsByTableId.isEmpty();
  }

  boolean isPinned(OpenTable table) {
    CompletableFuture<TableView> view = viewsByTableId.get(table.getId());
    return view != null && !view.isCompletedExceptionally();
  }

  TableView pinVersion(OpenTable table) {
    if (!isPinned(table)) {
      viewsByTableId.put(table.getId(), table.table().pinVersionAsync());
    }
    return scheduler.await(requireNonNull(viewsByTableId.get(table.getId())));
  }

  void releaseAll() {
    for (CompletableFuture<TableView> view : viewsByTableId.values()) {
      var _ = view.thenAccept(TableView::close);
    }
    viewsByTableId.clear();
  }

  /** Returns the table with {@code tableId} at its pinned version, or at any if none is pinned. */
  ExpectedTable getExpectedTable(long tableId) {
    CompletableFuture<TableView> view = viewsByTableId.get(tableId);
    boolean isPinned = view != null && view.state() == Future.State.SUCCESS;
    return new ExpectedTable(tableId, isPinned ? requireNonNull(view).resultNow().getVersion() : 0);
  }
}
