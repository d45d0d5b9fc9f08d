package dev.fdrepair.storage.load;

import static dev.fdrepair.storage.row.RowGrowthLimit.getLength;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.merge.EventReplay;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins a load with a snapshot to count its {@link LoadEffect}. An instance counts once. */
final class EffectCounter {
  private final Load load;
  private final @Nullable LoadOptions checkedOptions;
  private final @Nullable KeyChangeSampler keyChanges;
  private final boolean comparesCells;
  private final Table<Integer, Integer, CellCounter> cellCounters = TreeBasedTable.create();
  private long insertedCount;
  private long updatedCount;
  private long deletedCount;
  private long overwrittenEditCount;

  private static final class CellCounter {
    long writtenCount;
    long changedCount;
  }

  /**
   * With {@code checkedOptions}, an if-newer cell that cannot be ordered is an error, not a skip,
   * and so is a row that several events grow beyond the limit.
   */
  EffectCounter(
      Load load,
      @Nullable LoadOptions checkedOptions,
      @Nullable KeyChangeSampler keyChanges,
      boolean comparesCells) {
    this.keyChanges = keyChanges;
    this.load = load;
    this.checkedOptions = checkedOptions;
    this.comparesCells = comparesCells;
  }

  /**
   * Returns the effect on {@code snapshot}.
   *
   * @param commitTime the logical time of the commit, or 0 to apply every tombstone
   * @param insertListener receives the inserted rows of each segment, and the segment's index
   */
  LoadEffect countEffect(
      TableSnapshot snapshot, long commitTime, ObjIntConsumer<BitSet> insertListener) {
    long keyCount = 0;
    for (int index = 0; index < load.actions().size(); index++) {
      TableSegment loaded = load.rows().segments().get(index);
      RowActions actions = load.actions().get(index);
      keyCount += loaded.getLiveRowCount();
      BitSet insertedRows = loaded.getLiveRows();
      if (!snapshot.getSegments().isEmpty()) {
        var join = new KeyJoin(loaded.segment(), insertedRows);
        // Most rows of a feed have a match, and verifying its blocks would take longer than finding
        // it.
        for (TableSegment stored : snapshot.getSegments()) {
          countMatches(loaded, actions, stored, join.removeUnverifiedMatches(stored));
        }
        for (TableSegment stored : snapshot.getSegments()) {
          countMatches(loaded, actions, stored, join.removeMatches(stored));
        }
        insertedRows = join.getUnmatchedRows();
      }
      if (!load.isUpdateOnly()) {
        sampleUnmatchedDeletions(loaded, actions, insertedRows);
        insertedRows.andNot(actions.getDeletingRows());
        removeDeletedKeys(loaded, insertedRows, snapshot.getTombstones(), commitTime);
        insertedCount += insertedRows.cardinality();
        insertListener.accept(insertedRows, index);
        if (actions.hasCombinedRows()) {
          countInsertedChains(loaded, actions, insertedRows, snapshot.getTombstones(), commitTime);
        }
        if (keyChanges != null) {
          keyChanges.addInsertedRows(loaded, actions, insertedRows);
        }
        if (comparesCells) {
          countInsertedCells(actions, insertedRows);
        }
      }
    }
    return new LoadEffect(
        insertedCount,
        updatedCount,
        deletedCount,
        keyCount - insertedCount - updatedCount - deletedCount,
        overwrittenEditCount,
        keyChanges == null ? 0 : keyChanges.getIncompleteInsertCount(),
        keyChanges == null ? List.of() : keyChanges.getDeletedRows(),
        keyChanges == null ? List.of() : keyChanges.getInsertedRows(),
        cellCounters.cellSet().stream()
            .map(cell ->
                new LoadEffect.CellCount(
                    cell.getRowKey(),
                    cell.getColumnKey(),
                    cell.getValue().writtenCount,
                    cell.getValue().changedCount))
            .toList(),
        List.of(),
        List.of());
  }

