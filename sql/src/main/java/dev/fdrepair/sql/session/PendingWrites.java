package dev.fdrepair.sql.session;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction will do at its commit: either one atomic write, or one operation (a COPY,
 * CREATE TABLE or DROP TABLE).
 */
final class PendingWrites {
  private final Map<Long, TableChanges> changesByTableId = new LinkedHashMap<>();

  /** The table of each change, in order. */
  private final List<TableChanges> changedTables = new ArrayList<>();

  private @Nullable Runnable operation;

  private record TableChanges(ChangeSet inOrder, ListMultimap<Key, RowChange> byKey) {}

  /** Returns the position to which {@link #truncate} returns. */
  int size() {
    return operation == null ? changedTables.size() : 1;
  }

  long estimateHeapBytes() {
    return changesByTableId.isEmpty()
        ? 0
        : streamChangeSets().mapToLong(ChangeSet::estimateHeapBytes).sum();
  }

  void addChange(OpenTable table, RowChange change) {
    long byteCount =
        streamChangeSets().mapToLong(ChangeSet::getByteCount).sum()
            + change.getByteCount(table.columns().getSchema());
    try {
      ChangeSet.checkChangeCount(size() + 1L);
      ChangeSet.checkByteCount(byteCount);
    } catch (SqlException | FdRepairException limit) {
      throw new TransactionLimitException(SqlException.from(limit));
    }
    TableChanges changes =
        changesByTableId.computeIfAbsent(
            table.getId(),
            _ ->
                new TableChanges(
                    new ChangeSet(table),
                    MultimapBuilder.linkedHashKeys().arrayListValues().build()));
    changes.inOrder().addChange(change);
    changes.byKey().put(change.key(), change);
    changedTables.add(changes);
  }

  void setOperation(Runnable newOperation) {
    if (size() > 0) {
      throw createOperationError();
    }
    operation = newOperation;
  }

  /** Refuses to access a table after an operation, whose effect the access would not see. */
  void checkNoOperation() {
    if (operation != null) {
      throw createOperationError();
    }
  }

  /** Returns a view that later changes may alter. */
  ListMultimap<Key, RowChange> getChangesByKey(OpenTable table) {
    TableChanges changes = changesByTableId.get(table.getId());
    return changes == null ? ImmutableListMultimap.of() : changes.byKey();
  }

  /** Returns {@code storedRow} after the pending changes, or null if it then does not exist. */
  @Nullable List<@Nullable Value> applyChanges(OpenTable table, Key key, @Nullable Row storedRow) {
    return RowChange.applyAll(
        getChangesByKey(table).get(key),
        table.columns().getSchema(),
        storedRow == null ? null : storedRow.values());
  }

  /**
   * Runs the operation, or passes the changes to {@code writer}. Every condition must still hold.
   */
  void commit(Function<List<ChangeSet>, WriteResult> writer) {
    if (operation != null) {
      operation.run();
    } else if (!writer.apply(streamChangeSets().toList()).isApplied()) {
      throw new WriteConflictException();
    }
  }

  void truncate(int newSize) {
    if (newSize == 0) {
      changesByTableId.clear();
      changedTables.clear();
      operation = null;
    }
    while (changedTables.size() > newSize) {
      TableChanges changes = changedTables.removeLast();
      changes.byKey().get(changes.inOrder().removeLastChange().key()).removeLast();
      if (changes.byKey().isEmpty()) {
        changesByTableId.remove(changes.inOrder().getTable().getId());
      }
    }
  }

  private Stream<ChangeSet> streamChangeSets() {
    return changesByTableId.values().stream().map(TableChanges::inOrder);
  }

  private static SqlException createOperationError() {
    return SqlException.ofUnsupported(
        "a transaction that combines COPY FROM, CREATE TABLE or DROP TABLE with another write or a later read",
        "commit each by itself: use autocommit, and for a batch SET fdrepair.atomic_batches = off");
  }
}
