package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.change.ChangeCodec;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.change.proto.StoredEvents;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.merge.EventReplay;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.tombstone.Tombstone;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The difference that the files being undone make to one key.
 *
 * @param type NONE if they change no cell
 * @param cells their old values are those without the files. An insert has only those that were
 *     recorded.
 * @param hasDeletion whether the files have replaced the key's tombstone, and for an update thereby
 *     its row
 * @param replacedTombstone the key's tombstone without the files
 */
record KeyChange(
    List<Value> key,
    StoredRowChange.Type type,
    List<ChangedCell> cells,
    boolean hasDeletion,
    @Nullable Tombstone replacedTombstone) {
  /** Returns all that the load did, however many files had the key. */
  static KeyChange decodeChange(StoredRowChange stored) {
    return new KeyChange(
        ChangeCodec.decodeKey(stored),
        stored.getType(),
        ChangeCodec.decodeCells(stored),
        stored.getHasDeletion() || stored.getType() == StoredRowChange.Type.DELETE,
        stored.hasReplacedTombstone() ? Tombstone.parseBytes(stored.getReplacedTombstone()) : null);
  }

  /**
   * Compares the results of the load's recorded events with and without the files being undone.
   *
   * @param time the logical time of the load's commit
   * @param appliesNow selects the files that no earlier undo has reverted
   * @param remains selects those of them that this undo keeps
   */
  static KeyChange compareReplays(
      StoredRowChange stored,
      int columnCount,
      long time,
      IntPredicate appliesNow,
      IntPredicate remains) {
    KeyChange whole = decodeChange(stored);
    EventReplay current = whole.replayEvents(stored.getEvents(), columnCount, time, appliesNow);
    EventReplay target = whole.replayEvents(stored.getEvents(), columnCount, time, remains);
    List<ChangedCell> cells = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      if (!Objects.equals(target.getValue(column), current.getValue(column))) {
        cells.add(
            new ChangedCell(
                column,
                target.getValue(column),
                current.getValue(column),
                current.getFile(column)));
      }
    }
    StoredRowChange.Type type;
    if (current.hasRow() != target.hasRow()) {
      type = current.hasRow() ? StoredRowChange.Type.INSERT : StoredRowChange.Type.DELETE;
    } else {
      type = cells.isEmpty() ? StoredRowChange.Type.NONE : StoredRowChange.Type.UPDATE;
    }
    return new KeyChange(
        whole.key,
        type,
        cells,
        !Objects.equals(current.getTombstone(), target.getTombstone()),
        target.getTombstone());
  }

  /** This change has the stored value of each cell that an event writes or deletes. */
  private EventReplay replayEvents(
      StoredEvents events, int columnCount, long time, IntPredicate files) {
    @Nullable Value[] storedCells = new Value[columnCount];
    cells.forEach(cell -> storedCells[cell.column()] = cell.oldValue());
    boolean hasStoredRow =
        type == StoredRowChange.Type.UPDATE || type == StoredRowChange.Type.DELETE;
    var replay =
        new EventReplay(
            columnCount,
            events.hasIfNewerColumn()
                ? Optional.of(new IfNewerCondition(events.getIfNewerColumn(), /* isExact= */ true))
                : Optional.empty(),
            events.getUpdateOnly(),
            time,
            hasStoredRow ? column -> storedCells[column] : null,
            replacedTombstone);
    for (StoredEvents.Event event : events.getEventsList()) {
      if (files.test(event.getFileNumber())) {
        replay.applyEvent(ChangeCodec.decodeEvent(event));
      }
    }
    return replay;
  }
}
