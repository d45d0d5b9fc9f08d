package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.change.ChangeCodec;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for a group of a rule and one of its values, the rows of one shard that owe that
 * combination to a load, and those that owe it to a later pass. An instance counts once.
 */
public final class SupportCounter {
  private final UndoneLoad load;
  private final HashCounts counts;
  private final ChangeIndex deletedRows;
  private boolean hasReadDeletedRows;

  private SupportCounter(UndoneLoad load, HashCounts counts, ChangeIndex deletedRows) {
    this.load = load;
    this.counts = counts;
    this.deletedRows = deletedRows;
  }

  /** Reads the load's changes and the later logs, so it belongs in a task. */
  public static HashCounts countSupport(UndoneLoad load) {
    var counts = new HashCounts(load.getFiles());
    try (var deletedRows = new ChangeIndex(load.getFiles())) {
      load.forEachChange(new SupportCounter(load, counts, deletedRows)::addLoadedRow, () -> {});
      load.forEachLaterVote((later, vote) -> {
        for (long groupValue : load.hashGroupValues(later, vote)) {
          counts.add(hashCopies(groupValue), 1);
          counts.add(hashCopiesOfPass(groupValue, later.log().getOperationId()), 1);
        }
      });
    } catch (RuntimeException failure) {
      counts.close();
      throw failure;
    }
    counts.finish();
    return counts;
  }

  /** Returns the hash that counts the rewrites of all later passes to {@code groupValue}. */
  static long hashCopies(long groupValue) {
    return Hashes.combineHashes(groupValue, 0);
  }

  static long hashCopiesOfPass(long groupValue, long operationId) {
    return Hashes.combineHashes(groupValue, operationId);
  }

  private void addLoadedRow(KeyChange change) {
    boolean isInsert = change.type() == StoredRowChange.Type.INSERT;
    if (!isInsert && change.type() != StoredRowChange.Type.UPDATE) {
      return;
    }
    var changedColumns = new BitSet();
    Map<Integer, Optional<Value>> loadedValues = new HashMap<>();
    for (RowChange.ChangedCell cell : change.cells()) {
      changedColumns.set(cell.column());
      loadedValues.put(cell.column(), Optional.ofNullable(cell.newValue()));
    }
    List<Dependency> dependencies =
        load.getDependencies().stream()
            .filter(dependency ->
                isInsert
                    || changedColumns.get(dependency.dependent())
                    || dependency.hasDeterminantIn(changedColumns))
            .toList();
    if (dependencies.isEmpty()) {
      return;
    }
    MergedRow row = load.findLoadedRow(change.key());
    if (row == null) {
      addDeletedRow(change.key(), dependencies, loadedValues);
      return;
    }
    IntFunction<@Nullable Value> loadedCells =
        column ->
            loadedValues
                .computeIfAbsent(
                    column,
                    _ -> Optional.ofNullable(findValueAt(row, column, load.getCommit().time())))
                .orElse(null);
    addVotes(
        dependencies,
        column -> isRewritten(row, column) ? row.getValue(column) : loadedCells.apply(column),
        loadedCells);
  }

  /** The record has no history, so the logs tell which of the row's values are those of passes. */
  private void addDeletedRow(
      List<Value> key, List<Dependency> dependencies, Map<Integer, Optional<Value>> loadedValues) {
    StoredRowChange deletion = findDeletion(key);
    if (deletion == null) {
      return;
    }
    Map<Integer, Optional<Value>> rewrittenValues = new HashMap<>();
    for (UndoneLoad.LaterLog later : load.getLaterLogs()) {
      for (LogEntry entry : later.log().findEntries(key)) {
        CellRewrite rewrite = entry.rewrite();
        if (!entry.superseded()
            && rewrite.isLogged()
            && (rewrite.reason().isRepair() || rewrite.reason() == RewriteReason.RESOLVE)) {
          loadedValues.putIfAbsent(rewrite.column(), Optional.ofNullable(rewrite.oldValue()));
          rewrittenValues.put(rewrite.column(), Optional.ofNullable(rewrite.newValue()));
        }
      }
    }
    ChangeCodec.decodeCells(deletion)
        .forEach(
            cell -> loadedValues.putIfAbsent(cell.column(), Optional.ofNullable(cell.oldValue())));
    loadedValues.forEach(rewrittenValues::putIfAbsent);
    addVotes(
        dependencies,
        column -> rewrittenValues.getOrDefault(column, Optional.empty()).orElse(null),
        column -> loadedValues.getOrDefault(column, Optional.empty()).orElse(null));
  }

  /**
   * The groups of a pass are those after its own rewrites, so they differ from the loaded cells.
   */
  private void addVotes(
      List<Dependency> dependencies,
      IntFunction<@Nullable Value> determinantCells,
      IntFunction<@Nullable Value> loadedCells) {
    for (Dependency dependency : dependencies) {
      counts.add(
          dependency.hashGroupValue(determinantCells, loadedCells.apply(dependency.dependent())),
          1);
    }
  }

  /** Returns null if no repair has seen the deleted row. */
  private @Nullable StoredRowChange findDeletion(List<Value> key) {
    if (!hasReadDeletedRows) {
      hasReadDeletedRows = true;
      load.getChanges()
          .forEachDeletionAfterRepair(
              load.getCommit().position(),
              change -> deletedRows.addChange(ChangeCodec.decodeKey(change), change));
      deletedRows.finish();
    }
    return deletedRows.findChange(PrimaryKey.of(key));
  }

  private static boolean isRewritten(MergedRow row, int column) {
    return row.getHistory().hasChanges(column)
        && row.getCellHistory(column).getOrigin().isMadeByPass();
  }

  /** Returns the cell's value at the logical {@code time}, as far as its history has it. */
  private static @Nullable Value findValueAt(MergedRow row, int column, long time) {
    Value value = row.getValue(column);
    if (row.getHistory().hasChanges(column)) {
      for (CellChange change : row.getCellHistory(column).changes()) {
        value = change.time() > time ? change.oldValue() : value;
      }
    }
    return value;
  }
}
