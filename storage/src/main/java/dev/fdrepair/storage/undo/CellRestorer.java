package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.undo.SpreadFinder.LoggedCell;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes the entries that undo a load in the cells of one row that stays. An instance computes
 * them once, on one thread.
 */
final class CellRestorer {
  private final UndoneLoad load;
  private final List<Value> key;
  private final MergedRow row;
  private final long[] writePositions;

  /** The row's rewrites and resolutions since the load, in order. */
  private final List<LaterRewrite> rewrites = new ArrayList<>();

  /** The cells that return to a value from before the load. */
  private final BitSet retractedColumns = new BitSet();

  /** The cells that the load changed, and that somebody has since given another value. */
  private final BitSet overwrittenColumns = new BitSet();

  private long skippedCellCount;

  private record LaterRewrite(UndoneLoad.LaterLog pass, CellRewrite rewrite) {}

  CellRestorer(UndoneLoad load, List<Value> key, MergedRow row, WriteResolver.RowWrites writes) {
    this.load = load;
    this.key = key;
    this.row = row;
    this.writePositions = writes.positions();
    // A patch advances this position too, also if it inserts the row again without its history.
    if (row.getHistory().getWritePosition() > load.getCommit().position()) {
      readRewrites(writes.undoneChanges());
    }
  }

  /**
   * Omits the rewrites that an undo has reverted, also together with the load that they replaced.
   */
  private void readRewrites(List<WriteResolver.UndoneChange> undoneChanges) {
    for (UndoneLoad.LaterLog later : load.getLaterLogs()) {
      removeReplacedRewrites(undoneChanges, later.log().getOperationId());
      for (LogEntry entry : later.log().findEntries(key)) {
        RewriteReason reason = entry.rewrite().reason();
        if (entry.superseded() || !entry.rewrite().isLogged()) {
          continue;
        }
        if (reason.isRepair() || reason == RewriteReason.RESOLVE) {
          rewrites.add(new LaterRewrite(later, entry.rewrite()));
        } else if (reason == RewriteReason.UNDO) {
          removeRevertedRewrites(entry.rewrite());
        }
      }
    }
    removeReplacedRewrites(undoneChanges, Long.MAX_VALUE);
  }

  /** Removes the rewrites of the loaded values that were undone before {@code operationId}. */
  private void removeReplacedRewrites(
      List<WriteResolver.UndoneChange> undoneChanges, long operationId) {
    for (WriteResolver.UndoneChange change : undoneChanges) {
      rewrites.removeIf(later ->
          change.undoId() < operationId
              && later.rewrite().column() == change.column()
              && later.pass().log().getMarkerPosition() > change.position()
              && later.pass().log().getOperationId() < change.undoId());
    }
  }

  private void removeRevertedRewrites(CellRewrite undo) {
    Value value = undo.oldValue();
    for (int index = rewrites.size() - 1;
        index >= 0 && !Objects.equals(value, undo.newValue());
        index--) {
      CellRewrite rewrite = rewrites.get(index).rewrite();
      if (rewrite.column() == undo.column() && Objects.equals(rewrite.newValue(), value)) {
        value = rewrite.oldValue();
        rewrites.remove(index);
      }
    }
  }

  /**
   * Returns the entries in column order.
   *
   * @param deletionTime not 0 if {@code loadedCells} are those of a row that replaced a deleted one
   */
  Collection<CellRewrite> restoreCells(
      List<ChangedCell> loadedCells, Set<LoggedCell> spreadCells, long deletionTime) {
    Map<Integer, CellRewrite> entries = new TreeMap<>();
    BitSet reviewedColumns = findReviewedColumns(loadedCells);
    for (ChangedCell cell : loadedCells) {
      int column = cell.column();
      Value value = row.getValue(column);
      if (writePositions[column] > load.getCommit().position()) {
        skippedCellCount++;
        overwrittenColumns.set(column, !Objects.equals(value, cell.newValue()));
      } else if (reviewedColumns.get(column)) {
        skippedCellCount++;
      } else {
        retractedColumns.set(column);
        // A pass can have restored the value, and its undo must not write the load's again.
        if (!Objects.equals(value, cell.oldValue()) || isRewritten(column)) {
          entries.put(
              column,
              UndoEntries.createEntry(
                  key, column, value, cell.oldValue(), RewriteReason.UNDO_UPDATE, deletionTime));
        }
      }
    }
    var decidedColumns = (BitSet) retractedColumns.clone();
    loadedCells.forEach(cell ->
        decidedColumns.set(
            cell.column(),
            decidedColumns.get(cell.column()) || reviewedColumns.get(cell.column())));
    Set<LaterRewrite> consequences = selectConsequences(spreadCells);
    rewrites.stream()
        .mapToInt(later -> later.rewrite().column())
        .distinct()
        .filter(column -> !decidedColumns.get(column))
        .forEach(column ->
            revertRewrites(column, consequences).ifPresent(entry -> entries.put(column, entry)));
    return entries.values();
  }

  long getSkippedCellCount() {
    return skippedCellCount;
  }

