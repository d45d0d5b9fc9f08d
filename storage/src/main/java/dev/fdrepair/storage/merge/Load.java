package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneList;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A staged or committed bulk load. Immutable.
 *
 * @param actions one for each segment of {@code rows}
 * @param columns the columns that it writes; the others are NULL in {@code rows}
 * @param isUpdateOnly whether it inserts no row
 */
public record Load(
    SegmentList rows,
    List<RowActions> actions,
    BitSet columns,
    Optional<IfNewerCondition> condition,
    boolean isUpdateOnly,
    int formatVersion)
    implements Overlay {
  public Load withCommit(WriteStamp commit) {
    return new Load(
        rows.withCommit(commit), actions, columns, condition, isUpdateOnly, formatVersion);
  }

  public Load withFormatVersion(int version) {
    return new Load(rows, actions, columns, condition, isUpdateOnly, version);
  }

  /** Returns the actions of one of the segments of {@link #rows}. */
  public RowActions getActions(TableSegment segment) {
    return actions.get(
        Iterables.indexOf(rows.segments(), other -> other.base().equals(segment.base())));
  }

  /** Returns the index of the input file of the row with {@code key}, which the load must have. */
  public int findFileNumber(PrimaryKey key) {
    RowLocation loaded = requireNonNull(rows.findRow(key));
    return getActions(loaded.segment()).getFile(loaded.row());
  }

  /** Whether every row whose key the table lacks is inserted. */
  boolean insertsAllRows() {
    return !isUpdateOnly
        && actions.stream().allMatch(segment -> segment.getDeletingRows().isEmpty());
  }

  @Override
  public String fileName() {
    return rows.fileName();
  }

  @Override
  public WriteStamp stamp() {
    return rows.stamp();
  }

  @Override
  public long estimateKeyCount() {
    return rows.segments().stream().mapToLong(TableSegment::getRowCount).sum();
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    for (TableSegment segment : rows.segments()) {
      segment.getLiveRows().stream().forEach(row -> action.accept(segment.segment().getKey(row)));
    }
  }

  @Override
  public void collectFileNames(Set<String> names) {
    rows.collectFileNames(names);
  }

  @Override
  public @Nullable MergedRow applyChanges(
      PrimaryKey key, @Nullable MergedRow row, TombstoneSlot tombstone) {
    RowLocation loaded = rows.findRow(key);
    if (loaded == null) {
      return row;
    }
    RowActions loadedActions = getActions(loaded.segment());
    boolean isDeleting = loadedActions.getDeletingRows().get(loaded.row());
    if (row == null && !isDeleting) {
      return !isUpdateOnly && isNewerThanTombstone(loaded, tombstone)
          ? MergedRow.forRead(loaded)
          : null;
    }
    if (row == null) {
      // The insert that this deletion follows can arrive in a later load.
      if (condition.isPresent() && isNewerThanTombstone(loaded, tombstone)) {
        tombstone.setTombstone(() -> createTombstone(loaded, MergedRow.forRead(loaded)));
      }
      return null;
    }
    if (!supersedes(loaded, isDeleting, row)) {
      return row;
    }
    if (isDeleting) {
      tombstone.setTombstone(() -> createTombstone(loaded, row));
      return null;
    }
    BitSet writtenColumns = getWrittenColumns(loadedActions, loaded);
    updateRow(row, loaded, writtenColumns, writtenColumns);
    return row;
  }

  /**
   * A row with a new key stays in its segment. Of the other rows, only differing cells are copied.
   */
  @Override
  public void mergeInto(LayerMerger merger) {
    for (TableSegment loaded : rows.segments()) {
      var join = new KeyJoin(loaded.segment(), loaded.getLiveRows());
      for (TableSegment target : merger.getSegments().segments()) {
        // The keys of one load are distinct.
        if (!target.stamp().equals(stamp())) {
          mergeMatches(merger, loaded, target, join.removeMatches(target));
        }
      }
      mergeNewKeys(merger, loaded, join.getUnmatchedRows());
    }
  }

  private void mergeNewKeys(LayerMerger merger, TableSegment loaded, BitSet newRows) {
    TombstoneList tombstones = merger.getSegments().tombstones();
    BitSet deletingRows = getActions(loaded).getDeletingRows();
    if (condition.isPresent() && !(tombstones.isEmpty() && deletingRows.isEmpty())) {
      for (int row = newRows.nextSetBit(0); row >= 0; row = newRows.nextSetBit(row + 1)) {
        PrimaryKey key = loaded.segment().getKey(row);
        var source = new RowLocation(loaded, row);
        if (!isNewerThanTombstone(source, new TombstoneSlot(tombstones, key))) {
          newRows.clear(row);
        } else if (deletingRows.get(row)) {
          merger.addTombstone(key, createTombstone(source, MergedRow.forRead(source)));
        }
      }
    }
    if (!isUpdateOnly) {
      newRows.andNot(deletingRows);
      newRows.flip(0, loaded.getRowCount());
      merger.addSegment(loaded.withDeletedRows(newRows));
    }
  }

  /** Whether {@code loaded}, whose key has no row, may take effect. */
  private boolean isNewerThanTombstone(RowLocation loaded, TombstoneSlot slot) {
    if (condition.isEmpty()) {
      return true;
    }
    int column = condition.get().column();
    Tombstone tombstone = slot.findTombstone();
    return tombstone == null
        || !tombstone.isInForce(stamp().time())
        || condition.get().isNewer(loaded.getValue(column), tombstone.getValue(column));
  }

  /** Returns the tombstone of {@code row}, with the if-newer cell of its {@code deletion}. */
  private Tombstone createTombstone(RowLocation deletion, MergedRow row) {
    int columnCount = deletion.segment().base().getColumnCount();
    List<@Nullable Value> values = row.getValues(IntStream.range(0, columnCount).boxed().toList());
    condition.ifPresent(
        ifNewer -> values.set(ifNewer.column(), deletion.getValue(ifNewer.column())));
    return Tombstone.create(values, stamp().time());
  }

  private void mergeMatches(
      LayerMerger merger, TableSegment loaded, TableSegment target, RowPairs matches) {
    if (matches.getCount() == 0) {
      return;
    }
    RowActions loadedActions = getActions(loaded);
    Int2ObjectMap<BitSet> differingPairs = new Int2ObjectArrayMap<>();
    columns.stream()
        .forEach(column ->
            differingPairs.put(
                column,
                matches.findDifferingPairs(loaded.getColumn(column), target.getColumn(column))));
    differingPairs.values().removeIf(BitSet::isEmpty);
    int[] differingColumns = differingPairs.keySet().toIntArray();
    BitSet[] pairsByIndex = differingPairs.values().toArray(BitSet[]::new);
    var changedColumns = new BitSet();
    for (int pair = 0; pair < matches.getCount(); pair++) {
      changedColumns.clear();
      for (int i = 0; i < differingColumns.length; i++) {
        if (pairsByIndex[i].get(pair)) {
          changedColumns.set(differingColumns[i]);
        }
      }
      var source = new RowLocation(loaded, matches.getSourceRow(pair));
      var stored = new RowLocation(target, matches.getTargetRow(pair));
      MergedRow row = MergedRow.forMerge(stored);
      boolean isDeleting = loadedActions.getDeletingRows().get(source.row());
      boolean hasEqualSequence =
          condition.isPresent() && !changedColumns.get(condition.get().column());
      if ((hasEqualSequence && !isDeleting) || !supersedes(source, isDeleting, row)) {
        continue;
      }
      if (isDeleting) {
        merger.deleteRow(stored);
        merger.addTombstone(loaded.segment().getKey(source.row()), createTombstone(source, row));
        continue;
      }
      BitSet writtenColumns = getWrittenColumns(loadedActions, source);
      changedColumns.and(writtenColumns);
      updateRow(
          row,
          source,
          writtenColumns,
          loadedActions.isReplacing(source.row()) ? writtenColumns : changedColumns);
      merger.addRow(row);
    }
  }

  private boolean supersedes(RowLocation loaded, boolean isDeleting, MergedRow row) {
    if (condition.isEmpty()) {
      return true;
    }
    int column = condition.get().column();
    return condition.get().supersedes(loaded.getValue(column), isDeleting, row.getValue(column));
  }

  /** Returns the columns that a row writes. The caller must not modify the set. */
  public BitSet getWrittenColumns(RowActions loadedActions, RowLocation loaded) {
    if (!loadedActions.isReplacing(loaded.row())) {
      return loadedActions.removeKeptColumns(loaded.row(), columns);
    }
    var allColumns = new BitSet();
    allColumns.set(0, loaded.segment().base().getColumnCount());
    return allColumns;
  }

  /** The written cells outside {@code changedColumns} must equal the row's. */
  private void updateRow(
      MergedRow row, RowLocation loaded, BitSet writtenColumns, BitSet changedColumns) {
    row.setFormatVersion(formatVersion);
    for (int column = changedColumns.nextSetBit(0);
        column >= 0;
        column = changedColumns.nextSetBit(column + 1)) {
      row.writeCell(new Cell(column, loaded.getValue(column)), CellOrigin.LOAD, stamp());
    }
    row.updateHistory(history -> history.recordWrite(writtenColumns, stamp().position()));
  }
}
