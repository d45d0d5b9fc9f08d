package dev.fdrepair.storage.change;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.BitSet;
import java.util.Objects;

/**
 * Finds the changes of a load by comparing the table {@code before} and {@code after} it, in the
 * cells in which a loaded row differs from the stored one. It knows none of the load's conditions.
 */
record LoadDifference(Load load, SegmentList before, SegmentList after, BlockBuilder output) {
  void addChanges() {
    for (TableSegment loaded : load.rows().segments()) {
      var join = new KeyJoin(loaded.segment(), loaded.getLiveRows());
      for (TableSegment target : before.segments()) {
        addMatchedRows(loaded, target, join.removeMatches(target));
      }
      join.getUnmatchedRows().stream().forEach(row -> addNewRow(new RowLocation(loaded, row)));
    }
  }

  private void addNewRow(RowLocation loaded) {
    PrimaryKey key = loaded.segment().segment().getKey(loaded.row());
    if (after.findRow(key) != null) {
      output.addRow(ChangeCodec.encodeKey(key.values()).setType(StoredRowChange.Type.INSERT));
    }
  }

  private void addMatchedRows(TableSegment loaded, TableSegment target, RowPairs matches) {
    if (matches.getCount() == 0) {
      return;
    }
    int[] columns = load.columns().stream().toArray();
    BitSet[] differingPairs = new BitSet[columns.length];
    for (int i = 0; i < columns.length; i++) {
      differingPairs[i] =
          matches.findDifferingPairs(loaded.getColumn(columns[i]), target.getColumn(columns[i]));
    }
    for (int pair = 0; pair < matches.getCount(); pair++) {
      var oldRow = new RowLocation(target, matches.getTargetRow(pair));
      PrimaryKey key = loaded.segment().getKey(matches.getSourceRow(pair));
      RowLocation newRow = after.findRow(key);
      StoredRowChange.Builder change = ChangeCodec.encodeKey(key.values());
      if (newRow == null) {
        addDeletedRow(change, oldRow);
        continue;
      }
      for (int i = 0; i < columns.length; i++) {
        if (differingPairs[i].get(pair)) {
          addCell(change, columns[i], oldRow, newRow);
        }
      }
      if (change.getCellsCount() > 0) {
        output.addRow(change);
      }
    }
  }

  private void addDeletedRow(StoredRowChange.Builder change, RowLocation oldRow) {
    for (int column = 0; column < oldRow.segment().base().getColumnCount(); column++) {
      Value oldValue = oldRow.getValue(column);
      if (oldValue != null) {
        change.addCells(ChangeCodec.encodeCell(column, oldValue, null));
      }
    }
    output.addRow(change.setType(StoredRowChange.Type.DELETE));
  }

  private static void addCell(
      StoredRowChange.Builder change, int column, RowLocation oldRow, RowLocation newRow) {
    Value oldValue = oldRow.getValue(column);
    Value newValue = newRow.getValue(column);
    if (!Objects.equals(oldValue, newValue)) {
      change.addCells(ChangeCodec.encodeCell(column, oldValue, newValue));
    }
  }
}