  /**
   * Returns the loaded cells whose value a reviewer has confirmed or chosen. A confirmed cell keeps
   * its determinants, because restoring one would end the exception and mix two versions of the
   * row.
   */
  private BitSet findReviewedColumns(List<ChangedCell> loadedCells) {
    var columns = new BitSet();
    for (ChangedCell cell : loadedCells) {
      ExemptionMark exception = findException(cell.column());
      if (exception != null) {
        columns.set(cell.column());
        exception.determinantColumns().forEach(columns::set);
      }
    }
    var restoredColumns = new BitSet();
    loadedCells.stream()
        .mapToInt(ChangedCell::column)
        .filter(
            column -> !columns.get(column) && writePositions[column] <= load.getCommit().position())
        .forEach(restoredColumns::set);
    // A resolution is that of a group, so it does not hold for a row that the undo takes out of it.
    restoredColumns.stream()
        .filter(this::isResolved)
        .filter(column ->
            load.getDependencies().stream()
                .noneMatch(dependency ->
                    dependency.dependent() == column
                        && dependency.hasDeterminantIn(restoredColumns)))
        .forEach(columns::set);
    return columns;
  }

  private boolean isRewritten(int column) {
    return rewrites.stream().anyMatch(later -> later.rewrite().column() == column);
  }

  private @Nullable ExemptionMark findException(int column) {
    return row.getHistory().hasException() ? row.getCellHistory(column).exception() : null;
  }

  private boolean isResolved(int column) {
    return rewrites.stream()
        .map(LaterRewrite::rewrite)
        .anyMatch(rewrite ->
            rewrite.reason() == RewriteReason.RESOLVE
                && rewrite.column() == column
                && Objects.equals(rewrite.newValue(), row.getValue(column)));
  }

  /** Returns the rewrites that spread a value, and those that followed from a cell of the load. */
  private Set<LaterRewrite> selectConsequences(Set<LoggedCell> spreadCells) {
    Set<LaterRewrite> consequences = new HashSet<>();
    int previousCount = -1;
    while (consequences.size() > previousCount) {
      previousCount = consequences.size();
      for (LaterRewrite later : rewrites) {
        int column = later.rewrite().column();
        var causes = (BitSet) retractedColumns.clone();
        overwrittenColumns.stream()
            .filter(cause -> hadLoadedValue(cause, later.pass()))
            .forEach(causes::set);
        if (spreadCells.contains(new LoggedCell(later.pass().log().getOperationId(), column))
            || load.getDependencies().stream()
                .anyMatch(dependency -> followsFrom(later.rewrite(), dependency, causes))
            || consequences.stream().anyMatch(other -> isPartOfMove(later, other))) {
          consequences.add(later);
          retractedColumns.set(column);
        }
      }
    }
    return consequences;
  }

  /**
   * A row can have voted in other groups before a pass cleared its key, and the log has only the
   * result. The rewrites of the columns that the key determines therefore stay or go with it.
   */
  private boolean isPartOfMove(LaterRewrite later, LaterRewrite move) {
    if (!later.pass().equals(move.pass())
        || !move.rewrite().reason().isRepair()
        || move.rewrite().reason() == RewriteReason.VOTE) {
      return false;
    }
    var columns = new BitSet();
    columns.set(move.rewrite().column());
    for (int count = 0; count < columns.cardinality(); ) {
      count = columns.cardinality();
      load.getDependencies().stream()
          .filter(dependency -> dependency.hasDeterminantIn(columns))
          .forEach(dependency -> columns.set(dependency.dependent()));
    }
    return columns.get(later.rewrite().column());
  }

  /** Whether the snapshot of {@code pass} precedes all later changes of a cell of the load. */
  private boolean hadLoadedValue(int column, UndoneLoad.LaterLog pass) {
    return writePositions[column] > pass.log().getMarkerPosition()
        && row.getCellHistory(column).changes().stream()
            .noneMatch(change ->
                !change.origin().isMadeByPass()
                    && change.time() > load.getCommit().time()
                    && change.time() < pass.time());
  }

  private static boolean followsFrom(CellRewrite rewrite, Dependency dependency, BitSet columns) {
    boolean isVote =
        rewrite.reason() == RewriteReason.VOTE || rewrite.reason() == RewriteReason.RESOLVE;
    return (dependency.dependent() == rewrite.column() && dependency.hasInputIn(columns))
        || (!isVote
            && dependency.determinant().contains(rewrite.column())
            && columns.get(dependency.dependent()));
  }

  /** Reverts the cell's latest rewrites for as long as they are {@code consequences}. */
  private Optional<CellRewrite> revertRewrites(int column, Set<LaterRewrite> consequences) {
    Value value = row.getValue(column);
    for (LaterRewrite later : rewrites.reversed()) {
      if (later.rewrite().column() != column
          || !Objects.equals(later.rewrite().newValue(), value)) {
        continue;
      }
      if (!consequences.contains(later)) {
        break;
      }
      if (writePositions[column] > later.pass().log().getMarkerPosition()
          || findException(column) != null) {
        skippedCellCount++;
        break;
      }
      value = later.rewrite().oldValue();
    }
    return Objects.equals(value, row.getValue(column))
        ? Optional.empty()
        : Optional.of(
            UndoEntries.createEntry(
                key, column, row.getValue(column), value, RewriteReason.UNDO, 0));
  }
}
