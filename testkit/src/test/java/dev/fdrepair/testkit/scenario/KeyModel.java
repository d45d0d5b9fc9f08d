package dev.fdrepair.testkit.scenario;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One key of a table, with every write that it has ever had. A load applies its events one by one.
 * An undo repeats the load without the undone files, and keeps what anybody else has written.
 */
final class KeyModel {
  static final String SEQUENCE_COLUMN = "lsn";
  static final List<String> COLUMNS = List.of(SEQUENCE_COLUMN, "note", "amount");
  private static final int CLIENT = 0;

  private int time;
  private State state = new State(null, null);
  private final List<Write> writes = new ArrayList<>();
  private final Map<Integer, AppliedLoad> loads = new HashMap<>();

  /** {@code cells} lacks the unchanged ones. */
  record Event(int file, boolean isDeletion, Map<String, String> cells) {
    int getSequence() {
      return parseSequence(cells);
    }
  }

  record Options(boolean isIfNewer, boolean isUpdateOnly, boolean keepsFirst) {}

  /** {@code earlier} is the last deletion under {@code --if-newer}, unless this is one. */
  private record Tombstone(
      int time, int sequence, boolean isConditional, @Nullable Tombstone earlier) {
    Tombstone withEarlier(@Nullable Tombstone previous) {
      return new Tombstone(
          time,
          sequence,
          false,
          previous == null || previous.isConditional ? previous : previous.earlier);
    }

    int getMaxSequence() {
      return earlier == null ? sequence : Math.max(sequence, earlier.sequence);
    }
  }

  private record State(@Nullable Map<String, String> cells, @Nullable Tombstone tombstone) {}

  /** A write of a whole row is removed only by its actual reversal. */
  private record Write(int author, boolean isWholeRow, Set<String> columns) {}

  /** {@code input} is in the order of sequence values, files and lines. */
  private record AppliedLoad(
      int time, State before, List<Event> input, Options options, Set<Integer> undoneFiles) {}

  @Nullable Map<String, String> getCells() {
    return state.cells;
  }

  void writeCell(String column, String value) {
    Map<String, String> cells = new HashMap<>(requireNonNullElse(state.cells, Map.of()));
    cells.put(column, value);
    writes.add(
        new Write(CLIENT, false, state.cells == null ? Set.copyOf(COLUMNS) : Set.of(column)));
    state = new State(cells, state.tombstone);
  }

  void deleteRow() {
    if (state.cells != null) {
      state =
          new State(
              null,
              new Tombstone(++time, parseSequence(state.cells), false, null)
                  .withEarlier(state.tombstone));
      writes.add(new Write(CLIENT, false, Set.copyOf(COLUMNS)));
    }
  }

  /** {@code input} is in the order of files and lines. */
  void applyLoad(int load, List<Event> input, Options options) {
    State before = state;
    List<Event> sortedInput =
        input.stream().sorted(Comparator.comparingInt(event -> getRank(event, options))).toList();
    loads.put(load, new AppliedLoad(++time, before, sortedInput, options, new HashSet<>()));
    state = replayLoad(load);
    if (state.cells != null
        && (before.cells == null
            || (!Objects.equals(before.tombstone, state.tombstone)
                && !before.cells.equals(state.cells)))) {
      writes.add(new Write(load, true, Set.copyOf(COLUMNS)));
    }
    writes.add(new Write(load, false, listWrittenColumns(load)));
  }

  /** {@code files} are all that have been undone, including now. */
  void undoFiles(int load, Set<Integer> files) {
    if (!loads.containsKey(load)) {
      return;
    }
    int loadTime = loads.get(load).time;
    State current = replayLoad(load);
    loads.get(load).undoneFiles.addAll(files);
    State target = replayLoad(load);
    Set<String> laterColumns = new HashSet<>();
    writes.reversed().stream()
        .takeWhile(write -> write.author != load)
        .forEach(write -> laterColumns.addAll(write.columns));
    writes.replaceAll(write ->
        write.author == load && !write.isWholeRow
            ? new Write(load, false, listWrittenColumns(load))
            : write);
    boolean hasDeletion = !Objects.equals(current.tombstone, target.tombstone);
    Map<String, String> cells = state.cells;
    if (current.cells == null) {
      if (cells == null && (state.tombstone == null || state.tombstone.time <= loadTime)) {
        cells = target.cells;
      }
    } else if (cells != null
        && (laterColumns.isEmpty() || (target.cells != null && !hasDeletion))) {
      cells =
          target.cells == null
              ? null
              : restoreCells(cells, current.cells, target.cells, laterColumns);
    }
    if (!Objects.equals(cells, state.cells)
        && (cells == null) == (loads.get(load).before.cells == null)) {
      writes.removeIf(write -> write.author == load && write.isWholeRow);
    } else if (cells != null && state.cells == null) {
      // A row that only a discarded event inserts is the load's too, and is newer than all other
      // loads.
      writes.add(new Write(load, true, Set.copyOf(COLUMNS)));
    }
    state =
        new State(
            cells, hasDeletion ? restoreTombstone(loadTime, current, target) : state.tombstone);
  }

