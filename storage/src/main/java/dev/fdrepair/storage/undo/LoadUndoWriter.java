package dev.fdrepair.storage.undo;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RestoredRowCheck;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.undo.SpreadFinder.LoggedCell;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes one shard's patch of the undo of a load. An instance writes once, on one thread. */
public final class LoadUndoWriter {
  private static final Explanation EXPLANATION =
      new Explanation("restored by the undo of a load", List.of(), 1, List.of());
  private static final int NO_RULE = -1;

  private final UndoneLoad load;
  private final Schema schema;
  private final PatchWriter writer;
  private final RestoredRowCheck sizeCheck;

  /** The writes of undone loads, which protect no cell. */
  private final LongSet undonePositions = new LongOpenHashSet();

  /** The markers at which earlier undos have inserted rows again. */
  private final LongSet restorePositions = new LongOpenHashSet();

  private final LongSet undoneTimes = new LongOpenHashSet();
  private long restoredCellCount;
  private long skippedCellCount;
  private long revertedRewriteCount;
  private long deletedRowCount;
  private long restoredRowCount;
  private long skippedRowCount;

  /**
   * An fsynced patch.
   *
   * @param patch counts the cells of the rows that exist before and after the undo
   * @param revertedRewriteCount those of the restored cells that only a pass had changed
   * @param skippedRowCount the inserted and deleted rows that stay so, because of later writes
   */
  public record Result(
      UndoPatch patch,
      long revertedRewriteCount,
      long deletedRowCount,
      long restoredRowCount,
      long skippedRowCount) {}

  private record LaterRewrite(RewriteLog log, CellRewrite rewrite) {}

  private LoadUndoWriter(UndoneLoad load, PatchWriter writer) {
    this.load = load;
    this.writer = writer;
    schema = load.getFiles().getSchema();
    sizeCheck = new RestoredRowCheck(load.getFiles());
    for (WriteStamp commit : Iterables.concat(load.getUndoneCommits(), List.of(load.getCommit()))) {
      undonePositions.add(commit.position());
      undoneTimes.add(commit.time());
    }
    load.getLaterLogs().stream()
        .filter(load::isLoadUndo)
        .forEach(log -> restorePositions.add(log.getMarkerPosition()));
  }

  /**
   * {@code supportCounter} sums the counts of {@link SupportCounter} over all shards, for each
   * hash.
   */
  public static Result writePatch(UndoneLoad load, UnaryOperator<long[]> supportCounter) {
    SetMultimap<List<Value>, LoggedCell> spreadByKey =
        new SpreadFinder(load, supportCounter).findRewrites();
    try (var writer = new PatchWriter(load.getFiles())) {
      return new LoadUndoWriter(load, writer).writeEntries(spreadByKey);
    }
  }

  private Result writeEntries(SetMultimap<List<Value>, LoggedCell> spreadByKey) {
    load.forEachChange(change -> undoChange(change, spreadByKey.removeAll(change.key())));
    for (List<Value> key : spreadByKey.keySet()) {
      restoreCells(
          key,
          requireNonNull(load.getSnapshot().findRowWithHistory(key)),
          List.of(),
          spreadByKey.get(key));
    }
    sizeCheck.finishRow();
    return new Result(
        new UndoPatch(writer.finish(), restoredCellCount, skippedCellCount),
        revertedRewriteCount,
        deletedRowCount,
        restoredRowCount,
        skippedRowCount);
  }

  private void undoChange(RowChange change, Set<LoggedCell> spreadCells) {
    MergedRow row = load.getSnapshot().findRowWithHistory(change.key());
    List<ChangedCell> cells =
        change.cells().stream()
            .filter(
                cell -> load.includesFile(cell.fileNumber()) && !schema.isKeyColumn(cell.column()))
            .toList();
    if (change.type() == RowChange.Type.DELETE && row == null) {
      restoreRow(change);
    } else if (row == null) {
      skippedCellCount += change.type() == RowChange.Type.UPDATE ? cells.size() : 0;
    } else if (change.type() == RowChange.Type.UPDATE) {
      restoreCells(change.key(), row, cells, spreadCells);
    } else if (change.type() == RowChange.Type.DELETE || isWrittenSinceInsert(row)) {
      skippedRowCount++;
      restoreCells(change.key(), row, List.of(), spreadCells);
    } else if (hasCellOfOtherFile(change, row)) {
      restoreCells(change.key(), row, cells, spreadCells);
    } else {
      deletedRowCount++;
      writer.addRewrite(
          createEntry(
              change.key(),
              schema.keyColumns().getFirst(),
              change.key().getFirst(),
              null,
              RewriteReason.UNDO_INSERT,
              0));
    }
  }

