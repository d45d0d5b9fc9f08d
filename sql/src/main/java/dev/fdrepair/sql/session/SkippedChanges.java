package dev.fdrepair.sql.session;

import com.google.common.collect.Multimaps;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The changes by key that a transaction has skipped without requiring a table version. No shard
 * checks their conditions at the commit, so a pass or a load could otherwise precede the
 * transaction in the rows that it writes, and follow it in these.
 */
final class SkippedChanges {
  private static final long ENTRY_OVERHEAD_BYTES = 500;

  private final PendingWrites writes;
  private final ReadVersions versions;
  private final List<Entry> entries = new ArrayList<>();

  /**
   * @param earlierChangeCount the pending changes of the same row that precede {@code change}
   * @param totalBytes the heap of this entry and all earlier ones
   */
  private record Entry(
      OpenTable table, RowChange change, int earlierChangeCount, long totalBytes) {}

  SkippedChanges(PendingWrites writes, ReadVersions versions) {
    this.writes = writes;
    this.versions = versions;
  }

  int size() {
    return entries.size();
  }

  long estimateHeapBytes() {
    return entries.isEmpty() ? 0 : entries.getLast().totalBytes();
  }

  void addChange(OpenTable table, RowChange change) {
    if (versions.findFirstView(table).isPresent()) {
      return;
    }
    entries.add(
        new Entry(
            table,
            change,
            writes.getChangesByKey(table).get(change.key()).size(),
            estimateHeapBytes()
                + ENTRY_OVERHEAD_BYTES
                + change.getByteCount(table.columns().getSchema())));
    if (estimateHeapBytes() > RowLimits.MAX_WRITE_BYTES) {
      // The transaction requires a version from now on, so the entries stop growing.
      confirmChanges();
    }
  }

  void truncate(int newSize) {
    entries.subList(newSize, entries.size()).clear();
  }

  /**
   * Makes the transaction require the current versions of the changes' tables, and throws 40001 if
   * one of those is new and would not have skipped a change.
   */
  void confirmChanges() {
    for (List<Entry> tableEntries :
        Multimaps.asMap(Multimaps.index(entries, entry -> entry.table().getId())).values()) {
      OpenTable table = tableEntries.getFirst().table();
      try (TableView view = versions.openView(table, /* keepsPin= */ false)) {
        // The handle was opened before the changes' rows were read.
        if (view.getVersion() != table.table().getDescriptor().getVersion()) {
          Map<Key, Row> storedRows =
              view.getAll(
                  tableEntries.stream().map(entry -> entry.change().key()).distinct().toList());
          if (tableEntries.stream().anyMatch(entry -> isApplicable(entry, storedRows))) {
            throw new WriteConflictException();
          }
        }
      } catch (FdRepairException failure) {
        throw SqlException.translateMissingTable(failure, table.getName());
      }
    }
  }

  private boolean isApplicable(Entry entry, Map<Key, Row> storedRows) {
    Key key = entry.change().key();
    Row storedRow = storedRows.get(key);
    return entry
        .change()
        .appliesTo(
            entry.table().columns(),
            RowChange.applyAll(
                writes
                    .getChangesByKey(entry.table())
                    .get(key)
                    .subList(0, entry.earlierChangeCount()),
                entry.table().columns().getSchema(),
                storedRow == null ? null : storedRow.values()));
  }
}
