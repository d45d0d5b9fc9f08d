package dev.fdrepair.storage.merge;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.base.KeyJoin;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A staged or committed bulk load. Immutable.
 *
 * @param columns the columns that it writes; the others are NULL in {@code rows}
 */
public record Load(
    SegmentList rows, BitSet columns, Optional<IfNewerCondition> condition, int formatVersion)
    implements Overlay {
  public Load withCommit(WriteStamp commit) {
    return new Load(rows.withCommit(commit), columns, condition, formatVersion);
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
    if (row == null) {
      return isNewerThanTombstone(loaded, tombstone) ? MergedRow.forRead(loaded) : null;
    }
    var _ = updateRow(row, loaded, columns);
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
      BitSet rows = join.getUnmatchedRows();
      removeDeletedKeys(loaded, rows, merger.getSegments().tombstones());
      rows.flip(0, loaded.getRowCount());
      merger.addSegment(loaded.withDeletedRows(rows));
    }
  }

  private void removeDeletedKeys(TableSegment loaded, BitSet newRows, TombstoneList tombstones) {
    if (condition.isEmpty() || tombstones.isEmpty()) {
      return;
    }
    for (int row = newRows.nextSetBit(0); row >= 0; row = newRows.nextSetBit(row + 1)) {
      var slot = new TombstoneSlot(tombstones, loaded.segment().getKey(row));
      newRows.set(row, isNewerThanTombstone(new RowLocation(loaded, row), slot));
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

  private void mergeMatches(
      LayerMerger merger, TableSegment loaded, TableSegment target, RowPairs matches) {
    if (matches.getCount() == 0) {
      return;
    }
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
      MergedRow row = MergedRow.forMerge(new RowLocation(target, matches.getTargetRow(pair)));
      if (updateRow(row, new RowLocation(loaded, matches.getSourceRow(pair)), changedColumns)) {
        merger.addRow(row);
      }
    }
  }

  /**
   * Returns false if {@code loaded} is not newer. Its cells outside {@code changedColumns} must
   * equal the row's.
   */
  private boolean updateRow(MergedRow row, RowLocation loaded, BitSet changedColumns) {
    if (condition.isPresent()) {
      int column = condition.get().column();
      if (!changedColumns.get(column)
          || !condition.get().isNewer(loaded.getValue(column), row.getValue(column))) {
        return false;
      }
    }
    row.setFormatVersion(formatVersion);
    for (int column = changedColumns.nextSetBit(0);
        column >= 0;
        column = changedColumns.nextSetBit(column + 1)) {
      row.writeCell(new Cell(column, loaded.getValue(column)), CellOrigin.LOAD, stamp());
    }
    row.updateHistory(history -> history.recordWrite(columns, stamp().position()));
    return true;
  }
}