  private void restoreRow(RowChange deletion) {
    Tombstone tombstone =
        load.getSnapshot().getTombstones().findTombstone(PrimaryKey.of(deletion.key()));
    long time = tombstone == null ? load.getCommit().time() : tombstone.stored().getTime();
    if (!undoneTimes.contains(time)) {
      skippedRowCount++;
      return;
    }
    restoredRowCount++;
    for (ChangedCell cell : deletion.cells()) {
      writer.addRewrite(
          createEntry(
              deletion.key(),
              cell.column(),
              null,
              cell.oldValue(),
              RewriteReason.UNDO_DELETE,
              time));
    }
  }

  private boolean isWrittenSinceInsert(MergedRow row) {
    HistoryRecord history = row.getHistory();
    for (int column = 0; column < schema.getColumnCount(); column++) {
      // An undone load hides the position of an earlier write, but not its change.
      if (!undonePositions.contains(history.findWritePosition(column))
          || (history.hasChanges(column)
              && !row.getCellHistory(column).changes().stream()
                  .allMatch(change -> !isLaterWrite(change)))) {
        return true;
      }
    }
    return history.getInsertPosition() != load.getCommit().position();
  }

  /** The undo of another of the load's files clears that file's cells, as a load would. */
  private boolean isLaterWrite(CellChange change) {
    return change.origin() == CellOrigin.LOAD
        ? change.newValue() != null && !undoneTimes.contains(change.time())
        : !change.origin().isMadeByPass();
  }

  private boolean hasCellOfOtherFile(RowChange insert, MergedRow row) {
    return insert.cells().stream()
        .anyMatch(cell ->
            !load.includesFile(cell.fileNumber())
                && !schema.isKeyColumn(cell.column())
                && row.getValue(cell.column()) != null);
  }

  private void restoreCells(
      List<Value> key, MergedRow row, List<ChangedCell> loadedCells, Set<LoggedCell> spreadCells) {
    Map<Integer, CellRewrite> entries = new TreeMap<>();
    var loadedColumns = new BitSet();
    var retractedColumns = new BitSet();
    for (ChangedCell cell : loadedCells) {
      int column = cell.column();
      Value value = row.getValue(column);
      boolean isRestored = hasLoadedValue(row, cell);
      loadedColumns.set(column, isRestored);
      retractedColumns.set(column, isRestored || !Objects.equals(value, cell.newValue()));
      if (!isRestored) {
        skippedCellCount++;
      } else if (!Objects.equals(value, cell.oldValue())) {
        entries.put(
            column, createEntry(key, column, value, cell.oldValue(), RewriteReason.UNDO_UPDATE, 0));
      }
    }
    List<LaterRewrite> rewrites = findLaterRewrites(key, row);
    Set<LaterRewrite> consequences = selectConsequences(rewrites, retractedColumns, spreadCells);
    rewrites.stream()
        .mapToInt(later -> later.rewrite().column())
        .distinct()
        .filter(column -> !loadedColumns.get(column))
        .forEach(column ->
            revertRewrites(key, row, column, rewrites, consequences)
                .ifPresent(entry -> entries.put(column, entry)));
    for (CellRewrite entry : entries.values()) {
      sizeCheck.recordRestoration(
          row,
          createEntry(key, entry.column(), entry.newValue(), entry.oldValue(), entry.reason(), 0));
      writer.addRewrite(entry);
      restoredCellCount++;
      revertedRewriteCount += entry.reason() == RewriteReason.UNDO ? 1 : 0;
    }
  }

