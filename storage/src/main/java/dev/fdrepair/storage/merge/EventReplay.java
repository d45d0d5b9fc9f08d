package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.tombstone.Tombstone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies one key's events of a load, one by one, to the key's row and tombstone. The commit, the
 * counts and the undo of a file all take their result from here. Confined to one thread.
 */
public final class EventReplay {
  private final Optional<IfNewerCondition> condition;
  private final boolean isUpdateOnly;
  private final long time;
  private final List<RowEvent> appliedEvents = new ArrayList<>();
  private final @Nullable Value[] values;
  private final int[] files;
  private final BitSet writtenColumns = new BitSet();

  /** Those of {@code writtenColumns} that an event has had a cell for. */
  private final BitSet suppliedColumns = new BitSet();

  /** Returns the cells that no event has written. Null while the key has no row. */
  private @Nullable IntFunction<@Nullable Value> otherCells;

  private @Nullable Tombstone tombstone;
  private boolean hasDeletion;

  /**
   * Creates the state before the first event.
   *
   * @param time the logical time of the commit
   * @param storedCells null if the key has no row
   */
  public EventReplay(
      int columnCount,
      Optional<IfNewerCondition> condition,
      boolean isUpdateOnly,
      long time,
      @Nullable IntFunction<@Nullable Value> storedCells,
      @Nullable Tombstone storedTombstone) {
    this.condition = condition;
    this.isUpdateOnly = isUpdateOnly;
    this.time = time;
    values = new Value[columnCount];
    files = new int[columnCount];
    otherCells = storedCells;
    tombstone = storedTombstone;
  }

  /**
   * Applies the next event. The events are ordered by their if-newer cells, and equally new ones
   * apply in the order of the input, so all that follow an applied event apply too.
   */
  public void applyEvent(RowEvent event) {
    if (appliedEvents.isEmpty() && !supersedesStoredState(event)) {
      return;
    }
    appliedEvents.add(event);
    if (event.isDeletion()) {
      deleteRow(event);
    } else if (otherCells != null) {
      writeCells(event);
    } else if (!isUpdateOnly) {
      otherCells = _ -> null;
      Arrays.fill(files, event.file());
      writtenColumns.set(0, values.length, hasDeletion);
      writeCells(event);
    }
  }

  /** Returns the events from the first that was new enough, whether or not they had an effect. */
  public List<RowEvent> getAppliedEvents() {
    return appliedEvents;
  }

  public boolean hasRow() {
    return otherCells != null;
  }

  /** Returns null also if the key has no row. */
  public @Nullable Value getValue(int column) {
    return writtenColumns.get(column) || otherCells == null
        ? values[column]
        : otherCells.apply(column);
  }

  /** A row that follows a deletion writes all columns. The caller must not modify the set. */
  public BitSet getWrittenColumns() {
    return writtenColumns;
  }

  /** Whether an event since the last deletion has had a cell for {@code column}. */
  public boolean isSupplied(int column) {
    return suppliedColumns.get(column);
  }

  /** Returns the file of a written column. */
  public int getFile(int column) {
    return files[column];
  }

  /** Whether an event has replaced the tombstone. */
  public boolean hasDeletion() {
    return hasDeletion;
  }

  public @Nullable Tombstone getTombstone() {
    return tombstone;
  }

  private boolean supersedesStoredState(RowEvent event) {
    if (condition.isEmpty()) {
      return true;
    }
    IfNewerCondition ifNewer = condition.get();
    Value sequence = event.findValue(ifNewer.column());
    return hasRow()
        ? ifNewer.supersedes(sequence, event.isDeletion(), getValue(ifNewer.column()))
        : ifNewer.isNewerThanTombstone(sequence, tombstone, time);
  }

  private void writeCells(RowEvent event) {
    for (Cell cell : event.cells()) {
      values[cell.column()] = cell.value();
      files[cell.column()] = event.file();
      writtenColumns.set(cell.column());
      suppliedColumns.set(cell.column());
    }
  }

  private void deleteRow(RowEvent deletion) {
    if (!hasRow() && condition.isEmpty()) {
      return;
    }
    List<@Nullable Value> lastValues = new ArrayList<>();
    for (int column = 0; column < values.length; column++) {
      lastValues.add(getValue(column));
    }
    if (condition.isPresent()) {
      int column = condition.get().column();
      lastValues.set(column, deletion.findValue(column));
      tombstone = Tombstone.create(lastValues, time).asConditional();
    } else {
      tombstone = Tombstone.create(lastValues, time).withEarlier(tombstone);
    }
    hasDeletion = true;
    otherCells = null;
    Arrays.fill(values, null);
    writtenColumns.clear();
    suppliedColumns.clear();
  }
}