  /** A deletion that somebody has made since the load stays. */
  private @Nullable Tombstone restoreTombstone(int loadTime, State current, State target) {
    Tombstone stored = state.tombstone;
    boolean addsDeletion = current.tombstone == null || current.tombstone.time != loadTime;
    if (stored == null || stored.time <= loadTime) {
      return addsDeletion || (stored != null && stored.time == loadTime)
          ? target.tombstone
          : stored;
    }
    int earlierTime = stored.earlier == null ? 0 : stored.earlier.time;
    boolean replacesEarlier =
        addsDeletion
            ? target.tombstone.isConditional && !stored.isConditional && earlierTime < loadTime
            : earlierTime == loadTime;
    return replacesEarlier ? stored.withEarlier(target.tombstone) : stored;
  }

  @Override
  public String toString() {
    return state + " after " + writes + " of " + loads;
  }

  private static Map<String, String> restoreCells(
      Map<String, String> cells,
      Map<String, String> current,
      Map<String, String> target,
      Set<String> laterColumns) {
    Map<String, String> restored = new HashMap<>(cells);
    for (String column : COLUMNS) {
      if (!Objects.equals(current.get(column), target.get(column))
          && !laterColumns.contains(column)) {
        restored.compute(column, (_, _) -> target.get(column));
      }
    }
    return restored;
  }

  private State replayLoad(int number) {
    AppliedLoad load = loads.get(number);
    Map<String, String> cells = load.before.cells;
    Tombstone tombstone = load.before.tombstone;
    for (Event event : listAppliedEvents(load)) {
      if (!event.isDeletion) {
        if (cells != null || !load.options.isUpdateOnly) {
          cells = new HashMap<>(requireNonNullElse(cells, Map.of()));
          cells.putAll(event.cells);
        }
      } else if (load.options.isIfNewer) {
        tombstone = new Tombstone(load.time, event.getSequence(), true, null);
        cells = null;
      } else if (cells != null) {
        tombstone =
            new Tombstone(load.time, parseSequence(cells), false, null).withEarlier(tombstone);
        cells = null;
      }
    }
    return new State(cells, tombstone);
  }

  private Set<String> listWrittenColumns(int load) {
    if (loads.get(load).before.cells == null && replayLoad(load).cells == null) {
      return Set.of();
    }
    Set<String> columns = new HashSet<>();
    for (Event event : listAppliedEvents(loads.get(load))) {
      columns.addAll(event.isDeletion ? COLUMNS : event.cells.keySet());
    }
    return columns;
  }

  /** Returns the events that a load of only the remaining files would apply. */
  private static List<Event> listAppliedEvents(AppliedLoad load) {
    List<Event> input =
        load.input.stream().filter(event -> !load.undoneFiles.contains(event.file)).toList();
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < input.size(); index++) {
      Event event = input.get(index);
      Predicate<Event> isTied =
          other -> getRank(other, load.options) == getRank(event, load.options);
      List<Event> earlierEvents = input.subList(0, index).stream().filter(isTied).toList();
      boolean isComplement =
          !event.isDeletion
              && earlierEvents.stream()
                  .noneMatch(earlier -> earlier.isDeletion || earlier.file == event.file)
              && events.stream()
                  .filter(isTied)
                  .noneMatch(kept -> haveCommonColumn(kept, event, load.options));
      if (!load.options.keepsFirst || earlierEvents.isEmpty() || isComplement) {
        events.add(event);
      }
    }
    return events.stream().dropWhile(event -> !isNewer(event, load.before, load.options)).toList();
  }

  private static boolean haveCommonColumn(Event first, Event second, Options options) {
    return first.cells.keySet().stream()
        .filter(column -> !(options.isIfNewer && column.equals(SEQUENCE_COLUMN)))
        .anyMatch(second.cells::containsKey);
  }

  private static int getRank(Event event, Options options) {
    return options.isIfNewer ? event.getSequence() : 0;
  }

  private static boolean isNewer(Event event, State stored, Options options) {
    if (!options.isIfNewer) {
      return true;
    }
    if (stored.cells == null) {
      return stored.tombstone == null || event.getSequence() > stored.tombstone.getMaxSequence();
    }
    return event.getSequence() > parseSequence(stored.cells) - (event.isDeletion ? 1 : 0);
  }

  private static int parseSequence(Map<String, String> cells) {
    return Integer.parseInt(cells.getOrDefault(SEQUENCE_COLUMN, "-1"));
  }
}
