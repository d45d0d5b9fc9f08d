package dev.fdrepair.sql.session;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.WriteResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Executes the row changes of one statement. Each method returns the number that applied. */
record TableWriter(Transaction transaction, OpenTable table) {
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
   * evaluates those again at the commit.
   */
  int bufferChanges(List<RowChange> changes) {
    PendingWrites writes = transaction.getWrites();
    Map<Key, Row> storedRows =
        fetchRows(
            changes.stream()
                .filter(change -> change.kind() != RowChange.Kind.PUT)
                .map(RowChange::key)
                .distinct()
                .toList());
    int appliedCount = 0;
    for (RowChange change : changes) {
      if (change.appliesTo(
          table.columns(),
          writes.applyChanges(table, change.key(), storedRows.get(change.key())))) {
        writes.addChange(table, change);
        appliedCount++;
      } else if (change.kind() == RowChange.Kind.INSERT) {
        if (transaction.getVersions().findPinnedView(table).isPresent()) {
          // An outdated version keeps rows that have since been deleted.
          transaction.checkCurrent(table);
        }
        throw change.createDuplicateKeyError();
      } else {
        transaction.recordSkippedChange();
      }
    }
    return appliedCount;
  }

  /**
   * Returns those of {@code keys} whose rows exist after the pending writes. {@code cut} is the
   * statement's, if it has one.
   */
  Set<Key> findExistingKeys(List<Key> keys, @Nullable TableView cut) {
    Map<Key, Row> storedRows = cut == null ? fetchRows(keys) : cut.getAll(keys);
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
    Optional<TableView> view = transaction.getVersions().findPinnedView(table);
    if (view.isPresent()) {
      return view.get().getAll(keys);
    }
    return keys.size() == 1 ? table.fetchRow(keys.getFirst()) : table.table().getAll(keys);
  }
}