  private void countMatches(
      TableSegment loaded, RowActions actions, TableSegment stored, RowPairs matches) {
    if (matches.getCount() == 0) {
      return;
    }
    IntPredicate mayHaveEdit = stored.createEditFilter();
    var updatingPairs = new BitSet();
    for (int pair = 0; pair < matches.getCount(); pair++) {
      var source = new RowLocation(loaded, matches.getSourceRow(pair));
      var target = new RowLocation(stored, matches.getTargetRow(pair));
      if (actions.hasEventChain(source.row())) {
        countMatchedChain(actions, source, target);
        continue;
      }
      boolean isDeleting = actions.getDeletingRows().get(source.row());
      if (!supersedes(source, isDeleting, target::getValue)) {
        continue;
      }
      if (isDeleting) {
        deletedCount++;
        if (keyChanges != null) {
          keyChanges.addDeletedRow(source, target::getValue);
        }
        continue;
      }
      updatedCount++;
      updatingPairs.set(pair);
      if (mayHaveEdit.test(target.row())) {
        countOverwrittenEdits(source::getValue, load.getWrittenColumns(actions, source), target);
      }
    }
    if (comparesCells) {
      load.columns().stream()
          .forEach(column ->
              countCells(
                  actions,
                  column,
                  matches::getSourceRow,
                  updatingPairs,
                  matches.findDifferingPairs(loaded.getColumn(column), stored.getColumn(column))));
    }
  }

  private void countMatchedChain(RowActions actions, RowLocation source, RowLocation target) {
    for (int row = actions.findFirstEvent(source.row());
        checkedOptions != null && row <= source.row();
        row++) {
      var _ =
          supersedes(
              new RowLocation(source.segment(), row), /* isDeleting= */ false, target::getValue);
    }
    EventReplay replay =
        load.replayEvents(actions, source, /* time= */ 0, target::getValue, /* tombstone= */ null);
    if (keyChanges != null) {
      keyChanges.addDeletedRows(source, replay, target);
    }
    if (!replay.hasRow()) {
      deletedCount++;
    } else if (!replay.getAppliedEvents().isEmpty()) {
      updatedCount++;
      countOverwrittenEdits(replay::getValue, replay.getWrittenColumns(), target);
      countChainCells(replay, source, target);
      if (keyChanges != null && replay.hasDeletion()) {
        keyChanges.addInsertedRow(source, replay);
      }
    }
  }

