package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.row.MergedRow;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for a group of a rule and one of its values, the rows of one shard that owe that
 * combination to a load, and those that owe it to a later pass.
 */
public final class SupportCounter {
  private SupportCounter() {}

  /** Reads the load's changes and the later logs, so it belongs in a task. */
  public static HashCounts countSupport(UndoneLoad load) {
    var counts = new HashCounts(load.getFiles());
    try {
      load.forEachChange(change -> addLoadedRow(load, change, counts), () -> {});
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

  private static void addLoadedRow(UndoneLoad load, KeyChange change, HashCounts counts) {
    boolean isInsert = change.type() == StoredRowChange.Type.INSERT;
    if (!isInsert && change.type() != StoredRowChange.Type.UPDATE) {
      return;
    }
    var changedColumns = new BitSet();
    Map<Integer, RowChange.ChangedCell> cellsByColumn = new HashMap<>();
    for (RowChange.ChangedCell cell : change.cells()) {
      cellsByColumn.put(cell.column(), cell);
      changedColumns.set(cell.column());
    }
    List<Dependency> dependencies =
        load.getDependencies().stream()
            .filter(dependency ->
                isInsert
                    || changedColumns.get(dependency.dependent())
                    || dependency.hasDeterminantIn(changedColumns))
            .toList();
    MergedRow row = dependencies.isEmpty() ? null : load.findLoadedRow(change.key());
    if (row == null) {
      return;
    }
    Map<Integer, Optional<Value>> loadedValues = new HashMap<>();
    cellsByColumn.forEach(
        (column, cell) -> loadedValues.put(column, Optional.ofNullable(cell.newValue())));
    IntFunction<@Nullable Value> loadedCells =
        column ->
            loadedValues
                .computeIfAbsent(
                    column,
                    _ -> Optional.ofNullable(findValueAt(row, column, load.getCommit().time())))
                .orElse(null);
    // The groups of a pass are those after its own rewrites of the determinants.
    IntFunction<@Nullable Value> determinantCells =
        column -> isRewritten(row, column) ? row.getValue(column) : loadedCells.apply(column);
    for (Dependency dependency : dependencies) {
      counts.add(
          dependency.hashGroupValue(determinantCells, loadedCells.apply(dependency.dependent())),
          1);
    }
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
