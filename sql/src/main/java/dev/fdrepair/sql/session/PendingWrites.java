package dev.fdrepair.sql.session;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction will do at its commit: either one atomic write, or one operation (a COPY,
 * CREATE TABLE or DROP TABLE).
 */
final class PendingWrites {
  private final ListMultimap<Key, RowChange> changesByKey =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private @Nullable ChangeSet changes;
  private @Nullable Runnable operation;

  /** Returns the position to which {@link #truncate} returns. */
  int size() {
    return operation == null ? changesByKey.size() : 1;
  }

  long estimateHeapBytes() {
    return changes == null ? 0 : changes.estimateHeapBytes();
  }

  void addChange(OpenTable table, RowChange change) {
    if (changes == null) {
      changes = new ChangeSet(table);
    } else if (!writesTo(table)) {

      throw SqlException.ofUnsupported(
          "a transaction that writes to several tables", ChangeSet.AUTOCOMMIT_ADVICE);
    }
    changes.addChange(change);
    changesByKey.put(change.key(), change);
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
    return writesTo(table) ? changesByKey : ImmutableListMultimap.of();
  }

  /** Returns {@code storedRow} after the pending changes, or null if it then does not exist. */
  @Nullable List<@Nullable Value> applyChanges(OpenTable table, Key key, @Nullable Row storedRow) {
    List<@Nullable Value> row = storedRow == null ? null : storedRow.values();
    return writesTo(table)
        ? RowChange.applyAll(changesByKey.get(key), table.columns().getSchema(), row)
        : row;
  }

  /**
   * Runs the operation, or passes the changes to {@code writer}. Every condition must still hold.
   */
  void commit(BiFunction<OpenTable, List<Mutation>, WriteResult> writer) {
    if (operation != null) {
      operation.run();
    } else if (changes != null) {
      Schema schema = changes.getTable().columns().getSchema();
      // A view, so that only one mutation at a time has an object per cell.
      List<Mutation> mutations =
          Lists.transform(changes.getChanges(), change -> change.toMutation(schema));
      if (!writer.apply(changes.getTable(), mutations).isApplied()) {
        throw new WriteConflictException();
      }
    }
  }

  void truncate(int newSize) {
    if (newSize == 0) {
      changesByKey.clear();
      changes = null;
      operation = null;
    }
    while (changes != null && size() > newSize) {
      changesByKey.get(changes.removeLastChange().key()).removeLast();
    }
  }

  private boolean writesTo(OpenTable table) {
    return changes != null && changes.getTable().getId() == table.getId();
  }

  private static SqlException createOperationError() {
    return SqlException.ofUnsupported(
        "a transaction that combines COPY FROM, CREATE TABLE or DROP TABLE with another write or a later read",
        ChangeSet.AUTOCOMMIT_ADVICE);
  }
}