  /** Counts the cells of those inserted {@code rows} that end a chain, and removes these rows. */
  private void countInsertedChains(
      TableSegment loaded,
      RowActions actions,
      BitSet rows,
      TombstoneList tombstones,
      long commitTime) {
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      if (actions.hasEventChain(row)) {
        var source = new RowLocation(loaded, row);
        Tombstone tombstone = tombstones.findTombstone(loaded.segment().getKey(row));
        EventReplay replay = load.replayEvents(actions, source, commitTime, null, tombstone);
        countChainCells(replay, source, null);
        if (keyChanges != null) {
          keyChanges.addInsertedRow(source, replay);
        }
        rows.clear(row);
      }
    }
  }

  /** A load can insert a row and then change its key. */
  private void sampleUnmatchedDeletions(TableSegment loaded, RowActions actions, BitSet rows) {
    if (keyChanges == null || !keyChanges.acceptsDeletedRows()) {
      return;
    }
    for (int row : rows.stream().filter(actions::hasEventChain).toArray()) {
      var source = new RowLocation(loaded, row);
      keyChanges.addDeletedRows(
          source,
          load.replayEvents(actions, source, /* time= */ 0, null, null),
          /* stored= */ null);
    }
  }

  private void countChainCells(
      EventReplay replay, RowLocation source, @Nullable RowLocation target) {
    if (checkedOptions != null) {
      checkRowSize(replay, source, target, checkedOptions);
    }
    if (!comparesCells) {
      return;
    }
    for (int column : replay.getWrittenColumns().stream().toArray()) {
      CellCounter counter =
          cellCounters
              .column(column)
              .computeIfAbsent(replay.getFile(column), _ -> new CellCounter());
      counter.writtenCount++;
      if (target != null && !Objects.equals(target.getValue(column), replay.getValue(column))) {
        counter.changedCount++;
      }
    }
  }

  /**
   * As for a single row, only a cell above its column's share of the limit costs a read, and an
   * event that has all of the row's cells may exceed the limit.
   */
  private static void checkRowSize(
      EventReplay replay, RowLocation source, @Nullable RowLocation target, LoadOptions options) {
    int columnCount = source.segment().base().getColumnCount();
    if (replay.getAppliedEvents().getLast().cells().size() == columnCount
        || replay.getWrittenColumns().stream()
            .allMatch(column ->
                getLength(replay.getValue(column)) * columnCount <= options.maxRowBytes())) {
      return;
    }
    long rowBytes = 0;
    long storedBytes = 0;
    for (int column = 0; column < columnCount; column++) {
      rowBytes += getLength(replay.getValue(column));
      storedBytes += target == null ? 0 : getLength(target.getValue(column));
    }
    if (rowBytes > Math.max(storedBytes, options.maxRowBytes())) {
      throw EventChainBuilder.createSizeError(
          source.segment().segment().getKey(source.row()).values(), options);
    }
  }

  private void removeDeletedKeys(
      TableSegment loaded, BitSet rows, TombstoneList tombstones, long commitTime) {
    if (load.condition().isEmpty() || tombstones.isEmpty()) {
      return;
    }
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      Tombstone tombstone = tombstones.findTombstone(loaded.segment().getKey(row));
      for (Tombstone deletion :
          tombstone == null ? List.<Tombstone>of() : tombstone.listInForce(commitTime)) {
        if (!supersedes(
            new RowLocation(loaded, row), /* isDeleting= */ false, deletion::getValue)) {
          rows.clear(row);
        }
      }
    }
  }

  private boolean supersedes(
      RowLocation source, boolean isDeleting, IntFunction<@Nullable Value> storedCells) {
    if (load.condition().isEmpty()) {
      return true;
    }
    IfNewerCondition condition = load.condition().get();
    Value loaded = source.getValue(condition.column());
    Value stored = storedCells.apply(condition.column());
    Supplier<List<Value>> key = () -> source.segment().segment().getKey(source.row()).values();
    return checkedOptions != null
        ? IfNewerCondition.compareCells(key, loaded, stored, "the stored row")
            >= (isDeleting ? 0 : 1)
        : condition.supersedes(loaded, isDeleting, stored);
  }

  private void countOverwrittenEdits(
      IntFunction<@Nullable Value> loadedCells, BitSet writtenColumns, RowLocation target) {
    target
        .segment()
        .getHistory(target.row())
        .cellsByColumn()
        .forEach((column, cell) -> {
          if (cell.getOrigin() == CellOrigin.EDIT
              && writtenColumns.get(column)
              && !Objects.equals(loadedCells.apply(column), target.getValue(column))) {
            overwrittenEditCount++;
          }
        });
  }

  private void countInsertedCells(RowActions actions, BitSet rows) {
    load.columns().stream()
        .forEach(
            column -> countCells(actions, column, IntUnaryOperator.identity(), rows, new BitSet()));
  }

  /** {@code rowFinder} returns the loaded row of each element of the two sets. */
  private void countCells(
      RowActions actions,
      int column,
      IntUnaryOperator rowFinder,
      BitSet written,
      BitSet differing) {
    BitSet keptRows = actions.getKeptRows(column);
    Map<Integer, CellCounter> countersByFile = cellCounters.column(column);
    CellCounter counter = null;
    int counterFile = -1;
    for (int index = written.nextSetBit(0); index >= 0; index = written.nextSetBit(index + 1)) {
      int row = rowFinder.applyAsInt(index);
      if (!keptRows.get(row)) {
        int file = actions.getFile(row, column);
        if (counter == null || file != counterFile) {
          counter = countersByFile.computeIfAbsent(file, _ -> new CellCounter());
          counterFile = file;
        }
        counter.writtenCount++;
        counter.changedCount += differing.get(index) ? 1 : 0;
      }
    }
  }
}
