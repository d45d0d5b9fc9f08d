package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.change.ChangeCodec;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.change.proto.StoredEvents;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.merge.EventReplay;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.row.FirstRowFilter;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.tombstone.Tombstone;
import java.util.ArrayList;
import java.util.BitSet;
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
 * @param addsDeletion whether that is of a deletion of the load, which the files had discarded
 */
record KeyChange(
    List<Value> key,
    StoredRowChange.Type type,
    List<ChangedCell> cells,
    boolean hasDeletion,
    @Nullable Tombstone replacedTombstone,
    boolean addsDeletion) {
  /** Returns all that the load did, however many files had the key. */
  static KeyChange decodeChange(StoredRowChange stored) {
    return new KeyChange(
        ChangeCodec.decodeKey(stored),
        stored.getType(),
        ChangeCodec.decodeCells(stored),
        stored.getHasDeletion() || stored.getType() == StoredRowChange.Type.DELETE,
        stored.hasReplacedTombstone() ? Tombstone.parseBytes(stored.getReplacedTombstone()) : null,
        false);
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
      Schema schema,
      long time,
      IntPredicate appliesNow,
      IntPredicate remains) {
    KeyChange whole = decodeChange(stored);
    EventReplay current = whole.replayEvents(stored.getEvents(), schema, time, appliesNow);
    EventReplay target = whole.replayEvents(stored.getEvents(), schema, time, remains);
    List<ChangedCell> cells = new ArrayList<>();
    for (int column = 0; column < schema.getColumnCount(); column++) {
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
        target.getTombstone(),
        target.hasDeletion() && !current.hasDeletion());
  }

  /** This change has the stored value of each cell that an event writes or deletes. */
  EventReplay replayEvents(StoredEvents events, Schema schema, long time, IntPredicate files) {
    int columnCount = schema.getColumnCount();
    @Nullable Value[] storedCells = new Value[columnCount];
    cells.forEach(cell -> storedCells[cell.column()] = cell.oldValue());
    boolean hasStoredRow =
        type == StoredRowChange.Type.UPDATE || type == StoredRowChange.Type.DELETE;
    Optional<IfNewerCondition> condition =
        events.hasIfNewerColumn()
            ? Optional.of(new IfNewerCondition(events.getIfNewerColumn(), /* isExact= */ true))
            : Optional.empty();
    var replay =
        new EventReplay(
            columnCount,
            condition,
            events.getUpdateOnly(),
            time,
            hasStoredRow ? column -> storedCells[column] : null,
            replacedTombstone);
    List<RowEvent> input =
        events.getEventsList().stream()
            .filter(event -> files.test(event.getFileNumber()))
            .map(ChangeCodec::decodeEvent)
            .toList();
    (events.getKeepsFirst() ? selectFirstEvents(input, condition, schema) : input)
        .forEach(replay::applyEvent);
    return replay;
  }

  private static List<RowEvent> selectFirstEvents(
      List<RowEvent> candidates, Optional<IfNewerCondition> condition, Schema schema) {
    var sharedColumns = new BitSet();
    schema.keyColumns().forEach(sharedColumns::set);
    condition.ifPresent(ifNewer -> sharedColumns.set(ifNewer.column()));
    List<RowEvent> selected = new ArrayList<>();
    var filter = new FirstRowFilter(sharedColumns);
    for (RowEvent event : candidates) {
      if (!selected.isEmpty()
          && condition.isPresent()
          && isNewer(event, selected.getLast(), condition.get())) {
        filter = new FirstRowFilter(sharedColumns);
      }
      if (filter.acceptRow(event.file(), event.isDeletion(), event.listColumns())) {
        selected.add(event);
      }
    }
    return selected;
  }

  private static boolean isNewer(RowEvent event, RowEvent other, IfNewerCondition condition) {
    return condition.isNewer(
        event.findValue(condition.column()), other.findValue(condition.column()));
  }
}
