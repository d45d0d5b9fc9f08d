package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies several events of one key to the table. The history and the record of changes get their
 * net result, as one change. An instance applies them once, on one thread.
 */
final class LoadedEvents {
  private final LoadedRow lastEvent;
  private final Load load;
  private final @Nullable MergedRow storedRow;
  private final TombstoneSlot tombstone;
  private final EventReplay replay;
  private final int rowFile;
  private final boolean hasSeveralFiles;
  private final boolean hasMergedFiles;

  LoadedEvents(LoadedRow lastEvent, @Nullable MergedRow storedRow, TombstoneSlot tombstone) {
    this.lastEvent = lastEvent;
    this.storedRow = storedRow;
    this.tombstone = tombstone;
    load = lastEvent.load();
    replay =
        load.replayEvents(
            lastEvent.actions(),
            lastEvent.location(),
            load.stamp().time(),
            storedRow == null ? null : storedRow::getValue,
            tombstone.findTombstone());
    int file = lastEvent.actions().getFile(lastEvent.location().row());
    rowFile = file;
    hasMergedFiles = lastEvent.actions().hasMergedFiles(lastEvent.location().row());
    hasSeveralFiles = Iterables.any(replay.getAppliedEvents(), event -> event.file() != file);
  }

  /** See {@link LoadedRow#applyTo}. */
  @Nullable MergedRow applyEvents(@Nullable ChangeWriter changes) {
    boolean recordsCandidates = changes != null && tryRecordCandidates(changes);
    if (replay.getAppliedEvents().isEmpty()
        || (storedRow == null && !replay.hasRow() && !replay.hasDeletion())) {
      if (changes != null && recordsCandidates) {
        recordUnchangedKey(changes);
      }
      return storedRow;
    }
    if (changes != null && !recordsCandidates) {
      recordEvents(changes);
    }
    if (replay.hasDeletion()) {
      Tombstone replacement = requireNonNull(replay.getTombstone());
      tombstone.setTombstone(() -> replacement);
    }
    if (replay.hasRow()) {
      return storedRow == null
          ? insertRow(changes)
          : updateRow(storedRow, changes, recordsCandidates);
    }
    if (changes != null && storedRow != null) {
      lastEvent.recordDeletedRow(storedRow, changes);
    } else {
      lastEvent.recordRow(StoredRowChange.Type.NONE, changes);
    }
    return null;
  }

  /** The record also needs the stored cells that only a discarded candidate writes or deletes. */
  private boolean tryRecordCandidates(ChangeWriter changes) {
    List<RowEvent> candidates = load.readCandidates(lastEvent.actions(), lastEvent.location());
    if (candidates.isEmpty()) {
      return false;
    }
    changes.addEvents(load, candidates, /* keepsFirst= */ true);
    if (replay.hasDeletion()) {
      changes.addDeletion(tombstone.findTombstone());
    } else {
      changes.addStoredTombstone(tombstone.findTombstone());
    }
    if (storedRow != null && replay.hasRow()) {
      var columns = new BitSet();
      for (RowEvent candidate : candidates) {
        columns.or(candidate.listColumns());
        if (candidate.isDeletion()) {
          columns.set(0, lastEvent.location().segment().base().getColumnCount());
        }
      }
      columns.andNot(replay.getWrittenColumns());
      for (int column : columns.stream().toArray()) {
        Value value = storedRow.getValue(column);
        if (value != null) {
          changes.addCell(column, value, value, rowFile, rowFile);
        }
      }
    }
    return true;
  }

  private void recordUnchangedKey(ChangeWriter changes) {
    if (storedRow != null) {
      changes.addReplacedWrites(storedRow.getHistory(), new BitSet());
    }
    lastEvent.recordRow(
        storedRow == null ? StoredRowChange.Type.NONE : StoredRowChange.Type.UPDATE, changes);
  }

  private void recordEvents(ChangeWriter changes) {
    if (replay.hasDeletion()) {
      changes.addDeletion(tombstone.findTombstone());
    }
    if (hasMergedFiles) {
      changes.addMergedFiles(/* isFromOneFile= */ !hasSeveralFiles);
    } else if (hasSeveralFiles) {
      changes.addEvents(load, replay.getAppliedEvents(), /* keepsFirst= */ false);
    }
  }

  private MergedRow insertRow(@Nullable ChangeWriter changes) {
    MergedRow row = MergedRow.forRead(lastEvent.location());
    for (int column : load.columns().stream().toArray()) {
      Value value = replay.getValue(column);
      if (value != null && row.getValue(column) == null) {
        row.setCell(new Cell(column, value));
      }
      if (value != null && changes != null && hasSeveralFiles) {
        changes.addCell(column, null, value, replay.getFile(column), rowFile);
      }
    }
    lastEvent.recordRow(StoredRowChange.Type.INSERT, changes);
    return row;
  }

  private MergedRow updateRow(
      MergedRow row, @Nullable ChangeWriter changes, boolean recordsCandidates) {
    row.setFormatVersion(load.formatVersion());
    for (int column : replay.getWrittenColumns().stream().toArray()) {
      Value value = replay.getValue(column);
      if (changes != null) {
        Value oldValue = row.getValue(column);
        // A file can have changed a cell that a later file has changed back.
        if (!Objects.equals(oldValue, value)
            || ((recordsCandidates || (hasSeveralFiles && !hasMergedFiles)) && value != null)) {
          changes.addCell(column, oldValue, value, replay.getFile(column), rowFile);
        }
      }
      row.writeCell(new Cell(column, value), CellOrigin.LOAD, load.stamp());
    }
    lastEvent.finishUpdate(row, replay.getWrittenColumns(), changes);
    lastEvent.recordRow(StoredRowChange.Type.UPDATE, changes);
    return row;
  }
}
