package dev.fdrepair.sql.session;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Executes the row changes of one statement. Each method returns the number that applied.
 *
 * @param statementCut the table in the state of the statement's other reads, if it has one
 * @param columnCheck runs after each read, which can reveal added columns
 */
record TableWriter(
    Transaction transaction,
    OpenTable table,
    @Nullable TableView statementCut,
    Runnable columnCheck) {
  /** Lets the shard evaluate the conditions, in one atomic write. */
  int writeChanges(List<RowChange> changes) {

    List<Mutation> mutations = new ArrayList<>();
    for (RowChange change : changes) {
      Mutation mutation = change.toMutation(table.columns().getSchema());
      mutations.add(change.kind() == RowChange.Kind.INSERT ? mutation : mutation.orSkip());
    }
    WriteResult result = table.table().writeAll(mutations);
    if (!result.isApplied()) {
      throw changes.get(result.unmatchedMutations().getLast()).createDuplicateKeyError();
    }
    return changes.size() - result.unmatchedMutations().size();
  }

  /**
   * Evaluates the conditions here, and adds the changes that apply to the pending writes. The shard
   * evaluates those again at the commit. If it {@code confirmsColumns}, it reads at least one row.
   */
  int bufferChanges(List<RowChange> changes, boolean confirmsColumns) {
    PendingWrites writes = transaction.getWrites();
    List<Key> keys =
        changes.stream()
            .filter(change -> change.kind() != RowChange.Kind.PUT)
            .map(RowChange::key)
            .distinct()
            .toList();
    if (keys.isEmpty() && confirmsColumns && !changes.isEmpty()) {
      var _ =
          table.fetchRow(
              changes.getFirst().key(), table.columns().getSchema().getKeyNames().getFirst());
      columnCheck.run();
    }
    Map<Key, Row> storedRows = fetchRows(keys);
    int appliedCount = 0;
    List<RowChange> skippedChanges = new ArrayList<>();
    Set<Key> changedKeys = new HashSet<>();
    for (RowChange change : changes) {
      if (change.appliesTo(
          table.columns(),
          writes.applyChanges(table, change.key(), storedRows.get(change.key())))) {
        writes.addChange(table, change);
        appliedCount++;
        changedKeys.add(change.key());
      } else if (change.kind() == RowChange.Kind.INSERT) {
        throw createDuplicateKeyError(change);
      } else {

        skippedChanges.add(change);
      }
    }
    // The condition of an upsert's other change covers the row.
    skippedChanges.removeIf(change -> changedKeys.contains(change.key()));
    skippedChanges.forEach(change -> transaction.getSkippedChanges().addChange(table, change));
    return appliedCount;
  }

  /** Throws 40001 instead if the row is of a pinned version that has ended. */
  SqlException createDuplicateKeyError(RowChange insertion) {
    if (transaction.getVersions().findPinnedView(table).isPresent()) {
      // An outdated version keeps rows that have since been deleted.
      transaction.checkCurrent(table);
    }
    return insertion.createDuplicateKeyError();
  }

  /** Returns those of {@code keys} whose rows exist after the pending writes. */
  Set<Key> findExistingKeys(List<Key> keys) {
    return selectExistingKeys(keys, fetchRows(keys));
  }

  /** Like {@link #findExistingKeys}, for rows that have been fetched. */
  Set<Key> selectExistingKeys(List<Key> keys, Map<Key, Row> storedRows) {
    return keys.stream()
        .filter(
            key -> transaction.getWrites().applyChanges(table, key, storedRows.get(key)) != null)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** A write does not pin a version, so a pass cannot fail a transaction that has no SELECT. */
  private Map<Key, Row> fetchRows(List<Key> keys) {
    if (keys.isEmpty()) {
      return Map.of();
    }
    TableView view =
        statementCut != null
            ? statementCut
            : transaction.getVersions().findPinnedView(table).orElse(null);
    Map<Key, Row> rows;
    if (view != null) {
      rows = view.getAll(keys);
    } else {
      rows = keys.size() == 1 ? table.fetchRow(keys.getFirst()) : table.table().getAll(keys);
    }
    columnCheck.run();
    return rows;
  }
}
