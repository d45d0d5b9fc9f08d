package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One row of a committed load, and what it does to the table's row with the same {@code key}. */
record LoadedRow(Load load, PrimaryKey key, RowLocation location, RowActions actions) {

  /**
   * See {@link Overlay#applyChanges}.
   *
   * @param differences if not null, those between this row and {@code row}
   * @param changes if not null, it receives the change
   */
  @Nullable MergedRow applyTo(
      @Nullable MergedRow row,
      TombstoneSlot tombstone,
      @Nullable RowDifferences differences,
      @Nullable ChangeWriter changes) {
    if (actions.hasEventChain(location.row())) {
      return new LoadedEvents(this, row, tombstone).applyEvents(changes);
    }
    if (actions.getDeletingRows().get(location.row())) {
      return deleteRow(row, tombstone, changes);
    }
    if (row == null) {
      if (load.isUpdateOnly() || !isNewerThanTombstone(tombstone)) {
        return null;
      }
      if (changes != null && actions.hasCellFiles()) {
        recordInsertedCells(changes);
      }
      recordRow(StoredRowChange.Type.INSERT, changes);
      return MergedRow.forRead(location);
    }
    boolean hasEqualSequence =
        differences != null
            && load.condition().isPresent()
            && !differences.columns.get(load.condition().get().column());
    if (!hasEqualSequence && supersedes(/* isDeleting= */ false, row)) {
      updateRow(row, differences, changes);
    }
    return row;
  }

  private void updateRow(
      MergedRow row, @Nullable RowDifferences differences, @Nullable ChangeWriter changes) {
    BitSet writtenColumns = load.getWrittenColumns(actions, location);
    BitSet columns =
        differences == null || actions.isReplacing(location.row())
            ? writtenColumns
            : differences.columns;
    WriteStamp stamp = load.stamp();
    row.setFormatVersion(load.formatVersion());
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      if (!writtenColumns.get(column)) {
        continue;
      }
      RowDifferences.Cells known =
          differences != null && differences.columns.get(column) ? differences.cells[column] : null;
      Value value = known != null ? known.loaded() : location.getValue(column);
      if (changes == null) {
        row.writeCell(new Cell(column, value), CellOrigin.LOAD, stamp);
        continue;
      }
      Value oldValue = known != null ? known.stored() : row.getValue(column);
      if (!Objects.equals(oldValue, value)) {
        row.applyChange(
            column,
            oldValue,
            new CellChange(CellOrigin.LOAD, stamp.time(), oldValue, value),
            stamp.position());
        changes.addCell(
            column,
            oldValue,
            value,
            actions.getFile(location.row(), column),
            actions.getFile(location.row()));
      }
    }
    finishUpdate(row, writtenColumns, changes);
    recordRow(StoredRowChange.Type.UPDATE, changes);
  }

  /** Records the write of {@code writtenColumns}, whose changes {@code row} already has. */
  void finishUpdate(MergedRow row, BitSet writtenColumns, @Nullable ChangeWriter changes) {
    WriteStamp stamp = load.stamp();
    // No undo concerns an old row that has never changed, as most rows of a full export are.
    if (changes != null
        && load.recordsReplacedWrites()
        && !row.getHistory()
            .isUnchangedSince(stamp.time() - ChangeWriter.MAX_UNDO_AGE.toMillis())) {
      changes.addReplacedWrites(row.getHistory(), writtenColumns);
    }
    row.updateHistory(history -> history.recordWrite(writtenColumns, stamp.position()));
  }

  private @Nullable MergedRow deleteRow(
      @Nullable MergedRow row, TombstoneSlot tombstone, @Nullable ChangeWriter changes) {
    // Under a condition, the insert that this deletion follows can arrive in a later load.
    if (row == null
        ? load.condition().isEmpty() || !isNewerThanTombstone(tombstone)
        : !supersedes(/* isDeleting= */ true, row)) {
      return row;
    }
    if (changes != null && load.recordsReplacedWrites()) {
      changes.addDeletion(tombstone.findTombstone());
    }
    if (load.condition().isPresent()) {
      tombstone.setTombstone(
          () -> createTombstone(row == null ? MergedRow.forRead(location) : row));
    } else {
      tombstone.setUnconditionalTombstone(() -> createTombstone(requireNonNull(row)));
    }
    if (changes != null && row != null) {
      recordDeletedRow(row, changes);
    } else if (load.recordsReplacedWrites()) {
      recordRow(StoredRowChange.Type.NONE, changes);
    }
    return null;
  }

  void recordDeletedRow(MergedRow row, ChangeWriter changes) {
    int file = actions.getFile(location.row());
    List<@Nullable Value> values = row.getAllValues();
    for (int column = 0; column < values.size(); column++) {
      if (values.get(column) != null) {
        changes.addCell(column, values.get(column), null, file, file);
      }
    }
    if (load.recordsReplacedWrites()) {
      changes.addReplacedWrites(row.getHistory(), /* writtenColumns= */ null);
    }
    recordRow(StoredRowChange.Type.DELETE, changes);
  }

  /** Provenance needs the file of each cell of a row that combines several. */
  private void recordInsertedCells(ChangeWriter changes) {
    load.columns().stream()
        .forEach(column -> {
          Value value = location.getValue(column);
          if (value != null) {
            changes.addCell(
                column,
                null,
                value,
                actions.getFile(location.row(), column),
                actions.getFile(location.row()));
          }
        });
  }

  void recordRow(StoredRowChange.Type type, @Nullable ChangeWriter changes) {
    if (changes != null) {
      changes.addRow(load.stamp().position(), key, type, actions.getFile(location.row()));
    }
  }

  /** Whether this row, whose key the table lacks, may take effect. */
  private boolean isNewerThanTombstone(TombstoneSlot slot) {
    if (load.condition().isEmpty()) {
      return true;
    }
    IfNewerCondition condition = load.condition().get();
    return condition.isNewerThanTombstone(
        location.getValue(condition.column()), slot.findTombstone(), load.stamp().time());
  }

  /** Returns the tombstone of {@code row}, with the if-newer cell of this deletion. */
  private Tombstone createTombstone(MergedRow row) {
    List<@Nullable Value> values = row.getAllValues();
    load.condition()
        .ifPresent(ifNewer -> values.set(ifNewer.column(), location.getValue(ifNewer.column())));
    Tombstone tombstone = Tombstone.create(values, load.stamp().time());
    return load.condition().isPresent() && load.recordsReplacedWrites()
        ? tombstone.asConditional()
        : tombstone;
  }

  private boolean supersedes(boolean isDeleting, MergedRow row) {
    if (load.condition().isEmpty()) {
      return true;
    }
    int column = load.condition().get().column();
    return load.condition()
        .get()
        .supersedes(location.getValue(column), isDeleting, row.getValue(column));
  }
}
