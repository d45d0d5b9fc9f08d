package dev.fdrepair.sql.session;

import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.table.TableView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * The table versions that a transaction has read. Each statement pins the current version, unless
 * the transaction keeps the first one pinned. Versions only rise, so if a table's first version is
 * still current at the commit, then every statement has read that version.
 */
final class ReadVersions {
  /** These views may be closed. They still name their versions. */
  private final Map<Long, TableView> firstViewsByTableId = new HashMap<>();

  private final Map<Long, TableView> pinnedViewsByTableId = new HashMap<>();

  boolean isEmpty() {
    return firstViewsByTableId.isEmpty();
  }

  /** Returns the view whose writes require the first version of {@code table} that was read. */
  Optional<TableView> findFirstView(OpenTable table) {
    return Optional.ofNullable(firstViewsByTableId.get(table.getId()));
  }

  /** Returns the view that stays pinned until the transaction ends. */
  Optional<TableView> findPinnedView(OpenTable table) {
    return Optional.ofNullable(pinnedViewsByTableId.get(table.getId()));
  }

  /**
   * Returns a view for one statement, which must close it.
   *
   * @param keepsPin whether all further statements of the transaction get the same version
   */
  TableView openView(OpenTable table, boolean keepsPin) {
    TableView view = findPinnedView(table).orElse(null);
    if (view == null) {
      view = table.table().pinVersion();
      recordRead(table, view);
      if (!keepsPin) {
        return view;
      }
      pinnedViewsByTableId.put(table.getId(), view);
    }
    return table.table().openView(view.getSelector());
  }

  /** Only a split can have an earlier version than an earlier read. */
  void recordRead(OpenTable table, TableView view) {
    firstViewsByTableId.merge(
        table.getId(), view, BinaryOperator.minBy(Comparator.comparingLong(TableView::getVersion)));
  }

  void releaseAll() {
    pinnedViewsByTableId.values().forEach(TableView::close);
    pinnedViewsByTableId.clear();
    firstViewsByTableId.clear();
  }

  /** Returns the table with {@code tableId} at the first version read, or at any if none was. */
  ExpectedTable getExpectedTable(long tableId) {
    TableView view = firstViewsByTableId.get(tableId);
    return new ExpectedTable(tableId, view == null ? 0 : view.getVersion());
  }
}
