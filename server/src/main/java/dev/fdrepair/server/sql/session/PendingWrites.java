package dev.fdrepair.server.sql.session;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction will do at its commit: either one atomic write of rows that have the same
 * partition key, or one operation (a COPY, CREATE TABLE or DROP TABLE).
 */
final class PendingWrites {
  private static final String ADVICE =
      "commit each write by itself: use autocommit, and for a batch SET fdrepair.atomic_batches = off";

  private final List<RowChange> changes = new ArrayList<>();
  private final ListMultimap<Key, RowChange> changesByKey =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private long byteCount;
  private @Nullable OpenTable table;
  private @Nullable Runnable operation;

  /**
   * Refuses different partition keys even if they hash to one shard, so that the number of shards
   * does not decide whether a statement is accepted.
   */
  static void checkSamePartition(OpenTable table, RowChange first, List<RowChange> changes) {
    Schema schema = table.columns().getSchema();
    for (RowChange change : changes) {
      if (!change.getPartitionKey(schema).equals(first.getPartitionKey(schema))) {
        throw SqlException.ofUnsupported(
            "an atomic write of rows that differ in the partition key "
                + table.columns().getNames(schema.partitionColumns()),
            "use COPY, or " + ADVICE);
      }
    }
  }

  /** Returns the position to which {@link #truncate} returns. */
  int size() {
    return operation == null ? changes.size() : 1;
  }

  void addChange(OpenTable target, RowChange change) {
    if (table != null) {
      if (table.getId() != target.getId()) {
        throw SqlException.ofUnsupported("a transaction that writes to several tables", ADVICE);
      }
      checkSamePartition(target, changes.getFirst(), List.of(change));
    }
    RowLimits.checkLimit(
        "the number of writes in the transaction",
        changes.size() + 1L,
        RowLimits.MAX_MUTATIONS_PER_WRITE);
    RowLimits.checkLimit(
        "the size of the transaction in bytes",
        byteCount + change.getByteCount(),
        RowLimits.MAX_WRITE_BYTES);
    table = target;
    changes.add(change);
    changesByKey.put(change.key(), change);
    byteCount += change.getByteCount();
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

  Set<Key> getChangedKeys(OpenTable target) {
    return table != null && table.getId() == target.getId() ? changesByKey.keySet() : Set.of();
  }

  /** Returns {@code storedRow} after the pending changes, or null if it then does not exist. */
  @Nullable List<@Nullable Value> applyChanges(OpenTable target, Key key, @Nullable Row storedRow) {
    List<@Nullable Value> row = storedRow == null ? null : storedRow.values();
    if (getChangedKeys(target).contains(key)) {
      for (RowChange change : changesByKey.get(key)) {
        row = change.applyTo(target.columns().getSchema(), row);
      }
    }
    return row;
  }

  /**
   * Runs the operation, or passes the changes to {@code writer}. Every condition must still hold.
   */
  void commit(BiFunction<OpenTable, List<Mutation>, WriteResult> writer) {
    if (operation != null) {
      operation.run();
    } else if (table != null) {
      Schema schema = table.columns().getSchema();
      if (!writer
          .apply(table, changes.stream().map(change -> change.toMutation(schema)).toList())
          .isApplied()) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to concurrent update; nothing was written");
      }
    }
  }

  void truncate(int newSize) {
    while (changes.size() > newSize) {
      RowChange change = changes.removeLast();
      changesByKey.get(change.key()).removeLast();
      byteCount -= change.getByteCount();
    }
    if (newSize == 0) {
      table = null;
      operation = null;
    }
  }

  private static SqlException createOperationError() {
    return SqlException.ofUnsupported(
        "a transaction that combines COPY FROM, CREATE TABLE or DROP TABLE with another write or a later read",
        ADVICE);
  }
}