  /** Whether the cell has the load's value, or what passes have made of it. */
  private boolean hasLoadedValue(MergedRow row, ChangedCell cell) {
    long writePosition = row.getHistory().findWritePosition(cell.column());
    return writePosition == load.getCommit().position()
        || (isUndone(writePosition)
            && (Objects.equals(row.getValue(cell.column()), cell.newValue())
                || row.getCellHistory(cell.column()).isRewriteOf(cell.newValue())));
  }

  private boolean isUndone(long writePosition) {
    return undonePositions.contains(writePosition) || restorePositions.contains(writePosition);
  }

  private List<LaterRewrite> findLaterRewrites(List<Value> key, MergedRow row) {
    List<LaterRewrite> rewrites = new ArrayList<>();
    if (!load.getLaterLogs().isEmpty()
        && IntStream.range(0, schema.getColumnCount())
            .anyMatch(column -> SupportCounter.isRewritten(row, column))) {
      for (RewriteLog log : load.getLaterLogs()) {
        for (LogEntry entry : log.findEntries(key)) {
          if (!entry.superseded()
              && entry.rewrite().isLogged()
              && entry.rewrite().reason().isRepair()) {
            rewrites.add(new LaterRewrite(log, entry.rewrite()));
          }
        }
      }
    }
    return rewrites;
  }

  /**
   * Returns the rewrites that spread a value, and those that followed from a retracted cell of the
   * row.
   */
  private Set<LaterRewrite> selectConsequences(
      List<LaterRewrite> rewrites, BitSet retractedColumns, Set<LoggedCell> spreadCells) {
    Set<LaterRewrite> consequences = new HashSet<>();
    int previousCount = -1;
    while (consequences.size() > previousCount) {
      previousCount = consequences.size();
      for (LaterRewrite later : rewrites) {
        int column = later.rewrite().column();
        if (spreadCells.contains(new LoggedCell(later.log().getOperationId(), column))
            || load.getDependencies().stream()
                .anyMatch(
                    dependency -> followsFrom(later.rewrite(), dependency, retractedColumns))) {
          consequences.add(later);
          retractedColumns.set(column);
        }
      }
    }
    return consequences;
  }

  private static boolean followsFrom(CellRewrite rewrite, Dependency dependency, BitSet columns) {
    return rewrite.reason() == RewriteReason.VOTE
        ? dependency.dependent() == rewrite.column() && dependency.hasDeterminantIn(columns)
        : dependency.determinant().contains(rewrite.column())
            && columns.get(dependency.dependent());
  }

  /** Reverts the cell's latest rewrites for as long as they are {@code consequences}. */
  private Optional<CellRewrite> revertRewrites(
      List<Value> key,
      MergedRow row,
      int column,
      List<LaterRewrite> rewrites,
      Set<LaterRewrite> consequences) {
    Value value = row.getValue(column);
    long writePosition = row.getHistory().findWritePosition(column);
    for (LaterRewrite later : rewrites.reversed()) {
      if (later.rewrite().column() != column
          || !Objects.equals(later.rewrite().newValue(), value)) {
        continue;
      }
      if (!consequences.contains(later)) {
        break;
      }
      if ((writePosition > later.log().getMarkerPosition() && !isUndone(writePosition))
          || row.getCellHistory(column).exception() != null) {
        skippedCellCount++;
        break;
      }
      value = later.rewrite().oldValue();
    }
    return Objects.equals(value, row.getValue(column))
        ? Optional.empty()
        : Optional.of(createEntry(key, column, row.getValue(column), value, RewriteReason.UNDO, 0));
  }

  private static CellRewrite createEntry(
      List<Value> key,
      int column,
      @Nullable Value value,
      @Nullable Value restoredValue,
      RewriteReason reason,
      long deletionTime) {
    return new CellRewrite(
        key,
        column,
        value,
        restoredValue,
        0,
        NO_RULE,
        reason,
        EXPLANATION,
        0,
        Float.NaN,
        deletionTime,
        null);
  }
}
